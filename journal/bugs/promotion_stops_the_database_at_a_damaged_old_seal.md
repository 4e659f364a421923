# A promotion stopped the database at a damaged old seal

**How it showed.** After the freeze the command failed each time, and only `--accept-loss` went on. A lost file of a named snapshot did the same.

**Cause.** Slots were read without their copies, and every lost file was taken for one that a merge had replaced.

**Fix.** Slots are read from their copies. A file that only the history names is left out, with a message. A lost file of the snapshot ends the command before the freeze, and any later damage says how to undo it.

**Tests.** [The script](../../testing/known-bugs/fixed/promotion_stops_the_database_at_a_damaged_old_seal.py).

**Cost.** None.

**Found by** an independent test of the operator's tools.
