# The logs of a crash loop delayed a takeover

**Found by** the random run `restore` 430456953, in which a write did not show within 10 s. It was not lost: its tide was stored 0.1 s too late.

**Cause.** Two replicas had restarted 15 times each, and every start had left a join request, and so a log. The last tide said that the store throttled. With over 16 logs, replicas then spread their
takeovers over 6 s, since among many standbys the first comes early. Here there were two, and the first came after 8.6 s.

**Fix.** Only logs that have stored a segment count as standbys for that rule.

**Test.** `the_logs_of_a_crash_loop_do_not_delay_a_takeover_after_throttling` in `testing/sim/tests/scenarios/late_recovery.rs`.

**Left.** If most replicas of a throttled fleet die together with its compactors, the few others can still wait that long.
