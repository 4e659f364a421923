# What the fixes since format 3 cost

This compares `2e354f3`, the first commit of format 3, with `7464f69`, which has nearly all [the fixes](bugs/README.md). Both were built without link-time
optimisation, and ran in turn on one 32-core machine. The runs have few rows and a short warm-up, and kept about 28 cores busy, so they cannot be compared
with those in [the performance page](../docs/performance.md). No run had a wrong answer or lost a write.

## The peak

`ROWS=4000000 scripts/scenarios peak --latency cloud --warm-up 25s --seconds 35 --allow-failures`. Times are in ms. No write failed.

| Commit | Visible p50 / p99 | Saved p99: us-east / London / Sydney | Failed reads, of 2.1 million | $ a million | A replica's cores | Its MiB | Its download a second |
|---|---|---|--:|--:|--:|--:|--:|
| Before | 905 / 1,614 | 518 / 676 / 717 | 2,053 | 0.803 | 0.068 | 101 | 877 KiB |
| After | 868 / 1,647 | 477 / 578 / 713 | 765 | 0.852 | 0.069 | 112 | 1.1 MiB |
| Before | 795 / 1,327 | 453 / 549 / 639 | 246 | 0.807 | 0.067 | 101 | 875 KiB |
| After | 1,147 / 2,327 | 659 / 795 / 897 | 4,841 | 0.717 | 0.066 | 110 | 1.0 MiB |
| Before | 803 / 1,384 | 428 / 487 / 631 | 112 | 0.860 | 0.065 | 102 | 885 KiB |
| After | 827 / 1,286 | 457 / 545 / 655 | 1,216 | 0.905 | 0.068 | 112 | 1.1 MiB |

A replica takes about a tenth more memory, and downloads 20 to 30% more. The medians of visible p99 (1,384 and 1,647) and of failed reads (246 and 1,216)
are worse, but the ranges overlap, so three runs neither show nor rule out a slowdown.

## Faults on a store with the limits of a new S3 bucket

`ROWS=100000 scripts/scenarios partition --rate 600 --reads 0 --warm-up 20s --seconds 70`, one run each, after the fixes. Every saved write showed on every replica.

| Fault | Slowest save | Slowest to show | Notes |
|---|--:|--:|---|
| `cut:bucket@5s+20s` | 24.4 s | 2.7 s | At `cd17eb4` the fleet never recovered. |
| The same, and `wipe:replica:0-99@5s+20s` | 32.4 s | 3.0 s | The wiped replicas were ready 7.4 s after the outage. The slowest write was saved at least 12.4 s after it, which **misses the 10 s**. |
| Both compactors killed for 40 s | 6.3 s | 6.7 s | It was 18.7 s at `cd17eb4`. |

In the first two rows, the time to show leaves out the writes that were due in the outage and the 10 s after it.

## The fixes for lost objects, and for catching up

This compares `8234eb5` with `ee3f044`, with the same command as [the peak](#the-peak) above. No write failed or was lost.

| Commit | Visible p50 / p99 | Saved p99: us-east / London / Sydney | Failed reads | Wrong answers | $ a million | A replica's MiB |
|---|---|---|--:|--:|--:|--:|
| Before | 975 / 1,950 | 569 / 631 / 786 | 3,428 | 0 | 0.846 | 112 |
| After | 1,020 / 2,671 | 514 / 643 / 766 | 1,900 | 0 | 0.755 | 112 |
| Before | 705 / 1,229 | 375 / 436 / 557 | 556 | 0 | 0.921 | 112 |
| After | 926 / 1,507 | 500 / 561 / 676 | 2,131 | 0 | 0.845 | 112 |
| Before | 987 / 1,630 | 532 / 606 / 745 | 1,025 | **8** | 0.793 | 111 |
| After | 991 / 1,810 | 524 / 598 / 713 | 642 | 0 | 0.812 | 112 |

Visible p99 is worse in each pair, as a tide's extra PUT would make it, but the ranges overlap. The snapshot takes twice the bytes, which these dollars hardly show.

The text of the eight wrong answers was not kept. They were probably [a mistake of the checker](bugs/benchmark_checker_blames_waiting_write.md).

## Overlap, and the fixes that came with it

This compares `05b88af` with `89e2a15`, with the same command as [the peak](#the-peak) above. The machine had no spare core: 28 to 31 were busy. No write was lost.

| Commit | Visible p50 / p99 | Saved p99: us-east / London / Sydney | Refused attempts | Failed reads | PUTs a second | $ a million |
|---|---|---|--:|--:|--:|--:|
| Before | 1,098 / 3,162 | 635 / 758 / 897 | 122 | 7,540 | 2,303 | 0.819 |
| After | 963 / 2,179 | 688 / 774 / 909 | 0 | 4,474 | 3,601 | 1.047 |
| Before | 963 / 1,540 | 473 / 586 / 664 | 0 | 5,907 | 2,456 | 0.848 |
| After | 4,915 / **13,500** | 6,291 / 6,849 / 10,682 | **317,566** | 370,448 | 1,937 | 0.785 |
| Before | 1,196 / 2,056 | 573 / 721 / 811 | 0 | 6,683 | 1,835 | 0.689 |
| After | 2,343 / 5,898 | 1,548 / 1,876 / 3,097 | **224,017** | 290,286 | 2,608 | 0.830 |

Two runs of the later commit were overloaded from the warm-up on. [Late pushes doubled the PUTs](bugs/late_pushes_double_the_puts.md), which was fixed afterwards.
In six shorter runs, all three of that commit collapsed, and none of three in which no carrier was ever sent at once.
With the fix, at `e79119d`, three such runs refused no write. Their visible p99 was 1,753 to 2,212 ms, and 574 to 3,299 reads failed.

The last run of the earlier commit reported one wrong answer: a much-written row had a member that the checker took to be removed.
That commit has the old checker, and [its mistake](bugs/benchmark_checker_blames_waiting_write.md) would look like this.

With `REPLICAS=200`, three of the six runs were no result, because the host kept the machine waiting and the load generator fell behind. One of those, of the later commit, was overloaded in the same way. The others:

| Commit | Visible p50 / p99 | Saved p99: us-east / London / Sydney | Failed requests | PUTs a second | $ a million | A replica's MiB |
|---|---|---|--:|--:|--:|--:|
| Before | 573 / 680 | 214 / 289 / 383 | 0 | 2,111 | 0.978 | 95 |
| After | 578 / 692 | 328 / 401 / 463 | 0 | 2,115 | 0.982 | 96 |
| After | 594 / 1,004 | 340 / 414 / 483 | 0 | 2,152 | 0.992 | 96 |

So with CPU to spare, a busy fleet saves 80 to 125 ms later, and costs the same.

## The fixes for ages, rollbacks and the connection pool

This compares `19d1b6f` with `7176476`, with the same command as [the peak](#the-peak). No write was refused or lost, and no answer was wrong.

| Commit | Visible p50 / p99 | Saved p99: us-east / London / Sydney | Failed reads | GETs a second | $ a million |
|---|---|---|--:|--:|--:|
| Before | 954 / 1,581 | 594 / 700 / 791 | 5,906 | 19,361 | 0.903 |
| After | 938 / 1,540 | 684 / 770 / 885 | 1,762 | 19,764 | 0.878 |
| Before | 1,008 / 1,614 | 729 / 827 / 934 | 1,059 | 17,683 | 0.806 |
| After | 942 / 1,638 | 696 / 786 / 905 | 773 | 19,606 | 0.864 |
| Before | 1,008 / 1,810 | 696 / 836 / 897 | 4,658 | 18,306 | 0.844 |
| After | 872 / 1,499 | 561 / 676 / 745 | 530 | 20,294 | 0.925 |

There are 2 to 11% more GETs in each pair. The other ranges overlap.

## At full size, with faults

This compares `cd17eb4`, from before all the fixes, with `19d1b6f`. The command is `scripts/scenarios peak --latency cloud --faults --warm-up 30s --seconds 60 --allow-failures`,
with 400 million rows. A tenth of the replicas fail, and two gatherers. No write was lost, and no answer was wrong.

| Commit | Visible p50 / p99 / worst | Saved p99: us-east / London / Sydney | Refused attempts | Failed reads | $ a million |
|---|---|---|--:|--:|--:|
| Before | 1,581 / 6,849 / 8,304 | 770 / 913 / 1,507 | 2,437 | 406 | 0.700 |
| After | 1,163 / 4,882 / 5,753 | 872 / 967 / 1,106 | 0 | 4,969 | 0.815 |
| Before | 1,475 / 6,980 / 8,785 | 762 / 938 / 1,679 | 4,636 | 3,038 | 0.712 |
| After | 1,004 / 4,227 / 5,209 | 737 / 827 / 934 | 52 | 1,967 | 0.918 |
| Before | 1,012 / 5,407 / 6,369 | 586 / 717 / 995 | 918 | 155 | 0.816 |
| After | 791 / 2,720 / 3,529 | 477 / 578 / 664 | 0 | 448 | 0.948 |

Writes show sooner after a fault, and cost 16 to 29% more. In each run of the later commit the slowest save took 11 to 12.3 s. That figure includes writes that were sent to the failed replicas, and the earlier commit does not report it.

## All the fixes, at full size

This compares `cd17eb4` with `75377e4`. The command is `scripts/scenarios peak --latency cloud --warm-up 30s --seconds 30 --allow-failures`, with 400 million rows.
Both kept 27 to 29 of the 32 cores busy. No write was refused or lost, and no answer was wrong. The few fixes after that commit were not measured.

| Commit | Visible p50 / p99 | Saved p99: us-east / London / Sydney | Failed reads | $ a million | A replica's MiB | Its download a second | Slowest start |
|---|---|---|--:|--:|--:|--:|--:|
| Before | 705 / 1,384 | 362 / 414 / 569 | 0 | 0.880 | 145 | 0.88 MiB | 3.4 s |
| After | 1,024 / 1,802 | 766 / 848 / 979 | 3,242 | 0.838 | 154 | 1.1 MiB | 3.0 s |
| Before | 700 / 1,147 | 385 / 457 / 565 | 0 | 0.878 | 143 | 0.88 MiB | 3.3 s |
| After | 1,130 / 1,876 | 827 / 893 / 979 | 8,818 | 0.787 | 154 | 1.1 MiB | 3.4 s |
| Before | 770 / 1,155 | 397 / 469 / 590 | 0 | 0.865 | 144 | 0.88 MiB | 2.8 s |
| After | 1,122 / 1,982 | 831 / 913 / 975 | 3,333 | 0.742 | 153 | 1.1 MiB | 3.0 s |

On a machine this full, the fixes add about 0.7 s to the visible p99 and 0.4 s to the saved p99, and thousands of reads fail where none did. The dollars fall because
replicas that are short of CPU send fewer PUTs. [With CPU to spare](#overlap-and-the-fixes-that-came-with-it), the cost was much lower.

## The last fixes, at full size

This compares `cd17eb4` with `5ab5c7f`, in turn. The command is that of [the section above](#all-the-fixes-at-full-size), with `--reuse DIR`, so each commit imported its rows once.
Both kept 28 to 30 of the 32 cores busy. No write was refused or lost, and no checked answer was wrong. The few fixes after that commit were not measured.

| Commit | Visible p50 / p99 / worst | Saved p99: us-east / London / Sydney | Refused reads | $ a million | A replica's MiB | Its download a second | Slowest start |
|---|---|---|--:|--:|--:|--:|--:|
| Before | 721 / 1,130 / 1,705 | 356 / 420 / 565 | 0 | 0.885 | 145 | 0.89 MiB | 2.9 s |
| After | 799 / 1,524 / 2,051 | 500 / 598 / 696 | 2,268 | 0.954 | 158 | 1.1 MiB | 2.8 s |
| Before | 705 / 1,020 / 1,505 | 334 / 412 / 537 | 0 | 0.883 | 145 | 0.89 MiB | 2.7 s |
| After | 844 / 1,401 / 2,018 | 659 / 733 / 848 | 3,405 | 0.887 | 156 | 1.1 MiB | 2.9 s |
| Before | 659 / 979 / 1,310 | 307 / 385 / 502 | 0 | 0.893 | 145 | 0.89 MiB | 2.7 s |
| After | 934 / 1,712 / 2,241 | 688 / 782 / 885 | 3,156 | 0.798 | 156 | 1.1 MiB | 2.8 s |

By the medians, the fixes add 0.5 s to the visible p99 and 0.3 s to the saved p99. The dollars and the time to start are about the same. Every failed read was refused
as `overloaded`, and the counts include the warm-up. Both commits were faster than in the section above, so the two series do not show that the last fixes gained anything.

## The last fixes, with faults

The command is `scripts/scenarios peak --latency cloud --warm-up 30s --allow-failures --reuse DIR`, with 300 replicas and 400 million rows, and these flags:

- Pause: `--seconds 630 --read-back-one-in 200 --fault pause:replica:2@5s+10m`.
- Mixed: `--seconds 60 --faults`. A tenth of the replicas fail for 12 s. Then one gatherer is killed, and the next is paused.
- Cut: `--seconds 100 --fault cut:region:sydney@10s+55s`.

Each row is one run. No saved write was lost, and no checked answer was wrong. In the runs of `ff829d6`, the host withheld 2 to 6% of the CPU.

| Run | Commit | Visible p50 / p99 / worst | Saved p99: us-east / London / Sydney | $ a million | Slowest start | Ready / current after the fault |
|---|---|---|---|--:|--:|--:|
| Pause | `ff829d6` | 897 / 1,737 / 3,459 | 717 / 807 / 913 | 0.825 | 2.8 s | 5.5 / 5.5 s |
| Mixed | `ff829d6` | 1,540 / 5,636 / 8,076 | 1,253 / 1,294 / 1,524 | 0.731 | 2.8 s | 9.6 / 9.8 s |
| Cut | `ff829d6` | 18,612 / 40,894 / **46,941** | 29,491 / 29,622 / 33,161 | 0.725 | 3.0 s | **21.5 / 44.2 s** |
| Cut | `5ab5c7f` | 11,010 / 31,982 / **36,503** | 22,282 / 22,413 / 20,447 | 0.679 | 2.8 s | **11.2 / 33.9 s** |
| Cut | `cd17eb4` | 3,228 / 53,740 / **60,035** | 22,020 / 22,675 / 42,729 | 0.731 | 2.8 s | **62.1 / 62.0 s** |

The next table counts failures on healthy replicas only. Its last three columns cover all replicas. The load generator gives up a write that is not saved in 60 s.

| Run | Commit | Refused attempts to write | Attempts of unknown outcome | Failed reads | Writes given up | Slowest save | Generator's lag, p99 |
|---|---|--:|--:|--:|--:|--:|--:|
| Pause | `ff829d6` | 0 | 0 | 71,098 | 0 | 11.0 s | 0.01 s |
| Mixed | `ff829d6` | 1,288 | 0 | 16,715 | 0 | 14.2 s | 0.09 s |
| Cut | `ff829d6` | 377,986 | 13,853 | 595,052 | 87,200 | 69.4 s | 27.8 s |
| Cut | `5ab5c7f` | 198,887 | 4,601 | 302,195 | 67,305 | 69.6 s | 20.4 s |
| Cut | `cd17eb4` | 1,407,369 | 100,257 | 507,733 | 355,378 | not reported | 20.3 s |

**The pause** did not slow the other replicas: their times are close to those without a fault. They failed 0.2% of reads, nearly all as `overloaded`.

**The mixed run** is worse than [the three of `19d1b6f`](#at-full-size-with-faults) in its times, refusals and failed reads. One run cannot tell whether the code or the host is the cause.

**The cut overloads the machine, and misses the 10 s.** In none of the three runs was the fleet back to normal when the load ended, 35 s after the cut. The replicas were identical
1.4 to 5.4 s after the last write. The generator made 10 to 19 million resends and fell behind, so the benchmark marks all three as no result, and the times include that lag.
The later commits catch up sooner than `cd17eb4` and give up fewer writes, but their median write shows later. They are worse than [the earlier runs](overload-at-the-peak.md), which had a hundredth of the rows.

## Format 4 and mirrors, at full size

This compares the release `a3231f5` with `e1e4ea6`, in turn, in release builds on 32 virtual AMD EPYC cores. The fixes after that commit were not measured. One of them changes when a read leaves its mirror.
The flags are those of `scripts/scenarios peak --latency cloud --warm-up 30s --seconds 30 --allow-failures --reuse DIR --binary PROGRAM --places N`: 300 replicas, 400 million rows, and keyed writes.
Both commits ran under the later one's benchmark and store, so that the prices are equal. A GB out of Sydney now costs $0.098, so these dollars cannot be compared with those above.

Every run is listed, in order. Each carried the full load, and refused no write. Every failed read was refused as `overloaded`, and the counts include the warm-up. About 482,000 answers were checked in each.

| Run | Visible p50 / p99 / worst | Saved p99: us-east / London / Sydney | Refused reads | Wrong / lost, by the later checker | $ a million | PUTs a second |
|---|---|---|--:|---|--:|--:|
| Before | 918 / 2,089 / 2,697 | 688 / 758 / 852 | 822 | **59 / 1** | 0.896 | 2,569 |
| After | 811 / 1,335 / 1,820 | 514 / 590 / 725 | 500 | 0 / 0 | 0.962 | 2,810 |
| Before | 709 / 1,065 / 1,478 | 416 / 514 / 578 | 0 | **5** / 0 | 0.972 | 2,909 |
| After | 705 / 1,147 / 1,531 | 461 / 522 / 643 | 293 | 0 / 0 | 0.983 | 2,928 |
| Before | 836 / 1,294 / 1,831 | 627 / 700 / 815 | 722 | **5 / 1** | 0.909 | 2,637 |
| After | 950 / 1,393 / 1,959 | 655 / 717 / 786 | 1,308 | 0 / 0 | 0.951 | 2,745 |
| After, three buckets | 963 / 1,499 / 2,015 | 659 / 741 / 823 | 1,055 | 0 / 0 | 0.885 | 2,601 |

| Run | A replica's cores | Its MiB | Its download, MB/s | Between regions, MB/s | Warm read p99 | Cold read p99: us-east / London / Sydney | Sydney's p50 | Busy cores | Waited for the host, s |
|---|--:|--:|--:|--:|--:|---|--:|--:|--:|
| Before | 0.068 | 156 | 1.15 | 309 | 279 | 518 / 465 / 1,221 | 255 | 27.9 | 26, with the import |
| After | 0.074 | 159 | 1.19 | 333 | 162 | 246 / 330 / 598 | 252 | 29.9 | 3, with the import |
| Before | 0.069 | 154 | 1.15 | 323 | 93 | 162 / 260 / 401 | 246 | 28.4 | 1 |
| After | 0.068 | 158 | 1.18 | 333 | 114 | 211 / 268 / 477 | 243 | 27.5 | 0 |
| Before | 0.067 | 154 | 1.15 | 311 | 162 | 268 / 305 / 522 | 247 | 27.5 | 0 |
| After | 0.069 | 159 | 1.18 | 330 | 285 | 498 / 506 / 807 | 257 | 27.7 | 2, with the next |
| After, three buckets | 0.068 | 158 | 1.18 | 285 | 272 | 602 / 514 / 856 | 61 | 28.1 | |

**With one bucket, the runs show no change in speed.** The medians of visible p99 are 1,294 and 1,335, and the ranges overlap. In each pair the later commit takes 2 to 4% more memory,
downloads 2 to 4% more, sends 3 to 8% more between regions, and costs 1 to 7% more. The imports took 154 and 143 s, and both stored 14.91 GiB.

**The later checker fails all three runs of the release.** Only the start of each run's first example was kept: twice "has a value that cannot win", and once "is 3, though no increment counts".
The likely cause is a changed rule. The checker now holds that a write has never seen another in its own segment, which format 3 allowed, and that is the only change to its logic.
The release was not run under its own checker here, so this is not confirmed, and the counts are no evidence that it loses writes. Using one benchmark for both commits was a mistake in this respect.

**Three buckets met none of their targets,** in the one run for which there was disk space.

| | Target | One bucket | Three |
|---|---|---|---|
| Cold read in Sydney, p99 | 100 | 477 to 807 | 856 |
| Visible p99 | No worse | 1,147 to 1,393 | 1,499 |
| MB a second between regions | A tenth | 330 to 333 | 285 |
| Dollars for a million writes | 0.80 | 0.951 to 0.983 | 0.885 |

Sydney's median fell to a quarter, so most of its reads are local. The tail is probably the wait for a core: us-east, beside the home, had a p99 of 602, and warm reads had 272.
Reads that fell back to the home were not counted, and may add to it. The visible p99 is 106 ms above that of the run just before it, which is less than the runs with one bucket differ.
Tides still come from the home to each of 200 far replicas, so most of the bytes remain.

`places set` filled both mirrors in 34 s, timed to the second from the benchmark's output. It ran before any compactor or replica, so the command did the copying. Adding mirrors under load was not measured at this size.

## Twins, the check of places, and the other fixes up to `34cb3399`

Three alternating runs of `9cd28e54` and `34cb3399`, without LTO, on one machine with 32 cores:
`tidemark-lab bench --replicas 60 --rows 2000000 --rate 6000 --reads 12000 --warm-up 8s --seconds 20 --hold hot --latency cloud`, and the same with `--quorum`.
That is a fifth of the peak, with no faults. No request failed, and no answer was wrong. The host was busy during three of the six pairs.

| | One bucket, before | After | A quorum, before | After |
|---|---|---|---|---|
| Visible p99, in ms | 643, 659, 680 | 651, 664, 655 | 569, 569, 565 | 561, 573, 561 |
| Saved p50 in US-East, in ms | 242, 242, 244 | 242, 245, 241 | 201, 203, 203 | 210, 214, 211 |
| PUTs a second | 732, 732, 730 | 732, 730, 732 | 1,404, 1,400, 1,398 | 2,807, 2,802, 2,805 |
| Dollars for a million writes | 1.08, 1.08, 1.08 | 1.07, 1.08, 1.08 | 1.72, 1.69, 1.72 | 2.90, 2.88, 2.85 |

One bucket is unchanged. A quorum costs 68% more, and saves about 9 ms later. The full peak and the failover were not measured.

## The fixes up to `23ec420c`

The same command with one bucket, against `9cd28e54`, in three alternating runs. No request failed, and no answer was wrong.

| | Before | After |
|---|---|---|
| Visible p99, in ms | 647, 659, 647 | 643, 659, 659 |
| Visible p99.9, in ms | 684, 692, 684 | 778, 700, 700 |
| A replica's memory, in MiB | 63, 62, 62 | 65, 65, 65 |
| Dollars for a million writes | 1.08, 1.08, 1.08 | 1.08, 1.08, 1.08 |

The benchmark uses no tokens, so it does not show the copies of receipts: a keyed write with a token now stores two to four. The quorum and the full peak were not measured again.

## The fixes up to `e38dd6f2`

The same command with `--seconds 12`, against `eddaba0b`, in three alternating runs. That is a fifth of the peak, with no faults.

| | One bucket, before | After | A quorum, before | After |
|---|---|---|---|---|
| Visible p99, in ms | 672, 676, 659 | 668, 659, 676 | 573, 618, 573 | 602, 594, 594 |
| Saved p99 in Sydney, in ms | 463, 459, 461 | 643, 643, 647 | | |
| Saved p99 in London, in ms | 401, 397, 401 | 463, 461, 465 | | |
| GETs a second | | | about 7,650 | about 11,420 |
| Dollars for a million writes | 1.11 | 1.10 | 2.90, 2.88, 2.96 | 3.18 |

With one bucket, US-East saves as before. The far regions probably wait for [the recheck beside each PUT](bugs/writes_are_saved_after_a_rollback.md), which was not measured by itself.
A quorum's further GETs are those of [the twins](quorum-twins.md).

## The fixes up to `bfa1fc27`

The same command, against `e38dd6f2`, in three alternating runs.

| | One bucket, before | After | A quorum, before | After |
|---|---|---|---|---|
| Visible p99, in ms | 672, 672, 664 | 672, 651, 668 | 598, 590, 635 | 582, 582, 610 |
| Saved p99: us-east / London / Sydney | 328 / 463 / 639 | Unchanged | 295 / 297 / 393 | Unchanged |
| Dollars for a million writes | 1.10 | 1.12 | 3.16, 3.16, 3.15 | 3.14, 3.19, 3.17 |

The next runs compare it with the release `9cd28e54`, with 300 replicas and no LTO:
`ROWS=20000000 scripts/place-on-cores 9 23 scripts/scenarios peak --latency cloud --warm-up 25s --seconds 20 --allow-failures --read-back-one-in 200`.
**All six were marked "not a result",** with 30.5 to 31.8 cores busy. None had a wrong answer or lost a write.

| Commit | Visible p99 | Refused attempts | Failed reads | Takeovers | Waited for the host, s |
|---|--:|--:|--:|--:|--:|
| Before | 2,294 | 0 | 0 | 0 | 66 |
| After | 24,904 | 582,935 | 1,949,583 | 0 | 160 |
| Before | 41,419 | 1,008,783 | 1,750,125 | 7 | 136 |
| After | 1,090 | 0 | 0 | 0 | 2 |
| Before | 1,352 | 0 | 0 | 0 | 4 |
| After | 10,682 | 115,993 | 362,114 | 0 | 45 |

Both commits collapsed on a busy host. These are the two quiet runs:

| Commit | Visible p50 | Saved p99: us-east / London / Sydney | $ a million | A replica's MiB | Its cores |
|---|--:|---|--:|--:|--:|
| Before | 754 | 618 / 684 / 770 | 1.04 | 124 | 0.074 |
| After | 807 | 528 / 639 / 836 | 1.02 | 128 | 0.074 |

## All the fixes since `9cd28e54`, at the peak's load

This compares that release with `13c529d1`, in turn, on 32 virtual AMD EPYC cores. Each was built with 16 codegen units and no LTO, and ran under its own benchmark and store.
Every run is listed, in order. Times are in ms. *Failed* is refused writes / writes of unknown outcome / reads. No run lost a write, or had a wrong answer among about 336,000.

```sh
scripts/place-on-cores 10 22 target/release/tidemark-lab bench --latency cloud --replicas 150 --rows 20000000 \
    --rate 30000 --reads 60000 --warm-up 20s --seconds 20 --hold hot --memory 256MiB --disk 64MiB \
    --read-back-one-in 200 --allow-failures
```

### One bucket

| Commit | Visible p50 / p99 / worst | Saved p99: us-east / London / Sydney | Warm read p99 | $ a million | PUTs / GETs a second | A replica's cores | Its MiB | Waited for the host, s |
|---|---|---|--:|--:|---|--:|--:|--:|
| Before | 522 / 631 / 773 | 332 / 406 / 465 | 19.5 | 0.602 | 1,759 / 14,488 | 0.130 | 122 | 9 |
| After | 516 / 627 / 754 | 332 / 465 / 647 | 11.5 | 0.610 | 1,766 / 14,578 | 0.129 | 127 | 13 |
| Before | 510 / 614 / 755 | 328 / 401 / 461 | 7.1 | 0.605 | 1,765 / 14,540 | 0.126 | 121 | 2 |
| After | 506 / 618 / 816 | 330 / 463 / 643 | 7.4 | 0.611 | 1,761 / 14,601 | 0.130 | 126 | 1 |
| Before | 516 / 623 / 883 | 330 / 401 / 461 | 7.6 | 0.605 | 1,766 / 14,549 | 0.127 | 122 | 3 |
| After | 516 / 623 / 875 | 330 / 467 / 647 | 10.1 | 0.610 | 1,763 / 14,581 | 0.130 | 126 | 6 |

Nothing failed, and writes show as soon as before. **At the p99, London saves about 60 ms later, and Sydney 180 ms.** That came with [the fixes up to `e38dd6f2`](#the-fixes-up-to-e38dd6f2).
Writes cost 1% more, and a replica takes 4% more memory.

### A quorum

With `--quorum`, **all six runs were marked "not a result",** because the load was late.

| Commit | Visible p50 / p99 / worst | The load added at most | Saved p99: us-east / London / Sydney | Failed | $ a million | PUTs / GETs a second | Between regions, MB/s | A replica's MiB | Waited for the host, s |
|---|---|--:|---|---|--:|---|--:|--:|--:|
| Before | 578 / 1,950 / 2,341 | 1,313 | 1,647 / 1,655 / 1,769 | None | 0.829 | 3,353 / 17,909 | 16 | 126 | 32 |
| After | 1,458 / 6,586 / 8,696 | 1,719 | 2,818 / 2,949 / 3,342 | **1,989 / 24 / 75** | 1.702 | 5,779 / 31,687 | 208 | 145 | 38 |
| Before | 500 / 647 / 869 | 90 | 303 / 301 / 399 | None | 0.823 | 3,409 / 17,971 | 15 | 122 | 1 |
| After | 733 / 2,834 / 3,308 | 1,892 | 2,392 / 2,392 / 2,507 | None | 1.295 | 5,569 / 24,308 | 27 | 132 | 1 |
| Before | 496 / 688 / 918 | 150 | 354 / 352 / 465 | None | 0.824 | 3,410 / 18,044 | 15 | 120 | 2 |
| After | 631 / 1,278 / 1,660 | 629 | 717 / 729 / 827 | None | 1.526 | 6,808 / 28,182 | 30 | 131 | 1 |

**The later commit is much slower in each pair, and costs 57 to 105% more.** The store took 3.5 to 3.8 cores in place of 3.0, and shares ten with the load generator.
So the requests for [the twins](quorum-twins.md) probably starved the generator. These runs cannot tell that from a slower product.

So the next runs had `place-on-cores 12 20` and `--replicas 90`. The later commit is now `0354d4a7`. Nothing failed.

| Commit | Visible p50 / p99 / worst | Saved p99: us-east / London / Sydney | Warm read p99 | $ a million | PUTs / GETs a second | Between regions, MB/s | All replicas' cores |
|---|---|---|--:|--:|---|--:|--:|
| Before | 467 / 606 / 796 | 287 / 289 / 383 | 10.2 | 0.540 | 2,198 / 11,908 | 16 | 17.4 |
| After; no result | 487 / 717 / 1,080 | 403 / 401 / 512 | 182.3 | 0.996 | 4,390 / 17,599 | 30 | 18.1 |
| Before | 461 / 569 / 846 | 289 / 289 / 385 | 23.6 | 0.542 | 2,197 / 11,925 | 19 | 17.0 |
| After | 475 / 602 / 832 | 309 / 311 / 406 | 45.6 | 0.995 | 4,391 / 17,583 | 30 | 18.0 |
| Before | 467 / 602 / 788 | 289 / 287 / 383 | 7.8 | 0.542 | 2,199 / 11,922 | 19 | 17.2 |
| After | 479 / 598 / 806 | 299 / 299 / 395 | 22.8 | 0.997 | 4,394 / 17,631 | 30 | 18.1 |

**A quorum costs 84% more,** and its replicas take 5% more CPU. Where the load kept up, the visible p99 is within the earlier range, and the saved p99 is 10 to 22 ms later.

### A quorum loses US-East

Each of those six runs was followed by one with `--reads 30000 --seconds 50 --fault kill:site:us-east@4s+17s`. About 557,000 answers were checked in each.
*Failed* counts healthy replicas only. The wait for the host covers both runs.

| Commit | While away: visible p99 / worst | Saved p99: London / Sydney | Afterwards: visible p99 | Current / normal after, s | Failed | Writes given up | The load added at most | $ a million | Between regions, MB/s | Waited for the host, s |
|---|---|---|--:|---|---|--:|--:|--:|--:|--:|
| Before; no result | 5,997 / 6,223 | 590 / 827 | 2,023 | 4.6 / 21 | 1,310 / 3 / 1,515 | 95,352 | 615 | 0.517 | 46 | 3 |
| After; no result | 6,423 / 8,909 | 791 / 1,262 | 3,752 | 6.8 / 21 | 1,171 / 152 / 3,976 | 113,658 | 735 | 1.008 | 122 | 23 |
| Before | 6,783 / 7,026 | 541 / 799 | 3,129 | 5.1 / 21 | 1,494 / 45 / 1,232 | 85,533 | 516 | 0.517 | 54 | 12 |
| After; no result | 6,947 / 10,334 | 786 / 1,319 | 3,129 | 7.4 / 22 | 2,168 / 184 / 5,295 | 110,462 | 1,206 | 1.069 | 125 | 2 |
| Before | 6,849 / 7,281 | 541 / 565 | 3,244 | 4.6 / 18 | 52 / 89 / 877 | 87,322 | 499 | 0.538 | 74 | 2 |
| After; no result | 7,176 / 10,091 | 770 / 1,229 | 2,802 | 7.5 / 23 | 230 / 170 / 2,568 | 107,120 | 1,339 | 1.085 | 128 | 3 |

**The failover is worse in each pair.** The slowest write shows about 3 s later, and the region is current 2 to 3 s later. Healthy replicas fail two to three times as many requests.
Every run had two takeovers. The load was late in all three runs of the later commit, so the machine may cause part of this. The cause was not traced.

## Format 5

This compares `4b6f65b7` with `2f636a04`. Both were built without link-time optimisation, and ran in turn, three times each, on one 32-core machine.
The load is a fifth of the peak, with no faults, and kept 8 to 13 cores busy. Each run was this command, and then the same with `--quorum`:

`tidemark-lab bench --replicas 60 --rows 2000000 --rate 6000 --reads 12000 --warm-up 8s --seconds 20 --hold hot --latency cloud`

All twelve passed. No request failed or was refused, no answer was wrong, and no write was lost. Times are in ms. The wait for the host covers both commands of a run.

| Setup | Commit | A result | Visible p50 / p99 | Saved p99: us-east / London / Sydney | PUTs / GETs a second | $ a million | A replica's cores | Waited for the host, s |
|---|---|---|---|---|---|--:|--:|--:|
| One bucket | Before | Yes | 528 / 643 | 330 / 461 / 643 | 732 / 5,825 | 1.091 | 0.096 | 1.3 |
| One bucket | After | Yes | 541 / 672 | 330 / 397 / 463 | 735 / 5,700 | 1.084 | 0.087 | 0.6 |
| One bucket | Before | Yes | 532 / 659 | 328 / 461 / 639 | 734 / 5,827 | 1.093 | 0.083 | 1.2 |
| One bucket | After | Yes | 537 / 647 | 326 / 401 / 461 | 734 / 5,731 | 1.085 | 0.088 | 1.2 |
| One bucket | Before | Yes | 537 / 664 | 328 / 463 / 643 | 733 / 5,844 | 1.094 | 0.089 | 9.0 |
| One bucket | After | Yes | 537 / 651 | 328 / 401 / 459 | 733 / 5,720 | 1.083 | 0.096 | **64.8** |
| Quorum | Before | Yes | 457 / 569 | 295 / 291 / 391 | 2,814 / 11,144 | 3.115 | 0.112 | 1.3 |
| Quorum | After | Yes | 465 / 582 | 295 / 295 / 393 | 2,818 / 11,337 | 3.134 | 0.105 | 0.6 |
| Quorum | Before | Yes | 457 / 578 | 295 / 295 / 391 | 2,813 / 11,146 | 3.149 | 0.113 | 1.2 |
| Quorum | After | Yes | 467 / 627 | 297 / 295 / 391 | 2,818 / 11,441 | 3.173 | 0.113 | 1.2 |
| Quorum | Before | Yes | 469 / 614 | 297 / 295 / 389 | 2,813 / 11,085 | 3.113 | 0.109 | 9.0 |
| Quorum | After | Yes | 473 / 643 | 295 / 297 / 389 | 2,817 / 11,317 | 3.156 | 0.113 | **64.8** |

With one bucket, the saved p99 is about 60 ms earlier in London and 180 ms earlier in Sydney, with 2% fewer GETs and about the same visible times and cost.
A quorum sends 2% more GETs and costs about 1% more, and **its visible p99 is worse in each pair,** by 12 to 49 ms.
Those ranges overlap, and the host kept the last run waiting, so three runs neither show nor rule out a slowdown.

## The fixes since `3a2dad47`

This compares `3a2dad47` with `2070545b`, in turn, three times each, on one 32-core machine. **The load generator was the limit in 11 of the 12 measurements,** so they are only a sign. No write was lost, and no answer was wrong.

The healthy quorum ran with this command:

`tidemark-lab bench --quorum --sorted --latency cloud --replicas 18 --threads 3 --rows 4000000 --rate 30000 --hold hot --memory 256MiB --disk 64MiB --warm-up 15s --seconds 25 --read-back-one-in 200 --allow-failures`

In the second case a quorum with 4 million rows loses a region.

| | Before | After |
|---|---|---|
| Healthy: visible p50, ms | 344, 340, 340 | 471, 340, 404 |
| Healthy: visible p99, ms | 449, 436, 449 | **1,106,** 451, **1,393** |
| Healthy: GETs a second | 11,389, 10,876, 10,960 | 10,965, 11,008, 11,456 |
| A region is lost: the slowest write, ms | 3,798, 3,989, 3,987 | **5,224, 5,103, 5,057** |
| A region is lost: failed attempts | 0, 0, 0 | 1, 0, 0 |

The loss of a region costs 1.1 s more, and so misses the target of 4 s. A takeover now [waits until a bucket is down](quorum-outages.md), which probably explains that.
The healthy p99 was far worse in two runs of three. **That was a mistake in the command:** its `--threads 3` was meant for the replicas, and limited the load generator.

With the generator's own twelve threads, `3a2dad47` and `8e67f48d` ran in turn, four times each. All eight runs count as results, and none had a failed request. The healthy quorum is no slower.

| | `3a2dad47` | `8e67f48d` |
|---|---|---|
| Visible p50, ms | 348, 340, 352, 346 | 338, 346, 346, 344 |
| Visible p99, ms | 449, 440, 465, 461 | 434, 442, 453, 442 |
| Cores of the replicas | 10.8 to 11.6 | 11.0 to 11.3 |
| Dollars for a million writes | 0.54 to 0.56 | 0.55 to 0.59 |

## The work on speed, up to `b3172930`

This compares `3a2dad47` with `b3172930`, in turn, three times each, on 32 virtual AMD EPYC cores. Both were built with `--release` and had default threads, and the later commit's benchmark drove both.
**A pool's replicas take 14 to 22% more CPU, and its visible p99 is only 4 to 10 ms shorter.**

```sh
tidemark-lab bench --binary TIDEMARK --quorum --latency cloud --rows 4000000 --sorted --rate 30000 \
    --warm-up 15s --seconds 20 --hold hot --memory 256MiB --disk 64MiB --read-back-one-in 200 --allow-failures
```

Each turn ran that with `--replicas 18 --reads 60000`, and then with `--replicas 90 --writers 12 --reads 18000`. No process was pinned to cores.
Every run is listed, in order. **All twelve count as results,** since the load kept up. None had a failed request, a takeover, a wrong answer or a lost write.
Times are in ms. The wait for the host is summed over the cores, and covers both runs of a turn, which took 130 to 134 s.

### A pool of 18

| Commit | Visible p50 / p99 / worst | Saved p99: us-east / London / Sydney | Warm / cold read p99 | $ a million | PUTs / GETs a second | Cores: replicas / machine | Waited for the host, s |
|---|---|---|---|--:|---|---|--:|
| Before | 338 / 430 / 521 | 250 / 244 / 336 | 7.3 / 94 | 0.586 | 2,395 / 10,898 | 10.3 / 17.9 | 73 |
| After | 332 / 426 / 568 | 246 / 246 / 338 | 6.2 / 93 | 0.579 | 2,369 / 10,833 | 12.2 / 20.8 | 38 |
| Before | 338 / 428 / 518 | 244 / 247 / 338 | 5.0 / 94 | 0.592 | 2,416 / 11,062 | 9.8 / 16.8 | 66 |
| After | 330 / 422 / 543 | 247 / 247 / 334 | 5.7 / 94 | 0.593 | 2,414 / 11,176 | 12.0 / 20.2 | 62 |
| Before | 338 / 432 / 553 | 248 / 249 / 334 | 5.0 / 93 | 0.583 | 2,429 / 11,072 | 9.7 / 16.9 | 22 |
| After | 330 / 422 / 573 | 245 / 242 / 338 | 4.8 / 93 | 0.596 | 2,429 / 11,216 | 11.1 / 18.6 | 1 |

The visible p99 is below the earlier range, and still misses its target of 380. The slowest write is 20 to 47 ms later in each pair. Saves, reads and the price are about the same.
A replica takes 0.62 to 0.68 cores, against 0.54 to 0.57. [Serving threads](serving-threads.md#measurements) probably cause that, but they were not measured alone here.
The benchmark's own process took 5 to 16% more CPU in the same runs, so some of the rise may be the machine's.

### 90 replicas, of which 12 write

| Commit | Visible p50 / p99 / worst | Saved p99: us-east / London / Sydney | Warm / cold read p99 | $ a million | PUTs / GETs a second | Cores: replicas / machine | Waited for the host, s |
|---|---|---|---|--:|---|---|--:|
| Before | 391 / 639 / 963 | 274 / 276 / 393 | 19.2 / 101 | 0.598 | 1,803 / 19,693 | 14.3 / 23.2 | 73 |
| After | 348 / 444 / 613 | 217 / 214 / 340 | 4.7 / 92 | 0.706 | 2,229 / 21,509 | 14.5 / 21.9 | 38 |
| Before | 360 / 487 / 678 | 226 / 236 / 365 | 8.4 / 93 | 0.668 | 2,090 / 20,880 | 13.9 / 22.6 | 66 |
| After | 350 / 446 / 605 | 221 / 222 / 332 | 6.6 / 93 | 0.701 | 2,196 / 21,308 | 14.2 / 22.4 | 62 |
| Before | 360 / 457 / 648 | 215 / 215 / 346 | 5.2 / 92 | 0.695 | 2,218 / 21,462 | 14.0 / 21.1 | 22 |
| After | 344 / 438 / 616 | 216 / 215 / 326 | 4.3 / 91 | 0.704 | 2,232 / 21,517 | 13.5 / 20.6 | 1 |

The visible p99 is shorter in each pair, but **the earlier commit also waited longer for the host in each.** Its two slowest runs probably show that, so the gain is nearer the last pair's 19 ms than the first's 195.
The replicas' CPU is within 4% in each pair, so the 5 to 7% more that [light replicas took](serving-threads.md#measurements) does not show in the fleet's total.

**Not measured:** `express`, one bucket, faults, and the CPU of a replica that only reads.
