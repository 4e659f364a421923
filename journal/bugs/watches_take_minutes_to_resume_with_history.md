# With `history`, hundreds of watches took minutes to resume

**How it showed.** After a restart of a far replica with 500 watches, only a few caught up each second.

**Cause.** Each watch read the history's packs for itself, eight at a time. The tides' lists are fetched once for all watches, but were used only without packs.

**Fix.** While more watches are catching up than can have a round, those that are not far behind read the tides first, and the packs only if that fails.

**What is left.** Watches that are further behind than `keep`, or than the cache of tides' lists, still take turns.

**Test.** `testing/known-bugs/fixed/watches_take_minutes_to_resume_with_history.py`.

**Cost.** Those tides are fetched whole, once.

**Found by** an independent test of the clients.
