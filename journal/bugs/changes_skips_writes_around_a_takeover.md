# `changes` skipped writes around a takeover

**How it showed.** `changes --to T` and a later `changes --from T` both lacked some saved writes, and `export --at T` gave other rows later.

**Cause.** After 2 s without a tide, or on meeting a seal, the newest tide was taken for T. Tides with an earlier time could still be stored. `changes` without `--to`, and so `revert`'s search for deletes, took the same end for the present. A `--to` ahead of the store's clock was taken for the present too.

**Fix.** Rule H8: a time needs a decided tide after it, or logs with nothing left to gather. Otherwise the command waits and fails. The present needs decided tides that cover a listing of the logs. A `--to` is treated as any other time.
`upgrade` made the same mistake at a seal, and now looks at the next tide of any term.

**Test.** `a_time_after_the_last_tide_is_refused_while_a_paused_gatherer_may_hold_an_earlier_one` and `the_changes_until_now_have_every_saved_write_or_fail`, in `crates/admin/tests/admin/ungathered/doubts.rs`.

**Cost.** `changes` without `--to` lists the logs, the tides and the copies. While nobody gathers, it can take 10 s and fail, and a command with a late time 15 s.

**Found by** an independent test of the engine.
