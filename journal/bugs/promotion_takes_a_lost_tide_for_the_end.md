# A promotion dropped every tide after a lost one, and said that nothing was lost

**How it showed.** The home had lost one tide with its copy, and the fleet ran on. After `places promote`, 20 of 20 saved writes with keys were gone. An independent test of the tools found it.

**Cause.** The promotion took the first free slot for the end of the tides, and sealed it. It asked for none of the evidence that `export` does.

**Fix.** `LaterObjects::walk_to_proven_end` reads the later tides, copies and cuts, and reports such a slot as damage. The promotion uses it before it stops the database, and then asks for `repair`. It looks at the same evidence before each seal, since the loss may come later, or the command may be finishing an earlier run.

**Test.** `fixed/promotion_takes_a_lost_tide_for_the_end.py`.

**Cost.** Two more listings before the stop, and two during it.
