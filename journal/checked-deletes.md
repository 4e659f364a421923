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

An overruled write still replaces the values that it has seen, since the join would otherwise not be associative. That used to be invisible: whatever it had seen was overruled too. It now shows if a write with `if_exists` replaces a plain one, and both had missed the delete. The register is then absent.

`revert --delete-new --field` unsets registers, which lost a concurrent `set` in the same way. So an unset in such a write only blanks the values that it has seen (D7).

At first it dropped them, and lost to all others. A review showed that half of a write could then win, with right clocks. Two concurrent writes both set two registers, and the unset of one has seen only the winner. That register got the loser's value, while the other kept the winner's. A blanked value now keeps its place in [the order](one-order.md), so the loser stays hidden. The laws then found that the unset still beat a value of format 4 with the timestamp 0, by its log. It now comes before every write.

## What it costs and removes

A write with `if_exists` has two more bytes of past in its rows, until a merge drops that past.
Rule W9 now holds only for such writes, and no longer gives a write a new past. So [a plain write never waits for the gatherer](bugs/plain_write_waits_for_the_gatherer.md).

## What is left

A write with `if_exists` at another replica can be saved and then overruled (`losses/checked_delete_overrules_a_write_with_if_exists.py`). The fourth option would end that, since such a write reads its row anyway. It was not built.
That write also erases what it has seen of a plain one, so half of the plain write is lost (`losses/overruled_write_erases_half_of_a_plain_one.py`).

## Tests

The laws of `crdt` draw both kinds of write, and so do the simulator's runs with expiry. `fixed/checked_delete_erases_another_replicas_write.py` uses real processes.
The planted bugs are `checked_delete_overrules`, `checked_delete_spares_all`, `checked_unset_wins` and `checked_unset_uncovers`. The laws catch each.
