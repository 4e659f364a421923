# A comma after a token's name removed its limits

**Found by** an independent test of the clients.

**How it showed.** `write TOKEN name=acme,table=t,prefix=acme/` was accepted, and gave a token without limits.

**Cause.** The name took all up to the next space. Only a comment was searched for a swallowed limit.

**Fix.** A line is refused if its token, or the value of any option, has `table=` or `prefix=` in it, in either case. In a prefix that counts only after a comma or semicolon, since keys can have those words.

**Test.** `a_bad_line_is_named_but_not_quoted` in `access`.

**Cost.** A token or name can no longer contain those two words with their `=`.
