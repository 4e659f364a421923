# How often to push, and how often to cut a tide

**Superseded** by [pushing in step](in-step.md), and then by [shorter tide gaps](short-gaps.md). [The glossary](../docs/glossary.md) has the present gaps.

## The problem

A write waits for its replica's next push, and then for the gatherer's next tide. Each wait is half a
gap on average and a whole one at worst. Each push is a PUT and a GET, and each tide is a GET by every
replica. At 100 writes a second for each replica, $1.00 per million writes buys 18 pushes a second
and nothing else. Saving is to take no more than the round trip and 130 ms, which caps the push gap.

## Measurements

```sh
tidemark-lab bench --replicas 45 --rows 1000000 --rate 4500 --seconds 40 --warm-up 10s \
  --hold hot --memory 256MiB --disk 64MiB --seed 1 \
  --replica-args "--push-gap 100ms" --compactor-args "--tide-gap 50ms"
```

Each replica has the load that it has at peak. Each row has three runs, with seeds 1 to 3, in turn
with its rivals on an otherwise idle 8-core virtual machine. A run that could not start because a
port was taken was made up at the end. Times are in ms. No run had a wrong answer, a lost write or a
failed request.

| Push gap | Visible p50 | Visible p99 | Saved p99: us-east / london / sydney | $ per million writes |
|---|---|---|---|---|
| 50 | 391–397 | 528, 512, 510 | 134 / 204 / 354 | 1.46 |
| 100 | 420–426 | 545, 553, 549 | 183 / 253 / 403 | 0.92 |
| 200 | 477–481 | 639, 635, 643 | 283 / 352 / 503 | 0.65 |

Only the middle row meets both targets: 50 ms is too dear, and 200 ms saves too slowly.

| Tide gap | Visible p50 | Visible p99 | GETs a second | $ per million writes |
|---|---|---|---|---|
| 25 | 406–408 | 524, 528, 524 | 4,832 | 1.05 |
| 50 | 422–424 | 549, 553, 549 | 3,736 | 0.92 |
| 100 | 451–455 | 590, 594, 590 | 3,182 | 0.86 |

Going from 100 to 50 ms buys 41 ms of p99 for 6 cents, and going on to 25 ms buys 25 more for 13.
The same step in the push gap, from 100 to 50 ms, buys 33 ms for 54 cents. Tides are the cheaper
place to buy time, since a GET costs a twelfth of a PUT.

## Fixed against adaptive

The p99 is made of writes that start in Sydney. So the same number of pushes was shared out by
distance, through a switch in commit `d00bf24` (`TIDEMARK_TRY_GAP_sydney=73`, and so on):

| Push gap: us-east / london / sydney | Visible p50 | Visible p99 | Saved p99 | $ per million writes |
|---|---|---|---|---|
| 100 / 100 / 100 | 422–426 | 549, 549, 557 | 183 / 253 / 403 | 0.92 |
| 125 / 120 / 73 | 434–436 | 623, 528, 528 | 208 / 272 / 377 | 0.92 |
| 170 / 135 / 60 | 446–451 | 528, 522, 518 | 252 / 289 / 365 | 0.92 |

The last row gives every region the same worst time to the bucket, and is as far as the idea goes:
29 ms off the p99 and 25 ms on the median, and the near regions miss their target for saving. The
middle row has most of the gain and just meets that target. Its 623 was not explained.

## What was chosen

This was the first choice. Far replicas have since been put [in step with the tides](in-step.md),
which moved the near gap to 105 ms and the shortest tide gap to 70.

- A replica pushes every 70 ms if its quickest round trip is 220 ms or more, and otherwise every
  110 ms. That is the middle row, with more room under the target for saving.
- The tide gap is 50 ms for up to 200 replicas, and then grows with the fleet, to 80 ms at 300.
- Both adapt to silence. A write after a pause is pushed at once, and with nothing to gather there is
  one tide a second. With half of the replicas mostly idle, the cost fell from $0.90 to $0.57 and the
  p99 did not move ([traffic](traffic.md)).

`--push-gap` and `--tide-gap` fix either gap for those who would rather spend, or save.
