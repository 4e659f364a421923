# `repair --restore-log` always failed after 300 deletes of other rows

**How it showed.** It stopped at a write that creates a row, and asked for a session token, which it does not take. An independent test of the tools found it.

**Cause.** As in [the restore beside a delete](restore_log_drops_a_write_beside_a_delete.md), the write counted as delayed. The command's new replica knew only the last 256 deletes, and could not rule one out.

**Fix.** The same: a restored write is never a delayed one.

**Test.** `fixed/restore_log_fails_after_unrelated_deletes.py`.

**Cost.** None.
