# Stores that allow one write a second to a key

## The problem

Google Cloud Storage and Cloudflare R2 both document this limit. Reports from their users show that the answer is 429, also for the loser of a race to create an object.
Tidemark took every 429 for throttling of the store. These writes come sooner than a second after the last:

| Key | Why |
|---|---|
| A segment or a tide | Hedges, doubled PUTs and racing PUTs |
| A heartbeat | Ten a second, during a large upload |
| The manifest and its pointer | Opening, a claim and a takeover follow each other |
| A quorum's vote | Every swap promises and then accepts |
| Mailboxes, marks and the lease | Several writers, or a create and then an overwrite |
| `init`'s scratch objects | The races themselves |
| Anything that is swept when it is new | A delete is a change too |

## The options

| Option | Result |
|---|---|
| Give each of those several keys in turn | Six changes to the format, and readers must ask for every key. A vote must be one object. Not built. |
| Space each process's own writes to a key | It would slow S3 too, or need a setting. It knows nothing of other writers. Not built. |
| Treat every 429 of a PUT as the key's | Google also answers 429 when a whole bucket is at its limit, and the fleet would then not slow down. This was the first plan. |
| Tell them apart by the message | Google's XML API alone has had two wordings. |
| **Read the key after a 429** | With no object, it is throttling. With one that fails the condition, that is the answer, at once. Otherwise the PUT waits. |

## Measurements

[An imitation](../testing/python/google_store.py) that enforces the second strictly, with no added latency, two compactors and two replicas. One run each, in debug builds on a busy machine.

| | `init` | First start | Five takeovers after a kill | Warnings logged |
|---|--:|--:|---|--:|
| One bucket, before | 45 s | 2.1 s | 0.6 to 1.1 s | 11 |
| One bucket, after | 3.3 s | 4.3 s | 0.6 to 0.7 s | 0 |
| A quorum, before | 49 s | Not within 60 s | | |
| A quorum, after | 4.7 s | 7.6 s | 1.6 to 1.9 s | 0 |

`init` also runs all its races to create before those to swap, so that only the first of six batches waits. That was not measured apart.

## What went wrong first

Waiting was not enough. A takeover swaps the manifest, and may now wait a second for it. The other compactor's timeout is half a second, so it sealed the new term, and then waited in turn.
Four terms began before one stored a tide. A process that has met the limit now allows two such waits for a new term, and one for the next heartbeat.

## A snapshot every second

The end-to-end test failed in about half of its runs, with too many seals. It ran with `--snapshot-every 1s`, so the compactor took every change that the store allowed the manifest.
In one run's logs, no compactor began to gather for 6 s. A replica then took over, and had to hand back. The manual already asked for 5 s or more.

| Option | Result |
|---|---|
| The compactor leaves two of the store's intervals between manifests | Not built. With a snapshot every second, the other compactor waits only 3 s before it claims the work. |
| The test uses 5 s | No needless seal in four runs. But emptying the bucket takes three snapshots, and so 13.8 to 15.9 s of the test's 15. |
| **The test uses 3 s** | Chosen. Ten runs of ten passed on a busy machine. |

That was not the whole cause: a later run on a quiet machine left three seals. The swaps that open the database, claim the epoch and publish the first snapshot had gone before the first takeover's.
So the compactor began to gather 4 s after its start, when a replica had just sealed its term. That [has since been fixed](bugs/limited_key_causes_takeovers.md).

## What is left

A standby that has never had a 429 does not know of the limit, unless the store's address shows it. It can replace a live gatherer whose upload takes over about 0.7 s, since heartbeats come only once a second. That costs one takeover.
None of this has met the real services, which are said to allow short bursts.
