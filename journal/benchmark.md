# A benchmark that can be believed at 300 replicas

`tidemark-lab bench` has to offer 90,000 requests a second, say when the last of 300 replicas shows
each write, and check the answers, all on the machine that also runs the cluster. The figures below
come from a 32-core machine that was busy with other work, at a load average of 30 to 200. They
describe the benchmark, and are not Tidemark's results.

## When is a write visible everywhere?

The plain way is to poll every replica for each sampled write. At 10 ms between polls and 700 ms
until the write shows, that is up to 21,000 requests for one sample, and 1,000 samples in a minute
would be four times the load itself. This was ruled out on paper.

Every read answer already names a tide, and each replica gives 200 of them a second. So the
benchmark notes when each replica first showed each tide, and works out afterwards which tide
gathered each write. That costs a probe whenever a replica has been silent for 10 ms (about 30 a
second per replica at the standard mix) and three full vectors per tide. It yields 200,000 samples.

Three rules keep it from flattering:

- An answer counts only if the request had no token from another replica, since such a token makes
  the replica wait for the very tide that is being timed.
- If nobody saw a tide's full vector, its writes are put in the next tide that was seen.
- The time is when the answer arrived at the client.

Five times a second, a spot check also reads a written row on another replica until the write
appears. In a run of 30 replicas with faults, 199 spot checks gave a median of 481 ms and a p99 of
1,606 ms, where the tides gave 451 and 1,565 ms for the same writes and replicas. Reading was 7 ms
later at the median. It polls only every 10 ms, and its first read of a cold row takes a round trip
of its own. Each report has both sets of numbers.

## Checking

A client learns where its write was saved, but neither its timestamp nor exactly what it had seen.
It has bounds: at least the tide that the session or the replica had shown before, and at most the
one that the replica showed after. So the checker works in yes, no and maybe. With up to eight
doubtful writes on a row it tries each both ways, which catches half of a write appearing. With
more, it judges each field alone and a counter by its range. Equal versions must always give equal
answers.

Judging waits until the load has ended. By then every outcome is known, and the checker takes no
processor time from the cluster. The price is a journal of all writes in memory.

A sample of rows alone would usually miss the 100 hubs, where the conflicts are. So at full scale
the checker takes every answer about one row in N, and one in N of all other answers as well.

The tests plant wrong answers in 1,000 random histories, and run the whole benchmark against a
cluster that lacks the rows it was promised, which has to fail.

## The load collapsed before the cluster did

HTTP/1.1 needs a connection for each request in flight: 7,000 for the writes at peak, and 11,000
more while every read is still cold. The limit on open files was 20,000. In the first run with 300
replicas the pool ran dry, and successes fell to exactly zero for the rest of the run. Each request
had one deadline for queueing and for its answer, so every free connection went to the oldest
waiter, which then expired and closed it.

Separate deadlines were not enough: 384 writes a second, with latencies of 22 s. Connecting still
fell under the queue's deadline, and a thread that was behind started requests faster than it ran
them. Now a request waits 2 s for a connection and then has its full time, a connection is handed to
the next request for the same replica, a late thread yields, and the rate climbs during the warm-up.
A dropped request counts as refused or failed, and the report says that the load fell behind.

With that, 30,000 writes and 60,000 reads a second from 180,000 sessions to 30 replicas took 2.4
cores, nearly half of it in `sendto`. Six threads still ran up to 1.8 s late at a load average of
57, since each needed about all of the share that it got. There is now a thread for each 8,000
requests a second. The lateness is reported, and is part of every latency.

## The load was the limit

With 300 replicas, 20,000 descriptors gave the load about 60 connections to each. That is enough for the
peak, but `cold-start` and `cpu` measured the load's queue: requests were never sent, or came late enough to
spare an overloaded replica. The load now speaks [HTTP/2](http-server.md#http2), through `h2` with no client
library on top. Each thread has one connection to a replica, and opens another for each 1,024 requests in
flight. HTTP/1.1 remains, for comparisons with older builds.

**Judging the load.** The old rule, a lag above 10 ms at the p99, only printed a remark, and it knew nothing
of what was being measured. The new one asks how much the load can have added to the visible p99. If all but
a share *s* of the requests were delayed by at most *d*, the true p99 is at least the measured quantile
0.99 − *s*, less *d*. The best such bound is taken for late starts, for waits for a connection and for the
lateness of the probes, and the three are added. Above a tenth of the p99 the run is not a result.

| 24 replicas on a shared machine | Lag p99 | Visible p99 | Added at most | A result? |
|---|---|---|---|---|
| HTTP/2, load average 43 | 2.3 | 557 | 16 | Yes |
| HTTP/2, load average 53 | 130 | 721 | 196 | No |
| HTTP/1.1, load average 46 | 328 | 1,044 | 402 | No |

The exit status does not depend on it, since the tests of the benchmark must pass on a busy machine.

`cores.lab` and `cores.machine` were negative when the last sample had no descriptor with which to read
`/proc`, and took zero for a running total. It now keeps the total from before. The load also sets aside
three descriptors for each node instead of two, since the harness has two HTTP clients.

**Sending again.** Writes are keyed, and sent again as the libraries do it. There are two differences, so
that trouble is measured and not avoided. Every write starts at its own replica, even if that has just
failed. And each attempt has the replica's full five seconds. The journal has one entry for all attempts of a
write, so a counter that counts one twice is wrong. If attempts went to several replicas and the write was saved
in a tide, the checker does not know whose attempt it was, and allows for any of them.

Every failure of an attempt on a healthy replica fails the run, with one exception: an unknown outcome of a later
attempt, when an earlier one may be stored at an unhealthy replica. That attempt waits for the other replica.

In a run of 12 replicas with two paused, one killed, one wiped, one cut off and the gatherer killed, there were
3,573 resends. Every write was saved, and none of 131,988 answers was wrong.

## Preloading

A row is a function of the seed and its index, so the checker computes any row again and nothing is
stored. Eight threads made 6.4 million rows a second. They come in scrambled order, because sorted
input would flatter the import. Four million rows took 40 bytes each in the bucket.

## Measuring a cluster that is in trouble

The first benchmark could pass a cluster that refused most of its requests, and it counted an answer as
throughput however late it came, if its request had been due in time. A cluster that answers at half the
offered rate would have been reported at the full rate. Now only answers inside the measured time count,
and a failure on a healthy replica fails the run unless `--allow-failures` is given.

The scenarios of `scripts/scenarios` needed few new mechanisms:

- **A CPU limit and extra requests are kinds of fault**, so they share the timetable, the targets and
  the report of what happened during and after. Unlike other faults they leave their target counted as
  healthy. Otherwise limiting every replica would leave nothing to measure.
- **The CPU limit is an affinity mask**, since a cgroup needs privileges. It comes in whole cores, so
  the report gives the cores used before and during it: 30 replicas that wanted 2.9 were given 2, and
  used 1.8. Small fleets need `cpu=N` or a higher rate for the share to mean anything.
- **An idle fleet is probed only around its writes**, which come after the measured time. Probes are
  reads, and a fleet that is read is not idle.
- **A watch's lag goes by the row.** An event has the version at which its row was read, which is
  recent even when the stream is a minute behind. So the lag ends at the first event for the written
  row whose version includes the write.
- **A start's GETs for each tide** come from the store, which remembers each client's recent hits. The
  replica's own counters would differ between the builds that are compared.
- **The partition's limits are lifted before the rows are read back.** At first they were not, and the
  checker's own digest timed out.
- **The store comes from the build beside the benchmark**, whichever build is under test.

Each scenario was tried on `d10981a` with 4 million rows and at most 30 replicas, on a machine at a load
average of 50 to 85. The runs show that the instruments find the known faults, and are no other result.

| Scenario | Seen |
|---|---|
| `gatherer-killed` | visible at worst 4.4, 2.3 and 2.0 s; 3 takeovers |
| `partition` | no write saved; 8,560 of 9,100 GETs a second throttled |
| `cpu`, with 24,000 reads a second | visible p99 5.1 s; no 429, and other failures after 7 s; normal 2 s after relief |
| `cold-reads` | 35% of the reads served |
| `watch` | 323 changes a second, and 46 s behind; at 300 writes a second every change came |
| `start` | 1,220 GETs, 5.3 for each of 190 tides, over 321 connections |
| `idle`, 30 replicas | $32 a day; the first write visible in 683 ms at worst |
