# Writes that are delayed past a delete

[A later entry](one-check-of-a-write.md) widens this rule, and searches the tides where the list of deletes ends.

**The problem.** A write counts as new when it arrives. If the network holds it, or a client sends it again, it has seen the deletes that came meanwhile, and starts a new row.

**The rule** (W10). A dated key has the second of the write's first sending. The write is refused with `row_deleted` if it has seen a delete of one of its rows from 2 s after that second, unless its token covers the delete.
One second is for the rounding of `BORN`, and one for the store's time, from which the libraries take it.

| Option | Why not |
|---|---|
| Give the write the past of its first sending, so that the delete overrules it | The tidemark has passed that. And a client's clock could then drop a saved write. |
| Read the rows' tombstones | The row cache and every merge drop a tombstone as soon as the tidemark passes it, which takes about a second under load. |
| Search each tide in memory by its filter | A busy row is in every tide, so each resent write would decode a block of each under the lock. Resent writes come in bursts. |
| Only for keys with a home | Behind a load balancer the libraries name none. |
| Keep the hashes of each tide's deleted rows | Chosen at first. It forgot a delete with its tide, after 5 minutes at most, and at each restart. |
| **List the deletes, also in the manifest** | [Chosen](#a-list-of-deletes). |

**Cost.** No request and no wait. A write that arrives within 2 s of `BORN` compares two numbers.
A program can now get `RowDeleted` from an ordinary write of a library. Before, that write would have started a new row.
A client whose idea of the store's time is over a second behind can be refused for a delete that another session made just before. [That happened with right clocks](bugs/late_answer_dates_a_key_early.md).

**Tests.** `a_write_with_a_dated_key_undoes_no_delete_that_came_while_it_was_delayed` and `a_delayed_write_starts_a_new_row_if_the_delete_is_older_or_its_token_covers_it`.

## What no rule fixes

In each of these cases the write has had no answer when the delete is sent. So the two calls overlap, and "first the delete, then the write" is a linearizable order.

**No dated key.** A replica gets the same bytes at the same moment as in a run in which the write was sent after the delete. There it must start a new row.

**A delete within 2 s, or a strong write that a slightly wrong clock dates after the delete.** The replica sees the same as if the delete had been saved just before the write was sent, with right clocks.
A strong write must see such a delete. To refuse all of them would fail every client that deletes a row and writes it again in another session.

**A suspend that stops both clocks.** Until the store answers, the machine is in the same state as if no time had passed. Only a round trip before every write could show it.

**A delete that has left the memory.** To find every one, the database would have to keep each tombstone for `remember`, and a late write would read its rows. A form of that was built, and taken out again.
Each tide had a receipt for each row that it deleted, named by a hash of the key, which expired as a plain key's does. A late write looked those up, and the script passed.
But the snapshot then grew with the deletes of the last hour, also where no client used keys. That broke P6 as the simulator checks it ("the snapshot stores 3 rows for 2 that exist"), and six tests of `export`, which apparently took the receipts for those of plain keys.
To record only keyed deletes would keep P6 and cover the libraries, beside the search in memory. To refuse every late write to an absent row would fail those that create one.

**Second reading.** The first three arguments hold, and those cases are now limits in [the promises](../docs/promises.md#a-write-that-was-delayed). A finer time in the key would narrow the 2 s, but clocks always leave a window.
Two cases have a fix, and stay known issues. One is the delete that has left the memory. The other is a delete that a mirror brings just after a suspend: the replica could ask the home first, as it does after one such `Date`. [It turned out to do so already](bugs/suspend_that_stops_both_clocks.md#a-tide-from-a-mirror).

**A later look at the delete that has left the memory** built nothing. To refuse exactly the right writes, something must remember each deleted row for `remember`, and P6 allows that only for keyed deletes. A table of fixed size would refuse writes to rows that nobody has deleted, and a search of the history would read thousands of tides for one write.
Receipts for keyed deletes would cover the libraries. They need the search in memory beside them, and a second hidden row for every row that a library deletes, and the script would still fail, since its delete has no key.

## A list of deletes

The earlier looks wanted an exact answer for a whole `remember`. That needs memory without a bound. But a replica may also say that it does not know, and let the client try another.

Each replica lists every plain delete that it applies, in 40 bytes, and drops the oldest beyond 2% of `--memory`. The list keeps the highest tide and timestamp of what it has dropped, so it knows from when on it is complete.
The manifest has the same list, with 256 entries. A start, a resync and `restore` go on from that. The local snapshot's manifest has one too, since it may be newer than the bucket's.

| The list | The write |
|---|---|
| has such a delete | is refused for good, with `row_deleted` |
| is complete, and has none | is taken |
| is incomplete, and all the rows exist | is taken, since it brings none back |
| is incomplete, and a row does not exist | is refused with `unavailable`, which leaves no receipt |

| Option | Why not |
|---|---|
| Refuse whenever the key is older than the replica | After a plain restart, every write that was in flight and creates a row would fail, even in a database without deletes. |
| Only the time of the last delete, in each header | One delete anywhere would fail those writes. |
| That, and read the older tides when a write needs them | It is exact within `keep`. But a region that returns would read hundreds of tides at each replica, just when the store is busiest. |
| Refuse with `row_deleted` in doubt | That is false for a new row, and final, although most other replicas could have saved the write. |

**Cost.** No request, and no wait unless the list is incomplete. A manifest grows by up to about 5 kB while rows are deleted. A replica decodes each tombstone that it applies, and a fold decodes its newest tides with tombstones once more. None of that was timed.
A write that creates a row can now fail where it was saved before: if it comes 2 s late, and more than 256 deletes lie between its first sending and the snapshot from which its replica began. If that holds for every replica, the client must read first, and send that token with it.

**Left.** Format 4 listed no deletes, and its merges have dropped their tombstones. To doubt them all would refuse the writes that applications send again after an upgrade, which the runbook allows. A second reader agreed, so that is among the limits.

**Tests.** `a_delayed_write_undoes_no_delete_that_its_replica_has_only_in_a_snapshot`, `a_replica_that_has_missed_many_deletes…`, and the scripts `delayed_write_revives_a_row` and `delayed_write_revives_a_restored_row`.
