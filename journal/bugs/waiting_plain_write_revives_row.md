# A write that waited brought a deleted row back

**How it showed.** In `waiting_plain_write_revives_row`, a write waits at a replica for a strong pull or for its session
token. Another client deletes its row meanwhile. The row came back every time, with no fault. A newer value in a register was overwritten in the same way.

**Cause.** The write was stamped with the tide and the time at the end of its wait, so it had "seen" the delete.

**Fix.** Rule W8 of [the protocol](../../docs/protocol.md#3-a-write), for every kind of wait. The replica notes its state when
a write arrives, before admission. At the stamp it looks at the tides and own writes since, and leaves out the operations that
they overrule. The write is saved, and counts as overruled, like any write that is concurrent with a delete.

An operation is left out only if the write certainly did not have to see the other:

| The other write is | Known by |
|---|---|
| In the own log | The order of arrival, or that log's own timestamps |
| In the log that the token names | Its timestamp against the last one in the token's segment, which is fetched for this |
| In any other log | Nothing more, unless the write is strong |

A strong write must see what was saved before it began. From Sydney, a delete in US-East just before that moment and one just
after it differ only in their timestamps. Leaving operations out by those would let a wrong clock drop a saved write. So the write is
refused, with the new code `row_deleted`, and the clients do not send it again. It is not refused for a register's later value, since
strong writes to a busy register would then never succeed. [The promises](../../docs/promises.md#a-write-that-waits) list the limits.

Stamping with the older tide would be simpler. But the log's floor would stand still meanwhile, and two replicas that wait for each
other's keys would each wait for the other's floor. The write would also still see the own log's later deletes.

**Tests.** The scenarios in `waiting_writes.rs`. In every run, the oracle now demands that no write undoes a delete that was
sent after it arrived, and that each operation left out is overruled by a write that it did not have to see.

**Cost.** A tombstone has a timestamp, which takes up to 6 more bytes before compression; four fixtures changed. A strong write that races with a delete
may be refused: 115 of about 10,700 writes were, in one run of the promise check's mix `keyed-takeover`, which has few rows and many deletes. A write takes the lock once more, and one that waits across a tide looks its rows up in those tides. Waiting writes may
keep 16 MiB of tides beyond the budget. Past that, or after a resync, they are refused with `not_ready`. No speed was measured.

**Changed tests.** The oracle required a stored write to have exactly the operations sent. It now accepts fewer, under the check above.
The audit and the lab accept `row_deleted` as a documented answer.
