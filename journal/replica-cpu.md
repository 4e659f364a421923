# A replica's CPU at the peak

The target is 0.045 core for a replica, and it was at 0.058 before HTTP/2 and the 50 ms tides. This work
took off 3 to 5%, so **the target is not met**.

All runs had 100 keyed writes and 200 reads a second for each replica, on an 8-core virtual machine, with
builds that had no link-time optimisation. Their tides were small, so tides cost less than at the full peak.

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

## Not tried

- **A filter of 16 bits for tides.** One in 256 of the filters that a cold read asks is wrong, and a block is
  then decompressed for nothing. Blocks of tides, needed or not, were 2.7% of the profile.
- **Signing requests without `object_store`**, which derives the key and parses the URL anew for each.
- **Writing JSON straight from a row.** Building the `RowValue`, weighing it and dropping it take about 3%.
- **Profile-guided optimisation**, which suits a flat profile, but needs a stored profile that follows the code.

## The load and the store

Neither was changed. In the load, 38% is system calls and much of the rest is `h2`. Parsing answers takes
5%, and the rows that are checked 7%, when every row is checked.
