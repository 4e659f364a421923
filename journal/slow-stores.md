# A store that is slow for all

**The gatherer took a slow store for its own fault.** Replicas now report late answers, and while most do, the whole fleet sends fewer requests and the gatherer keeps its place.
That ended the takeovers in the simulator. It has not been measured on real processes, or with 300 replicas.

## The problem

A quorum of 300 that all wrote [collapsed](where-the-time-goes.md#a-quorum-in-which-all-write-collapsed) while a store's host took half of its time.
[`experiments/slow_store`](../experiments/slow_store/main.rs) repeats that on virtual time. The stores serve a limited rate and queue the rest, and they stop for random times, as on a busy host.

These are requests a second in a run with 18 replicas and `--stall 1200 --capacity 250`. On average those stores serve three quarters of what the busiest got before.

| | Healthy | 6 to 9 s after the stores turned slow |
|---|--:|--:|
| The gatherer's GETs that found a segment | 201 | 700 |
| Those that found none | 22 | 560 |
| PUTs of tides | 120 | 1 |
| The replicas' PUTs of segments | 367 | 296 |

1. **Nobody noticed.** The detector of queues needs each group of answers to be slower than the last. A store that stops and starts shows no such order, and nor does a queue that is already long. So the gaps stayed short.
2. **The gatherer repeated its GETs.** Its hedges need no token. A probe that was 300 ms late went to all three places. And after 700 ms of silence, every process sent every request again.
3. **It then offered its place.** No tide is cut while an offer is in flight, or for a second after it. On a slow store that stopped the tides for seconds, and the readers searched for them in every place.
4. **A standby accepted** in a moment when the store ran. It read every log again, and met the same store.

**The guess that bursts caused it was wrong, or at least incomplete.** These logs are too quiet for any burst, and their gatherer still fetched each segment three times, as the one with 300 replicas had.
The [lower limit on bursts](write-path.md#a-lower-limit-on-bursts) stays, since nothing has measured a higher one at that size.

## Late or lost

**Late, in every collapse that we could make.** The stores of the first runs are gone.

- Each run of the experiment ends with the simulator's check that every replica shows every saved write. None failed it.
- On real processes, the stores were paused again and again, or given two cores. `79223a66` with 45 replicas had 4 takeovers, and the last release with 180 had 3 in each of two runs. `290b88bb` with 30 had none, and was 19 s behind. None lost a write, or gave a wrong answer.
- Both machines were full before any fault, so those runs say nothing of times, or of which build is worse. `290b88bb` with 180 replicas was stopped twice after 150 s, with no verdict.

The benchmark now waits for a replica as long as that gets closer, and reports it as late.

## The fix

An answer is *late* if it takes 500 ms more than three round trips. A process has *late answers* once they have kept coming for a second, so one pause of the store or of the process does not count.

- A replica with late answers from most places reports a queue, and pushes less often.
- While most replicas report one, the gatherer treats every place as queueing. The existing rules then stretch the gaps, stop hedges and races, and make no offer. A late probe stays in its place.
- A process with late answers no longer repeats every request after a silence, and accepts no offer.

The gatherer's own late answers change neither the gaps nor its offers. Only the replicas can say whose fault they are.

These runs have 18 replicas, and stores that are slow for 20 s. Requests are the average in that time, in percent of the healthy fleet's. Lag is the age of the oldest saved write that some replica lacks.

| Before → after | Takeovers | Requests, % | Failed writes of 4,320 | Lag, s |
|---|---|---|---|---|
| `--capacity 40` | 2 → 0 | 58 → 50 | 2,421 → 2,310 | 9.7 → 9.7 |
| `--stall 1200` | 0 → 0 | 183 → 87 | 67 → 24 | 4.4 → 4.2 |
| `--stall 1200 --capacity 250` | 1 → 0 | 104 → 71 | 895 → 61 | 8.5 → 4.8 |
| `--stall 800 --capacity 150` | 2 → 0 | 73 → 68 | 394 → 344 | 12.6 → 7.1 |
| The same, with two more seeds | 0 and 2 → 0 | 77 and 82 → 76 and 71 | 0 and 539 → 0 and 446 | 3.8 and 8.3 → 3.9 and 7.3 |

Once the stores were well, the lag was back under twice the usual within 1 s. That took up to 5 s before.

The seconds before the fault have the same requests and lag in both builds, since a healthy fleet has no late answer. The parts were not measured one by one.

## What is left

- **The fleet needs about five seconds to notice,** and sends up to twice its usual requests meanwhile. Most are the readers' probes for tides that are overdue. The queue that they leave refuses writes for ten seconds or more.
- The gatherer may still make an offer before the reports have passed the queue.
- In the first runs one of six stores was slow, and so a sixth of the keys. The simulator has no such store, and no real pool of connections.
- The failed attempts of a pool on `cloud`, and the stall of 6 s with 12 writers, were not traced.

## Not chosen

- **A hedge only once a later request has been answered,** as in TCP's RACK. It would help in the first seconds. But it does nothing where only some keys are slow, and delays the recovery from every outage. It was not built.
- **Stopping the gatherer's hedges on its own late answers.** If a third of its requests are slow, hedges hide that. Without them it would see more late answers, and never hedge again.
