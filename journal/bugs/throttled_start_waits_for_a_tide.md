# A replica on a throttled store knew of a newer snapshot, and went on replaying

**Found by** the scenario `replicas_that_start_on_a_throttled_store_skip_the_tides_since_the_last_snapshot`, in 12 of 60 seeds.

**How it showed.** A far replica read the new manifest 4 s after its start, but resynced only 4 s later, and missed the 10 s.

**Cause.** [The reader](throttled_start_replays_too_many_tides.md) read the manifest, and decided on a resync, only when it delivered a tide. It then read the manifest once more.
On a throttled store the GETs of the next slot can fail for seconds, and so can that second read.

**Fix** (`log/src/tide_reader.rs`). Such a reader reads the manifest by a timer, at the same interval, and resyncs from the manifest that it has just read.

**Test.** That scenario. Its seeds 0 and 4 failed.

**Cost.** The manifest is also read while no tide can be fetched. A read that fails is repeated, at most four times a second.
