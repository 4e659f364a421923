# Wrong wall clocks

**Superseded.** The database [no longer has a clock](no-clock.md). It was first decided by a vote of the machines. It then needed
[two witnesses](#two-witnesses-and-no-vote), the store and one machine. The sections before that one
describe the vote, and why it failed. Later, [timers and single dates](bugs/one_timer_jump_turns_keys_away.md) lost their
say, and [any correct machine](bugs/store_and_one_machine_delete_rows.md) got a veto, [also on expiry](bugs/store_and_most_machines_run_fast.md).

## The problem

A write is stamped above every timestamp that its replica has seen. After one write from a replica
whose clock was ten years ahead, all stamps were just above that one, and rose by one with each tide.
Causal order still held. But of two writes that had not seen each other, the one made 300 ms later no
longer won, and that would have lasted ten years.

## Options

- *Refuse to start with a wrong clock.* There is nothing to compare with at the start, and clocks also
  jump while a process runs.
- *Use the store's clock*, from `Last-Modified`. It is one clock for everyone, but on a self-hosted
  store it is again one machine, and expiry will delete rows by this clock.
- *Have the gatherer lower bad timestamps.* The writer has already shown its write with the original
  timestamp, so one version would have two meanings.
- **A majority clock in each tide.** A replica whose wall clock is more than 1 s from it stamps with
  the database's clock instead. This was built first.

Limiting a wrong clock to "the database's clock and 3 s" was the first version on paper. It would keep
the highest timestamp 3 s ahead for as long as that replica writes, with the same effect on everyone.
The database's clock as a replica sees it is a little *behind* real time, so it harms nobody else.

The clock has to run between reports, because an idle replica reports only every 10 s. It runs 1% slow
on the gatherer's timer, and reports move it forward. At full rate, the fastest timer among all
gatherers would carry it ahead permanently, since it never falls.

With one replica ten years ahead, the later of two writes now wins 20 times in 20.

## Limits

If most voters are ahead at one moment, the clock jumps and stays there. All replicas then stamp by it,
and concurrent writes are ordered to within the time that a tide takes to arrive. A lone replica with
no compactor is such a majority.

At first that was not so. The clock stands still between two terms, and once it is ahead no report
moves it on. Replicas that had lived through the gap stayed ahead of newer ones permanently, and in 8 of 500
random runs a write lost to one from 1.5 s earlier. A replica whose estimate has led the tides'
clock for 3 s now follows it back, which left 2 in 600. Those came from the tolerance, which was 3 s:
a replica within it uses its own clock, so it also bounds how well writes are ordered. With 1 s, 3 in 2,500 still failed.

## A clock that is behind

Those three were not about the tolerance. In the one failure that was traced later, five dead logs
outvoted three live ones and the compactor: a log that has not reported to this gatherer counts as a
vote against moving the clock, and each restart leaves one. So the time lost between terms was not
made up until they were retired. Earlier writes had been stamped by wall clocks, which would put the
highest timestamp ahead of the database's clock, and leave the order of writes to chance. Two scenarios
show the lag itself: one takeover lost 1.9 s, and a fleet that was down for 30 s was still 32 s behind
half a minute later. Two changes remove it:

- **A new gatherer goes on from the clock as its tide reader has kept it running**, and not from the
  number in the last tide. Only a process that has just started still loses time.
- **A log that stays silent for a third of `retire-after` abstains**, if at least two voters remain.
  That is two of its heartbeats. The price is that two machines whose clocks are both ahead can move
  the clock after 20 s of silence from all others, where it took 60 s.

Counting one vote for each replica's name was rejected, because nothing makes names unique.

## Correct clocks were given up too

The audit from outside then found wrong answers with *no* wrong clock: under kills and pauses, a write
lost to one that had been answered 5 s before it was sent. Version one passed the same random runs. The
simulator had missed it, because it checked the order only after the faults had ended.

A replica cannot tell "my clock is ahead" from "this tide is old" by one comparison. Both rules above
assumed the first. Now a replica follows the tides back only if its own wall clock disagrees with its
estimate too. A new replica has no estimate yet, so at first it keeps a wall clock that is up to a
minute ahead of the tides. The price is that a clock which really is 1 to 60 s ahead disturbs the order
for that long after its replica starts.

That alone made 6 of 600 random runs fail: replicas with correct clocks now used them, and one
with a wrong clock used the database's, which lagged. The lag itself had to go. Every replica now
reports as soon as it sees a new term, and silent logs abstain at once from a step of under a minute.

Two of 2,000 random runs of the kind `clocks` still failed. In both, the wrong machines were the majority of
the live ones for a moment, so the database's clock went ten years ahead and then lost seconds between
terms. A wrong replica still agreed with its own estimate, and stamped up to 4 s ahead of the others.
Following the tides back after a longer wait would again give up correct clocks whenever tides arrive
late for long, as on a throttled store. Only the gatherer can tell the two cases apart, so the header
now says when most wall clocks are far behind the database's.

**Two of 4,000 still fail**, and in both one of the two writers has a wrong clock. In seed 2111, a new
replica stamped 11 s ahead before the header said so. In seed 2711, the database's clock was still 6 s
behind 8 s into a term. There, it seems, the last report of a dead log was read 5 s late, and with the
one wrong clock it made up half of the votes.

The next audit found one more such pair in 14,312 writes, 0.29 s apart, at a replica that had joined
4 s earlier. The likely cause is that the allowance for a new replica ended after 3 s of one term's
tides, however late they were. Now it ends only on proof. A tide that includes an own segment was cut
after that segment was sent, so its clock can be compared with the wall clock of that moment.

## Why the vote had to go

Each patch above added a rule, and tests on real processes then showed that the vote loses data. Four
machines that were ten years ahead ran for 3 s, and every row that was due next year was deleted. Two
of ten machines, 55 s ahead, were the first to report after a takeover, and a row went 43 s early.
Voters come and go, and they share their NTP servers, so no count of them is safe.

Four random runs of the kind `clocks` still failed. They were traced on the old code, with each vote and
each timestamp printed. Each cause is now a scenario that fails on the old code.

| Seed | Cause |
|---|---|
| 2111 | Three of five votes were ten years ahead, although only one machine of four was wrong. The clock jumped, and then lost 13 s between terms. The wrong machine restarted, and as a new replica was allowed to stamp 11 s ahead of it. Two later writes, 1.5 s apart, both got that timestamp plus one. |
| 2711 | A new gatherer began about 6 s behind. One slow machine and the last report of a dead log were half of the votes, so the clock stayed behind until that log was retired. The slow machine stamped by it, and a correct one by its wall clock. |
| 7001216 | A takeover lost 3 s. The gatherer and one replica were slow, which was two votes of four, so the time was never made up. The result was the same. |
| 201572 | Not the clock. A replica was paused for 6.5 s while it fetched the first tide of a term. The pause went into its only upper bound on the gatherer's delay, so it asked for each tide 6.5 s late, which confirmed that bound. It saw its own admission only after its new log had been sealed. A reader now waits at most 500 ms longer than the lower bound. |

## Two witnesses, and no vote

Exactly-once needs only that the clock never falls. A clock that is behind makes things late. One that
is ahead deletes rows, and cannot be set back. A tide cannot prove that a wall clock is ahead, since
the tide may be old, and most of the old rules tried to get around that. A round trip to the store can
prove it.

1. Each answer's `Date` bounds the store's clock from both sides (`store/date.rs`).
2. The tides' clock runs 1% slow, as before. It steps only to the lesser of the store's lower bound
   and the highest wall clock that the gatherer has just heard of.
3. A replica stamps by its wall clock, unless that is over 1 s past the store's upper bound, and never
   below the last tide's clock plus the time since.
4. The reaper goes by the lesser of a tide's clock and the store's lower bound. It takes that bound
   when it notes the tide, so that a timely extension holds, and again before each file, so that it
   stops soon after the store is corrected.

The first objection to the store's clock, that it may be one machine, is met by never trusting it alone.

| Rejected | Why |
|---|---|
| `Last-Modified` in place of `Date` | It gives no upper bound without another request, and `object_store` reports 1970 if a store omits it. |
| A replica that disagrees with the store takes the store's time, or refuses writes | One wrong store would spoil every timestamp, or stop the fleet. |
| Each process judges a key's age by its own minimum | A key could count twice. |
| Taking the date of every answer | A proxy dates its own errors. Only a success, a 304 and a 404 count. |
| Failing each answer that has no date | It would turn stored writes into unknown ones. A process is refused at its first GET. If dates stop later, the bounds only widen. |

**What is left.** If the store and a machine are ahead at once, the clock jumps permanently. A timestamp
from that time stays the highest, so concurrent register writes may then be ordered by chance. A later
fault of the store alone then deletes rows early too. While the store is behind, correct wall clocks
look ahead and are given up. No request has been sent to a real cloud.

## The simulator

The oracle used to judge expiry by the tides' clock, and so could not see that clock being wrong. It
now knows the true time and every error that was injected (`oracle/clocks.rs`). In every kind of random run
it checks each tide's clock, each delete of the reaper and each timestamp. The last is the order of
registers in the middle of a random run, which was checked only afterwards.

In `clocks` runs, any share of the machines jump, together or apart, by 4 s to 100 years. In a quarter
the store jumps instead, and in a quarter both do. In half, rows expire.

Seed 901999 failed the first version of these random runs, with both sides ahead. A replica had stamped a
write ten years ahead, which was then refused. No tide showed that timestamp, but the replica's next
write went above it. That is the limit above, so the random run now has every replica write before it
looks for such a timestamp. It also checks the order after the clock itself has jumped.
Since then a replica's hybrid clock starts afresh with each log. A stamped write is refused only when its
log ends, and all that was stored reaches the next log through the tides, so nothing else is forgotten.

Two more rules had trusted one witness. A key's time was compared with the replica's wall clock, so a
machine that was ahead let in keys whose receipts never expired. It is now compared with the time to which
the tides' clock could step. And the reaper planned a retry by the due time, which can be years ahead and
fall again. It now uses its own timer.

Each of the ten recipes in `planted/clocks.bugs` is caught: nine by random runs, and `note_tide_clock` by a scenario.

## Three limits that no rule removes

Each is a pair of runs in which the gatherer sees the same up to some moment, but [the promises](../testing/promises/README.md) demand opposite things at that moment.
Clocks can only be compared with each other, so a run looks the same if true time passes at another rate. In each second run, the store and all machines but replica R
run 1.5 times as fast, timers included.

| Known issue | First run | Second run | The demands | The choice |
|---|---|---|---|---|
| [A slow replica delays expiry](bugs/store_and_most_machines_run_fast.md) | R runs at two thirds of the true speed, and all else is right. | R is right. | When the others show two minutes past a deadline that R has not reached, the row must be gone in the first (E2), and must exist in the second (E4). | The row stays. |
| [A silent replica loses its say](bugs/correct_replica_loses_its_say.md) | The same, and then R dies. | R is right, and is paused at that moment. | The same. Nothing tells a pause from a death until it ends, and a pause may have any length. | The row stays for 20 s of silence. Any other wait has such a pair too. |
| [A dated key is rejected early](bugs/store_and_most_machines_run_fast.md) | All clocks are right, and R is idle. | The others begin to run fast just after R's last report. | 9 s later by the others, and before R's next report, a key that was due 8 s after the last one must be rejected in the first (K4). In the second only 6 s have passed, so it must work (E4). | It is rejected, and so never counts twice. More frequent reports would only shorten the error. |

A fix for one run of a pair would thus break a promise in the other.
