# A suspend went unnoticed if it stopped the wall clock too

**How it showed.** By reading. After such a suspend a replica would call old rows fresh, and stamp the writes that had waited for it.
And after any suspend, it would answer "saved" without looking whether `repair` had given the write up, since it looked only after 12 s by its timer.

**Cause.** Only the wall clock could show time that the timer had missed, and the check for `repair` did not even use that.

**Fix.** Two answers in a row whose `Date` has gained over 2 s on both clocks count as a suspend. That is checked before a tide is applied. A write that has waited through any pause looks for a report by `repair`.

**Tests.** The unit tests of `missed_time.rs`, and the scenario `a_write_is_refused_just_after_a_pause_that_only_the_stores_clock_shows`. The look for a report has no test of its own, since the simulator cannot stop one machine's timer.

**Cost.** A store whose clock is set forward has writes refused for 0.75 s.

**Left.** For one round trip after such a suspend nothing can show it, unless every read waited for the store. A write that is taken then has the past from before the suspend, so later deletes overrule it. That such a write is saved is [a limit](../../docs/promises.md#a-write-that-was-delayed).
Nor does an answer show it that the store gave in the suspend's first 2 s.

**Found by** a review of the project's own records.

## A false suspend

The first rule for a clock that was set back took any two early dates in a row, and believed the second. An overtaken answer, followed by one date that was years early, then made the right dates look like a suspend, and the replica refused writes.
`single_dates_that_are_years_early_lower_no_timestamp` showed it. Now the later of the two dates counts.

## The first answer brought the delete

An independent test of the fix found that the first answer's tide was applied before the second answer had confirmed the suspend. The waiting writes saw its delete, and brought the rows back.

After one such `Date`, the replica now asks that place once more before it applies any tide (`pull/suspend.rs`). If no answer comes in a second, it believes the first. An answer that was already on its way refutes nothing.
A mirror's dates do not count. When they did, a mirror's wrong clock got writes refused, in `failing_mirrors_change_no_answer_and_are_filled_again`. To refuse writes at the first `Date` was simpler, but every single wrong one would then cost writes.

The tests are `only_a_later_request_refutes_a_suspend` and the scenario `no_write_is_stamped_on_top_of_the_first_tide_from_such_a_pause`. A single `Date` that is ahead now delays one tide by a round trip.

That delay exposed another false suspend: two overtaken answers with the dates from before the store's clock was set back. Such answers are now ignored.

## A tide from a mirror

The known issues said that a mirror could bring the delete before the home had answered. That was wrong. A reader takes a tide from its mirror only once a HEAD at home has found it (rule M8).
The home gives that answer after the tide was stored, so its `Date` is no earlier than that of a GET which brings the tide. The rule above then applies as it is.

A fix was built before this was noticed: a mirror's `Date` made the replica ask the home first. Its scenario passed without it too, so both were taken out again.

A second reader agrees, by reading only. Every path of `early.rs` that returns a mirror's bytes follows the home's answer to the HEAD, and `settle_suspend` runs before each tide is applied. No test has this case.
