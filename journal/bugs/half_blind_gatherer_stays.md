# A gatherer that could not read the logs stayed in office, and no write spread

**How it showed.** In `half_blind_gatherer_stays`, one compactor's reads of the logs, or of the join requests, fail wholly or mostly. It went on
cutting empty tides, so no standby replaced it. The promise check found the same in `limping-gatherer` 724 (writes took 20 s to show), and with slow reads in `slow-links` 722.

**The cause.** Any answer to any read counted as proof that the gatherer could read, and any tide as proof that it worked.

**The fix.** A gatherer that has trouble [offers its place](../../crates/gatherer/src/fitness.rs), and a standby that can read what it cannot takes it. Trouble is a read that fails or has no
answer after a second. It is over when that reader has reached the end of its log, and continues if it returns within 2 s. After 2.5 s of it, each tide names the logs concerned and is followed
by a second without tides, in which a seal can win. The gatherer that was replaced then [stays out](sick_compactors_shut_out_replicas.md).

Two simpler rules were rejected. A gatherer could just stop, but on a store that is slow or throttled for everyone, every successor would stop too.
A standby could ask it to stop, but a gatherer that cannot read would never see the request.

**The tests** are in [`half_working.rs`](../../testing/sim/tests/scenarios/half_working.rs). Two of them check that there is no takeover while nobody reads better, or after a short failure.
The random runs of the new kind `partial` fail one kind of request or one prefix for some compactors, and demand convergence and a clean bucket while the fault lasts. They found that
reads which hang were noticed only at their timeout, and that a gatherer which could store only the copies of its tides kept a standby storing them for it.

**The cost.** Tides have a new extension. A healthy fleet sends no further request. While the gatherer has trouble and nobody reads better, tides come a second apart for 6 s,
and then pause for one second in four. Each standby then sends 14 reads every 2 s during the offers, unless it is throttled. These figures follow from the rules, and were not measured at full size.
In the script, writes show 2.8 s after they stop. In the two runs of the promise check, the slowest write showed after 2.9 s and 6.9 s.

**What remains.** A standby's check is 14 small reads. A process that fails only half of its reads may pass it, and is then replaced again. A gatherer whose PUTs
all succeed, but up to 4 s late, keeps its place: writes then show in time, but strong reads can time out, so the random runs give those 10 s.
