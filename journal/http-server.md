# The HTTP server

A replica has 0.06 core for 300 requests a second and all its own work, which is 200 µs a request at
the very most. Its front door also has a part in the promises: a refused write never appears, and a
write whose client has gone is never stamped.

All figures are from a shared 32-core machine whose load average was between 50 and 300, so they
show sizes and not fine differences.

## What a request costs

The server is `hyper` with a `match` on the path. A framework was not tried. It was passed over
because nearly every default would have had to be replaced: errors that are not problem+json,
decoding that forgives bad UTF-8 in a query, and no access to the socket.

CPU time of a release build for a warm read of a row with about ten fields:

| | One thread | Four threads |
|---|---|---|
| Saturated (`wrk -t2 -c32`, four runs each) | 13 to 19 µs; 44,000 to 59,000 reads/s | 19 to 21 µs; 56,000 to 74,000 reads/s |
| Paced at 300 a second, less the idle cost (two runs each) | 102 and 165 µs | 95 and 124 µs |

The surprise is the second line: at the real rate a request costs five to ten times what a benchmark
says, presumably because each one wakes a sleeping thread on a core with cold caches. Three more
paced runs split it up:

| | µs a request |
|---|---|
| A loop of `epoll_wait`, `read` and `write` in C | 24 to 27 |
| `/healthz` | 42 to 61 |
| A warm read | 67 to 125 |

One thread is the default. It is cheaper when busy, has 10 MiB less resident, and has a hundred
times the capacity that is needed. At 300 requests a second the two could not be told apart.

## A client that has hung up

`hyper` drops a request's future when it sees the connection close, and that looked sufficient. It
is not: when the request and the FIN are both in the socket already, the handler can run first. The
test freezes a replica for a moment, sends writes and closes their connections. With the check taken
out, writes on fresh connections and pipelined writes were saved; only those on pooled connections
were dropped.

So just before a write is stamped, the server asks the kernel with one `poll` for
`POLLRDHUP`. A peek at the socket would be portable, and is the fallback, but it cannot see past
unread bytes. The price is that a client may not half-close and then wait for its answer.

At first the check came before the write's wait for its session, or for the rows of `if_exists`, and
a close during that wait was left to `hyper`, which misses it if another request is pipelined
behind. The replica now makes the check itself, under the same hold of the lock as the stamp.

## Two kinds of silence

`hyper`'s timeout for reading a head also runs while a connection is idle. At five seconds it would
close pooled connections all day, and each close that crosses a write leaves that write *unknown*.
A thin layer under `hyper` follows the conversation instead: 150 s between requests, 5 s for a head,
and 30 s for a client that takes no byte of its answer. The same layer lets the server replace
`hyper`'s bare 400 and 431 with a problem.

## Bounding memory

Connections, requests and bytes each have a budget, and beyond it the answer is 429 at once. The test
was 400 clients for 15 s against the default 64 MiB: half sent writes of 3.6 MB, and half asked for
answers of 12 MB and waited two seconds before reading them.

| Bytes are counted | Peak resident | Large writes saved | Small requests |
|---|---|---|---|
| as they arrive, and a spent budget turns every request away | 189 MiB | 0 of 5,775 | turned away too |
| by announced length, and bodies of up to 16 KiB not at all | 217 MiB | 12 of 4,283 | not subject to it |

The first was meant to make an attacker send megabytes in order to hold megabytes. But a crowd of
large writes each got part of the budget and none got enough, and a few slow readers could shut out
everyone. With the second, a client can hold the budget for 30 s by announcing a body that it never
sends, but it keeps out only other large bodies.

An answer is built before it is counted. That first looked harmless, since it lasts only a moment.
But a batch may name one row a thousand times, so a request of 30 KB for a row of 4 MB asked for
4 GB, and as much again as JSON. A batch now fetches each row once and is `too_large` beyond
128 MiB, which is twice what 1,000 of the longest values take. A page ends early there.

That still left cold batches, concurrent scans and watches unbounded. Answers now have
[a budget of their own](answer-memory.md), which is reserved before they are built.

## The ports of `tidemark dev`

It first found free ports by binding port 0 and letting go. Within a dozen starts on a busy machine,
something else took one before the child could. It now keeps a socket bound to each port without
listening, which keeps others away and lets the child in.
