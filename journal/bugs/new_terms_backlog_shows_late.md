# At the peak, the loss of US-East took 8 s to show writes, and refused some

**How it showed.** `tidemark-lab bench --quorum --fault kill:site:us-east`. London gathered after 2.4 s, but the writes of the first five seconds reached the last replica together, 3 s or more later.
The simulator did not show it, since it had no connections. With handshakes and slow start (`Plan::has_tcp`) and the peak's 1.2 MB a second, it does, with 30 replicas.

**Causes.** A new gatherer's connections to Sydney are cold, so its backlog takes several round trips of 265 ms.

1. A reader in Sydney saw a tide in London, gave its own place 300 ms, and then downloaded the tide from London, with slow start again. Its own place had that tide 1.4 s before the download ended. Meanwhile the reader could not pull, and so refused writes.
2. Tides were small only until the first was stored. The rest of the backlog then went in one of 2 MB.
3. A reader in London sought one proof at a time, which took a round trip for each tide.

**Fix.** A reader goes on asking its own place during such a download. The limit on a term's tides rises in equal steps. A reader seeks up to eight proofs at once.

| The slowest write shows after, in seconds | US-East refuses connections | It falls silent |
|---|---|---|
| Before (6 seeds) | 5.5, 6.2, and four runs refused a write | 6.8 to 8.2 |
| After (12 seeds) | 4.4 to 5.1 | 5.2 to 6.5; two are over 6 |
| Without fix 1 (6 seeds) | 4.8 to 5.6, and two runs refused a write | |
| Without fix 2 | 4.7 to 5.4 | With 60 replicas, 1.2 more on average |
| Without fix 3 | 4.6 to 5.5 | |

All rows but the first also had the three attempts below.

**Why saving waited.** A write with no token was saved within 1.1 s unless it was refused. But one whose session comes from another replica waits for a tide (rule W3), and so does a resent one (K4a).
So those are saved about when writes show, and still miss the 3 s. That was read from the rules, and not traced in the benchmark.

**What is left.** A silent place costs 2.5 s (rule Q2c), the seal and the swap 0.8 to 1.3 s, slow start 1.9 s, and the proof 0.4 s. More could be gained only by sending a term's tides before it is chosen, which needs new rules.
A fleet of 1,000 was not run again.

**Test.** `the_others_go_on_in_time_when_us_east_refuses_connections`. The one for a silent region is expected to fail.

**Cost.** Ten GETs a second in the nearest place for each tide that is being downloaded from another, which is one new timer. A few more HEADs while several tides lack a proof.

**Attempts with no gain,** which were taken out:

- Never letting a hedge cancel a tide's doubled PUT, which had once delayed an acknowledgement by 0.9 s: 4.6 to 5.1 s without it.
- Not doubling a seal's PUT: 4.7 to 5.2 s without it. An ordinary hedge collides as well.
- Uploading the adopted tides while the standby waits for the silent place: twelve runs were the same to the millisecond.

**On real processes it gained nothing that could be measured.** Three alternating runs of `e38dd6f2` and `92cdf5a4`, on one machine with 32 cores:
`tidemark-lab bench --quorum --latency cloud --replicas 150 --rows 20000000 --rate 30000 --reads 30000 --warm-up 20s --seconds 50 --hold hot --memory 256MiB --disk 64MiB --read-back-one-in 200 --allow-failures --fault kill:site:us-east@4s+17s`.

| | Before | After |
|---|---|---|
| The slowest write to show during the fault, in s | 7.2, 8.1, 8.1 | 8.0, 7.5, 9.1 |
| The region is current after its return, in s | 35.0, 9.4, 13.4 | 12.8, 11.0, 13.7 |
| Writes refused at healthy replicas | 511,202, 9,334, 114,271 | 10,401, 24,054, 17,461 |

No write was lost, and no answer was wrong. The host was busy in the first run. The 6 s are still missed, by a cause that the simulator lacks.

**Found by** the benchmark.
