# The present layout and vocabulary

## The problem

The design had held, but the code was hard to enter. It had a private vocabulary beside the field's, and many comments were riddles.
What ships and what tests it lay side by side. The replica's state was open to every module, the engine had 12 assertions, and the
protocol was spread over module comments and this journal.

## What was done, and how it was checked

Behaviour was meant to stay. The main evidence is the simulator's trace of every request, for 20 seeds of each of its 7 kinds: 1.7 million lines.
Traces were compared with their words removed, so every time, key, size and checksum had to be equal.

| Step | Traces |
|---|---|
| The layout, with `lsm` and `gatherer` as crates | Equal |
| Names and comments, crate by crate | Equal |
| [`seal.rs`](../crates/log/src/seal.rs), [`timing.rs`](../crates/bucket/src/timing.rs), the [invariants](invariants.md), assertions and spans | Equal |
| [An owner for the replica's state](replica-state.md) | Five kinds differ. In the two that were opened, a request first moved by a few milliseconds, as it would if wake-ups were reordered. |
| Jitter in the retries | Different, by design |

The crate `api` and the feature `dev` were checked by the API's tests, and by comparing the OpenAPI document.
The lab's [one set of conflict rules](checkers.md) has its own entry.

For the steps whose traces differ, the evidence is [189,000 random runs](rare-failures.md#after-the-redesign), of which three failed, all 142
[planted bugs](planted-bugs.md#the-latest-run), the thread races with 1,000 seeds each, [an audit](audit.md#after-the-redesign), and
[a benchmark](#the-peak-before-and-after) that shows the same speed and CPU.

**Renaming by the compiler.** Words such as `Key`, `Table` and `Header` have other meanings in the same files, so a search and replace was not safe. Each
definition was marked `#[deprecated]`, and the 5,000 warnings gave the exact places to edit.

## What went wrong

- **A search and replace made `Shared::wake` call itself.** A replica then hung at its first resync. The replica's own tests passed, and a review of the diff missed
  it. The simulator's scenarios hang on it, but had not been run before the merge. It was on `main` for nine minutes.
- **A seed did not always replay exactly,** also before the redesign. Two deletes of the sweeper waited on one `watch` channel inside one task, and Tokio wakes such
  waiters in a random order. The comparison of traces found it, in 4 lines of 330,000. The deletes now wait in turn, and the comparisons above ignored their order.
- **A new assertion could stop every gatherer.** A segment with a valid checksum and a floor in the future lifted the tidemark above its tide. No program writes one, but
  it is now corrupt, which stops only its own log.
- **One planted bug escaped,** `miss_behind_seal`, because the new [check of a reader's age](rare-failures.md#the-age-of-a-read) covers it. Its recipe now switches that check off too.
- **The first draft of [the protocol](../docs/protocol.md) disagreed with the code in five rules, and lacked seven.** A reader who had never seen the project found them
  by following a write, a read and a takeover. That reader could explain why each is safe.

## What is left

- **The code grew.** Without tests, what ships went from 40,800 lines to 43,200, and the engine from 27,400 to 29,400. Some of that is longer comments and longer names.
  The engine has 50 assertions.
- That reader found `tide_reader.rs`, `holes.rs` and the standby's timeouts hard at first sight, because the handling of lost objects is mixed into the normal path.
- *Heartbeat*, *admit* and *stall* still have more than one meaning each.
- Two functions of the replica may still decompress a block under its lock. [The reason](replica-state.md).
- The tests of the LSM tree are still in `compactor`, whose fault injection they share.
- The journal's entries got the new words, but were not rewritten sentence by sentence.

## The peak, before and after

The machine and the columns are those of [the performance page](past-runs.md#earlier-runs).

**At the peak, speed has stayed the same.** These runs are of `scripts/scenarios peak --latency cloud --seconds 40`, with 300 replicas and 400 million rows.

| Commit | Visible p50 / p99 | Saved p99 | Warm read p99 | Failed | Cores | MiB | $ | Waited, s |
|---|---|---|--:|---|--:|--:|--:|--:|
| `40a9124` | 549 / **799** | 246 / 319 / 426 | 53 | none | 0.064 | 150 | 0.91 | 33 |
| `8d4b7e9` | 573 / **782** | 246 / 322 / 424 | 51 | none | 0.063 | 151 | 0.90 | 58 |
| `40a9124` | 586 / **823** | 260 / 330 / 442 | 64 | none | 0.062 | 149 | 0.90 | 48 |
| `8d4b7e9` | 532 / **664** | 220 / 295 / 389 | 21 | none | 0.064 | 150 | 0.92 | 4 |
| `40a9124` | 532 / **692** | 224 / 297 / 397 | 27 | none | 0.064 | 150 | 0.92 | 23 |
| `8d4b7e9` | 522 / **643** | 216 / 291 / 387 | 15 | none | 0.063 | 151 | 0.92 | 3 |

Every run misses the target of 600. The later commit's median is lower, 664 against 799, but that shows no gain: only its runs had a
quiet host. On a quiet host, `40a9124` also gave 664, in an earlier run below. A few fixes to resyncs and takeovers came after `8d4b7e9`, and
have not been measured at the peak.
