# An earlier client brought back a row that was deleted during its strong write

**How it showed.** 5 of 5 deleted rows came back with the Python client of `a3231f54`.

**Cause.** It did not know the code `row_deleted`. It took a refusal with an unknown code as transient, and sent the write again under a new key.

**Fix.** A write with a dated key gets 409 `no_such_row` with `"deleted": true`. Every client knows that code as final, and the libraries report it as `row_deleted`. Only dated keys are made anew for an attempt, so the answer to other writes has not changed. An outcome other than `refused` would also have kept the key, but such a client would have retried for 15 s and then reported an unknown outcome.

**Test.** `a_dated_key_gets_row_deleted_as_no_such_row` and `test_a_write_whose_row_was_deleted_is_not_sent_again`.

**Cost.** A program that sends dated keys over HTTP, or has a library from before this fix, sees `no_such_row` in place of `row_deleted`.

**Found by** an independent test of the clients.
