"""An independent black-box audit of Tidemark, in the style of Jepsen.

It relies only on what the documents say. A fault round (`fault_round`) runs real processes
(`cluster`) under load (`workload`) and faults (`nemesis`), and records all requests and answers.
The record is indexed (`history`) and judged (`checker`). Then errors are planted in it
(`forgeries`), to show that the checker finds them. Claims that need no fault round are tried one at
a time (the `claims_*` modules).
"""
