# What the console shows

## The problem

The console showed a healthy replica as "149 tides" behind, with a full bar, and a sixth of the bucket's size. It had no rates, no cost, nothing about other buckets, and no queries.

## Lag

Replicas do not talk to each other. One knows another only by its floor in the tides, and an idle replica raises that every 10 s.

| Option | Result |
|---|---|
| The floor's age, in milliseconds | The same fault in another unit: a healthy, idle replica goes from 0.5 to 10 s. |
| Each segment carries its replica's `age_ms`, and the header keeps it | Exact, but every tide would grow by a byte or two for each replica, whether or not anyone looks. Not built. |
| **The age of the first tide that a report lacks, when that report arrives** | It needs no change to the format. It includes the report's own way, so a healthy replica shows 0.2 to 0.5 s, and a line is empty for up to 10 s. |

Silence is a second figure. It counts only time in which tides come, so an outage of the bucket marks nobody.

For the time before anyone looked, the silence comes from one header:

| Option | Result |
|---|---|
| Follow every tide from the start | Every replica would decode the owners of every tide, and one that started after the death would still not know. |
| The store's time less the replica's last reading | A healthy replica whose clock is behind looks silent, and so does every replica after an outage. |
| **The uptime less the uptime of that reading** | It has neither fault. The uptime stops two minutes after a silent log's reading, so beyond that the second option is used. A clock that was set back can make an idle replica look silent until its next report. |

## Size

The old figure was one copy of the snapshot. It left out the twins, the replaced files, the tides and the history. Adding those up from the manifest would repeat the sweeper's rules,
and would be wrong just when sweeping fails. So the process lists the bucket. That costs a LIST for each 1,000 objects, and a larger bucket is listed less often.

Both need work between calls. It could have been part of `/v1/status`, but programs poll that at every replica. So `/v1/overview` starts the work, and it ends when nobody asks.

## Rates and cost

The page computes them from `/metrics`, so the server has nothing new for them. No process knows the whole fleet's cost. A formula from the tides' headers was rejected for
[the reason that `check` has none](check.md#the-options). The page gives this process's cost, multiplies it by the number of replicas, and says that the compactors come on top.
