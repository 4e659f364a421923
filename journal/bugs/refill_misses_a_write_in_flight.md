# A write was saved on the word of a place that had been emptied since

**How it showed.** London took a segment and was emptied. The PUT to US-East took 3 s, so London's refill found the segment nowhere. The write was then reported as saved, with one holder. When that was down, it was lost for good.

**Cause.** The owner counted a place's answer however old it was, and a refill did not wait for entries on their way.

**Fix.** Rule Q28. A refill begins 2 s after it has seen the place gone back. An owner whose PUTs took less has landed both by then. One that took longer asks both places whether they still have both objects of the entry, and otherwise stores it again.
That is one new timer, for both sides. To ask after every PUT needs none, but adds a round trip to every write.

**Test.** `fixed/refill_misses_a_write_in_flight.py`. At first either object was enough, which an independent test showed to lose a write to a deletion in order of key: `a_slow_owner_stores_again_an_object_that_was_deleted_meanwhile`.

**Cost.** An emptied place counts 2 s later. A segment or tide whose PUTs take over 2 s takes one more round trip. With all of a replica's requests 2.2 s slow, its first write ended as unknown after 5 s, where it had been saved in 2.4 s.

**Left.** A seal or a vote still counts an answer that is over 2 s old. Takeovers beside a slow place always take that long, and already miss their deadline.

**Found by** an independent test of the core.

**Since format 5,** such a place is [replaced, and not refilled](../replacing-places.md).
