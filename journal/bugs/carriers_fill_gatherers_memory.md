# The gatherer fetched too many large segments at once

**How it showed.** By reading the code. A reader narrows its window after a large segment, so that a log holds about 8 MB of fetched segments. It did not count what a segment carried.
So each empty carrier of a large write opened the window to 16 slots again.

**The fix.** The carried bytes count. **The test** is `empty_segments_that_carry_large_ones_are_not_fetched_many_at_once`. **The cost.** A backlog of large segments is read with fewer requests in flight.
