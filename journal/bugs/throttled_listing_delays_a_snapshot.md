# On a throttled store, one refused listing delayed a snapshot by 6 s

**Found by** the scenario `replicas_that_start_on_a_throttled_store_skip_the_tides_since_the_last_snapshot`, in 3 of 60 seeds.

**How it showed.** Replicas that had just started waited for a snapshot to skip to, and missed the 10 s.

**Cause.** Before it publishes, the compactor checks that the bucket still leads to its tides. One listing shows that. If the store refused the listing, the compactor probed
all 190 slots instead, and competed with the replicas for the same reads.

**Fix** (`list_copies` in `log/src/rollback.rs`). While the store throttles, the listing is tried four times before the probes begin.

**Test.** That scenario. Its seed 0 failed.

**Cost.** If LIST does not work and the store also throttles, that check takes up to 3 s longer.
