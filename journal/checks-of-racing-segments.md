# Checks of racing segments

An independent test tried `17d3f248` on real processes, with logs so busy that [their segments race](write-path.md). **It found no lost, doubled or partial write, and no wrong answer.**

## The load

Three replicas and two compactors ran in one bucket or a quorum, on `cloud`, `harsh` and `express`, with short and default timers. Up to 1,500 sessions wrote in London and Sydney, up to 4,300 times a second. A third of them had keys.
Each write set its own bits in one row and counted in another. Every read, and every export, was compared with the answers to the writes: by its version, its session, and the time at which a strong read began. Each run ended with all rows at every replica, an export and `verify`.
As a control, a bucket was rolled back on purpose, and the check reported the missing writes. No deadline was judged, since the machine was overloaded.

| Runs | What happened | Saved writes | Result |
|--:|---|--:|---|
| 9 | 61 faults in turn. Writers, the gatherer and buckets were killed, paused or cut off. Requests landed late, lost their answers or got 409s, and a place was emptied. | 1.3 million | Held |
| 5 | 31 such faults, on replicas with one thread | 830,000 | Held |
| 13 | A busy quorum's processes were all killed. One place lost or damaged one of a log's last five objects, and another was down. | 580,000 | Held. Strong reads came back while the place was down. |
| 14 | A quorum of the last release was upgraded under 1,000 writes a second. In 10 a place went down before or during that, and in 6 the old processes still ran. | 280,000 | Held |
| 12 | A quiet log's empty carrier was damaged while its other holder was down (rule Q4c). The owner was alive, paused or dead. | A few each | Held, in the export too |

## What else showed

- **A replica with one thread hardly raced here.** With the same rate, 16 threads and more even arrivals, it sent three PUTs for each segment. The likely cause is the rule that a wait of 20 ms for the CPU ends racing for 5 s.
  So a test must count the PUTs. They showed races in 8 of the first row's runs, and in all of the third's. Those had 8 threads.
- **`export` failed in 4 of the 5 runs with a damaged object.** No compactor ran, and it could not store the log's last writes in a second place. [That is documented](../docs/quorum.md), and nothing was lost.
- **Two more runs have no verdict.** Their client hung after the load, probably on a connection that had closed as it was made. Only the first was looked at, and its processes were healthy. No run hung once the client checked for that.

No run had enough writes to shorten the tide gap. Neither the bursts of GETs nor the store's own 409s were counted, and no upgrade was checked for having revoked a place.
