# Short tide gaps, in place of pushing in step

## The problem

A write waits twice: for its replica's next push, and then for the next tide. Far replicas avoided the
second wait by [pushing in step](in-step.md) with the tides. That rule had three costs:

- It was a feedback loop over the whole fleet, with a field for each log in every tide. Three other
  adaptive rules changed the gaps that it was trying to follow.
- Each tide cost every far replica a PUT, so the gap could not go below 70 ms within the budget.
- Long gaps make large tides, and a large tide needs more round trips on a connection whose TCP window has
  shrunk. On `--latency harsh` that was most of the p99.

Its own journal had already found that it gained nothing at the p99 on a busy machine.

## The design

The two gaps are independent again, and both are fixed (commit `d229430`). Tides are 50 ms apart, and [more in a large fleet](#at-300-replicas-50-ms-was-too-short). Far
replicas push every 80 ms, and near ones every 115 ms. A GET costs a twelfth of a PUT, so more tides are
cheaper than more pushes. The gatherer waits at most 10 ms beyond the median for a far replica's segment,
since a probe that misses costs it little.

One adaptive rule and a field of the tide have gone, and the change removed 192 more lines than it added.

## What was measured

These runs had 30 replicas, 2 million rows and 30,000 writes a second, so that tides had their size at the
peak. There is one run on each of three 8-core virtual machines. The second column includes the
[changes to the connection pool](connections.md#windows-that-shrink), which were measured together with this one.

| Visible, ms | In step | Short gaps |
|---|---|---|
| `cloud`, median | 502, 510, 522 | 473, 489, 475 |
| `cloud`, p99 | 639, 647, 664 | 582, 659, 586 |
| `harsh`, p99 | 995, 1,004, 1,036 | 672, 705, 709 |

Short gaps alone were not enough on `harsh`: with the pool's old budget for warm-ups, the p99 stayed at
about 965. The second machine was over four fifths full in its runs.

## What it costs

Every replica fetches and applies 20 tides a second, where it had 11 to 14. In these runs the replicas took
3.8, 4.2 and 4.1 cores before, and 3.9, 4.4 and 4.0 after. A cold read has more tides to ask, which
[led to a change in how their filters are read](replica-cpu.md). [The performance page](../docs/performance.md)
has the figures at full size.

## At 300 replicas, 50 ms was too short

The small runs had suggested that short tides cost little. With 300 replicas on one 32-core machine they cost about a
core more, and that machine has none to spare. Replicas then queue for a core, which costs more time than the short
gap saves. These are single runs of 30 s with 40 million rows, on one machine, in this order. The last column is how
long its virtual cores waited for their host, which explains much of the scatter.

| Build | Tide gap | Store | HTTP | Visible p99, ms | Failed | Cores in use | Waited, s |
|---|---|---|---|--:|--:|--:|--:|
| New | 50 | `cloud` | 2 | 1,630 | 28 | 29.7 | 64 |
| `942d316` | 90, in step | `cloud` | 1.1 | 1,630, the load was the limit | 9,476 | 27.8 | 38 |
| New | 90 | `cloud` | 2 | 938 | 0 | 28.3 | 43 |
| New | 90 | `cloud` | 1.1 | 1,028 | 0 | 26.6 | 6 |
| New | 50 | `cloud` | 1.1 | 958, the load was the limit | 0 | 27.9 | 20 |
| New | **70** | `cloud` | 2 | **750** | 0 | 27.6 | 2 |
| `942d316` | 90, in step | `cloud` | 1.1 | 840 | 0 | 27.2 | 8 |
| New | **70** | `cloud` | 1.1 | **791** | 0 | 26.3 | 2 |
| New | 90 | `harsh` | 2 | 967 | 0 | 27.6 | 2 |
| New | **70** | `harsh` | 2 | **758** | 0 | 27.6 | 0 |

On another machine, 50 ms had given 1,335 on `cloud` and 1,155 on `harsh`. The runs with 70 ms also had the quietest
host, so the table overstates their advantage. But 90 ms without pushing in step was worse than the old design on a
like host, and 50 ms was never good. So the gap now aims at 4,500 GETs a second for the fleet: 50 ms up to 225 replicas,
and 70 ms at 300.

Replicas with machines of their own should do better with `--tide-gap 50ms`. With two fleets of 28 side by side on a
machine with room, it gave a p99 of 565 ms against 618 at 90 ms, for 7% more CPU. At the same gap and with HTTP/1.1, a
replica took what one of `942d316` took: 0.043 and 0.038 core, against 0.043 and 0.039.
