# A checked delete takes out only what it has seen

## The problem

With no fault, `revert --delete-new` erased 154 to 189 of 300 writes that a far replica had saved after the command began. `delete --prefix` and expiry did the same.
The gatherer accepts such a delete because no tide has changed the row. A write that is saved, and in no tide yet, then lost to it, as to any delete.

## The options

| Option | Result |
|---|---|
| A strong read before each delete | Only narrows the window, and adds a drain to each delete. |
| The command looks for overruled writes afterwards, and sends them again | Loses them if the command is killed, and does nothing for expiry or an application's own deletes. |
| The delete can be revoked until the tidemark has passed it | Keeps the whole row. But old fields would come back after a read had shown the row absent, even under a conditional write that had created it anew. |
| Mark the row, wait for the tidemark, and then delete | Every write would have to read its row to see the mark. |
| **The delete discards the lower layers, and overrules nothing** | The write starts a new row, as if it had come just after the delete. No request and no wait is added. |

Only the last was built. The first form of it would have let a write with `if_exists` bring a row back, and `revert` put back fields of an erased row. So those writes carry a mark, and are still overruled (rule D6).

Both marks use positions that no segment has, so rows keep their layout, and old rows mean what they did. A write says what it has tested in two spare bits of a byte.

At first an overruled write still replaced the values that it had seen. If it had seen a plain write, and both had missed the delete, half of the plain one was lost.
Now such a write takes nothing out until a join shows that it counts (D6b). The join stays associative, since that moment is the one at which its context is dropped.
The first form let such a remove take out a later add that had become stable meanwhile. The laws missed that, and a simulation with expiry found it.
To let it count whenever it has seen a surviving write would be kinder, but a delete does not record which segments it has seen.

`revert --delete-new --field` unsets registers, which lost a concurrent `set` in the same way. So an unset in such a write only blanks the values that it has seen (D7).

At first it dropped them, and lost to all others. A review showed that half of a write could then win, with right clocks. Two concurrent writes both set two registers, and the unset of one has seen only the winner. That register got the loser's value, while the other kept the winner's. A blanked value now keeps its place in [the order](one-order.md), so the loser stays hidden. The laws then found that the unset still beat a value of format 4 with the timestamp 0, by its log. It now comes before every write.

## What it costs and removes

A write with `if_exists` has two more bytes of past in its rows, until a merge drops that past.
Rule W9 now holds only for such writes, and no longer gives a write a new past. So [a plain write never waits for the gatherer](bugs/plain_write_waits_for_the_gatherer.md).

## A delete that overrules nothing

A write with `if_exists` at another replica could still be saved and then overruled, also by `delete --prefix` and `revert --delete-new`.

| Option | Result |
|---|---|
| While a command runs, such writes to its table become proposals | It takes a new field in the header and a timer. Every such write then waits for the gatherer, also one to a row that stays, and a key with a home waits 3 s for its fast path to end. |
| Mark the row with a reserved register | Reads, watches and `changes` show the mark, the command takes it for a write, and a killed command leaves it behind. |
| Mark it with a receipt | Those stay for `remember`, and the row cache holds none. |
| **Mark it with the tombstone of a hidden row, an *intent*** | Chosen (W11). A tombstone stays exactly until the tidemark has passed it, and a waiting write holds the tidemark back. So the mark needs no lease, no new field and no work in the gatherer. |

The delete waits for the floors and not for the tidemark, which it holds back itself. Two deletes at different replicas would otherwise wait for each other.
A write looks for intents only while the last one is newer than the tidemark, or just after a start. They sort before all rows, so only a file that has some is read.

With replicas in US-East and Sydney, five such deletes took 1.7 to 2.0 s, and five without `pull=strong` 0.5 to 0.8 s. That was a development build on a busy machine.
Of 400 writes with `if_exists` beside the two commands, 34 were erased before, and none is now.

There is one new timer. Logs are named to the gatherer, which seals the silent ones, only 2 s after the intent. To name them at once needs no timer, but would seal a whole far region that is slow for 2 s.
To name none would stop the commands for `retire-after` whenever a replica has died.

## Every such delete has an intent

At first only a delete with `pull=strong` had one, and any other could still erase a saved write with `if_exists`, with no fault.
Let the delete be answered without a message from the writer's replica, and the write without one from the gatherer. Each side then sees the same as in a run without the other, where it must succeed.
But no order explains both answers: after the write the condition is false, and after the delete the row is absent. To keep the write would bring a deleted row back.
So either every write with `if_exists` waits for the gatherer, or every such delete waits for all replicas. The second adds no wait to a write in another row, and is now the only way.

Rule W9, which made a write wait for its own replica's delete, is gone with its map of undecided deletes. The intent covers that replica too.
The intent is now stamped in the step that judges the conditions, so a delete whose condition is false waits for nobody.

**A row that the write deletes and does not test** had no intent, although its delete is a checked one. A change of that row ends the intent and leaves the condition true, so the delete must check that its intents are open, and store new ones.
A row that changes every second can therefore starve such a write. To end those intents only by the tidemark would avoid that, but takes a second kind of intent.

An expiry has no intent. It can overrule only a write that arrives after the deadline, and "the write, then the expiry" explains that.

## Tests

The laws of `crdt` draw both kinds of write, and so do the simulator's runs with expiry. `fixed/checked_delete_erases_another_replicas_write.py` uses real processes.
The planted bugs are `checked_delete_overrules`, `checked_delete_spares_all`, `checked_unset_wins` and `checked_unset_uncovers`. The laws catch each.
`fixed/delete_prefix_erases_a_write_with_if_exists.py` runs both commands beside a far writer, and `fixed/intent_outlives_a_failed_replica.py` pauses and starts replicas.
The planted bug of D6b is `overruled_write_takes_out`.
[The model](../testing/models/intents.py) of W11 has 71,288 states, and each of its six switches erases a write. The scenarios of `checked_deletes` race 60 deletes against updates, also under faults, and the oracle checks that none is erased. The random runs have no such deletes.

## Counting overruled writes

Only a write's own replica counts it as overruled, so nobody does if that replica stops or resyncs first. That is still open.
The gatherer could count for all, but would have to remember every operation above the tidemark. Its successor could not get those back, since a tide has sums and winners only. So the gap would move from each restart of a replica to each takeover.
To close it, rows would have to name each write until the tidemark has passed it, which rule D5 avoids on every increment.
