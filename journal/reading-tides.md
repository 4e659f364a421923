# From a stored tide to the last reader

**A reader's margin now follows the spread of a tide's landing, and a busy database pays for [bursts of requests](../crates/log/src/burst.rs).**
In a quorum with 9 replicas, that takes about 45 ms off the time until the last one shows a write. With 300 it takes about 20 ms on `cloud`, since they can afford only one extra request.

## The problem

After a tide was stored in US-East, Sydney's first reader had it about 180 ms later, and the last of 100 another 45 ms after that. The ocean takes 100.
A reader waited for the median of the landing, the gatherer's announced jitter, and 16 ms more. It then sent one request for each object, and everyone waited for the slowest.

## The roofline

These are ms after the gatherer's PUTs leave, for a reader in Sydney on `cloud`. The proof needs the slot and its twin in two places.

| | Median | p99 | What sets it |
|---|--:|--:|---|
| The tide lands | 10 | 35 to 45 | The first of four or five racing PUTs |
| The ocean | 100 | 100 | Both the tide and the witness's answer cross it. |
| A HEAD | 10 | 26 | |
| A GET | 26 | 85 | |
| The slowest of 100 GETs | 91 | 170 | |
| The same, if each reader races two | 52 | 85 | |

So a few readers that ask all the time would have a tide after about 135 ms. A hundred need about 200 with one GET each, and 165 with two.
Tides are deltas, so a slow one holds up the next whatever the reader does. Only a second request helps.

A model of these draws gave the curve. Times are the mean until the last reader has the tide, with 8 ms of encoding.

| Requests for a tide in Sydney | 4.3 | 5 | 8 | 11 | 14 | 21 |
|---|--:|--:|--:|--:|--:|--:|
| 100 readers | 217 | 201 | 185 | 175 | | |
| 6 readers | 190 | 185 | 169 | 164 | 160 | 153 |

The first extra request is best spent on a second GET nearby. A miss at the witness costs 200 ms, so the last HEAD there must stay late, and further ones go before it.

## Three changes

1. **The jitter was that of the wrong event.** The gatherer announced the spread of a quorum's acknowledgement, which waits for London. Of the racing PUTs only the one that lands first succeeds, and its answer takes as long as any PUT's.
   So the margin was about twice what the landing needed. The gatherer now times the first place that has the tide, which it polls. It announces 27 ms.
2. **Bursts.** A reader sends `n` extra requests once the last tide had `n²` × 80 bytes for each replica, beyond its first 8 KiB, up to four. That number shrinks with the round trip, so it is 1 in Sydney and 0 elsewhere for 300 replicas at the peak.
   With one bucket they are further GETs. In a quorum the nearest place gets `n` + 1 racing GETs, and the witness `n` pairs of HEADs. Nothing extra is sent under backpressure, throttling or a queue, and a reader that wakes late skips the requests whose time has passed.
   The second GET on an erratic store is now the least burst. The proofs are unchanged.
3. **A lone HEAD at the witness goes half a jitter later,** and a busy reader in any region asks its own place early, and again after a miss. With the tighter margin, US-East had missed London for 1% of the tides. That cost 100 ms and six requests each time, and undid the gain at the p99.

## What the first two gain

`experiments/visible --stages --seconds 15`, with 30,000 writes a second, before [the write path](write-path.md) changed. Each cell has the visible p50 / p99 of the median of three runs, and the dollars for a million writes.
The sizes of bursts were set by switches in a trial build. Runs of one build differ by up to 25 ms.

| A quorum on `cloud` | 9 replicas, tides every 32 ms | 300 replicas, 12 writers |
|---|---|---|
| Before | 398 / 507, 0.32 | 444 / 550, 0.60 |
| The jitter alone | 376 / 493, 0.32 | 438 / 559, 0.60 |
| And one extra request in Sydney | 370 / 492, 0.32 | **424 / 540, 0.62** |
| One in every region | | 430 / 541, 0.66 |
| And two in Sydney | 366 / 491, 0.32 | 423 / 536, 0.71 |
| As the rule has it | **347 / 467, 0.34** | The bold row |
| `harsh`, before and after | 439 / 565, 414 / 546 | 487 / 613, 469 / 590 |
| `express`, before and after | 265 / 348, 239 / 324 | 295 / 386, 295 / 386 |

The jitter remembers 300 tides, and a term's first hundred race little. With 300 replicas that is longer than these runs' warm-up, so they hide the first change.

With one bucket and 300 replicas, the rule gives Sydney the two GETs that it had, and nothing changes: 514 / 635 for $0.39 with 12 writers. A third there and a second in London gave 476 / 588 for $0.55.
That was not taken, since each GET carries the tide over an ocean, and 300 writers already cost what the target allows.

On real processes, in turn on 32 cores: `tidemark-lab bench --latency cloud --quorum --rows 500000 --hold hot --warm-up 12s --seconds 18`, without LTO, beside the runs above.

| | Before | With the first two |
|---|---|---|
| 9 replicas, 30,000 writes and 60,000 reads a second: visible p50 | 741, 408, 416 | 365, 367, 395 |
| The p99 | 1,475, 532, 524 | 494, 483, 754 |
| Failed reads | 227,365, 0, 0 | 0, 0, 345 |
| A replica's cores | 0.97, 0.83, 0.84 | 0.84, 0.85, 0.84 |
| 90 replicas, 12 writers, 12,000 writes a second: the p50 | 457, 463, 467 | 449, 446, 449 |
| The p99 | 618, 618, 582 | 606, 635, 655 |

A pool's replica is near the limit of its busiest thread there, and one run of each build tipped over it. The p99 of the 90 led to the third change.

## What the third gains

Two runs each on virtual time, in a quorum on `cloud`, with the new write path and a warm-up of 28 s. The price is the same. This change was not timed by itself on real processes.

| Visible p50 / p99 | Without it | With it |
|---|---|---|
| 9 replicas, 30,000 writes a second | 302 / 403, 311 / 412 | 305 / 385, 307 / 388 |
| 60 replicas, 12 writers, 15,000 writes a second, with the tide gap and bursts of 300 | 368 / 501, 368 / 486 | 373 / 472, 368 / 471 |

## Missed, and not built

- **Four requests and one download for a tide are missed.** Four are the floor of a proof, and the probes for the timing and the age add about one. Sydney's racing GET adds another download, and a pool's Sydney sends about 13 requests.
  HTTP/1.1 can stop a download only by closing its connection, so a loser is drained. It is not decoded.
- **300 replicas on `express` gained nothing,** on virtual time or on separate machines. In one run there, whose gatherer's host was slow, each reader in London got 77 404s a second from its own place, where the last release got 8.
  That was not traced. A tide that lands late there is now asked for every 10 ms, and the jitter no longer shows a far place's delays.
- **A HEAD before the GET** would download once, but it adds a request's time, and the GET's tail remains.
- **Fetching one bucket's copy,** which lands 25 ms before its slot, with a HEAD of the slot as the proof. By the draws above it gains about 30 ms for one more HEAD. The copies of one bucket lie under one prefix, and would need shards first. A quorum's twins have them.
- **Bursts of tides and of segments are two rules.** The gatherer's go to a near place and ignore the jitter. These mostly cross an ocean.

Racing gains because the profiles draw each request's time by itself. Nobody has tried a real store.
