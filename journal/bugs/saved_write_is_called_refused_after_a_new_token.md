# A saved write was called refused after its token was replaced

**How it showed.** The write was sent again under a token with other limits. The libraries said that it would never appear, and the command exited with 1.

**Cause.** `key_reused` had one outcome for two cases: a different write has the key, or the same write has it and may be another customer's. Receipts from a partial backup had the same fault.

**Fix.** `choose_receipt` keeps the cases apart, and the second has the outcome `unknown`. The libraries take a receipt's code as a refusal only if its outcome says so.
Answering with the first result was rejected: if the tokens are two customers', the second write would be reported as saved, and lost.

**Tests.** `test_a_saved_write_is_not_called_refused…` for every library, and `fixed/saved_write_is_called_refused_after_a_new_token.py`.

**Cost.** The audit log has `unknown` for such an attempt.

**Found by** an independent test of the clients.

## The released libraries still said refused

A later independent test of the clients ran the libraries of `9cd28e54`. They take every `key_reused` for a refusal of all attempts, whatever its outcome.
The case now has its own code, `key_in_doubt`. Those libraries do not know it, so they retry for `retry_for` and then report the write as unknown, which is true.
The tests above demand that code. The released Python library was run against the server before and after.
