# Clients that never back off

## The problem

A refusal costs 20 µs and a cached read about as much. A client that never backs off sends its next request as soon as one is refused. So the quicker the refusals, the more of them come, and they take the whole core.
[Shedding](shedding.md) had solved this only for clients that hold calls back.

## The options

| Option | Verdict |
|---|---|
| Stop reading sockets | A write that waits in a socket has an unknown age, and could undo what was written meanwhile. |
| A lower fixed limit of streams | It limits healthy clients too, and not the number of connections. |
| A limit that follows each connection's queue delay | Calls would wait in a client that could have gone to another replica. |
| Push back on every 429 | While the store is down, refused writes would hold up the reads on their connection, with the CPU idle. |
| **A budget for refusals, only while requests queue for the CPU** | Chosen. It acts on the very cost that does the harm, so polite clients do not meet it. |

Only the last was built, in [`pushback.rs`](../crates/http/src/pushback.rs). `h2` cannot change its limit, so the server adds that SETTINGS frame itself, and takes out the acknowledgement.
It adds two timers, for a late refusal and for a limit that grows back. Neither runs on a healthy replica. **It replaces no shedding rule:** those still choose what is refused, and their refusals are its signal.

## Results

One replica on one core of an otherwise idle machine, with no link-time optimisation. The load was open-loop HTTP/2 with no retries, for 9 s, and kept at most 20,000 to 30,000 calls waiting.
The builds ran in turn, three times each. The figures are thousands served a second. No answer was wrong.

| Offered a second | Connections | Before | After |
|---|--:|---|---|
| Cached reads, 600 in flight: the capacity | 8 | 49, 50, 46 | 47, 39, 45 |
| 300,000 cached reads | 8 | 0.04, 0.05, 0.03 | **36, 38, 38** |
| Writes, 6,000 in flight: the capacity | 8 | 25, 28, 24 | 26, 24, 26 |
| 100,000 writes | 8 | 0.6, 0.4, 0.9 | **25, 25, 20** |
| 60,000 writes and 120,000 reads | 8 | 1.6, 0.06, 1.9 | **25, 21, 22** |
| The same | 300 | 0.01, 0.005, 0 | **27, 23, 18** |

**The target of 90% is met in some runs only.** Against the earlier build's median capacity, reads kept 73 to 76%, and writes 82 to 100%. With 8 connections, 3,000 to 5,500 requests a second were still refused, where 1,700 were intended. That was not traced.
Memory stayed under 310 MiB. In the third second after the flood, the p99 of reads was at most 5 ms. That of writes was under 210 ms with 8 connections, and 153, 491 and 1,035 ms with 300.

**In the last two rows, reads got only 12 to 290 a second,** although they had been given a fifth of the turns. Writes filled `--max-requests` beyond the part that reads may use. A few reads may now pass that.
That change ran only once, in a debug build on a starved machine. Reads were then about a third of what was served. There the clients' backlog took over 6 s to drain.

HTTP/1.1 was not measured under a flood. The flood of new connections in [`whole_flood_closes_sent_requests`](bugs/whole_flood_closes_sent_requests.md) is untouched, since those have shown no token.

## Fewer reads in the queue

A queue of 250 ms holds about 10,000 cached reads, whose state does not fit the processor's caches. The capacity is measured with 600. [A patch](../experiments/few-waiting-reads.patch) lets only 1,024 wait while the replica sheds load.

These are thousands of cached reads served a second, with 300,000 offered on nine connections, in three runs on an idle machine of 32 cores. The variants ran side by side, and no answer was wrong.

| Build | 600 in flight: the capacity | In the flood | Refused in it |
|---|---|---|---|
| Before [two small changes](replica-cpu.md#smaller-futures-and-more-threads) | 47, 50, 39 | 32, 29, 30 | 6.6 to 12.7 |
| With those | 39, 41, 45 | 30, 35, 36 | 4.4 to 12.9 |
| **And 1,024 waiting** | 40, 43, 44 | **39, 51, 39** | 1.5 to 1.9 |
| And 256 waiting | 39, 41, 43 | 48, 43, 47 | 3.4 to 3.9 |

So the patch meets the target of 90% against its own capacity in two runs, and has 89% in the third. Against the first row's median it has 82 to 108%. Why that row's capacity was higher in two runs was not traced.
It has a cost: a polite reader beside the flood had one of 600 reads fail, in five of the six runs, and none without the patch.
It is not in the product yet, since the tests of admission have not run with it.
