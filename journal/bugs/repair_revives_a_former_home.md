# `repair` revived a former home

**How it showed.** The former home lost its final manifest, `repair` put back the one before, and two homes saved writes.

**Cause.** The final manifest had no copy, and `repair` asked no other place.

**Fix.** It has a copy, by which a former home still leads to the new one. Before `repair` puts a manifest back, it asks the mirrors which that one lists.

**Tests.** [The script](../../testing/known-bugs/fixed/repair_revives_a_former_home.py), and `a_former_home_that_went_back_is_neither_used_nor_repaired`.

**Cost.** A former home of an earlier version has no such copy, and is recognised only while one of its mirrors answers.

**Found by** an independent test of the engine.
