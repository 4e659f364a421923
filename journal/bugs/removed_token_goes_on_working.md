# A token that was removed went on working

**How it showed.** The only token was commented out, or another line had a mistake. After SIGHUP the removed token still deleted rows.

**Cause.** A bad file, which included an empty one, left every old token in use.

**Fix.** After a reload, a token works only if a good line has it and no bad line names it. A file that cannot be read has no good lines. The error is still logged and alerted, and a server still does not start with a bad file.

**Test.** `a_bad_token_file_still_revokes_and_says_why`.

**Cost.** A file that is missing or unreadable at a SIGHUP now locks every client out of that server, until the next SIGHUP. The other choice keeps a leaked token alive after a wrong `chmod`.

**Found by** an independent test of access.
