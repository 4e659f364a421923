# Predicting times and cost on a user's store

## The problem

Tidemark has never met a real cloud, and every figure in the manual comes from the development store. A user had no way to find out whether a store is safe, short of creating
a database in it, and none to learn its times and price, short of starting a fleet in three regions.

## The options

| Option | For | Against |
|---|---|---|
| A formula over the measured times of PUT and GET | Takes seconds | It repeats the protocol: gaps that follow the rate, carriers, announced jitter, doubled PUTs, probes, and all that for three layouts. It is wrong after the next change to any of them. Not built. |
| The benchmark, on the user's bucket | The best answer | It needs the whole fleet's CPU, and machines in the other regions. |
| **A trial: the real engine, with two replicas for each region, in one process** | It follows the protocol by construction, and also shows that a database works on this store | It takes 20 s, and the cost must be scaled up. |

A delay can make a near bucket look far, but not a far one near. So a trial's replica "in Sydney" cannot use Sydney's real bucket, which is 200 ms from the machine that runs the check.
Every place is therefore a prefix of the nearest bucket. The far buckets are tested and timed, and give the distances: the median of their 404s, less that of the nearest.
The distance between two far regions is taken as the way through the first, which is 272 ms for London and Sydney, in place of 265.

The scaling has two rules. A replica's requests, and the gatherer's for segments, grow with the replicas. Each tide grows by the writes that the trial did not make. With `--writers`, the requests for a log grow with the writers or with the other replicas, whichever it belongs to. Only a test on virtual time has checked that.
The tide gap is the one that the whole fleet would have.

## Against the benchmark

`scripts/check-predictions --replicas 18 --rate 1800`, in a debug build, on a machine that other work kept busy. Each cell has the prediction and then the measurement, from one run of each.

| Profile | Layout | Visible, p50 | Visible, p99 | Saved in US-East, p50 | Saved in Sydney, p50 | Saved in Sydney, p99 | Dollars a day |
| --- | --- | --- | --- | --- | --- | --- | --- |
| standard | one_bucket | 538 / 545 (-1%) | 637 / 639 (-0%) | 258 / 260 (-1%) | 427 / 428 (-0%) | 468 / 467 (+0%) | 123 / 124 (-1%) |
| standard | mirrors | 537 / 553 (-3%) | 634 / 651 (-3%) | 260 / 260 (-0%) | 428 / 428 (-0%) | 469 / 469 (-0%) | 147 / 150 (-2%) |
| tail | one_bucket | 551 / 553 (-0%) | 878 / 831 (+6%) | 259 / 260 (-0%) | 429 / 430 (-0%) | 593 / 655 (-9%) | 142 / 148 (-4%) |
| tail | mirrors | 570 / 561 (+2%) | 1067 / 868 (+23%) | 260 / 261 (-0%) | 428 / 430 (-0%) | 544 / 610 (-11%) | 167 / 189 (-12%) |

In the other eleven runs the benchmark said that it was short of CPU, and measured up to 25 s. They show nothing about the prediction.

A second attempt had 9 replicas and 450 writes a second, at a load average of 130 to 165. On `harsh`, the predictions were far off, probably because the check was itself short of CPU.

| Layout | Visible, p50 | Visible, p99 | Dollars a day |
| --- | --- | --- | --- |
| one_bucket | 1674 / 672 (+149%) | 3228 / 860 (+275%) | 68 / 92 (-26%) |
| mirrors | 1743 / 672 (+160%) | 3267 / 799 (+309%) | 92 / 133 (-31%) |
| quorum, with the benchmark short of CPU | 702 / 758 (-7%) | 1402 / 1229 (+14%) | 154 / 156 (-1%) |

At that load the check also failed in three of the script's six runs, with "a replica could not follow the others' writes": a trial's watch had ended.
A watch ends by design once its replica has not pulled for 5 s, and the check took that for the store's failure. It now resumes the watch, as any client does. A trial that still runs out of time
gives no verdict, and exits with 3. A timeout cannot tell a slow store from a slow machine, so no measure of the CPU decides between the two.

For the peak's 300 replicas on `cloud`, it predicts $0.91 a million writes with one bucket. The benchmark has measured $0.91 to $1.00, with its cold reads, and with gaps that a lack of CPU had stretched.
So that agreement is partly chance. With KMS and no Bucket Key it predicts $2.21.
