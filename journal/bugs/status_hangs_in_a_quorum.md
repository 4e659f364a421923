# `status` hung in a quorum

**Found by** an independent test.

**How it showed.** `status` never ended with one bucket emptied and another down. While one bucket denied writes under load, about one call in five took 38 s or did not end.

**Cause.** It read the tides until every place confirmed that there was no later one, and only a single step had a timeout. In the first case no such answer can count. In the second the reader kept getting tides,
but confirmed none as the newest. Why it did not was not traced.

**Fix.** The reader gets 5 s in all, and then a walk as in `verify` gets 15 s. If that fails too, `status` shows the last tide that it has read, and says that there may be later ones. `configure` and `places set` fail instead.

**Test.** `a_quorum_is_shown_with_one_place_emptied_and_another_down` in `crates/admin/tests/admin/status.rs`. The second case was checked only on real processes.
