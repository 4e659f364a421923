# Tying a bulk command's writes to its reads

`revert`, `load` and `delete --prefix` read, and later wrote as if nothing had changed. Independent tests showed doubled counters, erased fields that came back, and new rows that were deleted.
Only the chosen options were built. The others were ruled out by reasoning.

## What a write tests

| Option | What goes wrong |
|---|---|
| Idempotency keys as a lock | They expire, and differ between tokens. |
| The read's session token | It only adds to what a write has seen. |
| Conditions on the values that were read | They miss a row that was erased and written again with equal values. A write has only 16. |
| List all keys, and then delete them | It deletes rows that were created during the listing, or written again after it. |
| **`unchanged_since` and `not_deleted_since` a tide** | One condition covers a row of any size. A replica answers from the tides in its memory, and says no if it lacks one. |

A command may run for longer than a replica keeps tides. So it learns of older tides by itself, and a condition covers only the rest: `revert` reads deletes from the bucket, and `delete --prefix` follows a watch.

A conditional write starts again whenever its row changes. In one run with a debug build and the standard latency, rows with one write a second were reverted, and those with 2, 4 and 10 were not.
Setting a register back is right whatever its value, so after two conflicts such a write tests only for deletes, and needs no guard. An increment has no such way, and its row is named as `busy`.

## A load that may have run before

A counter of 100 does not show whether a file's 5 is part of it, and a receipt lasts only for `remember`.

| Option | What goes wrong |
|---|---|
| A record on the operator's disk | The second run may be on another machine. |
| A row that records the load | It shows in exports and watches, and a token with limits may not write it. |
| Receipts that never expire | It changes the stored format, and they differ between tokens. |
| Take a counter that equals the file's value as loaded | It guesses. Two files that each add 1 would count once. |
| **Refuse a counter that exists without a receipt** | A file of differences needs a flag. |

`--add` takes a time, which dates the writes' keys. So a late repeat of the same command is rejected.

## An increment that two runs may send

At first only a key kept two runs apart, and `key_reused` was taken for a receipt. [That failed in several ways](bugs/load_trusts_its_keys.md).

| Option | What goes wrong |
|---|---|
| Every run uses up the keys, also with `--keep-counters` | A corrected file has other keys. |
| The same request from every run, with the condition that the counters are at zero | Built, and patched four times. It cannot tell zero from no counter. A refusal uses up the key, and so does asking for it, so a write needed a sequence of keys. `--add` needs another request, and so had another key. |
| **A kind of key that only a saved write uses up, whatever its conditions** | The replica must know that kind. A write has only 16 rows, and a busy row needs `--add`. |

The receipt is named by the file, the write's number and its rows, and not by the token. Any request under the key repeats the saved one, so:

- Asking is a write whose conditions contradict each other, and uses nothing up.
- A first write can test `unchanged_since` its own read. That stops a delayed one at any age, also after a load of another file.
- `--add` has a dated key, and is guarded by that receipt and stores it too. It heeds only a first load's, since another `SECOND` is another addition.

A replay renews the receipt, since its run goes on to write what the rows lack. The answer names the write's tide. If that is later than the run's first strong read, the write is as good as the run's own, and nothing more is written.

Two customers who load the very same file into the very same rows are one load, unless both give `--add` with different seconds. Keeping them apart would count a load twice when it is finished with another token.
`--keep-counters` leaves no receipt, so a later `--add` adds to what it has written.

## A counter in a busy row

`revert` cannot correct a counter while another field of its row is written often, since the gatherer guards whole rows. An increment without a guard would let two reverts correct it twice. So the row is named as `busy`.
