# Traffic that is not the standard workload

Each run here had an 8-core virtual machine to itself, with the standard latency in the store, a push
gap of 100 ms and a tide gap of 50 ms. Times are in ms. No run had a wrong answer or a lost write.

## Hot rows, big writes, bursts and silence

```sh
tidemark-lab bench --replicas 30 --rows 4000000 --rate 3000 --seconds 60 --warm-up 15s \
  --hold hot --memory 256MiB --disk 64MiB --seed 1 FLAG
```

Three runs of each, with seeds 1 to 3, in turn with plain runs. No request failed.

| Flag | Visible p99 | Saved p50 / p99 of those writes | Replica's cores, MiB |
|---|---|---|---|
| none (nine runs) | 545–557 | 204 / 401 | 0.04, 70 |
| none, writes to cold rows | | 204 / 401 | |
| `--hot-counter 0.05` | 549, 573, 545 | 205 / 401 | 0.05, 68 |
| `--big-set 100000` | 553, 553, 549 | 204 / 401 | 0.05, 70 |
| `--big-writes 0.001` | 541, 549, 549 | 204 / 404 | 0.05, 85 |
| `--burst 3` | 549, 545, 573 | | 0.04, 78 |
| `--idle-replicas 0.5` | 553, 549, 553 | | 0.05, 77 |

A write reads nothing, so its cost does not depend on its row. The counter that every replica
increments was read in 0.9 ms at the median and 2.1 ms at p99, as any warm row is, and 34 of its
53,841 reads were cold. The 1,000-operation writes, three a second, did not slow those beside them.
A burst only makes the segments larger. Idle replicas cut the cost from $0.90 to $0.57 per million.

## Holding every row

```sh
tidemark-lab bench --replicas 3 --rows 20000000 --rate 10000 --reads 3000 --seconds 240 \
  --warm-up 60s --hold all --memory 256MiB
```

The tide stream is what a replica with `--hold hot` and `--reads 0` downloads at the same rate. That
includes the indexes of new snapshot files, so it is somewhat more than the tides alone.

| Writes a second | Tide stream | Download with `--hold all` | Cores | MiB resident | Warm read p99 |
|---|---|---|---|---|---|
| 10,000 | 270 KiB/s | 234 KiB/s | 0.28 | 259 | 6.7 |
| 30,000 (`--reads 600`) | 706 KiB/s | 650 KiB/s | 0.46 | 421 | 18.8 |

The replica folds the tides itself, so it downloads the stream once and little else. The second row
misses both 300 MiB and 10 ms. Each of its three replicas also took 10,000 writes a second, a hundred
times its share at peak, and turned 0.08% of them away as `overloaded`. How much of the miss is due
to that was not measured.

With `--rate 3000 --reads 6000 --seconds 90 --warm-up 90s --fault cut:replica:2@10s+60s`, the replica
that was cut off was sent about 120,000 reads, and answered none with `unavailable`. But 10,709
failed: with `behind_session`, as they should when a session has failed over from a replica that is
ahead, and with `timeout` or `overloaded`, presumably as such sessions waited. The report does not
tell those apart by session. It was ready 1.5 s after the cut, and current after 1.8 s.

## A long trace

The trace had 12 million lines in 2.6 GB: 24,000 requests a second for 500 s, to 12 replicas with 2
million rows. A fifth were writes of about 500 bytes, and 1% were scans of 50 rows.

```sh
tidemark-lab bench --trace DIR --hold hot --memory 256MiB --disk 64MiB
```

The load kept up, and visible p99 was 541 ms. The trace itself is read a second ahead and never held.
The benchmark's memory is not bounded, though: the checker's [journal](benchmark.md) grew by about
430 bytes a write, to 1.1 GiB, and judging took 2.7 GiB.

| | Warm p50 / p99 | Cold p50 / p99 | Share that was cold |
|---|---|---|---|
| One row | 0.8 / 2.1 | 153 / 305 | 4.8% |
| Scan of 50 rows | 1.5 / 2.9 | 155 / 309 | 8.0% |

Over 100 s, a replica took 0.139 cores with the scans and 0.137 without. A trace has no warm-up, so
every cache starts empty at full load, and Sydney's cold p99 was 881 ms over 500 s and 1,270 over 100.

## Scans behind deleted rows

A trace deleted the first million of 1.2 million rows in 20 s. Two seconds later each of three
replicas began to scan 50 rows from the front, ten times a second for a minute.

| | Timed out, of 1,800 | Cold scans | Warm p50 / p99 | MiB resident |
|---|---|---|---|---|
| `--hold all`, nothing deleted | 0 | 0 | 1.2 / 2.1 | 54 |
| `--hold all` | 0 | 0 | 1.5 / 2.5 | 72 |
| `--hold hot`, nothing deleted | 0 | 10 | 1.3 / 2.1 | 23 |
| `--hold hot`, each scan for itself | 440 | 181 | 1.6 / 2.7 | 358 |
| `--hold hot`, with one task that skips tombstones (two runs) | 2, 3 | about 137 | 1.7 / 2.6 | 81 |

A replica remembers stretches that hold no row, and later scans step over them. But the scans that
came before the stretch was known each fetched all of it, and together they all timed out. Letting
them take turns was ruled out on paper: each would get its turn just before its deadline.

Now a scan that has passed 2,048 dead rows hands the rest to one background task, which has no
client's deadline and reads further ahead. The first scans still wait for it: up to 1.9 s in us-east,
2.8 s in London and about 5 s in Sydney.
