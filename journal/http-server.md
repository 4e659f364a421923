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

## A client that has disconnected

`hyper` drops a request's future when it sees the connection close, and that looked sufficient. It
is not: when the request and the FIN are both in the socket already, the handler can run first. The
test pauses a replica for a moment, sends writes and closes their connections. With the check taken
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
| as they arrive, and a spent budget turns every request away | 189 MiB | 0 of 5,775 | rejected too |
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

## HTTP/2

A write in Sydney holds an HTTP/1.1 connection for a third of a second, and
[the benchmark ran out of them](benchmark.md#the-load-was-the-limit). So the same port now serves HTTP/2.
Every connection starts in `hyper`'s HTTP/1.1, which reports the preface of HTTP/2 as an error of its own
and gives back what it has read. HTTP/1.1 therefore makes no further system call, with or without TLS.

**A cancelled write.** `hyper`'s HTTP/2 server was passed over after reading it. It polls a handler before
it looks for a reset, and gives the handler no way to ask. And as with a FIN, the reset may still be in the
socket. So the server uses `h2` directly, with one task for a connection and all its requests. Just before
a write is stamped, it has `h2` decode every byte that the kernel holds, and then asks for that stream's
reset. The test sends 300 writes to a paused replica and then cancels them. Without this check, cancelled
writes were saved. The price is one `ioctl` for a write, and that a connection uses one thread at a time.

**Many cancellations.** By default `h2` closes a connection on which 20 requests were cancelled before the
server took them, as happens in every pause. The limit is now 65,536. One connection sent 20,000 reads,
each with its reset, and then had a write saved.

**Memory.** `h2` decodes all that it can read before it hands over a request, and one byte can stand for a
whole header. It is now allowed one read at a time, and the next only when all requests have been taken.
A connection has 8 streams of its own, and takes further ones from a budget, once it has shown a token.
Three connections without a token sent requests of 1,000 compressed headers each, and read nothing. The
replica's peak resident memory went from 35 to 38 MiB.

A client can also stall one answer by withholding its window, which the socket does not show. Each stream
has the same two limits as a blocked socket, and only that stream is reset.

Two things differ from HTTP/1.1. `h2` itself answers headers beyond the announced limit, with a bare 431.
And answers have no `Date`.

**The Rust client** shares one connection to each replica. A connection can die without anybody being told,
and every later call would then wait on it. So a call that gets no answer makes the client open new
connections for later calls, while those in flight keep the old one. Pings were not used: with a timeout as
short as the client's, a pause of two seconds would end every call in flight. Watches and probes of
readiness stay on HTTP/1.1.

### What HTTP/2 costs

Pairs of runs at the same time, one with each protocol, at 100 keyed writes and 200 reads a second for each
of 24 replicas. The build had no link-time optimisation, and the load average was 43 to 53.

| Cores | HTTP/1.1 | HTTP/2 |
|---|---|---|
| A replica | 0.086, 0.092, 0.081 | 0.094, 0.103, 0.088 |
| The benchmark | 0.46, 0.52, 0.42 | 0.55, 0.62, 0.50 |

That is 9 to 12% more for a replica, and a fifth more for the load. Both protocols make at most one read and
one write for a small request, at each end. The profile is flat: the largest part of `h2` in a replica is
the decoding of headers, with 1.9%.

## The ports of `tidemark dev`

It first found free ports by binding port 0 and letting go. Within a dozen starts on a busy machine,
something else took one before the child could. It now keeps a socket bound to each port without
listening, which keeps others away and lets the child in.
