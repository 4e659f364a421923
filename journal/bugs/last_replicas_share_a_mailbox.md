# While LIST failed, the last few replicas overwrote each other's mailbox

**Found by** the scenario `many_replicas_join_through_the_mailboxes_within_ten_seconds`, in 2 of 24 seeds.

**How it showed.** Of 100 replicas that restarted together, two were admitted only after 10 s.

**Cause.** The gatherer read [the overflow mailboxes](mailboxes_admit_too_few_replicas.md) only after it had found four new requests at once. The last five
replicas still asked at the same moment, and shared three of the first 16 mailboxes. Each such collision cost 2 s.

**Fix** (`gatherer/src/joins.rs`). For 8 s after a round with four new requests, one is enough.

**Test.** That scenario. Its seed 4 failed.

**Cost.** A few more rounds of 512 GETs, only while LIST fails and just after many replicas have joined.
