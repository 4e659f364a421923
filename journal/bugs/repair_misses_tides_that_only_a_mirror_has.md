# `repair` missed lost tides that only a mirror had

**Found by** repeating the script `promotion_after_a_repair_stops_the_database`.

**How it showed.** The home lost its last tides and cuts while the processes were dead. `repair --accept-loss` gave up no tide, and said that the database was repaired. Every process then exited with "the home has gone back in time". That happened in 7 of 60 runs.

**Cause.** Nothing in the home showed the lost tides, and `repair` did not look in the mirrors. It repeated the objection of its start only if it had changed nothing.

**Fix.** The last tides of a mirror that is ahead are evidence, as later tides in the home are. So the plan names the loss. After an objection at its start, the command checks the mirrors again before it reports success.

**Not built.** `repair` could copy those tides back, and so keep their keyed writes. `places promote` keeps them today.

**Test.** `repair_gives_up_the_lost_tides_that_only_the_mirrors_show` in `admin`.

**Cost.** Each round of a repair lists the mirrors' tides.
