# Replicas that started together on a throttled store needed over 20 s

**How it showed.** `testing/promises/run.py --mix throttled-restarts` broke B9 with seeds 3102, 4 and 6. All replicas were admitted
within 1.3 s, but they became ready one after another, the last after 22 s.

**Found by** the check of the promises.

**Cause.** The time went to reading tides. Each replica needs one GET for each tide that it lacks, and eight of them shared 165 reads a second.

- A replica with an old disk replayed hundreds of tides that the bucket's snapshot covered. It resyncs if a replay would take seconds,
  but it estimated that from its round trip and its window, as if the store had no limit.
- While most replicas are down, the throttling ends and tides come every 50 ms again. So the snapshot could itself lack 200 tides.

**Fix.** One rule: on a throttled store, a process that starts takes the snapshot in place of the tides.

- While the store has a lasting shortage of reads, a reader that has never been current [estimates a replay](../../crates/log/src/tide_reader/mod.rs)
  from the rate at which its reads are served. It reads the manifest once in about 24 reads. With a local snapshot it resyncs if the replay would take
  3 s (5 s with `--hold all`), as before. It does not wait for the new snapshot's download.
- The compactor [folds at once](../../crates/compactor/src/fold/backlog.rs) if a replica has been admitted, the tides report throttling, and over 64 of them wait.

The seconds until all replicas were ready, as median and maximum of 60 seeds in the simulator:

| Case | Before | After |
|---|--:|--:|
| Six or eight of nine replicas start, with kept or empty disks | 4.8, 11.8 | 4.2, 6.4 |
| The same, and some disks are over a minute old | 12.8, 22.0 | 5.8, 9.1 |
| The throttling begins only with the start | 13.3, 23.7 | 8.1, 15.2 |
| Thirty replicas restart on 300 reads a second, until a new write shows everywhere | 9.4, 10.5 | 9.4, 10.9 |

Reading the manifest every second made the last case slower, by 0.4 s.

**Test.** `replicas_that_start_from_old_disks_on_a_throttled_store_skip_to_the_snapshot` and
`replicas_that_start_on_a_throttled_store_skip_the_tides_since_the_last_snapshot` fail without the fix.
`a_replica_that_starts_during_a_burst_of_503s_keeps_its_local_snapshot` shows that a blip changes nothing.

**Cost.** A replica that resyncs gives up its local snapshot, and downloads the new one within its limit on fetches. Until then its cold reads
may get 429. A start on a throttled store can cause one more fold and manifest.

**What remains.** The last two cases still exceed 10 s, in 4 and 11 of the 60 seeds. In the first, the compactor's own reader falls behind, so its snapshot
comes late. In the second, each replica lacks only about 50 tides, and a new snapshot came too late to help. Both have scenarios that are expected to fail.

## The last of them

The second case [was fixed](throttled_return_is_late.md) by a longer gap. In the first, a starved reader looked for a new snapshot only every 6 s, and then asked for 24 tides at once.
It now looks at least every 1.5 s, and asks for twice what it is served. The compactor folds if over 24 tides wait, which is when a reader would skip them.

Over 60 seeds the mean fell from 8.6 s to 8.2 s with the first change, and to 7.3 s with a window of eight and the earlier fold. The cost is up to one more manifest for such a start.

**Still open.** The first late seed is now 1731. It was not traced.
