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
