# Every local user could read a replica's rows

**How it showed.** The files in `--data` had mode 644, in folders of mode 755.

**Cause.** Only the systemd units set a umask.

**Fix.** A replica closes `tidemark-cache` to other users at each start, also if it is embedded or the folder is old. It leaves the mode of an existing `--data` alone, since other programs may share that. The command also sets its umask.

**Test.** `a_start_closes_the_rows_to_other_users`.

**Cost.** A tool that reads the folder must run as the replica's user.

**Found by** an independent test of access.
