# A gatherer that resumed sent a tide to a removed mirror

**Found by** the scenario `a_mirror_that_is_down_can_be_removed_and_a_paused_compactor_does_not_fill_it_again`, in one of its seeds.

**Cause.** After a pause, a gatherer sends no tide to its mirrors until it knows a manifest from since then. It went by the time at which an answer was handled, and an answer could have waited through the pause.

**Fix.** The writer of the tides goes by when it asked for the manifest itself. That is one GET after each pause, which it nearly always sent before too.

**Test.** That scenario. Its seeds had stopped showing the bug before the fix, so none is known to fail without it.
