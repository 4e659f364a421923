# The requests for a tide

## The problem

A replica of a quorum sent about 94 requests a second to the stores, and Sydney downloaded most tides twice. A quorum of 300 that was short of CPU fell up to 39 s behind, and its bill grew as it did.

`experiments/visible --reads` now lists each region's reads by kind. `--core-wait-ms` makes every wake-up of a replica wait for a core, for a random time with that mean.
All figures are on virtual time and `cloud`, from one run each. Two runs of one build differ by up to 30 ms at the p99.

## A healthy reader

A proof takes the slot and its twin in two places, so four requests are the floor. Three slots would also do, but the third place answers too late. So does the tide that acknowledges this one.

Sydney sent its near requests twice, since the slowest of a hundred GETs decides when a write shows. But half of that tail was the twin's "HEAD", a GET of one byte, which is as slow as the download.
It is now a true HEAD, sent when the tide is due. The one GET leaves 40 ms sooner, and is sent again at the due time if it misses. Only the farthest region has that lead.

`--quorum --replicas 150 --writers 6 --rate 600 --tide-gap-ms 65 --seconds 40`, which has 15.4 tides a second:

| | Requests for tides a second: US-East, London, Sydney | Sydney's downloads | Visible p50 / p99 |
|---|---|--:|---|
| Before | 84, 81, 108 | 29.0 | 512 / 670 |
| **One GET, with a lead of 40 ms** | 83, 78, 81 | 16.5 | 516 / 644 |
| With a lead of 55 ms | 85, 79, 82 | 16.5 | 505 / 656 |
| With 40, and a second GET after 45 ms | 86, 79, 84 | 19.4 | 506 / 665 |

In a shorter run, the first two rows had 509 / 658 and 508 / 674, and no lead had 540 / 681. So the lead is worth 30 ms at the median, and a hedge nothing that shows.

**The target of four is missed: it is 5.2.** The rest are the probes that keep the timing and the age right, about three a second with six requests each. The leases' checks add 9 a second.
Calibrating half as often would save about 5 a second, and was not tried: the age rests on the same probes.

## A reader that is short of CPU

A probe that was over two gaps late counted as untimed. It took all four requests as GETs of a byte, often asked the third place too, and each tide without a proof began a search of six more. So the later a reader was, the more it sent.

But a late reader needs no witness, since the tides that acknowledge this one are due as well. An overdue probe is now one GET in the nearest place. The search for its proof waits for a round trip to the witness, by when a later tide has usually made it needless.
If that GET misses, the usual probe follows.

`--quorum --replicas 60 --writers 12 --rate 3000 --core-wait-ms 150`, with both changes:

| | Requests for tides a second | Visible p50 / p99 |
|---|---|---|
| Before | 111, 106, 133 | 1,894 / 2,668 |
| After | 74, 66, 71 | 1,647 / 2,321 |

That fleet has about 20 tides a second, so a late reader now sends about 3.5 requests for each.

## One voter

It needs the slot and its twin, where one bucket's old protocol needs the slot alone. Sydney sends both twice. With 150 replicas that is 37, 37 and 69 requests a second, before and after.
Racing only the GET, after 30 ms, took Sydney to 52, but the p99 from 643 to 681. **So one voter still sends about twice the old protocol's requests for tides.**
