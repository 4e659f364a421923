# Readers that wait

**The problem.** With 300 replicas, a paused gatherer raised the GETs from 43,000 to 138,000 a second. Stalls and a lost region nearly tripled them too. The target is a quarter more.

**The choice.** A reader asks a far place only about the first free slot, and only five times a second once that is overdue. The gatherer follows a log in all places only until the named one has a segment again.
[`pace.rs`](../crates/log/src/tide_source/pace.rs) has the reader's rules. They decide whom to ask, and nothing about what counts, so no model changed.

## Which reads made the rise

[`late_tides`](../experiments/late_tides/main.rs) counts them on virtual time, with 30 replicas at the gaps of 300. The figures are percent of all reads before the fault, of which tides are 75.

| After the gatherer's pause | Tides | Segments | Manifests | Cause |
|---|--:|--:|--:|---|
| The silence | 110 | 30 to 57 | 25 | Three slots were polled in every gap. The successor read each log in three places, and its drain examined each several times. |
| The new term's first quarter second | 690 to 750 | 40 | 10 | Each reader asked two places about a window of 24 slots, mostly free, and searched for eight proofs. |
| The next second | 100 to 290 | 25 | 0 | Each slot got a calibration probe of six requests. |

So the largest part was the end of the wait, and not the wait. The first guess had been the checks after 1.3 s.

## The changes

| Change | Measured alone |
|---|---|
| Later slots get one GET nearby, an overdue slot five probes a second, and a seal a look at the manifest. One proof is searched for at first. | The peak of a pause fell from 413 and 392% to 191 and 157%, and that of a lost region from 238 to 129%. |
| The first segment is looked for in the own place. The three-fold reads end at the named place's next segment. With over 32 logs, a drain leaves busy logs to their floors. | Reads of segments in the two seconds after the takeover fell from about 22% to 7%. These three were measured together. |
| An outage counts from its first failed GET, and all kinds of GET count together. The 2.5 s stay. | With nine replicas, a killed region's slowest write fell from 4.4 to 4.7 s to 3.9 to 4.1 s. |
| The early quiet check allows for the gap. It and the seal of an awaited home wait in a shortage. | Not measured |

With 36 replicas and five seeds, before and after. *After* also has the one budget for repeats and the faster path of writes.

| Fault | Most reads in a second, % | Mean of 6 s, % | The slowest write, s | Stale answers of 240 |
|---|---|---|---|---|
| Pause, `standard` | 381 to 388; **148 to 152** | 167; 106 | 2.7 to 2.8; 2.7 | 41; **47** |
| Pause, `cloud` | 425 to 459; **155 to 174** | 187; 114 | 2.3 to 2.7; 2.1 to 3.0 | 46; 43 |
| Stalls | 227 to 243; **191 to 241** | 194; 146 | 2.0 to 2.7; 2.0 to 2.8 | 110; 104 |
| US-East is killed | 238 to 261; 112 to 119 | 139; 81 | 4.5 to 4.7; 3.9 to 4.5 | 163; 158 |

On real processes, an earlier state of this work showed the slowest write of `pauses-300` after 3.5 and 3.8 s, where it had taken 7, with 30,000 GETs a second before and at most 46,000.

## What failed

- **Proving all tides by later ones for a second after a stall** ([`recovery.patch`](../experiments/late_tides/recovery.patch)). The peaks of the first three rows fell from 155, 166 and 194% to 134, 153 and 163%. But stale answers rose from 42, 28 and 98 to 47, 39 and 123.
- **Letting checks and searches for a proof wait for a turn in a shortage** saved nothing: 163% against 164%. That build refused 371 writes during real stalls, for which this wait is one suspect. Each runs one at a time in any case.
- **One GET for later slots while tides are not steady.** No later tide is sure to come, so each waited for its own proof, and strong reads took 2.5 s.
- **Trusting any 404 of one place for the timing.** A place that lacked old tides made a backlog seem new, and a replica that returned read it at the pace at which it was written.
- **Doubting such a place for only 32 tides.** A backlog is longer, and each false 404 slowed the reader again. The doubt now lasts until two places lack a tide.
  `a_replica_returns_in_time_while_every_place_loses_objects` then failed with none of 18 seeds, where it had failed with two.

## Where a takeover's seconds go

These are one trace of each fault, with nine replicas, before the changes.

| Step | Pause, `standard` | US-East is killed |
|---|--:|--:|
| The standby suspects it | 0.75 | 0.52 |
| It has found the end, and seals | 1.16 | 0.55 |
| The term is sealed, after the 2.5 s if a place is down | 1.49 | 3.06 |
| The next is chosen | 1.80 | 3.72 |
| Sydney has the manifest | 1.98 | 3.90 |
| It has the first tides and their proof | about 2.4 | about 4.2 |

Virtual time shows the same with 36 logs, since it has no cost for a request. The real time with 300 logs was not traced.

## What is left

A pause and stalls miss the target of 125%. After a takeover a reader must fetch the backlog beside the new tides, and time its probes anew. In stalls the peak comes before the fleet has noticed a shortage.
