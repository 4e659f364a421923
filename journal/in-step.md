# Pushing in step with the tides

**Superseded** by [shorter tide gaps](short-gaps.md).

## The problem

Timestamps at each stage of a write's path, on a machine with room to spare, showed almost nothing
left to tune. With a tide gap of 80 ms, for a write from Sydney to Sydney, in ms:

| Stage | Light | Measured, median |
|---|---|---|
| Waiting for the next push | | 0 to 70 |
| From the push until the gatherer has it | 190 | 201 |
| Waiting for the next tick | | 0 to 80 |
| From the tick until the last replica in Sydney has applied the tide | 190 | 203, and the spread of 2 to 9 |

The two waits are a quarter of the p99 of 553 ms. [Shortening either](gaps.md) costs money that
the budget does not have. But they are independent only because nobody had tied them together.

## The design

A far replica pushes once for each tide, at the moment that gets its segment to the gatherer just
before the tick. The second wait shrinks to a margin of about 13 ms. The code is
`crates/replica/src/write/push_schedule.rs`.

The replica has to learn that moment without a common clock. Two ways were considered:

- *From the vector alone.* Push a little later each time until a segment misses its tide. That needs
  no new bytes, but it learns only by missing, and one miss in a hundred is exactly the p99. It was
  not built.
- *From the gatherer.* Each tide says, in one byte for each log, how long that log's segment lay
  waiting for the tick. That is how much later it could have gone. This was built. The bytes follow
  the header inside its envelope, where older versions do not look, so the format is still number 1.

The replica keeps its last 32 such moments, takes the third earliest, and aims 9 ms before that. A
noisy path therefore widens the margin by itself. Moments a whole gap apart are equally good, so a
segment that needed a second probe, and came one round trip late, hardly disturbs the estimate. The
tick moves at most 1 ms later or 6 ms earlier with each push, because the gatherer's probes are timed
by it and only a late segment is missed.

It applies only while a log is steady. A write after a pause is still pushed at once.

## Measurements

```sh
tidemark-lab bench --replicas 66 --rows 4000000 --rate 6600 --warm-up 20s --seconds 80 \
  --hold hot --memory 256MiB --disk 64MiB --compactor-args "--tide-gap 80ms"
```

Each run had an 8-core virtual machine to itself. The near push gap was 110 ms. Times are in ms.

| | Replicas | Visible p50 / p99 | $ per million writes |
|---|---|---|---|
| Every 70 ms, 60 s runs | 30, 60, 75 | 440 / 549, 447 / 553, 447 / 553 | 0.89, 0.90, 0.90 |
| **In step** | 66, 66 | 442 / 518, 440 / 516 | 0.86, 0.85 |

The median hardly moves, since two writes in three start elsewhere. Sydney's own p99 is now level
with London's, so the money saved went into a shorter near gap. At 100 ms, the first minute
of the full peak cost exactly the $1.00 allowed. At 110 ms, near saves had been at the edge of their
own target. It is 105.

**On a busy machine the p99 gained nothing.** Three pairs of 40 s runs with 75 replicas, in turn, fell
when those machines were slower and three quarters full:

| | Median from Sydney to Sydney | Visible p99 |
|---|---|---|
| Every 70 ms | 506, 510, 502 | 582, 594, 565 |
| In step | 481, 485, 489 | 598, 602, 557 |

There the p99 belongs to the odd tide that some replica misses, which costs it 300 ms. Whether a
third of the fleet pushing at one moment makes that more likely was not settled.

## The tide gap has a new price

A tide now costs each far replica a PUT. With 60 replicas, a gap of 60 ms gave a p99 of 492 and
494 ms for $1.01, which is over the budget, so the shortest gap went from 50 to 70 ms. A fleet with no
far replica pays for that with 20 ms at the p99, gets 5 back from the near gap, and can set
`--tide-gap`.

Near replicas are not in step. One push for each tide would cost 6 cents more for each million
writes, and one for every second tide would miss the target for saving.
