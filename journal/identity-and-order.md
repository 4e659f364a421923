# Identity and order of places

## The problem

A copy, a home that went back and a former home all have the database's id, and each command took that id for proof. Independent tests showed six ways to open, move or overwrite the wrong one.

## The choices

The rejected options were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| What shows a copy? | Its URL is not in its own list of places. Spellings of one URL are compared by cloud, bucket and prefix. | A scratch object that is written through one URL and read through the other. Readers and replicas may not write there. |
| What happens to a copy? | It is refused until `places set` names it. | Using it at once without mirrors. A process that is given a mirror's URL would still open the original. Taking the mirrors at once would let a clone for tests take them from a live database. |
| What shows that a mirror is ahead? | A tide that has counted, and that is not in the home's chain. | Generations, which the home soon reaches again. A mark in the mirror, which changes its format and helps only after someone has noticed. |
| Is the mirror's snapshot enough? | No: its tides are listed too. | Otherwise a rollback within one `snapshot-every`, or while no compactor runs, is missed. |
| How does an operator give newer writes up? | By leaving the mirror out. No command overwrites it. | A flag for that, which would be typed by habit. |
| How long does a start wait? | 3 s. With 5 s, a replica that could not reach one place of a quorum was not ready within 10 s. Even 3 s was too long there, so a server of a quorum waits until 2 s after it began to open the manifest. A server then goes on asking, at most every 30 s, and exits at an objection. | For ever, which would make every mirror necessary for a start. |
| Can a move be undone? | Until a second swap of the final manifest commits it. | Undoing it whenever the new home has no manifest. It may have saved writes and been emptied, or a slow command may yet store one. |

## The cost

Each start and command reads every other place's manifest, and lists each mirror's tides: one request for each thousand that `keep` has left. A place that hangs adds 3 s.

## What it cannot see

- A place that never answers, or that the process may not read.
- A copy under the same URL at another endpoint, unless a mirror is ahead of it. A copy of a database without named places is used as before.
- Tides alone do not count once `repair` has given up anything, since it leaves those in the mirrors. The snapshot still does.
