# The Python client under a server's load

With a session for each request, `AsyncClient` left 3,500 of 4,300 calls unanswered at 100 writes and 200 reads a
second in Sydney, and calls outlived `retry_for`. Three quarters of its time went to `httpcore`'s pool, which scans
all its connections for each request. Threads that shared a `Client` took turns, and made 3 writes a second.

The target: one process makes 1,000 writes and 2,000 reads a second, adds under 10 ms at p99, and is back to normal
5 s after a replica pauses. About 350 writes are then in flight. The figures are from Python 3.11 on an 8-core
virtual machine that also ran the store and the replicas, unless they say otherwise. Each is from one run.

## The candidates

Each library sent ready-made requests, without the rest of the client, for 5 s. That is 15,000 calls, of which about
350 are still in flight at the end.

| For `asyncio` | Answered | CPU a call | Read p99 |
|---|--:|--:|--:|
| `httpx` 0.29 | 1 | | |
| `httpx`, HTTP/2 | 0 | | |
| `niquests` 3.21 | 4,426 | 1,142 µs | 3.7 s |
| `curl_cffi` 0.18 (on a busy 32-core machine) | 10,116 | 500 µs | 1.8 s |
| `aiohttp` 3.14, with no limit and with 1,000 connections | 14,642 | 177 and 167 µs | 38 and 27 ms |
| `pyreqwest` 0.17, HTTP/1.1 and HTTP/2 | 14,652 and 14,624 | 167 and 168 µs | 8.3 and 8.0 ms |
| `httptools` 0.9 on `asyncio.Protocol` | 14,670 | 86 µs | 2.7 ms |

| 25 threads that only read, for 3 s | Reads a second | CPU a call |
|---|--:|--:|
| `httpx` | 901 | 1,265 µs |
| `niquests` | 1,235 | 979 µs |
| `urllib3` 2.8 | 2,785 | 451 µs |
| `aiohttp` on a thread of its own | 5,808 | 212 µs |
| `pyreqwest` | 21,169 | 73 µs |

- **`pyreqwest`** would have served both clients, with HTTP/2. But its Tokio runtime does not survive a fork: in a
  child, even a new client raises `RuntimeError`. Forking servers are the usual way to run Python.
- **`aiohttp`** was the expected choice, so it was also put under the whole client. On a machine that was shared with
  three other runs, it took a whole core and 60,858 of 72,000 calls failed, before any fault. Beside it, the client on
  `httptools` took 0.62 core and none failed. `aiohttp` was not measured that way on an idle machine.
- **`httptools`**, the binding of `llhttp` that `uvicorn` uses, was chosen. It only parses, so the connections are our
  own code, about 540 lines for both clients. That also gives the blocking client one deadline for a whole
  request. The timeouts of `httpx` and `urllib3` apply to each read, and not to the lookup of a name.

## A paused replica made the first version collapse

The first version opened a connection whenever none was idle. It carried the steady load on 0.46 core. But a paused
replica holds each call for 1.56 s, which is 4,700 connections, and those calls then need as many to the next replica.
Connecting took the core, calls to the healthy replica timed out, and 20 s later nearly every call still failed.

Now calls wait for a place before they choose a replica. Reads, writes and resent writes have separate limits. With one
limit for all writes, those that wait 5 s for a paused home to be sealed would hold every place.

## The garbage collector

What remained at p99 was Python's garbage collector. A write in flight keeps about 27 objects alive for a third of a
second, so they reach the oldest generation. A full collection then ran every 3.3 s, took 45 to 65 ms, and freed nothing.

| In the steady state, three runs side by side | Read p99 | Write p99, less the reference's |
|---|--:|--:|
| Python 3.11 | 37.7 ms | 21.6 ms |
| With `gc.freeze()` at the start | 5.9 ms | 6.5 ms |
| Python 3.13, whose first threshold is 2,000 in place of 700 | 6.9 ms | 3.3 ms |

Keeping fewer objects for each write, with one timer for a connection, was a wrong guess: collections came just as often.
A library should not change the collector's settings, so the documents tell the application to.

The collector also made a backlog last. With 20,000 calls waiting, a call cost 473 µs, of which 306 were collection.
With 900 it cost 189 and 39 (both on the busy machine). A process that had fallen behind was thus too slow to catch up.
So the newest waiting call goes first. These runs shared the machine with a fleet of 42 replicas, whose load varied:

| Order | Collector's threshold | Median read, 5 s after the pause began | Failed calls, until 7 s after it resumed |
|---|---|--:|--:|
| Oldest first | 700 | 9,317 ms | 5,401 |
| Newest first | 700 | 216 ms | 0 |
| Oldest first | 20,000 | 2,626 ms | 0 |
| Newest first | 20,000 | 2.8 ms | 0 |

Neither order helps a process that cannot get the CPU for its load. With a load average of 60 on 32 cores, most calls of
the 10 s after the pause failed.

## Threads that share a session

Calls took turns because a session had one token, and of two answers that come together, neither need cover the other.

| Option | Why not |
|---|---|
| A session for each thread | A write that one thread hands to another could vanish after a failover. |
| Keep the last token to arrive | The same: a slow read's token would replace that of a later write. |
| Raise an error when calls overlap | Safe, but every threaded program would meet that error. |

So a replica now accepts several tokens joined with dots, and the client keeps those that no other covers. To tell
which those are, it decodes them. Without that, it would keep one for each call in flight. A token that it cannot
decode is kept. 25 threads that each repeat a write and two reads now make 70 writes a second, which is all that
25 threads can make when a write takes 350 ms.

At first the server waited for joined tokens and made one token of them, before it began the call. A replica without
its bucket then kept such a write for its whole timeout, where it refuses any other at once. Now a call carries all
its tokens, and there is one wait.

## `retry_for`

It used to be the time after which no new round began. In Python it is now a deadline for the call. No attempt starts in
its last second, because one that is cut short would turn a refused write into an unknown one.

A replica that was left is now asked every 4 s at most, where it was 8. With 8, the client returned to it 6 s after it resumed.
