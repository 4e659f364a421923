# An export said that a stored backup was not found

**How it showed.** The answer to an upload's last request was lost. The command failed, although the backup was whole and had replaced the earlier one.

**Cause.** The request was sent again, and the store no longer knew the upload.

**Fix.** After any failure of that request, the export reads the object back and compares its size and hash. If it cannot read it, it says that the outcome is unknown. A mark in the object's metadata would be cheaper, but not every store keeps that.

**Test.** `testing/known-bugs/fixed/export_says_a_stored_backup_is_not_found.py`.

**Cost.** Each exported byte is hashed. After such a failure the backup is downloaded once.

**Found by** an independent comparison of the code with the stores' documents.
