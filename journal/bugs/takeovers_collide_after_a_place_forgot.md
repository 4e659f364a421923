# A quorum takes writes again too late, after one place forgot while another was down

**Open.** Nothing is lost, and no answer is wrong.

**How it shows.** In about 1 in 100 runs of the kind `quorum-losses`, a replica still refuses writes 10 s after the faults have ended.

**Cause,** in the one run that was traced. Nobody can take over during these two faults, so every standby is overdue when they end. London's compactor needed 5 s for its takeover, beside its own claim of an epoch.
A replica sealed that term before it had a tide, and the two then undid each other's ballots. The first tide came after 10 s.

**Test.** `a_quorum_takes_writes_in_time_after_one_place_forgot_while_another_failed` is expected to fail. Such a run reports the deadline last, so it still checks everything else.

**Found by** the first random runs with that pair of faults.
