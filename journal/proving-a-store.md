# Proving a store before trusting it

## The problem

Many stores accept `If-None-Match`, and some of them do not mean it. rclone ignores it. s3s-fs
checks and then writes, so it is right one request at a time and has several winners in a race. On
either, a seal and a segment can both "win" one slot, and a saved write is lost without a sign. So
`init` races requests against each other, and has to be sure of catching s3s-fs.

The first version ran 40 races of 8 requests. It caught s3s-fs 160 times in 160, but took **68 s** on
SeaweedFS, which is a correct store. People would have taken it for a hang.

## Options

Races were run 8 at a time through `Bucket`, hedging included, on a 32-core machine that was
otherwise very busy. "One core" pins the store and the client to the same core, where requests
overlap least. Each s3s-fs figure is from 200 races, and each SeaweedFS one from a single batch.

| Racers | Body | s3s-fs caught, create / swap | The same on one core | A batch on SeaweedFS |
|---|---|---|---|---|
| 2 | 8 B | 90% / 100% | 43% / 76% | 0.5 s |
| **3** | **8 B** | **89% / 100%** | **37% / 73%** | **0.7 s** |
| 3 | 64 KiB | 95% / 100% | 36% / 68% | 0.7 s |
| 8 | 8 B | 85% / 100% | 52% / 84% | 5.3 s |
| 8 | 64 KiB | 88% / 100% | 54% / 77% | 4.6 s |

More racers catch little more, and cost SeaweedFS far more than their share. The likely reason is
that waiters for its lock on a key grow slow enough to be hedged, and their hedges join the queue.

## The choice

48 races of 3. Two would do as well against s3s-fs; the third is cheap, and gives a store with
several gateways a better chance of being hit on two of them. `init` then refused s3s-fs 300 times in
300, and 300 in 300 on one core, and took 5.4 s on SeaweedFS (the mean of 3). The test suite repeats
the refusal 20 times, and also shows that the conformance suite fails both unsafe stores.

## Wrong guesses

- The first version assumed that s3s-fs would lose about one race in ten, and was sized for that.
- A large body was expected to widen the gap between the check and the write. It made no clear
  difference.
