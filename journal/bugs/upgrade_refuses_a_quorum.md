# `upgrade` refused a quorum

**How it showed.** It said that the command does not support a quorum yet.

**Cause.** It used a client of one bucket.

**Fix.** It opens the places as every other command does.

**Tests.** [The script](../../testing/known-bugs/fixed/copy_of_a_quorum_opens_the_original.py) runs it.

**Cost.** None.

**Found by** a reading of the code for shared causes.
