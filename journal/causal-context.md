# The causal context, and delete-wins

## The problem

Observed-remove sets and delete-wins rows both need to know what an operation had seen. The
textbook answer is to attach a version vector, or the dots being removed. With 300 replicas a
vector is about a kilobyte, thirty times the operation. Naming dots means reading the row first,
which for a cold row is 300 ms from Sydney before the write can even start.

## The choice

Every replica applies the same tides in the same order. So a write's past is *the tides up to
`seen`, and its own log so far*: one integer. A write reads nothing.

Tide order extends causal order, so a delete wipes everything beneath it, and the only question is
whether what lies *above* had seen it. An operation with `seen` at or after the start of its layer
has seen everything beneath. Only the others keep their causal context, `(log, seen)`.

| Where a hot counter lives | Entries |
|---|---|
| In one tide | one for each `(log, seen)` that touched it |
| In an upper run | those of its first few tides, and one sum for the rest |
| At the bottom, or in a replica's row cache | one integer |

## The option not taken: the gatherer resolves

The gatherer could drop overruled operations itself, and then no layer would need causal contexts: about
three bytes less for each operation in a tide. But it would have to know every tombstone above the
tidemark, and so would its successor. While one replica is paused that is a minute of deletes,
without bound during a bulk delete, to be loaded in the middle of a takeover that has three
seconds. It was not built. A gatherer whose whole state is one header is worth more.

## Decisions made on the way

**Timestamps are milliseconds, and writes may share one.** A clock that ticks for every write
either needs microseconds, which are three incompressible bytes in each register write, or runs
ahead of real time above 1,000 writes a second. The join keeps each log's order, so ties within a
log need no breaking. The clock only has to tick when `seen` changes, which is what keeps two
candidates with different causal contexts from tying.

**An `unset` goes when its tide is under the tidemark.** The exact test compares its timestamp with
the highest in the tidemark's tide, but a new gatherer does not know that number. So registers carry
their tide, as set members do, and one `Origin` type serves both.

**A tombstone remembers the lowest `seen` of its deletes.** No read depends on it. A replica has to
count the writes of its own that a delete overrules, and a delete gathered *after* the write may or
may not have seen it. Two limits: with several deletes of one row in one tide the count can include
a write that one of them had seen, and a replica that resyncs from a snapshot cannot count what
happened in the tides that it skipped.

**Register values stay text.** They are stripped of white space and never parsed, so large integers
and key order survive, and the compactor copies bytes.

## How it is checked

`crates/crdt/tests/laws` plays random histories of three replicas with skewed, coarse clocks, and
after every step compares each replica's reads, cached and cold, with an oracle that keeps every
operation and its whole past. The join is associative on the nose, not just as reads see it.
