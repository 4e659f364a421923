# Two items got one joined key

**How it showed.** (`docs`, `2026/a.pdf`) and (`docs/2026`, `a.pdf`) became one row if they were loaded from two files.

**Cause.** The parts were joined with `/`, and nothing was escaped.

**Fix.** `/` is written `%2F` in all parts but the last, with a note. `%` is escaped only before `2F` or `25`. So few keys differ from those of earlier versions. Refusing such a part would have kept valid exports out, and another separator only moves the problem.

**Test.** `different_parts_never_give_one_key` in `formats`.

**Cost.** A file with such parts gives other keys than before.

**Found by** an independent test.
