# Going on while LIST or DELETE fails

## The problem

Stores serve listings from an index of their own, which can fail or be slow while GET and PUT work. A
proxy that answered only LIST with 503, or delayed it by 5 s, stopped every write in the fleet. The
simulator had not shown it, because its faults struck all reads or all writes together.

| What needed LIST or DELETE | Now |
|---|---|
| Trusting a 404, a takeover, and sealing a log | They probe [known keys](lost-objects.md#evidence-by-known-keys). |
| A gatherer stepped down after 15 s without a listing of join requests | The rule is gone. |
| Finding join requests, and a compactor's request for a handover | Known keys, whenever a listing fails. |
| A replica's next log waited for the deletion of its last join request | It does not wait. |
| A 503 for LIST or DELETE counted as throttling, which stretches the gaps and limits cold reads | Only GET, HEAD and PUT count. |

## Joining

A replica that starts, or whose log was sealed, cannot save until a gatherer finds its join request, which has
a random name. Three designs were considered, and only the last was built.

- *Leave it.* Every restart during the outage would then cost a replica for as long as the outage lasts.
- *Number the join requests*, with create-if-absent on the next free number. That needs no listing at all. But
  each round of PUTs has one winner for each number, so hundreds of replicas that start together would
  need hundreds of round trips, or a second mechanism for gaps. That would slow the common case.
- **Mailboxes.** With each request, a replica also writes its join request's name into one of 16 known
  keys, chosen at random. The gatherer reads them at a takeover, and when a listing has failed or taken a second. A name that is
  overwritten is sent again 2 s later.
  At most 16 replicas are admitted in each round, so a large fleet starts slowly
  during an outage. [Overflow mailboxes](bugs/mailboxes_admit_too_few_replicas.md) were added for that.

Originally the mailbox was written only from the second request on, to save one PUT for each join request. That
took 2 s of the 10 s for recovery. It also made the mailbox wait until the replica had caught up: in random run
`keyed` 10000775 it was written 5 s after the join request. The exception is gone.

At first a listing was given up after one second, so one that took 1.2 s counted as an outage. On real
processes, 60 replicas then needed 12.8 s to start, against 4.7 s before there were mailboxes. A slow
listing is now kept while the mailboxes are read, and its result is used when it comes.

## In the simulator

Random runs now make one kind of request fail, hang or take up to 6 s. In a fifth of the `faults` and `keyed`
runs, LIST and DELETE stay out of service after all else has healed, and the fleet must converge in
the usual time.
