# Slowing down on a throttled store

## The problem

A new bucket is one partition, with 3,500 writes and 5,500 reads a second. The peak wants 3,000 PUTs, as
many deletes, and 8,000 GETs before any cold read. Version one answered each 503 with retries, hedges and
wider windows. A tenth of the fleet on a tenth of a partition saved 20 of 3,000 writes a second.

## Who decides

Each replica could slow its own pushes when its own PUTs are throttled. But it sends ten a second, so it
needs many seconds to tell 2% from chance, and it cannot reduce the tide GETs at all. The gatherer sends
3,500 requests a second and already writes to everyone. So it decides: each level doubles the tide gap,
up to 320 ms, and the tide tells the replicas to push no more often. Replicas that are short of CPU ask
for the same through a flag in their segments. The levels are discrete because every change of the gap
makes some probes miss.

Cold reads are [rationed](fetch-limits.md) separately. The gatherer reacts at 1% of requests throttled, which
is less than the cold reads' limit settles at, so the gaps stay long while cold reads are being refused.

The sweeper used to delete ten seconds' segments at once. Each key counts as a write, so that took all of
the store's capacity for several seconds. It now spreads them over eight seconds.

## The first version oscillated

45 replicas with their share of one partition, `cloud`, and no reads. One run each:

| | Visible p50 / p99, ms | Writes refused | Throttled a second |
|---|---|---|---|
| A level falls after 1.5 s without throttling | 844 / 3,883 | 149 | 389 |
| **Held five times as long after each relapse; probes back off** | 758 / 1,778 | 0 | 15 |

The first relaxed to the full rate every 17 s, and each time GETs rose to nearly four times the limit for
three seconds. Readers fell behind, so they asked for 24 tides at once, and each failure was retried
three times. My guess had been that stretching the gap would end that by itself. But a reader that is
behind does not care about the gap. Now a throttled probe is retried once, and each failure halves the
number of slots that a reader asks for, as TCP does with its window.

The longer hold applies only to throttling. A shortage of CPU can end at any moment, so that level falls
after 1.5 s.

## Saying which shortage it is

A segment had one flag for "throttled" and "short of CPU", and the gatherer read it as CPU. So when only the
replicas' PUTs were throttled, the gaps shrank again after 1.5 s, which is the oscillation described above.
This was found by reading the code. The flag was given a value for each shortage.
