# A second reload accepted a token file that was cut off

**Found by** an independent test of the clients.

**How it showed.** The only limited token was replaced, and the file was cut off before the new one's `prefix=`. The first reload refused it. A second accepted the same file, and gave the token every row.

**Cause.** Whether the file had had limits was judged by the grants that were left, and the first reload had revoked the only limited one.

**Fix.** The server remembers whether its last good file had limits. A file that cannot be read is not a good one.

**Test.** `a_file_that_was_cut_off_stays_bad_once_it_has_revoked_the_last_limited_token` in `access`.

**Cost.** None.
