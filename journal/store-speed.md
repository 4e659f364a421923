# The local store: cheap and punctual

## The problem

The store shares a machine with 300 replicas. Processor time that it takes is missing there, and any
delay that it adds to the injected latency is blamed on the protocol. The aim was under 4 cores at
the fleet's peak, and about a millisecond of error.

`stress peak`, an example of the store's crate, offers that peak through `object_store` from 300
clients in three regions: 26,500 requests and about 730 MB a second, over 6,000 to 8,000 connections.
Every figure is from one 25 s run on 32 shared cores, and includes the client's own time. The
machine's load average is given because it matters more than anything that was tried.

## Result

Milliseconds beyond the region's round trip, at a load of 15. The store used 2.0 cores and 380 MiB.

| Request | A second | p50 | p99 | max |
|---|---|---|---|---|
| PUT of 1 KB, if absent | 3,000 | 2.4 | 11.1 | 40 |
| GET of 1 KB, two in five a 404 | 5,000 | 1.3 | 5.5 | 26 |
| PUT of 150 KB | 10 | 2.6 | 16.3 | 22 |
| GET of the newest 150 KB | 3,500 | 1.3 | 6.1 | 33 |
| GET of 4 to 16 KB out of 48 MiB | 15,000 | 1.3 | 5.6 | 34 |
| Delete of 1,000 keys | 3 | 6.7 | 19.2 | 19 |
| PUT of 48 MiB | 1 | 109 | 365 | 365 |

Two million objects of 1 KB went in at 73,500 PUT/s without injected latency. They take 400 MiB of
memory and 2 GB of log. After SIGKILL the store served them again in 1.7 s, or in 3.5 s with the log
evicted from the page cache. It reads the whole log, so this grows with the bytes of small objects.

## What was tried

The other runs, with the times of the ranged GET and of the small PUT:

| Variant | Load | Cores | GET p50 / p99 / max | PUT p50 / p99 / max |
|---|---|---|---|---|
| Large bodies gathered on the serving thread | 4 | 2.1 | 1.3 / 3.5 / 91 | 2.3 / 6.6 / 103 |
| the same again | 6 | 1.9 | 1.2 / 3.2 / 68 | 2.2 / 6.3 / 77 |
| the same, with 4 threads rather than 8 | 4 | 1.9 | 1.3 / 11.5 / 87 | 2.6 / 21.5 / 131 |
| the same, large files evicted from the page cache twice a second | 12 | 3.5 | 1.6 / 12.5 / 134 | 2.7 / 15.3 / 135 |
| the same, no gap between commits | 24 | 1.9 | 5.2 / 51 / 204 | 12.0 / 75 / 279 |
| the same again | 33 | 1.7 | 9.0 / 90 / 443 | 22.7 / 159 / 409 |
| Large bodies gathered on another thread (kept) | 16 | 2.1 | 1.4 / 10.0 / 42 | 2.7 / 17.8 / 36 |

- **Large uploads stalled their neighbours.** Pinging each thread showed one of them silent for 40 to
  60 ms, once a second, in step with the 48 MiB PUT. Yielding after each piece of the body had not
  prevented it. The likely cause is first touching that much new memory. With the copy on another
  thread the stalls are gone, and the worst case halved even on a busier machine.
- **Four threads** save a tenth of the processor time and triple the p99. There are eight.
- **The 1 ms gap between commits** is unproven: both runs without it met a saturated machine. It stays
  because a sync costs about 240 µs of processor time. Those two runs do show what starvation does:
  even GETs, which never meet the committer, are 50 to 90 ms late at p99.

The profile is flat. Three fifths of the time is in the kernel, the largest entry is switching threads
at 12%, and no function of the store or of `s3s` is much over 1%. These choices were made from the
start and not measured against their alternatives:

- Signatures are not checked, so neither requests nor payloads are hashed with SHA-256. ETags are XXH3.
- A short read is first tried with `RWF_NOWAIT` on the serving thread, and goes to another thread only
  if the disk is needed. The run with evicted files shows what that other way costs.
- Fresh objects of 16 KiB to 1 MiB are served from one shared buffer.
- The second half of the injected delay is shortened by however much the first half overslept. The
  store's own work, such as the sync, is not hidden in the delay but comes on top of it.
