# Starting far behind the snapshot

## The problem

`loss` runs 3565 and 4767 failed at `a3e83f6`, and passed later only because their schedules had shifted.
The loss was incidental. In both, every compactor was dead, so the snapshot stood still, and every replica
was restarted after `repair`. A replica in Sydney then took no writes 10 s later.

| Seed | Tides to read | Read after | What followed |
|---|---|---|---|
| 3565 | 172, in 3 terms | 5.0 s | Every replica was in Sydney. A standby's wait of over 3 s begins only at the last tide, and the new logs were admitted after 9.6 s. |
| 4767 | 313, in 5 terms | 7.5 s | London started from its disk, took over and admitted Sydney. Sydney was still reading when its new log was sealed as silent, after a `retire-after` of 3 s. |

The tides had a few hundred bytes each, so the time was all round trips. A tide reader fetched at most 24 tides
at once, and began each term with one again.

## The decision

A tide reader that has not been up to date for 2.5 s keeps its window from one term to the next. It may also
widen it to 96 tides, as far as 512 KiB allow at the size of the last one. The congestion window already grew
by half in each round trip, so a replica that is only a little behind does not reach that width. Nothing
changes for a tide reader that is up to date, or for tides above 21 KB. (The limit was 2 MiB at first. With smaller
tides, a replica that starts at the peak would then have opened more than 50 connections.)

With this change switched on at the moment of the restart, so that the schedule before it stays the same,
both seeds pass at `a3e83f6`. Sydney has its log after 8.2 s in 3565 and after 5.1 s in 4767. The scenarios
are in `scenarios/replay.rs`, and all three fail without the change.

Two other options were not built:

- *Ask for a log only after catching up.* No log would be sealed before its first write, but every start
  would take longer. With the default `retire-after`, that seal needs a minute of reading, and the replica
  then joins again.
- *Let a replica fold the tides while no compactor is alive.* Only this would bound the time of a start,
  but it is a second compactor.

These changes shifted the simulator's schedules, and the scenario of a segment that takes seconds to decode then
failed: gatherers on slow CPUs replaced each other for two minutes. That defect is older. The scenario failed with
1 of 20 seeds before and 2 of 20 after, and with none once a gatherer sends a heartbeat. It was left as it is.

## What remains

A start still takes longer the longer the compactors have been dead. From Sydney, 96 tides in a round trip
are about 20 s of a busy database's history for each second of reading. A replica that starts from its own
local snapshot reads only the tides since that local snapshot.
