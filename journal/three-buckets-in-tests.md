# Three buckets in the tests

**Problem.** The local store, the simulator and the benchmark each had one bucket, in US-East. Nothing could show what a bucket in each region gains, or test its faults.

## The local store

| Option | For | Against |
|---|---|---|
| One process, with a region for each bucket's name | One port and one set of statistics | A bucket cannot be killed or paused alone. All buckets share an endpoint, so the settings for each place are never used. |
| **One process for each bucket** | Every fault and call of the store works for each bucket unchanged. | Three copies of the data on one disk |

The copies are shared by hard links (`--share-files`). A store first writes a large object as always, and only then replaces its file by a link to an equal one.
Looking before writing would save the write, but it would make a PUT to a mirror quicker than one to the home, and uploads that run at once would not find each other.

A rollback copies nothing. The store can already read an object that has been deleted for as long as it holds it, so a backup is a copy of the index.

## The simulator

A node's link had five kinds of fault. They are now one type, `Link`, and a request passes through four of those: the node's, the node's to that bucket,
the one between the regions, and the bucket's. So "down", "reachable only by some" and "half working" need no code of their own.

Every world has all three buckets, and they share one random generator. A run that uses only the home therefore draws the same numbers as before.

The complete traces of 12 seeds of each kind stayed the same, byte for byte.

## Random runs

The rest of the oracle never hears of a mirror's fault, so such a fault excuses no error. Half of the runs of the kind `mirrors` fail everything at once.
They cannot show that a bad mirror slows no other region, because other faults explain any delay. So the other half fail one mirror and nothing else, and time the rest.

Comparing a run with the same seed without faults would not work: the first fault shifts every later random choice. The limits are fixed instead, from these times in milliseconds:

| Median / p99 / longest | No fault, about 100 runs | One mirror fails, about 300 runs | Limit |
|---|---|---|--:|
| Saving a write, in any region | 165 / 390 / 417 | 165 / 390 / 416 | 500 |
| Until a replica in any region shows it | 435 / 656 / 762 | 432 / 658 / 766 | 1,000 |
| A read in the other regions | 3 / 328 / 533 | 3 / 328 / 712 | 1,000 |
| Until the other mirror has a tide, beyond `snapshot_every` | 476 / 1,700 / 2,222 | 400 / 1,700 / 2,513 | 3,750 |
| A read beside the failing mirror | 3 / 405 / 510 | 3 / 663 / 2,002 | Its timeout |

Eight bugs were put in by hand, to see whether the checks can fail. These are the failures among the first 50 seeds:

| Bug | Failures |
|---|--:|
| Reads never go to the mirror | 40 |
| A mirror is never swept | 39 |
| A mirror is swept of all that its own manifest does not name | 39 |
| Publishing waits for every mirror | 16 |
| A mirror gets a manifest before its files | 16 |
| A read waits for a slow mirror | 1 |
| A mirror is listed only once | 0, then 22 |
| Files are copied without a check | 0, then 7 |

The last two escaped at first, because the final merges replace every file. So a run now ends by losing files of an idle mirror, some of which are damaged at home too.

Running the other kinds with mirrors gave five failures in 1,400 runs. Two were the new checks' own: one counted another replica's hedge as a far read, and one did not know a file that
was stored after the home had been emptied. In three, the gatherer could not read the join requests and the only standby was in London. A far standby accepts only the second offer, so a new replica
joined after up to 4.9 s, and its first read timed out after 5 s. The promise is 10 s, and that is what runs with a far compactor demand. Runs without one keep the shorter limit.

With format 3, 1,200 runs of the kind `mirrors` passed. With format 4, two of 2,000 failed: seeds 945 and 960. In both, every compactor is dead, a replica in Sydney gathers, and a strong read times out
with all mirrors healed. In 960 LIST fails too, which is [a known issue](../README.md#known-issues). In 945 the tides come only twice a second, 10 s after the store last throttled.

## The benchmark

Whichever compactor starts first keeps gathering, even if it is the one in London. So the lab starts that one only once the other has the work. `--fault kill:compactor:0` shows the other case.

With `--writers`, a write is sent by a session of the writer. A real session that wrote there and read elsewhere would wait for a tide, and that cost is not in the figures.

These are single runs of `REPLICAS=6 ROWS=2000000 scripts/scenarios mirrors`, of 20 to 25 s. They used a debug build, and the load average was 140 to 245 on 32 cores. So they show only the direction.

| | Cold read p99 in Sydney | Visible p99 | MB a second between regions | Dollars for a million writes |
|---|--:|--:|--:|--:|
| One bucket | 299 | 647 | 1.31 | 1.68 |
| Three buckets | 96 | 647 | 0.47 | 1.65 |
| Three, and London's compactor takes over at the start | 346 | 872 after the takeover | 1.10 | 1.66 |

In `mirrors-fail`, at the same size, no request failed. The visible p99 was 627 to 659 while a mirror was cut off, slowed, throttled or emptied.
