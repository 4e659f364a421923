# A process that never read the newer manifest went on with an old one

**How it showed.** An old manifest was put back while a standby was paused for a few seconds. The standby then claimed it, and began a second line of generations.

**Cause.** A process that had read the manifest within `keep` did not look for a newer copy.

**Fix.** Every process reads `copies/<id>/newest` before it publishes or takes over. A command also lists the copies, but a running process does not: while LIST hangs,
that would add a second and about 30 requests to a takeover. If the pointer has gone back too, the process goes on until its sweeper lists the copies, or it stores one.
That loses nothing, since no tide or file that its manifest needs can have been swept within `keep`.

A takeover looks once, and not before each attempt. Otherwise a far standby's manifest would be a round trip older at each swap, and it could lose to a busy compactor for ever.
A look also serves the swaps of the next second. Without that a new database looked three times in a row, and Sydney was not ready after one second in 12% of
the simulator's starts, against 3%.

**Test.** `a_standby_that_never_read_the_newer_manifest_stops_at_an_old_one`, which was expected to fail.

**Cost.** One GET for each manifest. In a takeover it runs beside the PUT of the seal's copy.

**Found by** the random run `restore` 1710000641.
