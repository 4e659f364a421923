# A mistake in the token file removed a token's limits

**How it showed.** An editor wrapped a line, so that `prefix=` stood on the next. No server would start with that file, but SIGHUP loaded it, and one customer could delete another's rows. A `#` before a limit did the same, and so did a file that was cut off.

**Cause.** A reload took every good line of a bad file, so that a mistake could not keep a revoked token alive. A good line can also give more than was meant.

**Fix.** A bad file leaves each token the intersection of its old rights and its new ones, so it still revokes. Three more things make a file bad:

- `prefix=` or `table=` in a comment after a token.
- A last line without a line break, if it gives a new right and there are limits elsewhere in the file, or were in the old one. To require the line break always was rejected: a secret that is made from a literal has none, and many of our own tests' files have none.
- A prefix that ends within a word and covers another token's, as `acme` does `acme-rival/`. Any other prefix that ends within a word gets a warning, since ids of a fixed width need no separator.

**What is left.** A start has no old file to compare with. If the file is cut off within the only line that had limits, it looks like a whole file without any.

**Test.** `testing/known-bugs/fixed/bad_token_file_removes_a_tokens_limits.py`, and `neither_a_bad_file_nor_one_that_was_cut_off_gives_a_right`, which cuts a file at every byte.

**Cost.** A new token in a bad file does not work until the file is mended. Some files that were accepted are now refused.

**Found by** an independent test of access.

**A bug of the fix.** An independent test found that a reload took a file without its last line break if that line was unchanged, although the next start refused it. A reload now reports every file that a start refuses.
