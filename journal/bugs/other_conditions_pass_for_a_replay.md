# Another conditional write under a used key was answered as a repeat

**How it showed.** One write tested `driver equals "ann"` last. Another, under the same key, set `driver` to `"ann"` first. The second got the first's answer, and not `key_reused`.

**The cause.** The checksum takes the conditions and then the operations, with no mark between them, and `equals` has the bytes of `set`.

**The fix.** A receipt also has the number of conditions, in the upper bits of its proposal's index. The checksum is unchanged.
A new checksum would have been simpler. But during a rolling upgrade, an old replica would then have called each repeat of a new replica's write `key_reused`. A feature bit would have left every database wrong until `upgrade`.
A receipt of an earlier program has no such number, and nor has one that came from a backup. Those are compared as before.

**The test** is `a_condition_differs_from_the_operation_that_has_its_bytes`.

**The cost.** About ten more digits in the receipt of a conditional write, before compression. That made it larger than a part of the simulator's tiny files, and a split receipt never expired. So receipts are never split.

**Found by** an independent test of rows.
