# Overload at the full peak, on one machine

All runs are `ROWS=4000000 scripts/scenarios ... --allow-failures` on 32 cores, without link-time optimisation, once each, with a warm-up of 25 s unless it is `cold-start`.
"After" has [the limits on connections](bugs/cut_off_replica_floods_store.md) and prefetching. No run that ended had a wrong answer or lost a write. Times are in seconds.
"Visible" counts from when a write was due, so it includes the load generator's lag.

| Run | Replicas | Visible p99 / worst | Generator's lag, p99 | Failures on healthy replicas | Ready / current after the fault |
|---|--:|--:|--:|--:|--:|
| `cut:region:sydney@20s+55s`, before | 300 | 27.5 / 30.1 | 19.5 | 210,894 | 13.5 / 15.6 |
| The same, after | 300 | 27.1 / 29.6 | 21.6 | 56,091 | 7.9 / 13.8 |
| `cut:bucket@10s+20s` | 300 | 15.1 / 15.8 | 8.9 | 85,714 | |
| The same | 150 | 0.7 / 1.0 | 2.0 | 0 | |
| `cold-start` | 300 | 1.8 / 2.6 | 0.02 | 1,556 reads, all 429, the slowest in 1.5 | |
| The same | 150 | 0.8 / 1.3 | 0.002 | 0 | |
| `return` | 300 | 4.3 / 5.9 | 2.9 | 48 reads | 5.5 / 5.5 |

With 300 replicas the fleet takes 28 cores before any fault. In a cut, the generator adds about 170,000 resends a second, and falls behind. **With 300 replicas the region's cut and
the outage miss the 10 s**, and requests still failed 25 s after them. With 150, the outage meets it: failures ended within 10 s. These runs cannot show whether a call
outlasted its timeout, since its time includes the lag.

## A second series, on a host that took up to a fifth of the CPU

The generator was the limit in every run, so only the descriptors and the failures mean much. The warm-up was 12 s, and the cut was `cut:region:sydney@8s+55s`. The store
begins to close idle connections at 16,250. Descriptors were sampled every 3 s.

| Run | Store's descriptors: before / first seconds / rest of the fault / return | Visible, worst | Lag, p99 | Failures on healthy replicas | Ready / current |
|---|---|--:|--:|--:|--:|
| Cut, 300 replicas, `--rate 3000 --reads 20000`, before | 11,000 / 17,500 / 11,500 / 16,300 | 33.5 | 32.4 | 0 | 4.6 / 4.3 |
| The same, after | 10,400 / 13,300 / 7,200 / 16,100 | stopped after 170 s, with no report | | | |
| Cut, 120 replicas, after | 5,600 / 7,200 / 3,500 / 12,200 | 13.2 | 10.7 | 0 | 4.5 / 7.5 |
| `return`, 150 replicas, after | 7,000 / 6,700 / 7,000 / 11,800 | 10.6 | 8.5 | 45 reads | 4.0 / 4.1 |

In all three cuts, no request failed later than 10 s after the return. The flood during a cut is gone. The peak at the return is not measurably lower.
