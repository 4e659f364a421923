# The journal

These are Tidemark's design records. A [decision](#decisions-that-hold) gives a problem, the options with their measurements, and the choice.
A [record](#records) reports runs, tests or reviews. Both keep the failures and the wrong guesses. [The bugs](bugs/README.md) have a file each.

To understand the design, start with [the sealed log](sealed-log.md), [gathering](gathering.md), [pasts](pasts.md) and [the quorum](quorum-or-active-active.md).

An entry describes the code at the commits that it names, so its figures and details may be out of date. For the system as it is now, read
[the architecture](../docs/architecture.md), [the protocol](../docs/protocol.md) and [performance](../docs/performance.md).
*Version one* is the first complete design, up to `d10981a`, and *version two* is the work after it.
The code, its tests and its reviews are all the work of language models. An *independent* check or review was made by one that had not written the code in question.

## Decisions that hold

### The protocol

| Entry | Subject |
|---|---|
| [sealed-log](sealed-log.md) | How a paused writer is fenced without a lease. |
| [gathering](gathering.md) | One sequencer, measured against every replica reading every log. |
| [causal-context](causal-context.md) | One tide number as a write's causal context, and how a delete wins. **Partly superseded** by [pasts](pasts.md). |
| [pasts](pasts.md) | A write's past is a session token, so that waiting changes nothing. |
| [one-check-of-a-write](one-check-of-a-write.md) | A write is checked once, when its past is fixed, against the start of its call. |
| [delayed-writes](delayed-writes.md) | A dated key keeps a delayed write from undoing a delete. |
| [format-4](format-4.md) | An upgrade that rewrites only the manifest. |
| [format-5](format-5.md) | One offline step for all three layouts. |
| [checks-of-format-5-store](checks-of-format-5-store.md) | An independent test of last copies, cuts, rollbacks, mirrors and the upgrade, and which cases have no fix. |
| [takeover](takeover.md) | Replacing a dead gatherer quickly, and letting a slow one finish. |
| [one-detector](one-detector.md) | A failure detector without I/O, and one count of false takeovers. |
| [strong-reads](strong-reads.md) | The drain, a read barrier over all logs. **Partly superseded** by [positive-facts](positive-facts.md). |
| [sweeping](sweeping.md) | Garbage collection that is safe when a DELETE takes effect late. |
| [last-copies](last-copies.md) | Keeping the segments and files that may be all that is left of a saved write. |
| [keyed-writes](keyed-writes.md) | Writes that take effect once: receipts, proposals and homes. **Partly superseded** by [no-clock](no-clock.md). |
| [busy-rows](busy-rows.md) | Conflicts by field, and bounds on counters that the gatherer judges: from three writes a second on one row to a thousand. |
| [ranks](ranks.md) | Registers in which the highest version wins, at no cost to other rows. |
| [checked-deletes](checked-deletes.md) | Why an expiry, or a delete of an unchanged row, spares a write that it has not seen. |
| [conditional-writes](conditional-writes.md) | Linearizable conditions on top of proposals, and how slow one row is. |
| [bulk-writes](bulk-writes.md) | Tying the writes of `revert`, `load` and `delete --prefix` to their reads. |
| [typescript-client](typescript-client.md) | A client for browsers, one set of tests for all clients, and the budget for retries. |
| [refusals-and-proxies](refusals-and-proxies.md) | When a library may believe a refusal. |
| [plain-keys](plain-keys.md) | Any string as an idempotency key. |
| [expiry](expiry.md) | Deleting expired rows without losing an extension. **Partly superseded** by [no-clock](no-clock.md). |
| [positive-facts](positive-facts.md) | After several lost objects: what a strong read, a retirement and `repair` may conclude. |
| [one-order](one-order.md) | One order for all writes, by a logical time with eras. Also what a register with a user's rank will store. |
| [no-clock](no-clock.md) | No clock of the database's own: a `set` replaces what it has seen, and expiry waits for every clock. |
| [outage-of-list](outage-of-list.md) | Working on while LIST or DELETE fails. |
| [lost-objects](lost-objects.md) | Detecting lost objects, rolled-back buckets and reused prefixes. |
| [one-rollback-check](one-rollback-check.md) | The gatherer looks for rollbacks exactly, and tells the others. |

### Several buckets

| Entry | Subject |
|---|---|
| [mirrors](mirrors.md) | A copy of the snapshot in each region, and what a reader does when it fails. |
| [promotion](promotion.md) | Making a mirror the home, with and without the old one. |
| [identity-and-order](identity-and-order.md) | One check that a bucket is the right place, and not behind another. |
| [silent-mirrors](silent-mirrors.md) | No start without every mirror's answer, and closing a home that was given up. |
| [tides-in-places](tides-in-places.md) | Early tides in mirrors, the proof of a tide in a quorum, and the order of its PUTs. |
| [quorum-or-active-active](quorum-or-active-active.md) | Outliving a region by a quorum, and not by a database in each region. |
| [quorum](quorum.md) | How three places fit beneath the logs, and when one counts as silent. |
| [quorum-manifest](quorum-manifest.md) | Consensus on the manifest of three places, a takeover in three round trips, and healing. |
| [quorum-speed](quorum-speed.md) | A quorum's probes and push gaps, a throttled place, and the return of a region. |
| [requests-for-a-tide](requests-for-a-tide.md) | What a reader of a quorum sends, when healthy and when late. |
| [quorum-ages](quorum-ages.md) | An age that is right although one place forgets, and what the third 404 costs. |
| [quorum-status](quorum-status.md) | Why a quorum is still experimental, and drains that look ahead. |
| [quorum-tools](quorum-tools.md) | `export`, `verify` and `repair` on three places, and a turn at the manifest for a slow command. |
| [quorum-twins](quorum-twins.md) | Outlasting one lost object while another place is silent. |
| [undecided-ends](undecided-ends.md) | What a backup does at an end of a log that nobody has decided. |
| [quorum-outages](quorum-outages.md) | One judge of whether a bucket is down, and marks that advance while one is. |
| [quorum-fences](quorum-fences.md) | Leases and fences, so that a replaced writer cannot save through an emptied place. |
| [losing-a-region](losing-a-region.md) | Tides sent ahead, an early fence, and a gatherer that needs no home. |
| [replacing-places](replacing-places.md) | Marks, and why a place that has forgotten is replaced by a move and not refilled. |
| [moves](moves.md) | Replacing a bucket of a quorum, and making mirrors a quorum, with no pause of any log. |

### Latency and the store's client

| Entry | Subject |
|---|---|
| [racing](racing.md) | Several PUTs and polls for each tide, upload windows, and signing with a kept key. |
| [write-path](write-path.md) | From a write to its tide: a budget that buys bursts of GETs, racing segments and shorter gaps. |
| [reading-tides](reading-tides.md) | From a stored tide to the last reader: the right margin, and bursts of requests. |
| [full-size-after-speed](full-size-after-speed.md) | The main job and three faults at full size, against `3a2dad47`, and where the time goes. |
| [first-reader](first-reader.md) | The stages of a write in each layout, a biased estimate of when to probe, and the time from a tick to its PUTs. |
| [large-fleet](large-fleet.md) | 90 replicas with few writers: rare misses set the p99, what each request buys, and a fast path for reads. |
| [few-writers](few-writers.md) | Writes at a few replicas, a gap that follows the rate, and rare probes of idle logs. |
| [express](express.md) | The sessions of S3 Express One Zone. |
| [unordered-listings](unordered-listings.md) | Stores that list in no order. |
| [short-gaps](short-gaps.md) | The usual push gap, and the tide gap. |
| [probe-estimator](probe-estimator.md) | One estimator for when to ask for a log's next slot. |
| [hedging](hedging.md) | Hedged requests, and their budget. **Partly superseded** by [probe-estimator](probe-estimator.md#hedges). |
| [connections](connections.md) | A connection pool that avoids handshakes and TCP slow start. |
| [replay](replay.md) | Catching up on many tides after a time without compaction. |

### Storage and caches

| Entry | Subject |
|---|---|
| [snapshot-format](snapshot-format.md) | SSTs for which a cold read is one round trip. |
| [tide-format](tide-format.md) | A columnar encoding that makes tides smaller and cheaper to apply. |
| [compaction-policy](compaction-policy.md) | When runs are merged, and the write amplification. |
| [large-rows](large-rows.md) | Storing and reading rows of any size. |
| [caching](caching.md) | What a replica caches, and why. |
| [scans](scans.md) | Scans that do not open every recent tide. |
| [any-traffic](any-traffic.md) | Fewer GETs and less decoding for scans, new rows and deleted rows, and a target that was missed. |
| [indexes](indexes.md) | Secondary indexes: when they are updated, and in which engine. |
| [live-queries](live-queries.md) | Exact sums, live queries, and watches that sleep. |
| [disk-quota](disk-quota.md) | Keeping a replica's files within `--disk`. |

### Overload

| Entry | Subject |
|---|---|
| [overload](overload.md) | The collapse at 300 replicas, and load shedding. **Partly superseded** by [shedding](shedding.md). |
| [throttling](throttling.md) | Backpressure when the store answers 503. **Partly superseded** by its own later sections, and [deadlines](deadlines.md). |
| [flow-control](flow-control.md) | A window for each log, so that no more is saved than the tides can show. |
| [million-rows](million-rows.md) | The walls on the way to a million row writes a second. |
| [one-budget](one-budget.md) | One signal of shortage, and one budget for every repeated request. |
| [waiting-readers](waiting-readers.md) | Which reads a quorum sends while its tides are late, and how they were cut. |
| [slow-stores](slow-stores.md) | Why a store that is slow for all caused takeovers, and how the fleet now notices it. |
| [shedding](shedding.md) | Bounded queues, and clients that hold calls back. |
| [pushback](pushback.md) | Slowing the clients that never back off. |
| [time-slices](time-slices.md) | Rounds of requests that are bounded by time, and cheap refusals of large writes. |
| [deadlines](deadlines.md) | One table of priorities for throttling, and the missed deadlines by cause. |
| [churn](churn.md) | Seals, strong reads and expiry while processes keep dying. |
| [fetch-limits](fetch-limits.md) | Admission control for cold reads. **Partly superseded** by [throttling](throttling.md). |
| [answer-memory](answer-memory.md) | One memory budget for answers, and watches that keep up or end. |
| [bounded-work](bounded-work.md) | Removing quadratic steps, and steps that block a replica. |

### The API, the clients and the operator's commands

| Entry | Subject |
|---|---|
| [fast-reads-and-writes](fast-reads-and-writes.md) | Kept JSON, known vectors, batched reads, one record of own writes, and the lock. Two rates missed their targets. |
| [http-server](http-server.md) | The cost of a request, disconnected clients, and HTTP/2. |
| [hostile-clients](hostile-clients.md) | Cross-origin requests, silent connections and forged tokens. |
| [bookmarks](bookmarks.md) | A bookmark or cursor names what it belongs to. |
| [stolen-credentials](stolen-credentials.md) | Why a replica's credentials can still add a mirror. |
| [access](access.md) | Tokens with limits, revoking them, and the audit log. |
| [load-balancer](load-balancer.md) | Draining, readiness for reads, and keeping a client on one replica. |
| [visible-metric](visible-metric.md) | How a replica learns how long writes took to show. |
| [clients](clients.md) | Two wrong answers from the client libraries, and their fixes. |
| [python-transport](python-transport.md) | The Python client's HTTP transport, under a server's load. |
| [proving-a-store](proving-a-store.md) | How `init` tests a store's conditional writes. |
| [check](check.md) | Predicting times and cost by a trial of the real engine, and how near that comes. |
| [busy-keys](busy-keys.md) | Stores that allow one write a second to a key. |
| [console](console.md) | What lag means when replicas report rarely, and how the console learns a bucket's size. |
| [import](import.md) | Loading 400 million unsorted rows, all or nothing. |
| [files](files.md) | CSV, gzip and DynamoDB's exports, and loading a live database once. |
| [history](history.md) | Snapshots, restores, and a watch that resumes from the bucket. |
| [export](export.md) | A consistent backup while compaction goes on. |
| [cuts](cuts.md) | Storing the gatherer's decisions, so that a lost tide is made again byte for byte. |
| [repair](repair.md) | What `repair` can restore, and what it refuses to guess. |
| [upgrade](upgrade.md) | Switching format features on in a rolling upgrade. |
| [data-folder](data-folder.md) | Marking and locking the folder that `--data` names. |

### Testing

| Entry | Subject |
|---|---|
| [simulator](simulator.md) | Deterministic simulation of the real engine, and what it found. |
| [simulating-losses](simulating-losses.md) | Adding lost objects, replaced buckets, wrong clocks and slow machines to it. |
| [thread-races](thread-races.md) | A race between threads, and testing with randomized schedules. |
| [torture](torture.md) | Fault injection on real processes, with a checked history. **Partly superseded** by [one-rig](one-rig.md). |
| [checkers](checkers.md) | One set of conflict rules for torture and the benchmark. |
| [unsteady-ci](unsteady-ci.md) | Tests that failed now and then, and their causes. |
| [test-time](test-time.md) | The order of the parts of CI, and the time of the first build. |
| [azurite](azurite.md) | Tests on a store that is too slow. |
| [one-rig](one-rig.md) | One rig for random faults on real processes, and the planted bugs that it catches. |

### The benchmark and the local store

| Entry | Subject |
|---|---|
| [benchmark](benchmark.md) | How visible time is measured, and answers are checked, at 300 replicas. |
| [spread-benchmark](spread-benchmark.md) | The benchmark on several machines. |
| [store-durability](store-durability.md) | How the local store makes a PUT durable before it answers. |
| [store-speed](store-speed.md) | Keeping the local store's CPU use and timing error small. |
| [cloud-profile](cloud-profile.md) | The local store's model of S3's latency and limits. |
| [three-buckets-in-tests](three-buckets-in-tests.md) | A bucket in each region in the local store, the simulator and the benchmark. |

### Measurements

| Entry | Subject |
|---|---|
| [scale](scale.md) | 1,000 logs, and 300,000 writes a second. |
| [thousand-replicas](thousand-replicas.md) | 1,000 replicas with a quorum, and the delay in the network. |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size: its phases beside the limit, what the machines do, and who is last. |
| [billions-of-rows](billions-of-rows.md) | Larger blocks, so that the index fits in a replica. |

### The code itself

| Entry | Subject |
|---|---|
| [redesign](redesign.md) | The present layout and vocabulary. |
| [replica-state](replica-state.md) | Private state, named steps, and who wakes whom. |
| [invariants](invariants.md) | What writers assert and readers check in headers and manifests. |

### What was not built

| Entry | Subject |
|---|---|
| [carriers](carriers.md) | One way to store a segment twice, for one voter and for three. |
| [one-protocol](one-protocol.md) | One bucket as a quorum of one: what it stores, what passes, why it was removed, and an earlier attempt. |
| [one-voter-commands](one-voter-commands.md) | Promotion, the upgrade, `verify` and `repair` of a database with one voter. |
| [values-by-reference](values-by-reference.md) | Leaving long values out of the tides. It needs a new kind of garbage collection. |

## Superseded decisions

These stay, because they show why a design was given up.

| Entry | Subject | Superseded by |
|---|---|---|
| [clock](clock.md) | The database's clock: first a vote, then two witnesses. | [no-clock](no-clock.md) |
| [gaps](gaps.md) | The first choice of those gaps, and what each costs. | [in-step](in-step.md), then [short-gaps](short-gaps.md) |
| [in-step](in-step.md) | Timing each push to arrive just before a tide. | [short-gaps](short-gaps.md) |
| [probing](probing.md) | The first rules for that, measured against blind polling. | [probe-estimator](probe-estimator.md) |

## Records

### Tests and reviews

| Entry | Subject |
|---|---|
| [early-tides-and-promotion](early-tides-and-promotion.md) | A model of tides in every bucket, and of moving the home. |
| [adaptive-rules](adaptive-rules.md) | A count of the feedback rules, and which were removed. |
| [planted-bugs](planted-bugs.md) | Known bugs put into the code, and which checks caught them. |
| [rare-failures](rare-failures.md) | The last random runs that failed, each with its cause. |
| [audit](audit.md) | Runs of the independent black-box checker. |
| [checking-format-3](checking-format-3.md) | The runs of the check of the promises before format 4. |
| [quorum-review](quorum-review.md) | A second reading of the quorum, 4,800 random runs, and its planted bugs. |
| [checking-quorum](checking-quorum.md) | Independent checks of the quorum, promotion, conditional writes and the history. |
| [checking-moves](checking-moves.md) | Independent checks of moves, a quorum's tools and rollbacks, and overload. |
| [checking-every-promise](checking-every-promise.md) | An independent check: every mix, with one bucket and with three. |
| [checks-of-bfa1fc27](checks-of-bfa1fc27.md) | Later independent checks of the core, the clients and the tools, and the number of timers. |
| [size](size.md) | Lines, timers and adaptive rules before and after, and what became of seven simplifications. |
| [checking-format-4](checking-format-4.md) | Independent checks of the new rules, the upgrade, mirrors, queries and access. |
| [checking-the-manual](checking-the-manual.md) | The manual's commands, run as a new user would. |
| [checks-of-format-5-rows](checks-of-format-5-rows.md) | An independent check of format 5's rules for rows, keys and files. |
| [checks-of-carriers-and-bounds](checks-of-carriers-and-bounds.md) | Independent tests of carriers, takeovers, bounds and strong deletes. |
| [checks-of-racing-segments](checks-of-racing-segments.md) | An independent test of busy logs under faults, damaged carriers and a quorum's upgrade. |
| [checks-of-format-5-quorum](checks-of-format-5-quorum.md) | An independent check of a quorum's marks, replacements, fences and upgrade. |
| [checking-format-5](checking-format-5.md) | An independent check of format 5: the mixes in every layout, ranks and queries, and the last release's clients. |
| [checks-of-ranks-and-queries](checks-of-ranks-and-queries.md) | An independent test of ranks, sums, live queries and checked deletes. |
| [checks-of-3a2dad47](checks-of-3a2dad47.md) | Independent tests of the first release of format 5, and of its fixes. |
| [reviews](reviews.md) | Defects found by reading the code. |
| [changed-tests](changed-tests.md) | Each fault test that was changed, and whether it is still as strict. |
| [reading-the-manual](reading-the-manual.md) | Where a newcomer was lost in the manual, and what was rewritten. |

### Measurements

| Entry | Subject |
|---|---|
| [full-size](full-size.md) | Every feature and fault at the full size: each run, and the failed ones too. |
| [past-runs](past-runs.md) | The benchmark's runs of earlier builds. |
| [baseline](baseline.md) | The first working commit, against later ones. |
| [traffic](traffic.md) | Hot rows, large writes, bursts and silence. |
| [workloads](workloads.md) | Four workloads from published studies. |
| [stalls](stalls.md) | The stalls and slow starts of the first half hour at full scale. |
| [sharing-cores](sharing-cores.md) | Much of the peak's latency came from how the benchmark shared its cores. A profile-guided build, and other allocators. |
| [serving-threads](serving-threads.md) | How a busy replica comes to use its cores, with no setting. |
| [replica-cpu](replica-cpu.md) | Where a replica's CPU time goes, and a target that was missed. |
| [thousand-replicas](thousand-replicas.md) | A quorum and 1,000 replicas, on many machines. |
| [three-sites](three-sites.md) | Separate machines, with the delay in the network. |
| [seaweedfs-cluster](seaweedfs-cluster.md) | A distributed store under Tidemark: its safety and capacity. |
| [slatedb](slatedb.md) | Tidemark and SlateDB on the same store. |
| [other-databases](other-databases.md) | The sources of the comparison with DynamoDB and PostgreSQL. |
| [overload-at-the-peak](overload-at-the-peak.md) | Faults and overload at the full peak, on one machine. |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of the bugs cost together, with 300 replicas. |

## Former words and paths

The entries use the present words. The commits that they cite use the former ones, and so may a name or a path that an entry quotes.

| Formerly | Now |
|---|---|
| follower; leap, start over | tide reader; resync |
| reign | term (of a gatherer), epoch (of a compactor) |
| ledger | header builder |
| pulse; beat; rhythm, cadence | send timing; tick; schedule |
| twin | hedged request |
| sign of life; patience | heartbeat; timeout |
| table (a sorted file) | SST |
| join (the object) | join request |
| copy (of a keyed write); copy (on a replica's disk) | attempt; local snapshot |
| guard (of an operation), fringe | causal context |
| bare; settled; trim | value-only; stable; drop stable metadata |
| slice; holdings; drafts | subcompaction; live files; pending files |
| aids; barrens; wade | indexes and filters; empty ranges; skip tombstones |
| bulk thread | background thread |
| frozen, asleep; woke | paused; resumed |
| storm | random run (in the simulator), fault round (in torture and the audit) |
| story; calm | scenario; liveness phase |

| Former path | Now |
|---|---|
| `crates/compactor/src/gather` | `crates/gatherer/src` |
| its `reign.rs`, `ledger.rs`, `rhythm.rs`, `pressure.rs` | `term`, `header_builder.rs`, `schedule.rs`, `backpressure.rs` |
| `crates/compactor/src/tree` | `crates/lsm/src` |
| `crates/bucket/src/store`, and its `http` | `crates/bucket/src/client`, and its `pool` |
| `crates/bucket/src/table` | `crates/bucket/src/sst` |
| `crates/bucket/src/log` | `crates/log/src` |
| `crates/replica/src/keep` | `crates/replica/src/snapshot` |
| `crates/replica/src/layers` | `crates/replica/src/state` and `cache` |
| `crates/replica/src/load`, `memory` | `crates/replica/src/admission` |
| `crates/store` | `crates/devstore` |
| `crates/sim`, `races`, `lab`, `acceptance`; `audit`, `fuzz` | The same names under `testing` |
| `tests/stories`, in the simulator and the lab | `tests/scenarios` |
| `comparisons`, and the examples that were measurements | `experiments` |
