# A slow listener got the same rows for ever

**How it showed.** A watcher took four events a second from a burst of 4,000 rows. It was cut off after 30 s, and began at the first row again.

**Cause.** The bookmark moved only at the end of a round of tides. Socket buffers hide a slow reader's progress, so the replica takes it for one that has stopped. Any other reason to reconnect had the same effect.

**Fix.** A round's keys come in order, so each event's bookmark now says that all changes up to the round's tide were delivered as far as its key. A resumed watch goes on from there, from the replica's tides or from the bucket.
A checksum ties that place to the prefix and the shard, and another watch ignores it. A resumed watch shows no own writes ahead of their tide until it has listed the tides that it missed, since those would come first at every resume.

The cut after 30 s stays. The replica cannot see into the buffers of the client or of a proxy, and a cut now costs only a new connection.

**Tests.** `fixed/steady_listener_never_gets_ahead.py`, `fixed/watch_of_old_tides_never_gets_ahead.py`, `a_client_that_leaves_after_each_event_gets_each_row_once` and `a_bookmark_from_amid_a_tide_skips_no_row_of_a_wider_watch`.

**Cost.** An `id` within a round has its key in Base64, and a replica of the last release rejects it. The last `id` of a round is as before. `Bookmark` is no longer `Copy`. The CPU for an `id` per event was not measured.

**Found by** an independent test of the clients.
