# Two wrong answers from the client libraries

## After a fork

A Python client that had been used before a fork gave each child the same open connection. Children read
each other's answers, so a write whose `if_exists` had failed was reported saved. Keys were not the
cause: their nonce was already renewed when the process id changed.

Now the connections, the session's lock and the nonce are each kept for one process. The lock matters
because a child would wait for ever for a thread that exists only in its parent. A child does not close
what it inherits: closing an `asyncio` connection shuts the socket down for the parent too.

Refusing to work in a child would have been less code, but servers that load their application and then
fork are the usual way to run Python.

## "Refused and will never appear"

The shell ended a write as unknown, and advised running it again with its key. If the replica was still
down, the second run said that the write would never appear, although the first attempt had been saved. A
replica's `refused` concerns one attempt, and the libraries had passed it on as a verdict on the write.

A call that is given a key now starts in the state "an attempt may have been stored", which also removed a
flag. Only an answer that comes from a receipt can then make it refused. `invalid` does not: it may be
about the session token, which an earlier attempt did not have. The price is that a wrong request with a
given key is reported as unknown, so Python's errors gained `is_transient`, as Rust's had. A third kind of
error, "this attempt was refused", would have asked every caller to treat it exactly like unknown.
