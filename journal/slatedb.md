# Tidemark and SlateDB, on the same store

## The question

SlateDB is a well-made key-value store that also keeps everything in a bucket, and it can have
readers far from its writer. If those saw a write about as soon as Tidemark's replicas do, one
SlateDB writer with servers forwarding to it would be a much simpler answer to the same need.

## How they were compared

`experiments/slatedb` is a crate of its own, outside the workspace and its tests. It starts
`tidemark store` at standard latency, one SlateDB 0.18 writer, and readers dealt out over us-east,
London and Sydney, each a process. The load is an open loop. *Saved* is from when a write was due
until it is durable, and *visible* until the last reader has it.

SlateDB was tuned for this: readers use `FollowLatest` and poll every 100 ms (the default is 10 s),
and the writer flushes every 250 ms, or every 100 ms as by default. All else is left alone. Tidemark
is commit `e71e45a` under `tidemark-lab bench`, with default timing and no reads.

A run is 10 s of warm-up and 30 s measured. For each table, the four rows ran in turn three times, on
seeds 101 to 103, on one otherwise idle virtual machine with 8 cores (AMD EPYC). SlateDB's runs kept
under 0.9 cores busy and Tidemark's 1.0 to 2.1, load generators included. The load average never
passed 2.1.

They are not the same kind of thing, and these differences are in the numbers:

| | SlateDB | Tidemark |
|---|---|---|
| Who writes | One process; a second would fence it off. Servers elsewhere would have to forward their writes, which is **not** timed here. | Every replica, a third of the writes in each region. |
| The client | Calls the library in the writer's process. | Goes over HTTP. |
| A write | One batch of 1 to 4 blind puts, a key for each field. | 1 to 4 operations on registers, counters and sets. |
| Data at the start | None. | A million rows, which are compacted during the run. |
| "Shows it" | The reader's status has the write's sequence number. Only the last write is read back. | A read over HTTP reports a version that includes it. Answers are checked. |
| Processes | 3 or 30 readers, and the writer. | 3 or 30 replicas, and two compactors. |

Nearly all of these favour SlateDB. Neither side ran with 300 readers.

## The numbers

Times are in milliseconds, and each p99 is given for all three runs. The rest are medians.

**30,000 writes a second, 3 readers or replicas**

| | Saved p99 | Visible p99 | Visible p50 | Requests/s | $ per million writes |
|---|---|---|---|---|---|
| SlateDB in us-east, flush 250 ms | 339, 339, 339 | 5,447, 5,954, 5,520 | 3,682 | 72 | 0.006 |
| SlateDB in us-east, flush 100 ms | 185, 186, 185 | 6,523, 6,764, 6,887 | 4,512 | 128 | 0.008 |
| SlateDB in Sydney, flush 250 ms | 617, 618, 618 | 6,039, 5,916, 5,722 | 3,810 | 65 | 0.009 |
| Tidemark | us-east 184, 183, 185; Sydney 406, 403, 403 | 467, 461, 459 | 397 | 212 | 0.012 |

In those runs **Tidemark refused 861, 1,035 and 1,134 writes** of about a million as `overloaded`, and
16, 23 and 35 got no answer. SlateDB failed none. Ten thousand writes a second that each wait 0.4 s in
Sydney come right up to a replica's limit of 4,096 requests at once, then the default. Three later runs with
`--replica-args "--max-requests 8192"` (seeds 104 to 106) had no failures, and a visible p99 of 475,
487 and 479 ms. That is now the default.

**3,000 writes a second, 30 readers or replicas**

| | Saved p99 | Visible p99 | Visible p50 | Requests/s | $ per million writes |
|---|---|---|---|---|---|
| SlateDB in us-east, flush 250 ms | 332, 333, 333 | 4,015, 4,011, 4,030 | 2,890 | 640 | 0.13 |
| SlateDB in us-east, flush 100 ms | 184, 184, 184 | 4,458, 4,460, 4,462 | 2,977 | 968 | 0.18 |
| SlateDB in Sydney, flush 250 ms | 605, 606, 607 | 3,391, 3,403, 3,407 | 2,355 | 609 | 0.12 |
| Tidemark | us-east 182, 182, 182; Sydney 403, 403, 403 | 545, 549, 549 | 420 | 1,392 | 0.70 |

The slowest reader is always in Sydney. With the writer in us-east flushing every 250 ms, the median
run's p99 by the readers' region was:

| | us-east | London | Sydney |
|---|---|---|---|
| 30,000 writes/s | 1,427 | 2,698 | 5,520 |
| 3,000 writes/s | 985 | 1,875 | 4,015 |

Other tunings did not change the picture. In single runs at 30,000 writes a second, flushing every
500 ms gave a visible p99 of 5,209 ms and every second 5,020 ms, at a saved p99 of 597 and 1,108 ms.
Polling every 10 ms gave 5,813 ms.

## What it means

- **Saving beside the bucket is a tie.** Both wait up to 100 ms to batch, and then for one PUT. From
  Sydney, Tidemark's 403 ms compares with 605 to 618 ms for a writer there that flushes every 250 ms.
  Forwarding to a writer in us-east would cost about 485 ms: its 185 and one round trip, by
  arithmetic.
- **A write is visible everywhere 6 to 15 times sooner in Tidemark.** SlateDB's lag grows with the
  reader's round trip, and hardly with the poll interval. Its source shows why: each refresh reads
  the manifest, searches for the end of the write-ahead log, reads the manifest again and then
  fetches the new files, one step after another, and a write that just misses one refresh waits for
  the whole of the next. Tidemark asks for each tide by name when it is due, without waiting for
  earlier answers, so the distance is paid once.
- **SlateDB is cheaper**, by 1.4 to 2 times with 3 processes and 4 to 6 times with 30, and uses less
  CPU. One writer makes at most ten PUTs a second, where each of Tidemark's replicas makes ten.

With one writing region, and readers that may be seconds behind, SlateDB is the simpler and cheaper
choice. It was not built to keep distant readers current, and nothing here measures what it was built
for, such as reads and scans at the writer. It also has a lower-level reader of its write-ahead log,
on which a faster reader might be built. That was not tried.

## Again, with `c3fb001`

The same commands, seeds and order, on another 8-core virtual machine (AMD EPYC). Tidemark's writes now have keys, as its benchmark's
default is. Both programs were built without LTO. This host was busy. It took 1 to 20% of the CPU in the runs with 30 readers or replicas,
and 5, 14 and 13% in Tidemark's. In the runs with 3 it took up to 8%, and 1 to 2% in Tidemark's. Tidemark failed no write.

| Writes a second, and readers | | Saved p99 | Visible p99 | Visible p50 | Requests/s | $ per million writes |
|---|---|---|---|---|---|---|
| 30,000 and 3 | SlateDB in us-east, flush 250 ms | 354, 346, 376 | 6,336, 6,062, 6,181 | 4,239 | 69 | 0.006 |
| | SlateDB in us-east, flush 100 ms | 189, 189, 188 | 7,401, 7,283, 6,963 | 4,833 | 127 | 0.008 |
| | SlateDB in Sydney, flush 250 ms | 634, 643, 633 | 6,651, 6,916, 6,331 | 4,340 | 61 | 0.009 |
| | Tidemark | us-east 210, 207, 208; Sydney 406, 393, 401 | 557, 508, 516 | 432 | 245 | 0.016 |
| 3,000 and 30 | SlateDB in us-east, flush 250 ms | 337, 347, 339 | 4,017, 4,108, 4,055 | 2,996 | 634 | 0.12 |
| | SlateDB in us-east, flush 100 ms | 195, 201, 186 | 4,472, 4,503, 4,359 | 3,092 | 952 | 0.18 |
| | SlateDB in Sydney, flush 250 ms | 646, 629, 610 | 3,667, 3,659, 3,414 | 2,610 | 591 | 0.12 |
| | Tidemark | us-east 201, 224, 209; Sydney 387, 416, 397 | 676, 823, 578 | 471 | 1,436 | 0.73 |

A write is visible everywhere 5 to 14 times sooner in Tidemark, by the medians. SlateDB is 2 to 3 times cheaper with 3 processes, and 4
to 6 times with 30. Saving beside the bucket is no longer a tie: SlateDB at 100 ms is 15 to 20 ms quicker.

Tidemark's visible times are worse than in the first comparison. With 3 replicas that is so by 40 to 100 ms although the host was
nearly quiet, and SlateDB's times there are about a tenth longer too. The first build was not run again, so it is not known how much is
due to the machine, the keys, the missing LTO or the engine.

## To repeat it

```sh
cargo build --release -p tidemark -p tidemark-lab
cargo build --release --manifest-path experiments/slatedb/Cargo.toml
n=3 rate=30000    # and then n=30 rate=3000
slatedb() {
    experiments/slatedb/target/release/compare-slatedb --tidemark target/release/tidemark \
        --readers $n --rate $rate --seed $seed "$@"
}
for seed in 101 102 103; do
    target/release/tidemark-lab bench --replicas $n --rate $rate --reads 0 --rows 1000000 \
        --hold hot --warm-up 10s --seconds 30 --seed $seed --json tidemark-$n-$seed.json
    slatedb --writer-in us-east --flush 250ms
    slatedb --writer-in sydney --flush 250ms
    slatedb --writer-in us-east --flush 100ms
done
```
