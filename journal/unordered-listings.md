# Stores that list in no order

## The problem

An S3 directory bucket lists in no order, and cannot start after a key. Four callers take the first few names after a key: the search for a log's end, two checks for a rollback, and the listing of the manifest's copies.
On such a store they got arbitrary names. And a listing that failed could not go on, so the sweeper never finished it.

## The options

| Option | Why not |
|---|---|
| Always read to the end, and always begin again | Right on any store. But a listing of thousands of pages on a store that fails now and then would never end, and each replica that starts would list every copy of a tide after an outage of the compactors. |
| A setting that says the store is unordered | Whoever forgets it gets wrong answers and no error. |
| Test the store in `init`, and record the result | A mirror or a restored bucket may be of another kind. |
| **Rely on the order only after 256 names have come in order** | Chosen. It costs an ordered store nothing, since a page has 1,000. |

The chosen rule is wrong for a store that lists long sorted shards one after another. None is known, and [the requirements](../docs/stores.md) exclude it.
A store that answers 501 to `start-after` is asked without it from then on. With `AWS_S3_EXPRESS=true`, `object_store` leaves it out by itself.

## What was tested

The simulator's store now always lists in a scrambled order, so every scenario and random run covers that. The local store's profile `express` lists by hash and refuses `start-after`. Nothing ran against a real directory bucket.
There each look at a log's end lists the whole log, which is about ten seconds of segments.
