# Three buckets in the tests

**Problem.** The local store, the simulator and the benchmark each had one bucket, in US-East. Nothing could show what a bucket in each region gains, or test its faults.

## The local store

| Option | For | Against |
|---|---|---|
| One process, with a region for each bucket's name | One port and one set of statistics | A bucket cannot be killed or paused alone. All buckets share an endpoint, so the settings for each place are never used. |
| **One process for each bucket** | Every fault and call of the store works for each bucket unchanged. | Three copies of the data on one disk |

The copies are shared by hard links (`--share-files`). A store first writes a large object as always, and only then replaces its file by a link to an equal one.
Looking before writing would save the write, but it would make a PUT to a mirror quicker than one to the home, and uploads that run at once would not find each other.

A rollback copies nothing. The store can already read an object that has been deleted for as long as it holds it, so a backup is a copy of the index.

## The simulator

A node's link had five kinds of fault. They are now one type, `Link`, and a request passes through four of those: the node's, the node's to that bucket,
the one between the regions, and the bucket's. So "down", "reachable only by some" and "half working" need no code of their own.

Every world has all three buckets, and they share one random generator. A run that uses only the home therefore draws the same numbers as before.
