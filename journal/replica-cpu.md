# A replica's CPU at the peak

The target is 0.045 core for a replica, and it was at 0.058 before HTTP/2 and the 50 ms tides. Two passes
took off a few percent each, so **the target is not met**.

All runs had 100 keyed writes and 200 reads a second for each replica, on an 8-core virtual machine, with
builds that had no link-time optimisation. In the first pass tides were small, so they cost less than at the
full peak. [The second](#with-tides-of-the-full-size) had tides of the full size.

## Where the time goes

One profile of 10 replicas in a fleet of 40, with 4 million rows. Each sample counts once, for the kernel or
for the nearest library or function of Tidemark on its stack.

| | % |
|---|--:|
| The kernel: mostly switching tasks, and sending on loopback | 23 |
| `h2` | 11 |
| `object_store`, more than half of it for signing | 7.5 |
| Decompression | 4.5 |
| Tokio's timers and its loop around `epoll_wait` | 4 |
| `hyper`, as the store's client | 3 |
| Asking the filters of tides | 3 |
| All others, none above 3.2 | 44 |

Within those, `memmove` had 4.7%, over half of it for moving futures, and `mimalloc` had about 6%. By task,
cold reads are 23% and fetching tides is 8%.

Some suspects were small. Waking every waiter in `Shared::announce`, the `Date` header and the probe
schedule are each under 1%, and so are all metrics together.

## What was changed

- **Futures.** A request's future had room for a scan, and was copied several times. It went from 10.4 to
  3.8 KB, and a segment's PUT from 13.6 to 4.4 KB. `memmove` fell to 2.9%.
- **The filters of tides.** A cold read took a reference to each of hundreds of tides, and a lock to ask its
  filter. Now only the tides that pass are touched. The misses in the processor's cache remain, at 2%.
- **The version** is written from the header, without a copy of the vector. The load asks for short
  versions, so this is not in the figures below.
- Session tokens and the check of `Host` allocate nothing.

One run differs from the next by more than these gains, so each pair ran at the same time, with 22 replicas
and 2 million rows on each side. Cores for one replica, over 18 s:

| | Before | After | |
|---|--:|--:|--:|
| HTTP/2 | 0.0893 | 0.0855 | −4.3% |
| | 0.0797 | 0.0774 | −2.9% |
| | 0.0866 | 0.0821 | −5.2% |
| HTTP/1.1 | 0.0654 | 0.0628 | −4.0% |
| | 0.0773 | 0.0752 | −2.7% |

The warm p99 was 0.2 to 1 ms lower in each pair. In one more pair, HTTP/2 cost a replica 8% more than
HTTP/1.1, and the load 21% more.

## Tried and not kept: huge pages for the code

A replica that wakes has no address translations cached, and its code is spread over thousands of pages. Linked
with `-z max-page-size=0x200000 -z separate-code`, it can be mapped with huge pages. In two pairs it then took
0.0684 against 0.0723 core, and 0.0694 against 0.0736, which is **5.5% less**.

But Linux did that only after the file had been written in very large writes, as by `dd bs=64M`. It did not for the
linker's own output, after `cp`, or after a read from disk. Asking for it with `madvise` needs unsafe code.
A system with transparent huge pages set to `always` was not tried.

That call, `MADV_COLLAPSE`, was tried later. It worked however the file had been written, and saved 3.1 and 3.7%
with both kinds of replica in one fleet. That does not pay for unsafe code, linker flags and a kernel option.

## Not tried

- **Signing requests without `object_store`**, which derives the key and parses the URL anew for each. All of
  signing is 3.5%, and a signer of our own would have to follow each of its options for S3.
- **Writing JSON straight from a row.** Building the `RowValue`, weighing it and dropping it take about 3%.
- **Profile-guided optimisation**, which suits a flat profile, but needs a stored profile that follows the code.

## The load and the store

In the load, 38% is system calls and much of the rest is `h2`. Parsing answers takes
5%, and the rows that are checked 7%, when every row is checked.

## Waking the load and the store less often

Switching tasks and waking other processes were 22 to 29% of the load, and 27% of the store. Each answer woke a
thread of the load, and the replica paid for that too: it interrupted another core, or lost its own. Now a
thread of either, while its events are dense, [sleeps for the rest of the millisecond](../crates/batching/src/lib.rs)
and then handles all that have come.

These runs alternated on two 8-core virtual machines, with 42 replicas, 6 million rows and 13,400 requests a second on
`cloud`. The load had two threads and the store one, so that each thread was about as busy as at the peak. The
figures are milliseconds a second, before and after.

| | Load | Store | A replica | Its wait for a core | Warm read, p50 and p99, ms |
|---|--:|--:|--:|--:|--:|
| HTTP/2 | 886, 807 | 473, 415 | 89, 86 | 84, 67 | 1.4 and 3.8, 1.9 and 4.3 |
| | 859, 710 | 451, 354 | 87, 74 | 85, 39 | 1.3 and 3.8, 1.7 and 3.9 |
| HTTP/1.1 | 645, 596 | 396, 353 | 68, 67 | 49, 28 | 1.1 and 5.5, 1.7 and 5.2 |
| | 754, 680 | 445, 414 | 83, 78 | 239, 67 | 2.0 and 16.6, 1.8 and 5.9 |

The machines' speed drifted, most in the second pairs. The first pairs are the better estimate: 8% of the load, 11%
of the store and 3% of a replica. The visible median did not move. No check uses fewer answers, but the time of
an answer is noted up to a millisecond later.

## With tides of the full size

Six more replicas took writes of 10 rows each, so that tides had 30,000 rows a second, or of 100 rows each for
300,000. The measured replicas kept their usual share of requests. There were at most 42 logs and fewer receipts
than at the peak, so headers and downloads were smaller. One run differs from the next by a fifth, so both builds
ran in one fleet, on half of the measured replicas each. The halves themselves differ by about 1% at 30,000
rows a second, and by up to 2% at 300,000.

A replica wakes about 480 times a second, for 330 requests and 75 answers of the store. It makes one read and
one write for each, and one `epoll_wait` for each wake-up. A write adds one system call, or two with HTTP/2, to
ask whether its client has gone. So there is little to remove there. Three quarters of the time is outside the
kernel, at about 120 µs for each wake-up, and no function of Tidemark has more than 3%.

### What was changed

- **A summary of each tide's keys.** A replica decodes every key of a tide anyway. It now also puts them into a
  [small filter of its own](../crates/replica/src/cache/key_summary.rs), which a cold read asks before the stored
  one. That reads one word where the stored filter reads four places, and spares 99 in 100 of the blocks that were
  decoded for nothing. It saved 0.6, 0.9, 1.9 and 2.3%. A stored filter of 16 bits was written and not measured: it adds over a
  byte to each write for every replica to download, which costs far more than the CPU that it could save.
- **A header's owners** are [decoded only when asked for](../crates/bucket/src/format/owners.rs). They were 1.1% with 42
  logs, and grow with the logs.
- **A large tide** had the keys of its first megabyte decoded twice, once to learn that it is large. And each cached
  row was copied and joined at once, where a small tide lets small deltas wait. At 300,000 rows a second, with three
  replicas on each side, fixing both took a replica from 167 to 159 ms a second, and from 168 to 158.

All three together, with 20 million rows on `cloud`, in milliseconds a second before and after:

| Rows a second | Replicas on each side | HTTP/1.1 | HTTP/2 | Mean |
|--:|--:|---|---|--:|
| 30,000 | 15 | 96.4, 93.0 | 103.0, 99.1 | |
| | | 100.2, 96.5 | 99.4, 96.1 | |
| | 15, sides exchanged | 98.0, 96.6 | 101.5, 100.2 | |
| | | 100.4, 99.4 | 95.9, 94.0 | **−2.5%** |
| 300,000 | 3 | 171.6, 164.9 | 175.7, 168.2 | **−4%** |

These machines and builds are slow: a replica at the peak takes 0.1 core here, and 0.062 in the runs at full size. So
only the ratios carry over. Ten times the writes cost a replica 1.7 times the CPU, on a machine that was too full for
its latencies to mean anything. Whether that meets the target of 0.12 core needs a run with the release build.
HTTP/2 cost a replica about 2% more than HTTP/1.1 in these runs, and the load 13% more.

### What did not help

| Tried | A replica's CPU |
|---|---|
| Waking at most every 2 ms | 3% more, since many of the sleeps end with nothing to do |
| Waking at most every 4 ms | 6% less, which is not worth up to 4 ms on every read and every tide |
| The allocator never returns memory | The same |
| The allocator without huge pages | 5% more |
| The system's allocator, with huge pages | 7% more |
| Decoding keys with copies of a fixed length, and strings without a branch | No faster: 0.35 and 0.37 ms for the keys of 15,000 writes |
| [A list of hashes in each tide](tide-format.md#no-list-of-hashes) | Up to 12 ms a second less at 300,000 writes, for tides that are half as large again |

Replicas without randomised addresses (`setarch -R`) took 6.6% less, probably because the copies on one machine then
share the processor's branch predictions. That says how much of the cost is cold code. It would do nothing for a
replica with a machine of its own, so it is not used.

## In a quorum, and in a pool

Two changes aimed at wake-ups and system calls. **Both targets are missed by far:** 0.045 core for a replica of the fleet, and 40 µs a request for one of a pool.

- **Answers leave together.** `h2` flushes after each request that it accepts. [Its small writes are now collected](../crates/http/src/outgoing.rs) until the connection's task waits.
- **A busy replica wakes once in a millisecond,** as the load does. That would hold a client that waits for each answer to 1,000 requests a second, so it needs 128 requests in flight. Such a client still pays that beside heavy writes.

A quorum on `cloud`, on 32 otherwise idle cores, with no link-time optimisation. The builds ran in turn. The figures are a replica's cores, over 10 s.

| | Three replicas, 10,000 requests a second each | Their failed reads | Warm read, p50, ms | 60 replicas, 300 a second each |
|---|---|---|---|---|
| Before | 0.87, 0.85, 0.89 | 725, 7,659, 481 | 2.3, 3.2, 2.4 | 0.115, 0.120, 0.116 |
| Collected answers, and [fewer requests](requests-for-a-tide.md) | 0.84, 0.83, 0.84 | 0, 1,124, 0 | 2.1, 2.4, 2.1 | |
| And batched wake-ups | **0.78, 0.79, 0.78** | 0, 0, 0 | 2.6, 3.0, 2.7 | **0.110, 0.115, 0.112** |

The later builds also have [pushback](pushback.md) and other work of that day, so the second row is an upper bound on its gain.

**That most of the cost is wake-ups was a wrong guess.** On this machine a saturated replica takes 20 µs for a cached read and 37 for a write, with hardly a wake-up. That makes a floor of 26 µs for the mix, if every read is cached and no other replica writes.
Batching leaves at most 1,000 wake-ups a second, and saved 5 µs of 84. The other 50 µs were not profiled; cold reads and the tides of three writers are the likely parts.
A replica of the fleet had four fifths of its time outside the kernel, and no function over 4%. Work was not moved to further threads.

## Smaller futures, and more threads

A profile of a replica of the fleet was flat again. Requests to the store were about a third of it, and cold reads a quarter, with their requests. Decoding and applying tides took 7%.
The parts that grow with the number of tides, and not with their rows, were under 1% each: the outline of the keys, and asking the filters. **So more tides cost a reader mainly their requests.** The machine was overloaded, so only these shares mean anything.

Three small changes were measured together: a write's future is boxed, so that a read does not carry it; a quorum's client reads the other places' clocks only if its own is wide; and the request hash begins with a larger buffer. The last was not kept.

Nine replicas of a quorum on `cloud` took 10,000 requests a second each, three for each variant, on an idle machine of 32 cores with no link-time optimisation. These are a replica's cores in three runs.

| | In all | Its busiest thread |
|---|---|---|
| Before | 0.810, 0.831, 0.862 | The same |
| With the changes | 0.802, 0.822, 0.848 | The same |
| And `--threads 3` | 1.31, 1.35, 1.41 | 0.44, 0.45, 0.47 |

**The changes gain 1%, and the target of 40 µs a request is missed by half.** Three threads take 45% off the busiest, for 64% more in all.
Each run had 1,400 to 2,700 failed reads of 1.2 million, and a visible p99 of 672 to 840 ms. Which replicas caused those was not recorded.

## Cold code

A further pass aimed at 0.07 core for a replica of the fleet of 300, which takes 0.125. **It changed nothing, and the target is missed.**

Twelve replicas of a quorum on `cloud` each had 100 writes and 200 reads a second, of which 22% were cold. Three more wrote 30,000 rows a second, in 20 tides. All shared six cores, and the build had no link-time optimisation.
A replica took 150 to 165 ms a second, and woke about 590 times. This profile has 21,800 samples.

| | % |
|---|--:|
| The kernel: sending on loopback, switching tasks, new pages | 18 |
| Cold reads, with part of their requests | 17 |
| Requests to the store whose caller the stack did not show | 16 |
| Requests for tides, and the task that follows them | 15 |
| Serving HTTP | 8 |
| **Decoding and applying tides** | **7** |
| Writes; saving them | 5; 4 |
| Cached reads | 4 |
| All else | 5 |

Outside the kernel, the allocator's fast path has 3%, `memmove` 2.6% and zstd 2.1%. No function of Tidemark has 1%.

**The limit** is the same work with warm caches. The reads and writes take 8 ms a second at the 20 and 37 µs of a saturated replica. If a request to the store took as much as a write, the 230 of them would take 8 more. Tides take 11 as measured, and the blocks of cold reads about 5.
That is about 32 ms a second, a fifth of what was measured. The machine has no counters for cache misses, but one accident shows them.

Three replicas of a new build took 12 to 25% more than three of the old one in the same fleet, while nine replicas, the stores and the compactor ran the old build's file. Once each three had a file of their own, the difference was 5 to 7%.
So processes that run one file share its code in the processor's caches, and that alone seems to be worth a tenth. So a comparison of builds must give each a file of its own, and the same number of processes.

What stands in the way:

- **Less decoding cannot reach the target.** All of it is 7%.
- **Requests to the store are about 45%,** with their part of the kernel and of cold reads. That is about 300 µs each, in a dozen layers of which none has over 2%. A reader of this small fleet sent eight for each tide, and each one fewer would save about 4%.
- **The rest needs denser code,** and not less work. [A profile-guided build](sharing-cores.md#the-profile-guided-build) saved 13%, and is the largest known item.
