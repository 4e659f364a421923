# Refusals and proxies

## The problem

A library made a new key after each refusal, and reported a write as refused once every attempt had been. A proxy that sends a request twice
and shows only the second answer makes both wrong: [a write counted twice, and a refused one appeared](bugs/balancer_resends_write.md).
A replica that is cut off cannot know of the other attempt.

## Options

| Option | Why not |
|---|---|
| Keep the key, and still report "refused" | The write counts once, but a refused one can appear. |
| Keep the key, and report "unknown" after every refusal | Safe, but clients with no proxy pay too. No write is refused in an outage, and each move after a refusal waits 3 to 5 s for the key's home. |
| A setting that says whether there is a proxy | Its default is either unsafe or the option above. |
| Look for `Via` or `X-Forwarded-For` | A proxy need not add them. HAProxy adds neither by default. |
| **The refusal names its TCP connection** | Chosen. |

The waits follow from rule K4, and were not measured again.

## What was built

A failed write has a header with a hash of the two addresses and ports, as the replica sees them. A library compares that with its own socket.
If they are equal, one TCP connection joins the two, and nothing has repeated the request. In every other case the library keeps the key:
behind a proxy or NAT, in a browser, or with an older replica.

- **Both ends are named.** A proxy on the client's machine may use the client's port for a connection to another address.
- **It is a hash,** so that a caller with no token does not read the addresses behind a balancer.
- **A balancer that repeats no write may vouch.** Ours checks the header against its connection to the replica, and then names the client's.
- **A malformed or oversized write is refused through any proxy,** since every replica rejects it. A wrong token is not, since replicas may differ in their tokens.

A proxy that forges the client's address and port, and also keeps the replica's, cannot be told from no proxy.
