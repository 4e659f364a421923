# Answers over HTTP/2 had no date

**How it showed.** No answer had a `Date` header.

**Cause.** `hyper` adds it for HTTP/1.1, and `h2` does not.

**Fix.** The connection adds it. Each thread formats it once a second.

**Test.** `testing/known-bugs/fixed/http2_answers_have_no_date.py`.

**Cost.** One reading of the clock for each answer.

**Found by** an independent comparison of the code with the stores' documents.
