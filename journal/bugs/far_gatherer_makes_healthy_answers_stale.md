# With a far gatherer, a healthy replica marked a fifth of its answers `stale`

**How it showed.** In the script `fixed/far_gatherer_makes_healthy_answers_stale`: the gatherer and the reader are in Sydney, and there is about one write a second. No answer was wrong.

**Cause.** An age needs [the 404s of two objects](one_lost_tide_lowers_age.md), of which one is often the copy of a tide that is still to come. The reader chose that tide as if copies were stored 140 ms before their slots.
A far gatherer's are stored a long round trip before, so the probes found them.

**Fix** (`log/src/tide_reader/copy_probes.rs`). Tides announce the gatherer's round trip. If that is over 140 ms, the reader probes later slots in place of copies, three times as often.
In a quiet spell it probes the slot after the next beside the copy, so that it has two 404s when the first tide comes.

An earlier fix probed copies further ahead. Their 404s counted only 0.7 s later, which left 15% of the script's answers stale on a busy machine.

**Tests.** The script, and `nearly_all_answers_are_fresh_while_a_far_gatherer…`. With a write every 3 to 5 s, 11% of the answers were stale.

**Cost.** About six more HEADs a second for each replica, only while the gatherer is far.

**Left.** When writes begin after a quiet spell, a far replica finds the first tide up to a gap late, and can be stale for a few tenths of a second.

**Found by** an independent check of lost objects.
