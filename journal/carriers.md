# One way to store a segment twice

**Each segment is carried by the next, with one voter and with three.** A quorum's segments have no twins any more.
[A shorter gap](write-path.md) has since won back the time that carriers added to the saves of a busy log.
The choice rests on counts of requests and on earlier measurements. The built code [was not measured](#what-was-not-measured) against twins.

## The problem

One lost object must cost nothing, even while another place is down. One bucket met that with carriers (X8), and a quorum with a twin in each place (Q26).
So every reader, sealer and tool had two paths. Twins had also doubled a quorum's price.

## The options

| | PUTs for a push, with three voters | A busy log's save |
|---|---|---|
| Twins | 4 | One round trip |
| A carrier that is always sent at once | 4, and one more GET for the gatherer | One round trip |
| **A carrier that waits for the next push while the log is busy** | 2 if it is busy, and otherwise 4 | One round trip and a gap |

Carriers can do whatever twins do, for the same PUTs, and can also halve them. So the remaining choice is one condition in the push schedule, and not a format.
With twins, one bucket would have doubled its PUTs, and its upgrade would have had to rewrite segments.

With 300 replicas on virtual time, [the trial of one protocol](one-protocol.md) had 9,020 PUTs a second with twins and 4,720 without, and the same visible p99 of 618 ms. It had no carriers, which add no PUT to a busy log.

The gap is 200, 165 and 100 ms by region when 300 replicas write. It is 25 to 30 ms when a few take all writes. So a large quorum's saves are that much later, and no write shows later.

## What was not measured

`visible --quorum --writers N` was to compare twins, carriers, carriers at once and one bucket's gaps, with 300, 30 and 9 writers. All runs reached their limit of 150 s without a result.
At both commits that program gave the quorum no marks, so probably no replica ever became ready. It does now, and [the patch](../experiments/visible/carrier-variants.patch) has both variants. Twins are in `022beb02`.

## The rules with three voters

The places together act as one bucket, which may lose one object. [The model](../testing/models/carriers.py) tries every combination, and each of its four switches fails.

- A sealer asks for both slots at once, and seals both at once, so an end takes no more round trips.
- A segment that was acknowledged, and whose carrier is absent too, is a hole only if every place has answered. One lost object and a silent place could otherwise stop a log.
- A seal is no evidence of the slots before it, since those may have been read in a place that is gone.
- The first segment in a new list of places also goes to the old one, whose last segment it carries.
- The mark of a backlog (X2c) goes to every place.

## What twins did better

| Case | Why | State |
|---|---|---|
| A dead replica's last segment is damaged, and its other place is down. Strong reads wait for that place. | The buckets look the same as if its carrier had been lost too, and then its writes were saved. A flag that announces an empty carrier would tell the two apart. | [That flag exists now](bugs/damaged_carrier_stops_a_quorum_without_one_place.md). **Open** for a busy log, and with one bucket |
| `repair` leaves a log's last carrier in one place. | A twin showed that a place had held the object. Nothing shows that of a last carrier, so `repair` takes it for one that was never stored. Filling the free key is safe, and was not built. | **Open** |

## What else showed

| Failure | Cause | State |
|---|---|---|
| A rollback of all three places was published over, in about one run of three of a test. | Probably it came between a swap's acceptance and its publication. | A publication that loses to a manifest which is not later now checks the votes. Then 24 of 24 runs passed. |
| A replica that had slept through the move to a quorum took no writes. | It waited for the destroyed home to confirm the manifest. | Only a sole voter's readers ask that. |
| A takeover took over 19 s while two places kept losing one object of a vote. | A place whose object is lost gives no acceptance, and two proposers kept outbidding each other. New keys had changed the draws of that scenario. | **Open** |
| With one voter, a log was sealed 10 s after the faults had ended, and a write's outcome was unknown. | A gatherer that has begun to seal a log goes on, and its seal kept losing the slot to a busy owner. One bucket has the same code. | **Open** |
| A strong read timed out 15 s after an outage beside an emptied place, in 1 of 6 seeds. | Three replicas accepted the gatherer's offer at once, and no term was chosen for 8 s. The trace shows no part of the logs in that. | **Open** |
