# Flow control: taking no more writes than the tides can show

## The problem

Ten replicas that took writes of 64 KB for 10 s [broke P5](bugs/large_values_converge_late.md) with no fault and idle cores. There were three causes.

- Two full tides could be in flight, and each took about 500 ms to store. So the whole database carried about 21 MB of values a second.
- Each replica took 32 MiB of writes that were in no tide, however old. The backlog grew with the number of replicas.
- A tide took all that one log had before it went on to the next, so a small write waited for other replicas' large ones.

## Options for refusing writes

Only the last was built. The others were ruled out by arithmetic.

| Option | Why not |
|---|---|
| Refuse when the own backlog is older than a limit | It reacts after seconds, in which 300 replicas can take 9.6 GB. It also refuses all writes in a takeover. |
| A fixed share of bytes for each log | A share that is safe for 300 logs allows a lone writer 0.5 MB a second. It fills in every takeover. |
| The gatherer announces a rate for each log | It needs a new field, and does not see a slow link between a replica and the store. |
| **A congestion window for each log, with the tides as acknowledgements** | Chosen. It needs no message, and is the same in every layout. |

The window is what the tides took from the log in the last 2 s, plus a share of 64 MiB. Summed over all logs, that is 2 s of whatever the tides carry, plus the 64 MiB.
Nobody needs to know the capacity, or what limits it. Three details were needed.

- **A write waits while the backlog is young.** A window that begins small would otherwise refuse a burst in a healthy fleet.
- **The window grows without tides,** by what it last carried in 2 s, and a little more. So writes go on at their rate through a takeover.
- **Small writes have a reserve,** in the window and in memory. Before they had one in memory, up to a quarter of them were refused beside a flood.

## What failed

| Attempt | What happened |
|---|---|
| Judging the age when a tide arrives, except in a new term's first tides | A dead gatherer's last tide comes seconds late, from its copy. It made the backlog old, and writes were refused after the takeover. The age is now judged by when a tide was due. |
| Refusing at once only after a second of old backlog | With a slow link in a quorum, every refusal came after a wait of 2.5 s. |
| Refusing writes that were already waiting once the backlog became old | A burst of 32 MB on a slow link lost writes that had a minute to spare. |
| Shares of up to 8 MiB, which grew in full while no tide came | A gatherer whose link carried 3 MB of tides a second was silent for seconds. Three replicas then filled their 32 MiB. |
| Always allowing the bytes of two full tides in flight | On that link they took 4 s and ended together, and a standby took over. Four of four seeds broke P5. |
| Stretching the gap for a shortage of CPU while tides are large | Tides fell to 4 a second and grew to 6 MB, which saved no CPU. |
| Checking a late segment for loss only if the tides stand still in its log | It saves up to six requests a second for each late log, but a lost segment came back a second later. Taken out again. |

## The gatherer

- It may have as many bytes in flight as it stored in the last second. On a slow link that leaves the bytes of one full tide, cut into smaller ones.
- Half of each tide is shared equally among the logs that have something. The rest goes to them in turn, one segment each.
- A large tide is stored from a thread of normal priority. It shared the threads of the merges.

## Requests that lateness adds

A quorum of 300 replicas that was short of CPU had cost far more for each write than a healthy one. **This was not reproduced, and is not fixed.**
Thirty replicas of a quorum and their compactors were confined to one core, at 3,000 writes a second. The machine was busy, and each row is one run.

| Requests a second | The compactors' GETs of logs and twins | The replicas' PUTs | The gatherer's hedges |
|---|--:|--:|--:|
| Before the shortage | 528 | 1,023 | |
| In it | 323 to 562 | 286 to 416 | Under 3 |
| In it, with the patch below | 353 to 588 | 330 to 368 | Under 1 |

So at that size lateness adds almost no requests. The gatherer goes on probing at its rate while segments become fewer, which raises the price of each write.

The guess was that hedges feed the shortage. A process cannot tell from a request whether the store or its own CPU is late, but it can tell from its timer.
[A patch](../experiments/late-timers.patch) sends a hedge only from a timer that fires on time. It gained nothing here, and is left out. It is the first thing to try with 300 replicas.
`Backpressure` keeps its cases, and has two more: it ignores the CPU of new logs, and does not stretch the gap of large tides for CPU.

## A tide's PUT

A third hedge replaced the first, which may have won. The others then met a conflict, and downloaded the whole tide. Now no hedge is cancelled.
After a conflict, a large tide that was sent twice is compared by its size and its envelope. Doing that for small tides too saves nothing, and uses a colder connection.
An upload to a far place is no longer begun again while slow start explains its delay.

## A quorum on a slow link

A quorum whose gatherer has a link of 16 MB a second missed P5 in two of six seeds. That link carries under 3 MB of tides a second, since each is sent six times. A trace showed two causes.

- **Hedges filled the link.** Its tides had 0.6 to 1 MB, so they were hedged by time, and under a third of the link carried first attempts. Now an upload of over 256 KiB is hedged only by its progress while the last such upload was slow.
- **The window did not see the tides' own delay.** It counted a tide from when that was due, and on a full link tides come 2 to 3 s later. So the backlog never looked old, and while a snapshot took the link, the window grew as in a takeover and let in 10 to 16 MB. Now a large tide counts from its arrival, unless its term is still catching up.

| Change | Seconds from the flood's end until all replicas show it |
|---|---|
| None | 10.2 in the seed that was traced |
| No hedge by time after a slow upload | 3.2 to 7.1, in 4 runs |
| Never any hedge by time above 256 KiB | 1.7 to 4.7, in 4 runs. Not taken, since a fast link would lose its hedges. |
| The first, and none for uploads that are already in flight | 2.7 to 8.7, in 28 runs |
| That, with shares of 2 MiB and a window that grows a second later | 2.4 to 4.7, in 4 runs. Not taken, since it slows every heavy load's start. |

With both fixes, 11 of 12 seeds pass the scenario. Their margins were not measured.
The scenario also [differed between runs of one seed](bugs/shared_downloads_were_not_replayable.md).

## A takeover in a flood

In the twelfth seed, which is seed 4, a standby took over early in the flood, and needed 9 s to read every log. Its tides all counted at the time of the old term's last one.
So what they carried in 9 s counted as the rate of 2 s, and the window also grew by that rate for each 2 s of supposed silence. Each replica took 32 MB, and P5 was broken.

Now the window's time runs again from a new term's first large tide. Only the silence before it is excused. `the_large_tides_of_a_new_term_age_the_backlog…` has the cause.
Seeds 0 and 4 pass with it. The other ten were last run before it.

That does not cover every takeover. When the gatherer was killed 1, 3 or 6 s into that flood, the run with 3 s still missed P5, with a backlog of 21 MB.
The window grows through the silence at a rate that the successor's first tides have raised, and that its link cannot keep up. That is **open.**

## What is left

Each log with room takes one write of any size. So 300 replicas that each take 4 MiB at once make a backlog of about 20 s.
`huge_backlog_is_gathered_too_slowly` and `slow_reads_delay_writes` are bound by round trips, and not by bytes. Nothing here addresses them.

## Measurements

These are real processes with the `cloud` store, and no link-time optimisation. No checked answer was wrong.
They were taken before the last two changes, which halved the largest share and the least bytes in flight. Both slow the first seconds of a heavy load.

On a quiet machine of 32 cores, six writers in three regions offered values of 64 KB for 20 s. Each row is one run, and gives its last 8 s.

| Layout | Offered, MB a second | Carried | Visible p50 / p99, ms | Refused |
|---|--:|--:|---|---|
| One bucket | 64 | 64 | 954 / 1,210 | None. Some were in the first 12 s. |
| A quorum | 64 | 64 | 867 / 2,170 | The same |
| One bucket | 192 | About 90, which is 69 compressed | Not recorded | The rest. A few writes timed out, or found a replica not ready. A strong read succeeded 1.4 s after the end. |

Old against new could be run only on a machine with no idle core, where `large_values_converge_late` gave these times until a strong read succeeded.

| Build | Saved, MB | Seconds |
|---|--:|--:|
| Before | 375 | 10.9 |
| The window, fair tides and more tides in flight | 389 | 0.8 |
| With the later fixes | 342 | 0.8 |

The changes were not measured one by one. An earlier trial of six tides in flight, and nothing else, took 330 such writes a second to 933.
A model of the window alone leaves a backlog of 2.3 s for one log at 16 MB a second, and 8.4 s for 300. At 64 MB a second it is 3.6 s for 300 logs, and 7.0 s for 1,000.
