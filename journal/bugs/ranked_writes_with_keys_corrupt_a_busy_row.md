# The compactor published a file that nobody could read, and a busy row was lost

**How it showed.** 40 replicas wrote rising ranks of 65 kB with plain keys to one register, and another replica was killed. A minute later every read of the row got `corrupt`, merges failed, and `repair` called the row lost.

**The cause** had two halves.

- A ranked value replaces nothing, so a register keeps the losers until the tidemark has passed them. It dropped those that had lost to a later segment of their log, but a proposal has no segment. So each log left one value for each tide.
- A part cannot divide a register. The writer stored a part of any size, and the reader refused one of over 1 GiB.

**The fix.**

- A proposal is seen only through its tide. So it outranks for good every lower value of the same or an earlier tide, of any log. Rising ranks now keep one value for all proposals.
- The reader takes a part of any size, from the size in its zstd frame. So the files that exist are read as they are, and the next merge makes them small.
- Every other limit of a reader is asserted by its writer: the 1 GiB of all other compressed bytes, lengths of 32 bits, the size of a key, a block's rows and positions, and a segment's invariants. Those of headers and manifests already were. No input reaches them, since segments, blocks and chunks end at a few MiB.
- A file has 4 GiB at most. So the policy does not merge runs whose largest parts add up to over 1 GiB, stored, until the merge's tidemark has passed them. Folds and other merges go on.

**What was not chosen.** With falling ranks every value is needed: an `unset` that has seen just the first k uncovers the next. To drop some would make reads depend on the merges. To refuse the writes would let one dead replica stop them.
So such a register still takes memory in proportion to its writes while the tidemark stands still, in the compactor and in each replica that reads the row.

**The tests.** `rising_ranks_of_proposals_keep_one_value_while_the_tidemark_stands_still`, `a_register_of_over_1_gib_is_read_back`, `registers_that_could_outgrow_a_file_are_merged_once_the_tidemark_has_passed_them`, and random runs of the kind `busy-register`, with three planted bugs.
By hand, 3a2dad47 made such a file from 33,152 writes at 16 replicas. A new replica then read the row in 4.4 s with 2.5 GiB. After a new compactor's merge, the snapshot had 1.2 MiB and `verify` passed.

**The cost.** One sort of a register's ranked values wherever it has several. A process of 3a2dad47 still cannot read a part of over 1 GiB, which falling ranks can make.

**Found by** an independent test of the system's limits.
