"""An audit of Tidemark from the outside.

It knows only what the documents say. A storm (`storm`) runs real processes (`cluster`) under load
(`workload`) and faults (`faults`), and records all that clients send and get back. The record is
indexed (`history`) and judged (`checker`), and then doctored (`forgeries`) to show that the judge
can say no. Claims that need no storm are tried one at a time (the `claims_*` modules).
"""
