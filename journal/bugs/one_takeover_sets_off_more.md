# One takeover set off more

**How it showed.** In a quorum of 300, a paused gatherer caused four takeovers, and writes showed after 16 s. Within 3 s of taking over, each successor offered its place because of one or two logs. A replica accepted, had the same backlog to read, and offered in turn.

**The cause.** A reader's trouble began with one read of over a second, and ended only at the end of its log. A successor opens hundreds of connections and has seconds of backlog, so some read is always slow, and some log takes over 2.5 s. Any one such log caused an offer. Each offer stopped the tides for a second, which made the backlog longer.

**The fix.** A reader compares each segment's arrival with its owner's send time. That gives two facts without a common clock.

- While any reader in trouble is less behind than it has ever been, by half a second, the gatherer is gaining on the backlog that it took over. That time counts against no log.
- While fewer than half of the logs are in trouble, one counts only if its reader is 2.5 s behind. A log that cannot be read at all still causes an offer after 2.5 s.

The half second is a new constant, and no timer. It replaces nothing, since the other excuses are for a shortage of the whole fleet.

**Not chosen.**

- *No offer until the first drain is over.* A successor that reads at a third of the fleet's pace would keep its place for three times its backlog.
- *No offer for a minority of the logs.* A log that only this process cannot read would never be gathered.
- *Counting every fall of the delay as a gain.* Slow reads come in batches, and the delay falls within each.

**The tests.** `no_offer_is_made_while_the_backlog_shrinks` and `a_few_slow_logs_cause_an_offer_only_if_they_are_far_behind`. No scenario shows the rule. One was tried, in which all of a successor's reads are 1.1 s late for 5 s. That successor is replaced in 12 of 12 seeds.

**The measurement.** 300 replicas on `standard`, on one machine of 32 cores, with 6,000 writes and 3,000 reads a second. The gatherer is paused twice, so two takeovers are the least. The builds took turns.

| | Takeovers | The slowest write, s | Failed attempts | Most GETs a second, from 31,000 |
|---|---|---|---|---|
| `3a2dad47` | 2, **7**, 2 | 12.2, 22.6, 9.5 | 6,203, 7,521, 3,181 | 91,000, 87,000, 76,000 |
| With the fix | 2, 2, 2 | 7.4, 6.8, 8.0 | 2,055, 763, 3,905 | 85,000, 85,000, 74,000 |

The new build made no offer. But the old one made none in two runs of three either, so three runs do not prove the fix. The benchmark called the old build's last run and the new build's last two no result.

**What is left.** One takeover still delays writes by 7 s at this size, and nearly triples the GETs.

**The cost.** A successor that really reads badly keeps its place for as long as it gains, and 2.5 s more.

**Found by** independent runs at full size.
