# The gatherer and the compactor at 1,000 logs and at 300,000 writes a second

## The problem

Several constants were chosen for 300 replicas and 30,000 writes a second.

- 1,200 probes in flight over a round trip of 80 ms are 15,000 probes a second. With 1,000 logs the
  gatherer stayed at 14,700, and fell further behind for as long as the load lasted.
- A tide's size was the bytes of its operations, about five times what is stored. At 300,000 writes a
  second every tide was therefore "large". Far replicas sent no second GET, and encoding shared the
  low-priority threads with merges. The caps on one tide and on the bytes in flight came next.
- One thread folded, every 10 s. A fold that took over 5 s was published at the following beat. The
  snapshot was then 20 s old, which is about three times the tides that a replica keeps in memory.

## How it was measured

On one 8-core virtual machine, with 8 million rows. Six real replicas served 600 writes and 1,200 reads
a second, and their answers were checked. One further process joined as all the other logs, and pushed real
segments of the standard workload, with library keys, to another table. Each figure is one run of 30 s
after 20 s of warm-up. Two far replicas give a better p99 than hundreds would.

| Logs / writes a second | Store | Visible p99, ms: before | After | After, with tides in columns |
|---|---|--:|--:|--:|
| 300 / 30,000 | `cloud` | 557 | 557 | 545 |
| 1,000 / 30,000 | `standard` | 99,090 | 700 (2 million rows) | 598 |
| 1,000 / 30,000 | `cloud` | | | 639 |
| 36 / 300,000 | `cloud` | 733 | 676; 901 with full cores and 2 million rows | 770 (60 s); 717 with an application's keys |

| At 300,000 writes a second | Before | After | After, with tides in columns |
|---|--:|--:|--:|
| Age of the snapshot, s (two samples) | 11 and 19 | 1.2 and 1.7 | 3.8 and 4.3 |
| Compactor processes, cores | 2.4 | 3.2 | 3.8 (60 s) |

The younger snapshot costs more merging: write amplification was 3.2 over that minute. At 300 logs and
30,000 writes a second the compactors used 1.0 core before and after.

Two runs gave no result. With 1,000 logs at 300,000 writes a second, the process that stood in for the
logs could not push its segments. With 30 real replicas at that rate, all eight cores were full: the p99 was
5.3 s, writes were refused, and the snapshot was 10 s old, because folds have a low priority.

## Decisions

**Limits follow the logs.** The gatherer may have four probes in flight for each log, and at least
1,200. The pool's burst of connections is a fixed 6,144, since the probes limit its use. The sweeper sends
one more bulk delete at once for each 25 logs. That last number is arithmetic: the local store deletes much faster
than S3. The listing of joins needed no change. It takes 2,000 at a time, and 994 that came within a second were admitted.

**One estimate of a tide's stored size serves all its limits.** An operation counts as its bytes beyond
the first 32, and as at least 6. Keys and field names compress well in a sorted tide, and long values may
not. A large write therefore counts as it did before. The alternatives were not built:

- Higher limits would let megabytes of values that do not compress be downloaded several times.
- The compression of the last tides is a wrong guide exactly when the traffic changes.
- The exact size is known only after encoding, but the warning must be in the tide before.

**Tides are encoded on threads of their own, each tide on one.** Encoding took 0.7 to 1.0 core at
300,000 writes a second, or 35 to 50 ms a tide, and successive tides overlap. Key ranges side by side would
save most of that time, but need a table writer that joins parts. The targets did not need it.

**A beat comes early once 12 MiB of tides wait,** and every fold is published when it ends, but a second
or more after the last manifest. The fold runs in up to three key ranges, taken from the index of its largest tide. A
replica reads the manifest after each 6 MiB of tides, as well as by the clock. A shorter fixed interval
would make every small fleet pay for more manifests and merges. At first the early fold left the beat where it
was, which made a second, tiny fold just after it.

## What gives out next

- The gatherer remembers 0.8 to 1.6 million touched rows, which is a few seconds at 300,000 writes a
  second. It drops a proposal from a replica that is further behind, and the client must send the write again.
- Merges into a bottom run of hundreds of millions of rows were not measured at this rate.
- A tide takes at most 4 MiB whatever the gap. So a gap that is stretched to 200 ms limits gathering to 21 MB a second.
