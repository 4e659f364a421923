# The sweeper never deletes what may be the last copy

**The problem.** A version vector calls all of a retired log included (G5), so the sweeper deleted every segment of such a log. An independent test saved a write in two places of a quorum,
stopped one, and made the other lose it without trace. The log ended before the write. When the first place returned, the sweeper deleted the last copy within seconds, and `verify` passed.
The healer did the same harm in another way: it put a seal over any segment whose slot the two other places had sealed. One bucket has the same fault if lost objects are put back too late.

## Where a log ended

| Option | Result |
|---|---|
| Take the first seal for the end | A false seal can lie before the end, and an owner deletes its seals. |
| Read the tide that retired the log | It is swept after `keep`, and a region can be away for days. |
| An object for each retired log | It would need its own copies, moves and sweeping, and a PUT before each manifest. |
| **The manifest records each end** | Chosen. The compactor reads every tide anyway, and votes, mirrors and copies carry the manifest. It costs no request. |

Every replica fetches every manifest, so the record must be bounded. An end takes 3 to 7 bytes. The last 1,024 stay, and so does each whose log some place may still have segments of.
A segment of a forgotten log is kept if it has writes, and cannot be restored, since the database may have them. Logs that an earlier format retired count as wholly gathered.

## What was provably never saved

A kill leaves segments behind the end, since several PUTs are in flight. To keep all of those would leave garbage for ever. So the sweeper reads them, with *e* for the first slot behind the end:

| The places hold | Verdict |
|---|---|
| No write, or only proposals, which only a tide can save | Deleted |
| A report or seal of `repair` that ends the log at *e* | Deleted |
| A segment that acknowledges *e*, and its carrier if it needs one | Kept, with an alarm. `verify` fails. |
| The segment *e* or its carrier, or one that acknowledges *e* alone | Kept, with a warning. `verify` names the rows, and passes. |
| Only later segments | Deleted, once every place has answered. Slot *e* was never filled, so nothing after it was saved. |

The fourth row is the test's case. It cannot have an alarm: a region that fails while a segment is on its way to a second place leaves the same three buckets, and that is a fault which a quorum must survive
with no operator. The price is that such an outage leaves a few segments for each of the region's replicas, until someone runs `repair`.

The last row is wrong if *e* and its second object are lost for good, and all later segments were sent before either was acknowledged. That bucket equals the one that a kill leaves.
[Second reading](checks-of-format-5-store.md#the-arguments-that-a-case-has-no-fix): both arguments are right. But a late PUT reaches the fourth row too, with no outage.

## Restoring

The tidemark has passed what these writes had seen, so they cannot be gathered with their own pasts. `repair --restore-log` sends them again as new writes, each under its client's key or one made from its slot.
It never runs by itself: a client that got no answer may have sent a write again without a key, and a new write overrules later ones.

## Replaced files

If a file is missing everywhere, the files that it has replaced may have the only copy of its rows. So files are now deleted only after the listing has ended, and has shown some copy of every file of the snapshot.
A first version waited for the history's files too, so that one damaged pin stopped all sweeping of files.
Tides are still swept after `keep`. No command reads the kept files yet.

## Cost

Nothing on a write or a tide, and no timer. A retired log with segments behind its end costs one LIST and a GET for each of their objects in each place, once in an epoch. A place that lacks a file costs a HEAD in
the others for each listing that deletes files. `verify` and `repair` walk the tides once more. The rule adds code and deletes none.
