# A client that waited for 100 Continue over HTTP/2 timed out

**How it showed.** A write with `Expect: 100-continue` got a timeout.

**Cause.** `hyper` sends the 100 for HTTP/1.1, and `h2` does not.

**Fix.** The connection sends it, unless the request is refused at once.

**Test.** `testing/known-bugs/fixed/http2_never_sends_100_continue.py`.

**Cost.** None.

**Found by** an independent comparison of the code with the stores' documents.
