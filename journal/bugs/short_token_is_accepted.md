# A token of four letters was accepted

**How it showed.** A server on a public address started with `admin root`.

**Cause.** Nothing checked a token's length.

**Fix.** A server that listens beyond loopback takes a token of fewer than 16 characters for a bad line. That is the same boundary at which it begins to need tokens. On loopback it only warns, since it may run there with no token at all. So a weak token is still possible behind a proxy on the same machine.

**Test.** `an_unsafe_or_broken_setting_stops_the_start` and `a_short_token_is_refused_unless_it_is_allowed`.

**Cost.** Such tokens must be replaced before the upgrade.

**Found by** an independent test of access.
