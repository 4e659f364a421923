# Behind a load balancer

**Problem.** With the documented set-up behind HAProxy, an outage of the bucket failed 280 of 283 reads, a rolling restart failed 18 of 2,250 writes, and a new client's first write took 3.3 s.
In the outage, each write blocked its caller for 14 s.

## Measured

Three replicas at the standard distances, HAProxy 2.6 and debug builds, at a load of about 70 on 32 cores. One run each. During the restart, 16 clients wrote without keys or retries, and so did one Python client with both.

| | First write, nine clients | Writes failed in a rolling restart | The Python client's median then | Reads failed in an outage |
|---|---|---|---|---|
| Before: round robin, and one check | 3.0 to 5.1 s | 5 of 1,154 | 415 ms | 160 of 160 |
| With `--drain` and `/readyz?for=reads` | 3.1 to 4.8 s | 0 of 1,725 | 573 ms | 0 of 160 |
| **And each client kept on one replica** | 0.16 s | 0 of 1,951 | 325 ms | 0 of 160 |

A write in the outage ended after 13.95 s, and with `fail_fast` after 2 ms.

## Finding the home

A key names the replica that may store it at once. Any other must wait until that one no longer can.

| Option | Verdict |
|---|---|
| Name no home in a first write | On paper: it slows every direct client's first write, and the second still guesses wrong. |
| Route by the home in the key, with a stick table | On paper: no write ever waits. But a client never leaves its home, so after a restart its reads go to one replica and its writes to another for good. It also needs a new header, and state that balancers share. |
| **Hash the client's address** | Chosen. It has no state, and a session reads where it has written. |

The choice has one cost. When a replica returns, its clients move back while their keys still name the other home. The Python client had one such write, of 3.2 s. It has none when
it is moved away, because a draining replica names no home, and clients then forget theirs.

## Stopping

Failing `/readyz` early was not enough. The replica refused every write that it had accepted but not yet stamped, and at a load of 175 an old test failed for that reason.
So the server now waits for its calls before the replica stops, for 10 s at most, since a call may ask for an hour.

A balancer of TCP connections never moves one that is open. Asking every answer's connection to close would cost a handshake for each request of the drain, and asking at once would
reconnect clients before the balancer knows. So each connection is asked once, from halfway.

## Failing fast

`retry_for=0` already gave each replica one attempt, but it also left a write in doubt unsettled. `fail_fast` ends only calls whose outcome is certain. It is not the default, because a client with one
replica would then fail during each restart of it.
