# A continued clock could run at twice the speed

**How it showed.** Only in the code. With even gaps between tides, rows could expire early by [a continued clock](row_expires_while_the_right_clock_is_paused.md). It also lasted 12 hours, and not a day.

**Cause.** Each tide took its time off that clock's remaining day twice, and only the first subtraction moved the clock.

**Fix.** It ages once.

**Test.** `a_continued_clock_keeps_the_pace_of_the_timer`.

**Found by** an independent reading.
