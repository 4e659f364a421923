# Tests that fail now and then

**Problem.** CI failed on `290b88bb` in `scripts/test-promises`, which had passed in each earlier run. Only the end of the log was kept, and it did not name the mix.
A run now ends with the last lines of each part that failed.

## The short mixes

We ran up to 16 mixes at once on ten cores, with the program that CI builds. That is more load than CI has: the recorder stood still for 4 to 16 s of a run, against 0.1 s there.

| Mix | Failure | Cause |
|---|---|---|
| `short-mirrors` | A replica saved nothing for 10.6 to 14.8 s after its start, in 5 of 11 runs | [The judge was wrong](changed-tests.md#the-short-mixes). It is the likeliest cause of CI's failure, since a run under CI's load took 9.8 s. |
| `short-quorum` | The forgery of an old strong read was not caught | [The forgery was wrong](changed-tests.md#the-short-mixes). |
| `short-quorum` | `export` or `verify` failed | The product: [a move that began meanwhile](bugs/commands_fail_when_a_move_begins.md), and [a queue of the command's own reads](bugs/commands_time_out_in_their_own_queue.md) |
| `short-quorum` | Writes did not show for 90 s, once | The product |
