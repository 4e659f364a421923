# While the bucket took 2.5 s for each read, nobody gathered

**How it showed.** In `slow_reads_end_gathering`, the gatherer stepped down, nobody succeeded it, and saved writes never spread.

**The cause.** A reader has a few probes in flight, so slow answers come in bursts. The gatherer took 2 s without an answer for an outage, and each standby took the gap for a pause of its own.

**The fix.** After 2 s without an answer the gatherer only [offers its place](half_blind_gatherer_stays.md), and a standby that is as slow does not accept. It stops after 8 s, which is more than
a request's timeout. A standby allows a longer gap between two probes if both were slow. After a pause or an outage only the first is.

**The test** is `gathering_goes_on_and_can_be_taken_over_while_every_read_is_slow`.

**The cost.** None on a healthy store. In the script the writes show after 12 s, which is about five of its round trips.

## It still shows, and more often since segments overlap

**Open.** The script, now `slow_reads_delay_writes`, ran out of its 45 s in 6 of 26 runs with overlap, and in 1 of 28 at `05b88af`. Most of the others took about 20 s, and 16 s before.
The failing runs show two things, of which neither was traced further:

- The gatherer gives up with "most PUTs of tides fail", although only reads are slow. Perhaps a hedged PUT meets its own object, and the read that compares them times out. Nobody has succeeded it 25 s later.
- A replica stays at one tide for 12 to 45 s, while another goes on.
