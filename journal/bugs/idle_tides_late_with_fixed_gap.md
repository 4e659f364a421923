# With a fixed `tide-gap`, an idle database's uptime ran slow

**How it showed.** The random run `keyed` 1000000981: with a gap of 300 ms the uptime lost 9%, so receipts stayed too long. It has no script.

**Cause.** An idle gatherer cut a tide at the first tick after a second, here after 1.2 s. Any time beyond 1.1 s counts as an outage.

**Fix.** With a fixed gap it cuts the tide at the last tick within the second.

**Test.** `an_idle_gatherer_keeps_its_place_and_the_uptime_whatever_its_gap`.

**Cost.** Up to two idle tides a second with a fixed gap. Nothing changes without one, so gaps that throttling has stretched still slow the uptime.

**Found by** a random simulation.
