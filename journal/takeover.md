# Taking over quickly, and not too quickly

## Slow work must be finished by someone

One burst of large writes made a tide that took longer to upload than the standby waited. The standby
took over, had the same tide to store, and was replaced in its turn, for ever.

The design's rule is that a takeover which moved no log forward doubles the next wait. That is built, but
it is not enough under load: each new gatherer first stores a few small tides from the other logs, which
resets the doubling, and is replaced when it reaches the large segment. Two stronger rules were rejected:

- *Double after every short term.* A few crashes in a row would then break the promise of convergence
  within 10 s.
- *Let a term move no log until it has read the first pending segment of each.* Every takeover would wait
  for the slowest of 300 GETs.

The gatherer knows a tide's size before it uploads it. So before a large tide it stores a small one that
asks the standbys for a second more, and each term that inherits that request doubles it. Large tides are
encoded on a background thread.

## The steps of a takeover

In version one they ran one after another: 700 ms of silence, the seal, the manifest, several round trips
to read a second's backlog from each log, and then the tide. Ruling out a [lost tide](lost-objects.md)
added another round trip.

A standby that follows the logs all the time would remove the longest step, for another 3,500 GETs a
second, which is 5% of the bill. It gets the same by starting 400 ms before it would take over, when a
tide is two gaps overdue. The check for a lost tide runs in that time too. The wait now counts from when
the first probe that missed was sent, and is 400 ms and two gaps.

Three kills in each run, with 45 replicas on an 8-core machine, at the standard latency. Commit `1e7f9ec`
has the switch (`TIDEMARK_TRY=read-after-seal`). Times are in ms.

| | Visible p99 of the whole run | Worst write |
|---|---|---|
| **Reading the logs while waiting** | 1,180, 1,188, 1,188 | 1,699, 1,969, 1,881 |
| Reading them after the seal | 1,851, 1,876 | 2,266, 2,433 |

The second row's machine was slower (its median was 504 ms against 455), so the gain is somewhat less
than it looks. The worst write is usually one whose session had just moved to another replica, and which
waited there for the takeover before it could be stamped.
