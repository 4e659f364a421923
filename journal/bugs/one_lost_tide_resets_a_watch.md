# One lost tide resets a watch (open)

**How it showed.** A watch that was resumed after 15 s, with a `keep` of 5 minutes, got `reset`. The store had lost one tide that the snapshot covered.

**Cause.** With one bucket the sweeper deletes a tide's copy as soon as the snapshot covers it, and keeps only the tide for `keep`. The snapshot cannot stand in, since it forgets deleted rows.
So `reset` is the only true answer once the tide is lost.

**What a fix needs.** The copy must stay for `keep`, and `unswept::read` must fall back on it. That doubles the bytes of the kept tides. The sweeper also lists all of `copies/` after each manifest,
which would then grow with `keep`. It cannot stop at the first copy that is kept, because `copies/turn` sorts after them. This was not built.

**Test.** `testing/known-bugs/engine/one_lost_tide_resets_a_watch.py`.

**Found by** an independent test of the core.
