# A forced promotion went on from tides that `repair` had given up

**Found by** an independent test of the tools.

**How it showed.** The home was lost after a repair, and before the mirror's next snapshot. In every other run, the promoted mirror lacked all writes since the repair, although it had their tides.

**Cause.** The mirror had both chains, and a later tide proved each. The promotion took the one whose term had the lower random id.

**Fix.** Of two proven tides with one number, it takes the repair's, or else the one whose chain has the later date.

**Test.** `a_tide_is_taken_only_if_a_later_one_of_its_chain_acknowledges_it` in `admin`.

**Cost.** None.
