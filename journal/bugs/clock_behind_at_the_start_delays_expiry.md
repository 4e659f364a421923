# A store's clock that is behind as a gatherer starts can delay expiry for a day (open)

**Found by** the random runs: `clocks` 19, on `92cdf5a4` and the commits just before it.

**How it showed.** The store was ten minutes behind when a replica began to gather, and many clocks were wrong in turn. After all were corrected, a continued clock was still ten minutes behind, and a row did not expire.

**Cause,** from a trace of the steady time. It gets ten minutes behind in two ways, each of which is enough:

- The gatherer's own clock has also jumped, so its steady time follows the store's clock back.
- The next gatherer starts while the store is behind, and its steady time begins at the store's.

The correction then looks like a jump. A dead replica's log, whose clock was a year behind, never confirms it, and is continued at the steady time (rule T3b).
In seed 772 the steady time follows a gatherer's clock that is ten minutes behind, with the same result.

**Test.** `rows_expire_in_time_after_the_stores_clock_was_behind` is an expected failure. The store and one replica are ten years behind as a gatherer starts, and that replica dies. With its clock right, the same scenario passes. `clocks` 19 and then `conditions` 47 showed the bug, until the requests or the workload changed.

**Why it stays open.** The second gatherer sees a log with an old reading, and then a jump of the other clocks. It would see the same if that log had the only right clock,
and the database had just had a long outage. Then the clock must be continued, or rows expire early. To tell the two apart, a header would have to say how far behind each reading was when it came, which changes the format.

| Attempt | Result |
|---|---|
| Do not follow the store's clock back while the machine's is ahead | Seed 19 still failed. **It also let rows expire early,** and is removed: after a jump of the gatherer's timer, the steady time stayed ahead, so a paused replica's right clock was continued at a wrong time. `the_only_correct_clock_outlasts_its_log_if_the_gatherers_timer_has_jumped_before` fails with it, and passes without. |
| Follow it back only if another clock is near it | Seeds 19 and 772 still failed. It leaves the second way open. |
| Give no say to a reading that is over a day before the steady time | Not built. Rows would expire early after a longer outage and a jump. |

Of 1,000 seeds of `clocks`, 19 and 772 expire a row late with the first attempt. Without it, 442 does too. None expires a row early either way.
