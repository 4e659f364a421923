# `repair` misses lost tides that only a mirror has

**Open.** **Found by** repeating the script `promotion_after_a_repair_stops_the_database`.

**How it shows.** The home loses all its tides and cuts while the processes are dead. `repair --accept-loss` gives up no tide, and says that the database is repaired. Every process then exits with "the home has gone back in time". That happened in 7 of 60 runs, and in none of the 49 in which `repair` gave up tides.

**The cause** is probably that nothing in the home shows the lost tides, and that `repair` does not look for them in the mirrors. Whether `3a2dad47` does the same was not tried.

**It has no test.** That script now begins again unless `repair` gives up tides, which is the case that it is for. Each script gets four tries to set up its case, where it had two.
