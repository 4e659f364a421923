# The baseline

`e364ba7` is the first commit that does the whole main job: replicas in three regions save through
the bucket, the gatherer makes tides, the compactor folds and sweeps, and all of it is served over
HTTP. Later versions are measured against it:

```sh
git worktree add /tmp/baseline e364ba7 && (cd /tmp/baseline && cargo build --release)
target/release/tidemark-lab bench --binary /tmp/baseline/target/release/tidemark …
```

It has no `import`, so the benchmark preloads it over HTTP, which limits the rows that it can be
run with. It already has timed probes and hedging. The comparisons are in `docs/performance.md`.

## Against `c3fb001`

The builds ran in turn on seeds 201 to 203, on one 8-core virtual machine (AMD EPYC), with the benchmark and the store of `c3fb001`:

```sh
tidemark-lab bench --binary $build --replicas $n --rate $((100 * n)) --rows 200000 --keyed none --http1 \
    --hold hot --warm-up 10s --seconds 30 --seed $seed
```

Both were built without LTO. The baseline's release profile has none, but that of `c3fb001` has, so its CPU here is probably
higher than a release's. *Stolen* is the share of the machine's CPU that its host took, from the start of the command to its end.
Times are p99 in milliseconds. No run had a failure, a wrong answer or a lost write.

| Replicas | Build | Stolen, % | Visible | Saved, us-east | Saved, Sydney | Warm read | Cores a replica | MiB | $ per million |
|--:|---|---|---|---|---|---|---|--:|--:|
| 45 | `e364ba7` | 6, 6, 15 | 594, 721, 631 | 194, 213, 199 | 414, 432, 418 | 13, 28, 17 | 0.075, 0.075, 0.075 | 94 | 0.94 |
| 45 | `c3fb001` | 10, 1, 17 | 700, 631, 918 | 221, 202, 362 | 412, 389, 602 | 23, 8, 124 | 0.079, 0.079, 0.073 | 69 | 0.87 |
| 45 | The same, with keys | 7, 3, 25 | 623, 737, 848 | 222, 224, 354 | 418, 412, 561 | 24, 21, 128 | 0.079, 0.081, 0.069 | 71 | 0.87 |
| 21 | `e364ba7` | 4, 5, 4 | 573, 598, 623 | 184, 191, 187 | 406, 412, 408 | 3.3, 8.3, 5.9 | 0.070, 0.074, 0.076 | 83 | 0.95 |
| 21 | `c3fb001` | 6, 1, 5 | 627, 532, 541 | 202, 200, 200 | 389, 385, 385 | 6.7, 3.1, 4.6 | 0.080, 0.076, 0.077 | 61 | 0.92 |

With 45 replicas, 5.3 to 6.9 of the 8 cores were busy or stolen, so the runs with 21 were added. Neither size shows a gain in visible
time that is larger than the scatter, and the newer replica takes about 5% more CPU in most runs.

## Against `ce3dc33`

Earlier, with 200,000 rows, 120 replicas and 12,000 writes a second, also in alternating runs:

| | Visible p99, three runs | Cores a replica | $ per million writes |
|---|---|---|---|
| `e364ba7` | 5,636, 553, 557 | 0.083, 0.068, 0.075 | 0.88, 0.97, 0.97 |
| `ce3dc33` | 524, 557, 522 | 0.059, 0.056, 0.059 | 0.98, 1.00, 0.98 |

The baseline's first run fell when the host was taking much of the CPU, and says little. Without it the gain was about 30 ms in two
runs of three, and a sixth of the CPU.
