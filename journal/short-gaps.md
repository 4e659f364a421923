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

The two gaps are independent again, and both are fixed (commit `d229430`). Tides are 50 ms apart. Far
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
