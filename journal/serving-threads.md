# A busy replica uses its cores

## The problem

A replica had one thread unless its operator gave `--threads`. At full size, a pool of 18 then refused 63,000 requests beside idle cores, and had a visible p99 of 4.6 s. With three threads it had 586 ms.
But three threads cost a replica of the large fleet more CPU and memory, so they could not simply be the default.

## The designs

| Design | Verdict |
|---|---|
| One thread | The cheapest, until it is full. |
| Tokio's runtime with several threads, as `--threads 3` was | 14 to 20% more CPU and 13 MiB more at a light load. It also refused reads under a heavy one. |
| One thread for the engine, and always another for requests | Not built. Each write and each cold read would wake two threads, also at a light load. |
| **Connections move to further single-threaded runtimes while the main thread is busy** | [Chosen.](../crates/http/src/threads/mod.rs) A light load starts no thread. |
| Single requests move | Not built. A write asks its connection for a cancellation under the replica's lock, so it must run in that connection's task. |

So one connection still has at most one core. It no longer shares that with the tides and the pushes.

## Measurements

These are real processes on `cloud`, without link-time optimisation. They shared six cores with the stores, the compactor and the load, on a machine with other work. Each run measured for 10 s, and none lost a write or gave a wrong answer.
"One" and "Three" are `8e67f48d` with `--threads 1` and 3. The new build still left the main thread at 0.35 of a core for 300 ms.

**One replica with 8,000 writes and 16,000 reads a second,** over six connections, with one bucket. The builds ran in turn.

| | Failed reads | Warm read p99, ms | Visible p99, ms | Cores | Wake-ups a second |
|---|---|---|---|---|---|
| One | 14,448; 28,176 | 11,665; 15,335 | 389; 461 | 1.0 | 100 |
| Three | 10,289; 16,854 | 3,293; 6,652 | 371; 416 | 2.1 | 13,000 |
| Serving threads that sleep on the lock at once | 0 | 17 | 183 | 2.3 | 27,000 |
| **Serving threads** | **0; 0** | **8; 28** | **179; 180** | 1.8; 2.3 | 5,000; 7,300 |

**A replica of a pool,** with 1,670 writes and 3,330 reads a second over three connections. The three builds ran in one quorum, and changed regions between the runs.

| | CPU, ms a second | Of that, the thread with the tides | Warm read p99, ms |
|---|---|---|---|
| One | 548, 576, 576 | All | 25, 28, 10 |
| Three | 756, 745, 818 | | 5, 6, 7 |
| Serving threads | 683, 684, 790 | 105 to 125 | 41, 22, 10 |

Here work stealing gives reads the better tail, probably because a thread that waits for a core holds no connection back. The new build's CPU may be too high in comparison, since it alone had [a file of its own](replica-cpu.md#cold-code).

**A replica of the large fleet,** with 100 writes and 200 reads a second beside tides of 30,000 rows a second. Each build had three replicas of one fleet, and a file of its own.

| | CPU, ms a second | Wake-ups a second, in the first run | MiB |
|---|---|--:|--:|
| One | 184, 156, 191 | 600 | 91 |
| Three | 210, 188, 219 | 1,280 | 104 |
| Serving threads, none of which started | 198, 166, 200 | 610 | 91 |

**So the new build took 5 to 7% more here, and 4 to 7% in four more runs. The cause is not known.** It took about as much with `--threads 1`. In a profile the new functions have 0.3%, and the rest is spread over code that has not changed.
That suggests where the linker has put the code, but a second build of nearly the same source took as much as the first. It made no difference which build ran the stores and the compactor.
The old source was not built again as a control, and no build had link-time optimisation.

## What went wrong

- **The threads formed a convoy on the replica's lock.** Six threads each used 0.43 of a core, slept 36,000 times a second in all, and refused reads. Once one thread sleeps on a lock of `parking_lot`, the next ones no longer spin.
  A serving thread now spins for some tens of microseconds first.
- **A thread was called full at 0.6 of a core.** A pool's replica then had two serving threads, and took as much CPU as with Tokio's three. The limit is now 0.8.
- **On a full machine, more threads did harm.** With six threads that each waited for a core much of the time, the visible p99 was 2.9 s, probably because the holder of the lock lost its core.
  So load is CPU time, and a queue counts only while its thread gets a core when it wants one. That case was not measured again.
- **Light replicas started a thread beside a compiler,** probably when they caught up after a stall. The main thread must now use 0.4 of a core for 500 ms.

A queue must count too. A host that takes half of a virtual core leaves a full thread at a load of 0.5, and that was the case at full size.

## What had to change for safety

- **A pause of one thread.** Writes that wait in a socket through a pause are refused. But the other threads would have shown that the process was running, so each thread now has its own last tick.
- **A suspend that only the store's clock shows** is reported to one caller, which recorded it in a later hold of the lock. Another thread could answer a write in between. Both now happen in one hold. This was found by reading, and has no test.
- **A read that must wait proves that a socket is empty,** and so that the next pipelined request is new. A socket's new runtime therefore learns its state before the first read.
- **A connection keeps the timers of its earlier runtimes.** So no serving runtime ever ends, and their threads stop before the main runtime does.

With a patch that moved every connection to another thread after each sample, all 159 tests of the API passed.

[The tests of thread races](thread-races.md) now cover the logs, the places and the gatherer, and a quorum. They found no race.
