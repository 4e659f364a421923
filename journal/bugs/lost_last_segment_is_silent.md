# A saved write was in only one object

**How it showed.** In the script `lost_last_segment_is_silent`: the store lost a dead replica's last segment. An export and a strong read
succeeded without its saved write, and there was no alarm.

**The cause.** A write was answered from one object. Without that object, the bucket looked as if the write had never been sent.

**The fix** is rule X8 of [the protocol](../../docs/protocol.md). Each segment carries the one before it, and a write is saved once both are stored, or a tide has it.
Drains, exports, `repair` and the gatherer's seals read the next slot where one is free, sealed or damaged. The gatherer also does so every 4 s for a quiet log.
An owner now stops at any seal, even in a slot that a tide has passed, so that `acknowledged` never vouches for a slot that a seal has won.

**The tests** are the scenarios in `overlap.rs`, the admin's tests of the same name, and the `loss` runs, whose oracle no longer excuses a single lost segment.

**The cost.** COST
