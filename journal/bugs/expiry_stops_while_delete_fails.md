# No row expired while the store refused DELETE

**How it showed.** In `expiry_stops_while_delete_fails`, a compactor loses its job and gets it back. It then never expired a row.

**Cause.** It started no new reaper until the old one had deleted its log's seal.

**Fix.** The old reaper is dropped 4 s after the compactor has become active again, whether or not it has finished.

**Test.** The scenario `a_compactor_that_gets_its_job_back_expires_rows_while_delete_fails`.

**Cost.** One seal may stay in the bucket, as after a crash. Rows can still be late while DELETE fails: the join request of a dead process
is admitted again after each retirement, and holds the tidemark back for `retire-after` each time.
