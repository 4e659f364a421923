# What can be repaired, and what must not be guessed

A repair runs while replicas do, and some of them may have read the object while it was whole. So it
must keep the rule that a read is a function of its version vector. Where it cannot, it refuses.

## A segment that no tide includes

Replacing it with a seal retires the log, but done alone that has two holes:

1. The owner is only frozen. It wakes, fills its next slot, and reports "saved" behind the seal. So
   the *end* of the log is sealed first.
2. A gatherer read the segment before it was damaged, and froze. The owner sees the new seal and
   reports "refused". The gatherer wakes, and the write appears. So the repair first sees tides go
   by without the segment, or else seals the gatherer's term.

The second guard is in part a matter of timing: a gatherer that stores tides for seconds while it
holds a segment back would get past it.

## A tide

The segments are still in the logs, so the only question is which of them the tide held. Its header
says so, and has a checksum of its own. If the header is lost too, the tides on either side bound
the answer, and the cut in each log is searched for until the rest gathers to exactly the rows of
the later tide. If there is no later tide, nothing shows what a replica may have seen, and the repair
refuses.

The first version tried each order of the logs until the rows had the checksum recorded in the
header, and took that as proof. A test found different bytes with the same checksum. Each part of a
table ends in its own CRC, and the CRC of data followed by its CRC is the same whatever the data.
The outer checksum catches damage as well as any, but between two valid tables it tells only the
sizes of their parts. The repair now picks the order closest to the surviving bytes.

## A seal in the tide log

It must name the same successor, or the history could fork. The successor is recovered from the
seal's own bytes, or as the one term that begins at that slot and to which no other seal leads.

## A snapshot file

Dropping its bad blocks in place was rejected. Replicas that had cached those rows would go on
showing them at a version where others do not, and a lost block in an upper run would bring deleted
rows back. `repair` names the key ranges, and `export --skip-corrupt` writes out all rows outside them.

## Fuzzing

Random edits under recomputed checksums (20,000 in each test run) found nothing. The coverage-guided
fuzzer in `fuzz/` found a panic within a minute: a segment with an empty key decoded, and then failed
an assertion in the gatherer, as it would have in each successor. Such a segment is now corrupt. A
second run of 3 million inputs, starting from the first one's crashes, found nothing more.
