# One estimator for when to probe

This replaces the design in [probing](probing.md) and the thresholds in [hedging](hedging.md).

## The problem

Version one had two ways to learn when an entry lands, and rules for lookouts, surprises, searching and
held-up probes on top: 483 lines, all tuned on a store with a constant round trip. With S3's spread of
service times its visible p99 was about 1,100 ms, and 1,250 with a slow tail. A starting replica fetched
each tide up to nine times, because every tide that it found made the probes in flight look out of date.

## The estimator

A reader never sees when an entry landed. A miss gives a lower bound and a hit an upper bound, so the
data are interval-censored. Three estimators were considered:

- *A step up after a miss and a step down after a hit* (version one). A high quantile converges slowly,
  a reader that starts ten seconds behind needs a separate search, and the delayed feedback makes large
  steps overshoot. Most of the special cases came from those three.
- *A histogram, for any quantile.* The tail is seen only by missing there, and one miss among 200 far
  replicas delays every write in that tide. Not built.
- **The median of all bounds of the last 160 entries.** Below it lie as many upper bounds as there are
  lower bounds above it. It has no step size and assumes no distribution. With no miss among those
  entries it is undefined, which is exactly the state "behind", so catching up needs no rule of its own.

The reader learns only the median. The owner adds the width, since it sees how long its own PUTs take.
One slot in eight gets a HEAD near the median, at a slightly different time each, because probes at one
fixed time cannot move the estimate. The gatherer and the replicas now use the same code, in 336 lines.

One special case came back. If the path becomes seconds shorter, the median follows only when the old
misses have aged out, and for those 13 s the reader would claim to be fresh. So after three calibration
hits in a row, the next HEAD goes more than a gap early, and a hit there clears the estimate.

## Two tests that the estimator failed

Two of the model's tests had been [loosened](changed-tests.md#two-tests-of-the-probe-schedule) instead of
the estimator being corrected.

**On an uneven path, the p90 of the wait was 111 ms, against a limit of 110.** The HEADs were spread over
the whole jitter, 84 ms in that test. Only 20 of them are among the last 160 entries, and most were so far
from the median that their answers said nothing new. They are now spread over half of it.

**One hit that came too early moved the next GET 10 ms forward.** With few samples, the bound just above the
median could be a *miss*, and GETs were then timed from a delay at which the entry had been absent. The
estimate's range now ends at the first *hit* at or above the median.

The table has the mean wait in ms of 20 seeds of the model, 150 ms from the store, and the worst seed in
brackets. The test's limits are 110 and 130. Requests per entry were 1.12 in every row, or 2.12 with two GETs.

| Spread of the HEADs | GETs timed from | p90, one GET | p99, two GETs |
|---|---|---|---|
| The jitter (before) | The next bound | 112 (115) | 123 (130) |
| The jitter | The middle of the range | 111 (113) | 121 (134) |
| Half | The next bound | 106 (108) | 115 (142) |
| **Half** | **The next hit** | 107 (109) | 116 (123) |
| A quarter | The next hit | 103 (105) | 116 (173) |
| 12 ms | The next hit | 103 (109) | 117 (171) |

Only the chosen row keeps both limits in all 20 seeds. Timing from the middle of the range also made a reader
that starts behind download 242 entries for 120.

On real processes nothing changed. These runs alternated, with debug builds on a machine whose 32 cores were
mostly busy with other work. The second row includes [the faster replay](replay.md).

```sh
tidemark-lab bench --replicas 12 --latency cloud --rows 20000 --rate 600 --reads 300 --seconds 30 \
  --warm-up 15s --replica-niceness 0 --seed 1   # and 2 to 4
```

| | Visible p50 | Visible p99 | GETs a second |
|---|---|---|---|
| Before | 465, 475, 469, 481 | 582, 590, 586, 594 | 454, 450, 450, 452 |
| After | 467, 467, 475, 463 | 582, 586, 590, 573 | 455, 453, 451, 452 |

## One entry for each round trip

In 147,000 random runs, 70 failed because the fleet had not recovered 10 s after the last fault. In most of
their traces one replica, usually a far one, was reading a backlog of tides one at a time.

A reader that catches up asks for up to 96 slots at once, and those past the end of the log miss. If it was
then paused or cut off, each of those slots kept its miss. With no estimate, any miss of the first slot
meant that the log had stopped, which narrows the window to one. So each of those slots took a round
trip of its own: up to half a minute from Sydney. The wider window for replays had made this four times
as long.

The window's growth already ignored a miss that is older than the last hit. The test for a stopped log now
uses the same definition. With only this change, 5 of the 70 seeds still failed. Some of the others
passed only because their schedules had shifted: see [takeover](takeover.md) and
[the outage of LIST](outage-of-list.md) for their causes.

## Sending twice

A write is visible when the last of 100 replicas in Sydney has its tide, and tides are read in order. If
one request in a hundred is slow, nearly every write meets one, and a hedge from Sydney costs another
round trip. So while the store is erratic (0.4% of answers are 50 ms late), two requests are doubled
before anything is known to be wrong: a far replica's GET of each tide, and the gatherer's PUT of it.
On a store with constant latency neither is sent. Commit `1e7f9ec` has switches for both.

```sh
REPLICAS=45 ROWS=4000000 scripts/scenarios peak --latency cloud --reads 900 --warm-up 25s --seed 1 \
  --compactor-args "--tide-gap 80ms TIDEMARK_TRY=single-get" --replica-args TIDEMARK_TRY=single-get
```

Each row had an 8-core virtual machine of its own, and seeds 1 to 3; two rows ran out of time for the
third. The machines' speeds differ. No run had a wrong answer. Times are in ms.

| | `cloud`: visible p99 | $ per million | `tail`: visible p99 | $ per million |
|---|---|---|---|---|
| **Both doubled** | 606, 614, 614 | 0.76 | 745, 713, 705 | 0.75 |
| One GET | 643, 659 | 0.73 | 881, 864, 848 | 0.72 |
| One PUT | 639, 639, 639 | 0.74 | 840, 811 | 0.73 |

These fleets have 15 far replicas, and the gain from the second GET grows with their number. The second
PUT costs the same in any fleet, which is 0.2 cents for each million writes at the peak.

The first run with 300 replicas had a p99 of 1,212 ms on `tail`, far above these. Late answers within
100 ms of each other counted as one, so that a pause of the process would not look like an erratic store.
A gatherer with 3,500 answers a second could then never reach 0.4%, and never doubled its PUT. Now late
answers count as one only if they come in a row.

The estimator and the doubling alone left `cloud` at 1,028 ms. Nearly all of the rest was new
[connections](connections.md): with the pool, the same run had 606.

## Hedges

A request is hedged once it is slower than 96% of the last 128 of its class, by 10 ms. The old rule
capped the wait at 1.3 times the median, which a third of S3's GETs exceed, so the budget went on
requests that were not slow. There are now two hedges in quick succession: with 200 readers, some
replica has both its GET and its first hedge delayed about once in fifty tides. All classes share one
budget, and cold reads may not use its last six tokens.

## An idle fleet

Three quarters of an idle fleet's $269 a day were probes that found nothing. Slowing each log's probes by
its own silence was rejected: a replica that writes rarely in a busy fleet would wait 200 ms longer, and
that is most replicas under uneven traffic. Instead the gatherer slows all probes to 330 ms when *nobody*
has written for 8 s. With 300 replicas that measured $85 a day, and the first writes after a silence
showed in 791, 919 and 948 ms.

With five writes a second on each of 45 replicas, where no log is steady, the visible p99 was 631 ms for
both versions. That case still waits up to a push gap for the gatherer's next probe.
