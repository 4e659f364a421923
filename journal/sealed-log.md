# The sealed log

## The problem

A write is reported saved once its segment is in the bucket, and the compactor deletes segments.
Put those together with a process that can pause at any instruction, and this happens:

1. Replica R has pushed segments 1 to 41, and pauses.
2. The gatherer gives up on R, so that the tidemark can move. Its segments are folded and deleted.
3. R resumes and pushes segment 42. The PUT succeeds. R tells its client "saved".
4. Nobody will ever read that log again.

No timeout closes this: R can pause between checking its watch and sending the PUT.

## Options

| Option | Why not |
|---|---|
| A lease: R stops writing some time before it can be given up on | Safety would rest on a clock. See above. |
| R reads the manifest after each PUT, before answering | Correct, but a second round trip on every save: 600 ms from Sydney instead of 300. |
| Never give up on a log | One dead server holds the tidemark for ever, and no tombstone can go. |
| **A seal in the log's next slot** | Chosen. The PUT that saves is also the PUT that finds out, so it costs nothing. |

Slots are filled with create-if-absent. Whoever wants a log to end puts a seal in its first free
slot, and the store decides the race. Tides are a sealed log too, so the same twenty lines
(`bucket::log::put_slot`) fence off a paused gatherer.

## What follows from "create-if-absent succeeds on a deleted key"

- **The seal outlives the log.** Only its owner deletes it, after it has failed every waiting write
  and seen the tide that retired it (`delete_seals`). A server that never returns leaves 22 bytes.
- **A seal can be false.** A paused sealer can resume and seal a slot that was filled, absorbed and
  swept. An owner whose PUT lost its answer then retries, finds a seal, and must not say "refused":
  the write is in the snapshot. It says so only if a manifest read afterwards does not cover the
  slot, or the log is retired and this is its last seal (`is_true_seal`). The first version called
  every write in flight unknown once its log was retired. That was safe, but a failover test showed
  it leaving clients in doubt about writes whose fate was plain to see.
- **A 404 is ambiguous**, and the tide reader checks it against the manifest, but only once 1.3 s have
  passed with no tide. Checking every 404 would double the requests of an idle fleet, and a wrong
  guess only makes a replica late.

## Smaller decisions

**A tide counts as an acknowledgement.** If a tide covers a segment whose PUT is still unanswered,
the write is answered at once. That takes the worst out of a lost answer, and turns most false
seals into non-events.

**One attempt is "create, and on a conflict read".** Hedged requests collide with each other. If the
race were between bare PUTs, the hedge's "already exists" would win and cancel the original, whose
success was about to arrive.

**Checksums are salted with the key**, and a block's with its offset too. Good bytes in the wrong
place fail like bad bytes, so no object needs to repeat its own name, and no cache can mix up blocks.

**A seal is told from data by its size**, which a listing gives for nothing. Anything as small as a
seal is treated as one, so a truncated seal is not swept.

**Import is fenced by the manifest, not by the log.** An import replaces what tide 1 holds. A
replica that had already cached "no such row" would then be wrong for ever. The first idea was to
have the importer seal the tide log and publish as tide 2, but a standby can take over that term
and write a different tide 2. So the first replica or compactor sets `opened` in the manifest, and
the import's swap fails if it is set.
