# Gathering, against direct pull

## The problem

Each replica saves its writes as segments in its own log, about ten a second. Every other replica
has to learn of them, and the bucket cannot tell anyone that an object has arrived. The obvious
design is for each replica to read every log. With 300 replicas that is 300 × 299 × 10, or 900,000
GETs a second. The alternative puts one process and two more trips to the bucket in the path of
every change, so both were built and measured.

## The two designs

**Direct pull.** A replica finds the other logs by listing, and follows each of them itself. Nothing
stands between a writer and its readers, and there is nothing to take over.

**Gathering.** One process follows every log, and up to twenty times a second stores all that is new as
one sorted object, a tide. A replica follows only the tides. The code is in `crates/gatherer/src`,
and most of it is there to make that one process easy to lose:

- *It has no state beyond one header.* Each tide says how far every log has been read, who has been
  admitted and retired, and where the tidemark is. Whoever has read the last tide can write the next.
  Segments that a dead gatherer had read but not stored are simply read again.
- *Takeover is a seal.* Tides are a [sealed log](sealed-log.md). When a tide is 700 ms overdue, a
  standby compactor puts a seal naming its own term in the first free slot, checks against the
  manifest that the seal is true, and goes on. The store decides any race. The old gatherer finds out
  from its next PUT, and readers just follow the seal. A needless takeover is only a hiccup.
- *Replicas are the last resort.* If no compactor acts, a replica does the same after 3 s, plus its
  round trip so that near ones tend to win, plus up to 1.5 s at random. It steps down when a
  compactor asks. So the fleet converges with every compactor dead.
- *Saving never waits for it.* With no gatherer, writes are seen late, not lost.

## How they were compared

Direct pull is the crate `crates/direct` in commit `7380c88`, and was removed afterwards. It has real
processes, real segments (about 410 bytes, ten writes of the standard workload's shape), the
100 ms push gap that Tidemark then had, and the same `tidemark store` at standard latency. It was given the product's own
means: hedged requests, and a timed `Tail` for each log. It lists only to discover logs, every 3 s,
since a LIST costs twelve GETs and a second round trip.

It is transport only, which flatters it. A write counts as visible once its segment is decoded.
Gathering's side is the whole of Tidemark at `e71e45a` under `tidemark-lab bench`: HTTP, join requests,
compaction and sweeping of a million rows, and visibility found by asking each replica every 10 ms.

Each replica takes 100 writes a second and no reads. A run is 10 s of warm-up and 30 s measured. At
each size up to 60 the two designs alternated on one otherwise idle virtual machine with 8 cores
(AMD EPYC), on seeds 301 to 303. Different sizes ran on different machines of that kind, whose
speeds differ.

## The numbers

Visible is from when a write was due until the last replica has it, and is given for every run.
Requests, dollars and cores are medians. Cores are those of the store, replicas and compactors.

| Replicas | Design | Visible p99, ms | Visible p50 | Requests/s | $ per million writes | Cores |
|---|---|---|---|---|---|---|
| 3 | direct | 400, 400, 400 | 310 | 102 | 0.61 | 0.05 |
| | gathered | 463, 461, 475 | 395 | 210 | 1.10 | 0.14 |
| 30 | direct | 431, 430, 435 | 316 | 10,592 | 1.90 | 2.5 |
| | gathered | 553, 545, 553 | 422 | 1,392 | 0.69 | 0.9 |
| 45 | direct | 481, 441, 440 | 326 | 24,003 | 2.63 | 6.4 |
| | gathered | 553, 549, 541 | 426 | 2,049 | 0.69 | 1.8 |
| 50 | direct | 445, **collapsed**, 492 | 323 | 29,585 | 2.87 | 6.0 |
| | gathered | 549, 553, 549 | 424 | 2,268 | 0.68 | 1.4 |
| 60 | direct | **collapsed** three times | | | | 7.9 |
| | gathered | 553, 553, 549 | 426 | 2,706 | 0.68 | 2.4 |
| 100 | gathered | 561, 623, 618 | 432 | 4,462 | 0.69 | 3.3 |
| 150 | gathered | 586, 664, 721, 745 | 458 | 6,644 | 0.71 | 4.7 |

Saved times were the same in both, as they should be: p99 182, 252 and 402 ms from us-east, London
and Sydney, and within 10 ms of that in every run that did not collapse. No gathered run had a wrong
answer, or a lost, refused or unknown write. Four more runs at 100 and 150 never started, because
the harness chose a port that was in the machine's ephemeral range. That has been fixed.

The machine's load: with direct pull, the load average at the end of a run was at most 1 with 3
replicas, 4 to 7 with 30, 8 to 15 with 45 and 50, and 28 to 37 in a collapse. With gathering, the whole
machine, load generator included, kept 0.2 cores busy with 3 replicas, 1.1 with 30, 2.6 with 60, and
5.4 with 150, where the load average reached 27.

In a collapse practically no timed write reached every replica within 10 s of the load's end, and
the median save took 6 to 18 s. All the cores were busy, mostly in the kernel, and the machine had
run out of its 16,384 ephemeral ports: each request in flight holds a connection, and a reader that
falls behind asks for more at once. **That point belongs to the machine**, which the whole fleet
shared with the store. A real fleet would go further. The requests and dollars would be the same.

## Why gathering

Direct pull is faster wherever it runs, by 60 to 120 ms at p99, and it is cheaper for a fleet smaller
than about eight (interpolated). For three servers it would be the better transport.

But each further replica adds $0.048 to the price of every million writes. Carried on to 300 replicas,
that is about $15 per million, and over a million requests a second, of which each replica makes 3,500
and each log's prefix serves 3,500. Gathering stayed at $0.68 to $0.71 from 30 replicas to 150, and
each replica made about 45 requests a second throughout. A tenth of a second buys a cost that does
not depend on the size of the fleet.

Tides also do a second job. They put all writes in one order, so a write's causal past is one number
instead of an entry for each replica, and the tidemark is worked out in one place. That is why small
fleets do not get direct pull as an option: it would be a second data model, not only a second
transport.

## Wrong guesses

- *That direct pull would be no faster.* At first it was slower: p99 592 and 598 ms at 30 replicas,
  with the probes timed exactly as they are for tides, and 682 ms with the gatherer's creeping probes.
  A write has to arrive along 29 paths, and one early probe from Sydney costs a round trip. Probing
  10 ms later gave 429 ms, and 25 ms later 442. The table uses 20 ms. Stopping at the first result
  would have shown gathering winning on latency too, which is false.
- *That the collapse was only a stampede at the start*, when every tail is learning its log's timing.
  The logs were made to begin at different times in the warm-up, and 60 replicas collapsed as before.

## To repeat it

```sh
git checkout 7380c88
cargo build --release -p tidemark -p tidemark-lab -p tidemark-direct
n=30
for seed in 301 302 303; do
    target/release/tidemark-direct --replicas $n --seed $seed
    target/release/tidemark-lab bench --replicas $n --rate $((n * 100)) --reads 0 --rows 1000000 \
        --hold hot --warm-up 10s --seconds 30 --seed $seed --json gathered-$n-$seed.json
done
```
