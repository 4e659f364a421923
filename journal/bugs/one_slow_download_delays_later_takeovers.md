# One slow download delays later takeovers (open)

**Found by** an independent test of the fix for slow links.

**How it shows.** One write's downloads stall for 1.5 s. A takeover 16 s later takes 2.6 s, and not 0.6.

**Cause.** The gatherer announces a slow link for two minutes (`SLOW_LINK_TTL`), unless a quick large download follows.

The fix that caused it stays, since gatherers on slow links replaced each other for good without it.

**Test.** `deadlines/one_slow_download_delays_later_takeovers.py` is an expected failure.
