# One wrong wall clock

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
  the database's clock instead. This was built.

Limiting a wrong clock to "the database's clock and 3 s" was the first version on paper. It would keep
the highest timestamp 3 s ahead for as long as that replica writes, with the same effect on everyone.
The database's clock as a replica sees it is a little *behind* real time, so it harms nobody else.

The clock has to run between reports, because an idle replica reports only every 10 s. It runs 1% slow
on the gatherer's timer, and reports move it forward. At full rate, the fastest timer among all
gatherers would carry it ahead for good, since it never falls.

With one replica ten years ahead, the later of two writes now wins 20 times in 20.

## Limits

If most voters are ahead at one moment, the clock jumps and stays there. All replicas then stamp by it,
and concurrent writes are ordered to within the time that a tide takes to arrive. A lone replica with
no compactor is such a majority.

At first that was not so. The clock stands still between two terms, and once it is ahead no report
moves it on. Replicas that had lived through the gap stayed ahead of newer ones for good, and in 8 of 500
simulated storms a write lost to one from 1.5 s earlier. A replica whose estimate has led the tides'
clock for 3 s now follows it back, which left 2 in 600. Those came from the tolerance, which was 3 s:
a replica within it uses its own clock, so it also bounds how well writes are ordered. With 1 s, 3 in 2,500 still failed.

## A clock that is behind

Those three were not about the tolerance. In the one failure that was traced later, five dead logs
outvoted three live ones and the compactor: a log that has not reported to this gatherer counts as a
vote against moving the clock, and each restart leaves one. So the time lost between terms was not
made up until they were retired. Earlier writes had been stamped by wall clocks, which would put the
highest timestamp ahead of the database's clock, and leave the order of writes to chance. Two stories
show the lag itself: one takeover lost 1.9 s, and a fleet that was down for 30 s was still 32 s behind
half a minute later. Two changes remove it:

- **A new gatherer goes on from the clock as its follower has kept it running**, and not from the
  number in the last tide. Only a process that has just started still loses time.
- **A log that stays silent for a third of `retire-after` abstains**, if at least two voters remain.
  That is two of its heartbeats. The price is that two machines whose clocks are both ahead can move
  the clock after 20 s of silence from all others, where it took 60 s.

Counting one vote for each replica's name was rejected, because nothing makes names unique.

## Correct clocks were given up too

The audit from outside then found wrong answers with *no* wrong clock: under kills and pauses, a write
lost to one that had been answered 5 s before it was sent. Version one passed the same storms. The
simulator had missed it, because it checked the order only after the faults had ended.

A replica cannot tell "my clock is ahead" from "this tide is old" by one comparison. Both rules above
assumed the first. Now a replica follows the tides back only if its own wall clock disagrees with its
estimate too. A new replica has no estimate yet, so at first it keeps a wall clock that is up to a
minute ahead of the tides. The price is that a clock which really is 1 to 60 s ahead disturbs the order
for that long after its replica starts.

That alone made 6 of 600 simulated storms fail: replicas with correct clocks now used them, and one
with a wrong clock used the database's, which lagged. The lag itself had to go. Every replica now
reports as soon as it sees a new term, and silent logs abstain at once from a step of under a minute.

Two of 2,000 storms of the kind `clocks` still failed. In both, the wrong machines were the majority of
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
