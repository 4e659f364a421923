# Outliving a region: a quorum, or a database in each region

**Problem.** With US-East cut off, London and Sydney each saved 0 of 290 writes. Mirrors do not help: they decide nothing, so someone must promote one, and the last second is lost.

Two designs were worked out and modelled. All figures here are **estimates** from a latency and price model, at 300 replicas and 30,000 writes a second on `cloud`. With one bucket that model was within about 40 ms of measured runs.

**Active-active.** Each region runs the whole database in its own bucket, and its gatherer imports the other regions' tides. [`experiments/active-active`](../experiments/active-active/README.md) has its model.

**A quorum.** There is still one gatherer and one history. Each object is stored in two of three buckets, where it used to be stored twice in one.

| | One bucket | Mirrors, early tides | Active-active | Quorum |
|---|---|---|---|---|
| Visible p99, ms | 705 | 655 | 818, or 924 as first designed | 648 |
| Saved p99 in Sydney, ms | 459 | 459 | 326 | 379 |
| Dollars for a million writes | 1.07 | 0.84 | 0.94 | 1.36 |
| A region is destroyed | All is lost | An operator acts, and about a second is lost | About 0.3 s of its saved writes are lost | Nothing is lost |
| A region is cut off | It refuses writes | The same | It works alone, for a limited time | It refuses writes |
| It returns after an hour | A resync, in seconds | The same | About 15 minutes of importing | A resync, in seconds |

**We chose the quorum.** It alone keeps "a saved write is never lost" through the loss of a region, with no operator. Rows, tokens, keys and conditions do not change, since there is one order of tides.

**The wrong guess** was that active-active would be quicker, because a write crosses only one ocean. That saves about 68 ms on the worst path. But each write then passes through two gatherers, and the second costs about 250.
Matching one bucket's latency took twice its price.

Active-active also reaches much further into the data:

- A write's past needs an entry for each region, and the tidemark waits for the slowest region. So one silent region stops all sweeping of tides.
- Only one region can decide a keyed or conditional write. While that region is away, such writes fail everywhere.
- A delete in a region that was cut off overrules all that the others wrote to the row meanwhile.
- A review of its model found a way to count a key twice, and one to keep every replica from starting while a region catches up.

**What the quorum costs.** Segments are about half of the bill, and each is now stored twice. A region that is cut off from both others cannot write. One place that forgets while another is silent can cost saved writes.
And the change is in the sealed log, which has had more bugs than any other part.

**A quorum beneath the store's client** would have left that code alone. It fails on create-if-absent: with a tide in one place, a seal in another and the third down, there is no answer without a ballot for every key. Even without ballots its p99 was estimated at 812, and at 1,265 with US-East gone.
