# An emptied place is spare before it has its files

**How it showed.** Two places of a quorum were emptied in turn, each while `tidemark_spare_places` was 1. It was then 1 again, although only one place had the rows.

**Cause.** A place counts again once it has its slots and votes. The gauge does not look at files, and the sweeper misses them only at its next listing. By reading, `status` ignores the history's files.

**Attempt.** The gauge listed the files of every place every 2 s, and a refill woke the sweeper. The script then passed, but four scenarios of the quorum failed, and were not traced. So the bug is open.

**Test.** `testing/known-bugs/quorum/emptied_place_is_spare_before_it_has_files.py`.

**Found by** an independent test of the core.
