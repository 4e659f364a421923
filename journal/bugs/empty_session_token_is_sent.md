# An empty session token was sent

**How it showed.** With `AWS_SESSION_TOKEN=` set to nothing, every request had an empty `x-amz-security-token`.

**Cause.** Only a place's own empty variables were dropped.

**Fix.** An empty token counts as none. Other empty variables are kept: an empty endpoint or key must fail, and not fall back to Amazon or to the machine's role.

**Test.** `testing/known-bugs/fixed/empty_session_token_is_sent.py`.

**Cost.** None.

**Found by** an independent comparison of the code with the stores' documents.
