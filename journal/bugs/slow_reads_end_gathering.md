# While the bucket took 2.5 s for each read, nobody gathered

**How it showed.** In `slow_reads_end_gathering`, the gatherer stepped down, nobody succeeded it, and saved writes never spread.

**The cause.** A reader has a few probes in flight, so slow answers come in bursts. The gatherer took 2 s without an answer for an outage, and each standby took the gap for a pause of its own.

**The fix.** After 2 s without an answer the gatherer only [offers its place](half_blind_gatherer_stays.md), and a standby that is as slow does not accept. It stops after 8 s, which is more than
a request's timeout. A standby allows a longer gap between two probes if both were slow. After a pause or an outage only the first is.

**The test** is `gathering_goes_on_and_can_be_taken_over_while_every_read_is_slow`.

**The cost.** None on a healthy store. In the script the writes show after 12 s, which is about five of its round trips.

## Since segments overlap, it shows again

**Open.** The script, now `slow_reads_delay_writes`, ran out of its 45 s in 3 of 10 runs, and the others took 19 to 25 s. Four runs of `05b88af` took 15 to 18 s.
It began with overlap itself, which doubles the segments of such a slow writer. In one failing run the gatherer went on offering its place every 4 s, and half of the writes had shown.
In another it gave up with "most PUTs of tides fail", just as its compactor lost its epoch, and nobody had succeeded it 25 s later. Neither was traced further.
