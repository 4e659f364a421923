# After `repair`, a removed member was back

**How it showed.** One replica added a member, and another saw and removed it. After `repair` of those tides, the set had it again. The plan named the row only among all that may change.

**Cause.** A `remove` undoes the adds of the tides that it has seen. `repair` moved a plain `add` to the last lost tide. To move it to the first would lose an `add` that the `remove` had not seen, and the logs are the same in both cases.

**Fix** (rule K9). Tides repeat the tide of each segment with an `add`, [as for deletes](repair_misplaces_deletes.md). Adds have a limit of their own, so that they displace no delete.

**Test.** `fixed/repair_lets_an_add_outlive_its_remove.py`.

**Cost.** A few bytes in each tide for each such segment since the snapshot, up to 256 of them, which is about 1 kB. No request.

**Left.** Beyond those it still guesses.

**Found by** reading the fix for deletes.
