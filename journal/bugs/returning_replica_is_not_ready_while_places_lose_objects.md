# A replica that restarts is not ready in time while every bucket loses objects

**Found by** the simulator, after [readers came to ask fewer places](../waiting-readers.md). It is open, and `8e67f48d` does not have it.

**How it shows.** In about 2 of 18 seeds, London's replica joins within 3 s and follows the tides, but is not ready after 10 s.

**What was fixed.** One place's false 404s had slowed its catching up, so such a place is now doubted until two places lack a tide.
A replica that started under load could also get in step by one place's 404s, which verify nothing, and then had no age for 7 s. It now probes ahead until it has one. That change drew the seeds anew, and the failure came back.

**Cause of the rest.** It is not known. In one trace the reader had caught up and had a confirmed age. The drain that follows an admission, and the time of the last pull, were not checked.

**Test.** `a_replica_always_returns_in_time_while_every_place_loses_objects` is expected to fail.
