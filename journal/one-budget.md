# One signal of shortage, and one budget for repeats

**Every hedge, race and request to a further place now draws on one budget, and a queue or late answers count as a shortage.**
Stores that keep stalling get two thirds of the usual requests, where they got half as many again. The first four seconds of a fault still get up to 1.9 times as many, so the aim of a quarter more is missed there.

## The problem

At full size every fault nearly tripled the fleet's requests. Only the lowest layer had a budget, and that had three ways round it. The overload control heard only 503s.
The gatherer's conclusion that the store was [slow for all](slow-stores.md) stayed in its own process, and lapsed once the jam let no report through.

## The rules

[The budget](../crates/bucket/src/client/repeats.rs) belongs to one place's reads, or to its writes.

- A timely answer earns a tenth of a token, and lasting 503s take all tokens away.
- A repeat that wins earns two. So a gatherer of whose requests a third hang can go on hedging, with no exception for it.
- A repeat is *blind* unless a later request has overtaken its original. A store that has stopped gets two of those, and then two a second. So an outage uses up no tokens, and they pay for the lost requests afterwards.
- The spare tokens limit a race's bytes, and a slow race halves them. A second limit begins at zero, grows by 8 KiB with each timely answer, and is halved too.
- To leave a place is free once it is silent, or once another has answered 300 ms after it last did.

[The signal](../crates/bucket/src/client/shortage.rs) is lasting 503s, a growing queue, late answers, or a flag in the last tide.
An answer is late after the median, a handshake and 300 ms, and one in twenty must be late for a second. A replica reports its own place, and never the tide's flag.
While no report says otherwise, the gatherer's own late answers prolong the flag. A new term inherits it.
It ends at once when the gatherer and three quarters of the reports are in time.

## Results

These are single runs on virtual time, of `slow_store --replicas 6 --slow 20`. Requests are in percent of the healthy fleet's, on average and in the worst second. The readers were as before.

| Requests; failed writes; lag in s | Before | The budget, and reports of most places | **And reports of the own place, and blind repeats** |
|---|---|---|---|
| `--stall 600` | 146, 177; 0; 2.1 | 139, 179; 0; 2.0 | **64, 159; 0; 2.2** |
| `--stall 1200` | 80, 207; 0; 4.4 | 76, 213; 0; 4.6 | **72, 179; 1; 3.9** |
| `--stall 800 --capacity 150` | 82, 176; 2,089; 10.8, and a takeover | 64, 136; 135; 5.4 | **63, 132; 31; 4.7** |
| `--capacity 70` | 53, 120; 0; 2.5 | 53, 159; 0; 3.7 | **51, 108; 0; 1.8** |
| `--stall 600 --one-bucket` | 105, 152; 0; 2.1 | 107, 162; 0; 2.1 | **100, 176; 0; 2.2** |

**The guess that hedges were most of the rise was wrong.** With the budget alone, over half of it was probes that found a slot free: 870 a second for tides, where there had been 220, and 210 for segments, where there had been 18.
Longer gaps remove those. But an answer from a far place is late only after 530 or 900 ms, so hardly any replica had late answers from two places.
The two changes of the last column were not measured apart. With the free move from a place that has stopped, which came later, the rows are 64, 163; 76, 192; 63, 135; 52, 106; and 100, 176, with 49 failed writes and a lag of 5.7 s in the third.
The lag then stayed above twice the usual for up to 7 s after the stalls, since the gaps were still stretched. Before, short stalls left no such trace.

| Healthy, by `visible`: p50 / p99 in ms, dollars for a million writes | Before | Without the erratic store | **With it** |
|---|---|---|---|
| A quorum of 9, 15,000 writes a second | 331 / 423, 0.574 | 360 / 461, 0.526 | **332 / 427, 0.570** |
| One bucket, 18 replicas, 300 a second | 536 / 665, 6.25 | 590 / 746, 5.47 | **529 / 650, 6.30** |
| The same on `harsh` | 584 / 709, 6.24 | 654 / 794, 5.41 | **583 / 699, 6.35** |

## On real processes

A quorum of 120 replicas ran on 32 cores, and each store ran half of the time for 20 s. Each figure is one run.
**The budget's first build refused writes,** which virtual time had not shown. [The bug's page](bugs/stalling_stores_make_far_replicas_not_ready.md) has the cause.

| Build | Refused writes | Pulls over 3 s apart | The slowest write, s | PUTs are as usual again after, s |
|---|---|---|---|---|
| `3a2dad47` | 0, 0, 23 | | 4.7, 4.5, 4.5 | |
| `ee81f4d7`, whose proofs and checks wait for a turn | 371, at 19 replicas | | 4.8 | |
| `21f23635`, without that wait | 4 | 1 | 4.5 | 9 |
| That, with the prompt end of the flag, and the wait put back | 121 | 7 | 4.6 | 6 |
| With the prompt end, and readers of tides that ignore the flag | 29 | 2 | 4.4 | 7 |
| **With the prompt end, and tides that stand in for a pull** | **0, 0** | 3, 9 | 4.4, 4.8 | 6, 6 |

With 300 replicas `ee81f4d7` refused 1,604 writes in the first 7 s, and GETs rose from 29,000 to 52,000 a second for 2 s. That run was not repeated.
With 120, GETs still rise from 23,000 to 45,000 in the first seconds. Afterwards they stay at 20,000 for the remaining 30 s, which was not traced. The typical write takes 0.6 s, and not 0.4, until about 20 s after the stalls.
So the aim of being back to normal in 3 s is missed. An answer counts as late for that long, and two halvings of the gap follow.

## What failed

- **Letting a quorum's checks wait for a turn in a shortage** saved no read, and delayed the pulls.
- **Limiting races by the tokens alone.** A new process has six spare ones, so its first large tide was sent up to three times at once. On links of 100 kB a second that got the gatherer replaced, again and again. A write of 340 kB was late in 47 of 48 runs, and one of 1 MB in 5. With the second limit, none of 48 is.
- **Deleting the erratic store** cost a healthy fleet 40 to 85 ms. It stays, and needs room in the budget.
- **Moving for free only from a silent place.** A silence takes over a second to show, and the third place has earned few tokens. With `region cut site us-east` the slowest write took 2.4 s, where it had taken 1.3. With the comparison of the last answers it takes 1.3 again.
- **Letting any shortage hold back all that 503s did.** With one slow place, strong reads took 7 s, since their drains no longer asked the owners. Drains and joins now give way only to 503s. So do listings and scrubs, which a bad link would postpone for ever.

## What is left

- The fleet needs about four seconds to stretch its gaps. Stalls on one bucket often do not stretch them, since two thirds of the replicas are far from it.
- Retries after a failure still nest, and take no token. Fewer would make a short refusal look like an outage.
- The limit on reads that leave a throttled place stays. Those are moves, and a budget that timely answers refill would let them all go.
- Random 503s still prolong a shortage. They are neither late nor repeats, so these rules say nothing about them.
- The connection pool, the leases and the judge of a silent place keep their own measures of lateness.
- The count of rules fell from 51 to 50, and that of timers from 517 to 515.
