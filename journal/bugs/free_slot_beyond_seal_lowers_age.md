# A replica that caught up across a takeover called old answers fresh

**Found by** random simulations: `clocks` 1400000214, `faults` 1400001442 and `slow` 1400000557, at `19d1b6f`. No object was lost.

**How it showed.** A replica was paused soon after its start. While it caught up, it reported an age of 654 ms, and was 2.6 s behind.

**Cause.** A reader that has verified no 404 yet probes a slot ahead. That slot lay beyond a seal, and so was free for ever. The reader kept only its number, and took the 404 for one in the successor's term.
The confirmed age already left it out, but a replica that had confirmed nothing reported its working age. That age also decides whether it takes writes.

**Fix** (`leave_term` in `log/src/tide_reader.rs`). A reader that leaves a term forgets the free slots after its next one, and ignores later answers about that term.

**Test.** `a_free_slot_beyond_a_seal_does_not_make_a_reader_current`. The three runs pass with this change alone.

**Cost.** Such a replica counts as current only after a 404 in the new term.
