# `configure --remember` took 8 s for proof that the gatherer had read the manifest

**How it showed.** It was seen only in the test, where the gatherer is played by hand and its read of the manifest takes 20 s.

**Cause.** If the tides already have the wanted value, they do not show whether the gatherer is about to adopt another. [The first fix](configure_back_returns_early.md) waited.

**Fix.** In that case the command stores the value plus 1 ms, waits until the tides have any other value, and then stores the wanted one. Its return to the tides is the proof.

**Test.** `a_change_back_waits_however_long_the_gatherer_cannot_read_the_manifest`.

**Cost.** Two more swaps of the manifest in that case. If the command is killed between them, the setting is 1 ms too long.

**Found by** a review of the project's records.
