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
