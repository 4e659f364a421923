# A SIGHUP just after the start killed a server

**How it showed.** A replica that got one after 20 ms ended.

**Cause.** The signal was caught only after the flags were parsed and the threads had started.

**Fix.** The first line of `main` blocks it. A server unblocks it once it is caught, and any other command once the flags are parsed. While the system loads the program, only the parent can protect it.

**Test.** `fixed/early_sighup_kills_a_server.py`.

**Cost.** None.

**Found by** an independent test of the core.
