# An idle quorum marked healthy answers as stale

**Found by** [the measurement of a quorum's ages](../quorum-ages.md#the-cost).

**How it showed.** With 80 to 300 ms between the regions, up to 52 of 3,000 answers were stale with no fault, and 300 to 409 while one bucket was silent.

**Causes.** An idle reader probes every 330 ms. A probe that met a tide while it was landing confirmed nothing, and brought no tide either. So the next confirmation came three probes after the last.
With a silent bucket, a confirmation also waited for the check of rule Q27, which began only after the probe's answers.

**Fix.** A probe that finds a tide in only some places is followed at once by one for the next slot. The check runs beside the probe, and one that is still valid does not wait for the next.

**Tests.** `no_answer_of_a_healthy_idle_quorum_is_stale` and `nearly_all_answers_are_fresh_while_a_bucket_is_silent`.

**Cost.** Six HEADs for each such probe. While a bucket is silent, the check's four GETs go out up to twice a second, and not once.

**Left.** With a silent bucket, up to 41 of 3,000 answers were still stale, by at most 230 ms. `no_answer_is_stale_while_a_bucket_is_silent` then passed 120 seeds, but the change that ended it was not traced. It came back in 2 of 12 seeds, with 3 stale answers each, which `no_answer_is_ever_stale_while_a_bucket_is_silent` keeps.
More trials of a silent place, so that its silence never lapses, changed nothing.

A healthy quorum has almost no margin either. After an unrelated change, one of 18 seeds had one stale answer in Sydney. A probe met a landing tide, and the probe of the next slot left only when the far places had answered.
Its own answer then came about a second after the last confirmed probe was sent. To send it at the near place's answer would gain a round trip, and was not tried. The test's six seeds pass again only because their timing has changed.
