# A place that refused writes counted as spare

**How it showed.** One bucket of a quorum denied every PUT. `status` and `tidemark_spare_places` said that one more place could be lost. Nobody could write once one was.

**The cause.** Both only read from each place.

**The fix.** Both read the [counters](../quorum-twins.md) that the sweeper raises in each place. One that is three rounds behind takes no writes. Without a compactor nothing shows this.

**The tests.** `a_place_that_refuses_writes_is_not_spare`.

**Cost.** Six GETs for each look.

**Found by** an independent test of the engine.
