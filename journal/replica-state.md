# The replica's state has an owner

## The problem

One lock protects all that describes one tide. That is right, and stays. But every field behind the lock was
public, a dozen files added methods to `Shared`, and each caller had to remember which of three notifications
to send after a change. A forgotten notification fails no test reliably, since a tick wakes most waiters four
times a second: it only adds latency. The write path called the read path to stamp, and the read path called
the write path for a strong read.

## The decision

`State` has private fields, and changes by named steps. [`state/mod.rs`](../crates/replica/src/state/mod.rs)
lists them. Nothing in `state/` waits or reads a clock. What reads and writes both need is in `rows/` and
`drain.rs`.

**Who wakes.** There were two options.

| Option | For | Against |
|---|---|---|
| A step returns whom to wake, marked `#[must_use]` | It is explicit. | Most steps run in a closure under the lock, so the value must be passed out through several generic functions, and through their errors. |
| A step notes whom to wake, and releasing the lock wakes them | It cannot be forgotten, and tasks are never woken while the lock is held. | Each release tests three flags. |

We chose the second. `apply_tide` wakes nobody, because `record_pull` always follows it, and a tide should wake
its waiters only once.

**Compression.** A segment is now encoded after the lock is released. A scan that records an empty range
decompresses the newer tides without the lock, and repeats that if another tide has arrived.

`Layers::catch_up` and `has_split_delta` may still decompress a block under the lock: one for each tide that
arrived during a fetch and that may have the row. Without the lock, the row would have to be joined, and then
checked again for newer tides. For a row that every tide changes, that loop has no bound on a busy machine, and
a read cannot give up as the scan can. It would also cost every cold read another hold of the lock.

**Assertions.** A panic ends the process, so the state asserts only what our own code guarantees. `apply_tide`
asserts that the tide's number, its tidemark and its vector go forward. The tide reader has already checked
that, and reports a violation as corruption. The clock is not asserted, since `repair` may rebuild a tide with
an earlier one. The own log asserts that `covered <= saved`, that only sent segments are acknowledged, and that
only covered ones are forgotten.
