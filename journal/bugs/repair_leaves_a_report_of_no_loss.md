# `repair` left a report of a loss that never happened

**How it showed.** `repair` stored `accepted-loss-*`, and then lost its access. The replica returned and stored its segments again. The report stayed, even after a second repair.

**Cause.** A loss is stored before it is applied, and nothing looked at that object again.

**Fix** (`admin/src/repair/reports.rs`). At its end, a repair stores each of its reports again, with the outcome before the plan. It also withdraws another repair's plan for a log, if the key that the log's owner looks for is absent.
That key is stored before any change. A withdrawn report is overwritten, and deleted if the policy allows that.

**Tests.** `fixed/repair_leaves_a_report_of_no_loss.py`. `repair_paused_at` in `crates/admin/tests/admin/overtaken.rs` compares every stored report with the verdict.

**Cost.** One PUT for each report, one listing, and one GET for each earlier report.

**Left.** A repair that was interrupted after that key leaves its plan, which says `Plan` and not `Done`. An owner can put its segment over an empty one that a tide has taken, so a later repair cannot tell from the log what happened.

**Found by** a review of the documented limits, which gave each a script.
