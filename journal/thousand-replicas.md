# 1,000 replicas with a quorum

## The question

**Do 1,000 real replicas with a quorum on `cloud` hold with the delay in the network, now that each tide crosses an ocean only once?**

One machine cannot answer it, since [300 replicas fill 32 cores](sharing-cores.md). With one bucket they [did not hold](past-runs.md#with-the-delay-in-the-network):
the visible p99 was 12 to 15 s, and a part of the test store was overloaded in every run.

## The smallest cluster, by estimate

| At 100,000 writes and 200,000 reads a second | From | Cores |
|---|---|--:|
| 1,000 replicas | 0.07 each at the peak, and 0.3 µs for each further write in the world | 90 |
| The load | 5 cores for 90,000 requests a second | 17 |
| Stores and tunnels | 60,000 requests a second in two hops, and 4 GB of tides on loopback | 22 |

A machine that is over about 60% busy adds its own queue to the p99. That makes 30 machines of 8 cores, one more for each compactor, and a few small ones that keep the objects.

That was too few. The machines used 175 to 213 cores, of which the replicas had 108 to 126, and their hosts took up to 2.8 cores from single machines. The later runs had 39 to 45.

## The store

| Option | Outcome |
|---|---|
| One store in each region | Not tried. It would send 1 GB of tides a second, and one machine [sent 600 Mbit/s](three-sites.md#the-whole-peak). |
| [nginx fronts](../experiments/nginx-front) | Their cache had let slow tides through, and they cannot add `cloud`'s service time. |
| A front on each machine for all three buckets | Not built. The replicas' own connections would never cross an ocean. |
| **A front on each machine for its own region's bucket, which also serves one machine in each other region** | Built, as `bench-share --front`. It spreads the objects over several stores by their keys. |

Packets were up to 60,000 bytes, which hides slow start, so the fronts still model that. The machines used CUBIC, and did not shrink idle windows. No loss of packets was injected.
[The method](../docs/benchmark-machines.md#with-a-quorum-or-1000-replicas) has the commands.

## Every run

All had 200 million rows, twice as many reads as writes, and builds without LTO. They measured 30 s after 40 s of warm-up, except 1 (30 s after 30), 8 and 9 (100 s after 40), and 10 (20 s after 30).
Runs 1 to 8 had the engine of `7dbfb9a1`. Runs 9 and 10 had `5035a122`, merged with the work on overload of that time. The runs took three clusters, and 244 core-hours.

| | Replicas / writers | Writes a second | Machines with replicas | Visible p50 / p99 | $ a million | Failed requests, with the warm-up | Answers checked |
|--:|---|--:|--:|---|--:|--:|--:|
| 1 | 1,000 / 30 | 100,000 | 30 | 8,290 / 12,255 | 0.46 | 607,643 | 1.9 million |
| 2 | 1,000 / 45 | 100,000 | 45 | 1,303 / 6,652, no result | 0.49 | 70,946 | 2.2 million |
| 3 | 1,000 / all | 100,000 | 39 | Collapsed | | Most writes | None |
| 4 | 300 / all | 30,000 | 12 | 506 / 631 | 1.09 | 0 | 0.6 million |
| 5 | 300 / 24 | 30,000 | 12 | 451 / 631 | 0.55 | 0 | 0.7 million |
| 6 | 1,000 / all | 100,000 | 42 | 942 / 1,622 | 1.07 | 0 | 2.1 million |
| 7 | 1,000 / 39 | 100,000 | 39 | 582 / 913 | 0.47 | 3,415, on one writer in the warm-up | 2.1 million |
| 8 | As 7, and regions are cut off | 100,000 | 39 | Collapsed, and was stopped | | Most writes | None |
| 9 | The same, with the change below | 100,000 | 39 | 129,499 / 183,501 | 1.86 | 5.9 million on healthy replicas | 4.6 million |
| 10 | 1,000 / 78, with 60,000 reads | 300,000, of which 194,000 were saved | 39 | 29,884 / 40,632 | 0.64 | 5.7 million | 0.5 million |

No run that was checked had a wrong answer or a lost write. **Runs 3 and 8 have no verdict.**

**The slowest machine sets the result.** In run 1 that was the one in Sydney whose front also served the gatherer. It was 97% busy, and the p99 to the other regions was 1,008 to 1,425.
In run 2 one machine had lost more time to its host than it had used. In run 6, the hosts took 2.4 cores from a machine in US-East and 2.8 from one in Sydney. The p99 to London, where the worst lost 1.4, was 774 to 897.
In run 7 four machines lost 1.4 to 1.8 cores, and the p99 of the quietest seconds was 660 to 700.

**So machines were chosen.** Before runs 3, 6 and 7, the three to six that had lost the most to their hosts were given back. That was not done before runs 9 and 10.
There one machine was full at a fifth of the load, and some of its replicas were 40 s behind before any fault. Several others were over 80% busy. The newer build may have a part in that, since it ran on no other machines.

Not run, for lack of machine time: 600 replicas, a lost region with all replicas writing, and repeats of runs 4 to 7 on the same machines.

## The first collapse

In run 3 the stores of segments and tides were full: London and Sydney had one of 3 cores each, and US-East two. The fronts then opened a connection for each waiting request, and the stores began to close them.
A front now has at most 96 requests at each store, and the later runs had 3 or 4 such stores in each region. The two changes were not measured apart.

The engine made it much worse:

1. The gatherer offered its place because one log of 1,000 was slow. A replica accepted before the compactor in London could. Replicas of a large fleet now leave two offers to the compactors.
2. Gathering and compacting take 2.5 to 3 cores here, and that replica did not keep up. It stopped after 8 s.
3. Then hundreds of replicas tried to take over. A standby adopts tides while it asks for its promise, so each uploaded copies of about 4 MB to three places.
   The logs have 13,566 stalled uploads and over 3,000 failed takeovers. Two tides were shown in 50 s, and the fleet had not recovered two minutes after the load ended.

The third [has been fixed](bugs/takeovers_overload_the_store.md) in the simulator. This run was not repeated.

In run 1 an idle gatherer also gave way while 1,000 replicas joined.

## Losing a region

`--fault cut:site:us-east@15s+20s --fault cut:site:sydney@65s+15s` makes the fronts drop all requests of the region, and all to its bucket.

In run 8 the compactor in London had not taken over after 7 s, although its machine used 4 to 5 cores. A replica in Sydney won, and stored about one tide every 2 s. Writes had all but stopped 25 s after the cut.
The likely cause is that a standby compactor starts its readers early. That is four probes of 1,000 logs in three places, and again whenever it finds a later tide. It opened 4,326 connections to Sydney. This was not traced further.

Three things now differ in a quorum of over 400 logs. They were run only together, once.

- The compactor starts its readers only when its term is chosen.
- Each reader begins with one probe, and not four.
- Replicas wait 20 ms longer for each further log, which is 15 s in all with 1,000. That wait [has since been removed](bugs/takeovers_overload_the_store.md).

In run 9 London's compactor took over after 5.0 s, and no replica gathered. The 85 s after the cut had 728 tides, where run 8 had 31 in 50 s. **The 6 s were still missed by far:**

- One machine in London saved 30 to 50% of its writes from 5 to 20 s after the cut, and one in Sydney over 80%.
- When US-East returned, the gatherer changed twice in 9 s, and the second change stopped the tides for about 4 s.
- London's machine noticed little of Sydney's cut. But Sydney was current only 31 s after its return, with its machines nearly full. Each replica fetches all the tides that it has missed.
- Four machines in US-East stayed cut off until after the load, which is why the visible times are minutes. The store had closed the benchmark's idle connection just as the fault was to be lifted.
  The benchmark now uses a new one. So this run does not say how soon US-East would have been current.

## What gives out next

1. **A takeover, and a region's return,** as above.
2. **The replicas' CPU.** Each downloads every write: 1.0 MiB a second at the peak, 3.0 at 100,000 writes, and 7.8 in run 10, where the machines were 85% busy. That run says little about the engine's own limit.
3. **GETs of snapshot files.** They were 8,200 a second for 60,000 reads, and 42,000 for 200,000, with the same share of cold reads. They are now over a third of the bill with few writers.
   Most likely the rest are indexes and filters, since every replica fetches those of every new file.

## The hour

It ran on a shared machine of 32 cores, whose load was mostly between 100 and 350, and whose host took about 28% of the time. It had a raised priority, and used 3.7 cores. The engine was that of `7dbfb9a1`.
Two starts with 24 replicas were stopped within minutes, since the load fell behind.

```sh
tidemark-lab bench --quorum --latency cloud --replicas 18 --threads 4 --rows 10000000 --sorted --rate 1800 --warm-up 30s --seconds 3600 \
  --hold hot --memory 128MiB --disk 64MiB --replica-niceness 0 --check-one-in 20 --read-back-one-in 100 --allow-failures \
  --fault pause:replica:2@5m+10m --fault wipe:replica:3-4@18m+90s --fault kill:compactor:active@24m+60s \
  --fault cut:site:sydney@30m+60s --fault kill:site:us-east@38m+10m --fault pause:compactor:active@53m+30s
```

| Medians of the seconds from minute | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Visible p99, ms | 648 | 604 | 641 | 622 | 647 | 607 | 598 | 674 | 801 | 732 | 561 | 555 |
| The median replica, MiB resident | 89 | 121 | 132 | 139 | 140 | 141 | 145 | 146 | 147 | 135 | 138 | 145 |
| The larger compactor, MiB | 151 | 168 | 172 | 184 | 186 | 173 | 188 | 207 | 207 | 212 | 209 | 217 |
| Thousands of objects | 14.8 | 23.1 | 23.1 | 23.2 | 23.5 | 23.6 | 22.4 | 23.4 | 24.0 | 23.7 | 22.4 | 23.5 |

During the six faults, the slowest write showed after 1.3, 0.8, 3.9, 0.6, 6.6 and 3.3 s. Replicas that returned were current within 4.3 s.

About 33 MiB of a replica are the program's own pages, which all share. Without those, replicas had 105 to 112 MiB in minute 20, and 107 to 147 in minute 55.
The largest step came when US-East was killed, from 114 to 145 MiB, and little of it was given back. Nearly all of that memory is in huge pages, which may be why. That was not tested.
