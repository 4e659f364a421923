# A promotion moved the prefix that a copy had replaced

**How it showed.** After the runbook's copy, `places promote` said that nothing is lost, and 40 of 50 saved writes were gone.

**Cause.** The copy's manifest listed the original as its home. Its compactor wrote that list to the original's mirrors, and swept them.

**Fix.** A URL that its own manifest does not list is refused by [the check at every start](../identity-and-order.md), until `places set` names it. A compactor writes nothing to the mirror of another home.

**Tests.** [The script](../../testing/known-bugs/fixed/promotion_moves_the_prefix_that_a_copy_replaced.py).

**Cost.** One more step when a copy is put back.

**Found by** an independent test of the engine.
