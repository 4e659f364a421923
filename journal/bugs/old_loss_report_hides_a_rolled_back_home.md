# After any earlier repair, a rolled-back home was no longer seen to be behind its mirror

**How it showed.** `export` succeeded with 0 of 20 saved writes, and a promotion dropped them although the mirror had them. An independent test of the tools found it.

**Cause.** `repair` leaves the tides that it gives up in the mirrors, so a report of a loss excused a mirror's later tides. Any report excused any tide, and reports are never deleted.

**Fix.** A report excuses only its own loss. One that gives up the tides from N on excuses a tide whose chain has another tide N than the home. One that chooses between two histories excuses a tide that has forked from the home's snapshot. The reports' words are read, since released programs have stored nothing else.

**Test.** `fixed/old_loss_report_hides_a_rolled_back_home.py`.

**Cost.** One GET for each report, only if a mirror has a tide that the home lacks.

**A bug of the fix.** An independent test found that the given-up tides were explained only while the snapshot's 16 terms still showed the fork. After 17 takeovers a sound home was called rolled back. They are now explained unless the snapshot descends from them (`start_is_refused_some_takeovers_after_a_repair`).
