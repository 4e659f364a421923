# When to ask for the next object

**Superseded** by [one estimator](probe-estimator.md). This is the design of version one.

## The problem

A bucket cannot tell anyone that an object has arrived, so a reader has to ask. If it asks late, the
write waits. If it asks early, it learns so only after a round trip, which is 300 ms from Sydney, and
the 404 is billed. The gatherer has this problem once for each log, and each replica has it for the
tides. A write is visible when the *last* replica shows it, so one replica's miss is everyone's.

## The design

The code is in `crates/log/src`. `schedule.rs` does no I/O, and is tested on a millisecond
grid.

**The owner keeps a schedule, and announces it.** Each entry carries its send timing: when it was sent by the owner's
clock, the gap until the next, whether there will be a next, and how uneven the owner's PUTs have
been of late (the jitter).

**The reader learns one number.** A probe finds an entry if it leaves at least some *offset* after
the entry did. That number holds the difference between the two clocks and the delays of both paths,
none of which is ever known by itself. So nothing needs synchronised clocks or a table of regions.

**Probes overlap.** While the log is steady, each slot gets one probe when it is due, without waiting
for the answers about earlier ones. A quiet log's first free slot is probed once a gap. A reader that
is behind doubles the number of slots that it asks for with each find.

There are two ways to keep the offset right:

- *Creeping.* Probe a little earlier each time, and step back after a miss. It costs no extra
  requests, and fewer than one probe in a hundred should miss. The gatherer reads the logs so.
- *Scouted.* For one slot in six, send a HEAD at the moment when half of the entries have landed,
  and steer by those. The real probe goes later by the spread and 6 ms. Replicas read the tides so.

Creeping was tried for the tides first. On the grid, a creeping reader 150 ms from the bucket missed
about 1.3% of its probes, and each miss held up the six entries behind it. One reader can bear that,
but the slowest of a hundred cannot.

## Measurements

The other side of each choice is a switch in commit `d00bf24`, removed since. *Blind* probing asks
once a gap for every slot that may have been filled within a round trip, whatever the send timing says.

```sh
tidemark-lab bench --replicas 45 --rows 1000000 --rate 4500 --seconds 40 --warm-up 10s \
  --hold hot --memory 256MiB --disk 64MiB --seed 1 --replica-args TIDEMARK_TRY_PROBING=blind
```

Each row has three runs, with seeds 1 to 3, in turn with its rivals on an otherwise idle 8-core
virtual machine. A run that could not start because a port was taken was made up at the end. The
push gap was 100 ms everywhere and the tide gap 50 ms. Times are in ms. No run had a wrong answer, a
lost write or a failed request.

| Tides | Logs | Visible p50 | Visible p99 | GETs a second | $ per million writes |
|---|---|---|---|---|---|
| **scouted** | **creeping** | 420–422 | 549, 549, 545 | 3,735 | 0.92 |
| creeping | creeping | 520–553 | 815, 811, 807 | 3,603 | 0.91 |
| blind | creeping | 453–455 | 582, 582, 578 | 7,590 | 1.33 |
| scouted | blind (`--compactor-args`) | 467 | 610, 614, 618 | 4,343 | 0.97 |

Scouts cost a cent for each million writes, and take 260 ms off the p99. Blind probing loses half a
gap on average, on whichever side it is used, and for the tides it doubles the GETs.

| Margin (`TIDEMARK_TRY_MARGIN`) | Visible p50 | Visible p99 |
|---|---|---|
| **6 ms** | 420–428 | 545, 553, 557 |
| 15 ms | 428–434 | 561, 557, 553 |
| 25 ms | 440–442 | 565, 565, 569 |

A wider margin only adds itself to the wait. This was a quiet machine, and a starved one may differ.

## Where blind probing wins

With `--latency tail`, one request in a hundred takes 500 ms longer:

| Tides | Visible p50 | Visible p99 | $ per million writes |
|---|---|---|---|
| **scouted** | 750–782 | 1,114, 1,147, 1,139 | 0.93 |
| creeping | 651–729 | 1,155, 1,044, 1,106 | 0.92 |
| blind | 465–473 | 848, 770, 803 | 1.35 |

This was not expected. A blind reader asks for each slot again 50 ms later, which is a hedge that
does not wait. A timed reader's [hedge](hedging.md) goes only after 1.3 round trips, the tides behind
the slow one wait too, and so at most moments some replica in Sydney is held up. Timed probing stays,
because it meets the 1,500 ms asked of this case and blind probing breaks the budget of $1.00. For a
store with a heavy tail, probing twice from far replicas only is the next thing to try.

## What the grid did not have

On the grid and on loopback, a request reaches the store half a round trip after it is sent. Over a
real network, one that must first open a connection arrives a whole round trip later, finds an entry
that it should have missed, and teaches an offset that is far too early. See
[three sites](three-sites.md). A find now counts only from its answer's time less the round trip.
