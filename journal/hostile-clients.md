# Web pages, silent connections, forged tokens and a clock before 1970

Each of these let one party that had no rights, or one bad input, harm everybody else.

## Web pages

Version one refused a write that had `Sec-Fetch-Site: cross-site`. But browsers send that header only
to URLs that they trust, a page on another local port is `same-site`, and after DNS rebinding a page is
`same-origin` and can read as well.

Requiring `Content-Type: application/json` is the usual defence. It would break `curl -d`, and does
nothing against rebinding. So the server compares `Origin` with `Host`, and when it has no tokens it
accepts only local names in `Host`. Hand-written clients, this project's tests among them, send things
like `Host: test`. A browser always adds a port other than 80 or 443, so one word with no port is
accepted too. An allow-list of origins belongs in `OriginPolicy`.

## Silent connections

8,192 connections that sent nothing kept everybody out for 150 s. A shorter timeout only makes the
attacker reconnect, and a limit for each address fails behind a proxy. Instead a connection can be
evicted until a request on it has passed the token check, oldest first.

A grace period of one second keeps ordinary clients of a full server from evicting each other: they get
429. It does not apply when more than 32 connections are unconfirmed, since an attacker could otherwise
renew all of them within it.

Each flood ran for 8 s against a TLS port, beside a client that opened a new connection for each write:

| The flood sends | Connections opened | Writes saved | Slowest |
|---|---|---|---|
| Nothing | 73,371 | 70 of 70 | 0.5 s |
| Part of a TLS hello | 89,364 | 75 of 75 | 0.2 s |
| Part of a head | 5,150 | 78 of 78 | 0.1 s |
| A head with no token, and part of a body | 5,057 | 77 of 77 | 0.1 s |

The last two did not reach the limit of 8,192; a test with a limit of 64 covers them. A client with a
valid token can still take every connection.

That grace period was wrong for a limit of 32 or less, where it always applied: the audit kept a client
with a token out with 64 silent sockets. The check and the API's page were then loosened, which was a
second mistake. The cause was that the server decided who got a place when it accepted a connection, before it
could know whose that was. It now decides at the first call. Every connection is accepted into one pool of
the limit plus 256, in place of two pools, and no silent one counts against a client with a token. Clients of a
full server still get 429, and do not evict each other. The floods above were not repeated.

Dropping the second of grace altogether would be simpler. It remains only on a server without tokens, where a new
connection may as well be a client's, and where two older tests expect clients to be admitted in order of arrival.

## The client libraries

All sessions of a client start at one replica, and any passing error moved them to the next. A forged
token gets `behind_session` everywhere, so one visitor moved everybody to another continent.

Never moving on that error would leave readers on a replica that is cut off. Moving only when another
replica accepts the token looks right, but a token forged a few seconds into the future passes that
test. So the client asks the replica itself, at `/readyz`, whether the fault is its own.

Python's JSON decoder is recursive, and a register of 4 KB could make a whole table unreadable. A limit
on nesting in the server would not help with values already stored, so the client falls back to a
decoder with a stack of its own. The Rust client keeps values as text, and was not affected.

## A clock before 1970

With libfaketime, two libraries panicked: `chrono` when a request to the bucket is signed, and
`httpdate` when `hyper` first runs on a thread. Turning off the `Date` header does not help, since
`hyper` updates its cached date regardless. The log's timestamps, also suspected, were fine.

Both read the system clock themselves, so the clock is checked before each poll of a request to the
bucket and of a connection. A clock that jumps between the check and the library's own reading can still
end the process. Replicas and compactors that were running or starting answered 503 with the reason, and
were ready again within 6 s of the correction.
