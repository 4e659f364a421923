# Tests that fail now and then

**Problem.** CI failed on `290b88bb` in `scripts/test-promises`, which had passed in each earlier run. Only the end of the log was kept, and it did not name the mix.
A run now ends with the last lines of each part that failed.

## The short mixes

We ran up to 16 mixes at once on ten cores, with the program that CI builds. That is more load than CI has: the recorder stood still for 4 to 16 s of a run, against 0.1 s there.

| Mix | Failure | Cause |
|---|---|---|
| `short-mirrors` | A replica saved nothing for 10.6 to 14.8 s after its start, in 5 of 11 runs | [The judge was wrong](changed-tests.md#the-short-mixes). A run under CI's load took 9.8 s. |
| `short-quorum` | The forgery of an old strong read was not caught | [The forgery was wrong](changed-tests.md#the-short-mixes). |
| `short-quorum` | `export` or `verify` failed | The product: [a move that began meanwhile](bugs/commands_fail_when_a_move_begins.md), and [a queue of the command's own reads](bugs/commands_time_out_in_their_own_queue.md) |
| `short-quorum` | Writes did not show for 90 s, once | The product: a log's reader never waited for the silent place that had its next segment |
| `short-quorum` | `verify` called a segment missing in US-East, after Sydney was rolled back | The product named only the first of two places that lacked it, and now names both. |
| `short-quorum` | A replica saved nothing for 10.1 s after its start, once | **Open.** Its bucket was emptied, its start took 6 s, and then its gatherer was killed. |

With three to five mixes at once, the recorder stood still about as long as in CI:

| Failed runs | `short` | `short-keyed` | `short-mirrors` | `short-quorum` |
|---|--:|--:|--:|--:|
| `290b88bb`, with the mended judge | 0 of 12 | 0 of 10 | 0 of 22 | 2 of 12, both by a move during a command |
| `e10bc63e` | 0 of 8 | 0 of 8 | 0 of 8 | 1 of 16, by the place that `verify` named |

So either the judge or the commands may have failed CI. Which one did is not known.
