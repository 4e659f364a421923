# A log was retired without two saved writes, which only a slow bucket had

**Found by** an independent test of the quorum.

**How it showed.** One bucket forgot its last second, and the other holder of two writes answered in 2.3 s. Strong reads missed the writes, and they were still gone when that bucket was quick again.

**Cause.** A place that was known to be slow was asked only once the other two had answered, and its 2.5 s were counted from when those had been asked. Its answer was then not noted as a slow one either, so it stayed down for later decisions.

**Fix.** The time runs from the sending of the place's own request (rule Q2d). See [the design](../quorum-outages.md).

**Tests.** `a_slow_place_gets_the_whole_time_for_each_request_although_it_is_asked_last` in `places`, and `a_holder_that_answers_just_in_time_is_not_left_out`. The planted bug is `from_the_first_request`.

**Cost.** Up to one far round trip more, before a place that hangs is first left out.
