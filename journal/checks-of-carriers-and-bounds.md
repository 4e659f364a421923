# Independent tests of carriers, takeovers, bounds and strong deletes

Two testers who had written none of the code tried `36f97ea4` on real processes, for about half an hour each, on a busy machine.

## What they found

| Find | Cause | State |
|---|---|---|
| A strong delete of a row with the longest key made its replica's log unreadable, with no fault. | An intent's key is two bytes longer than any that a segment may hold. | Fixed |
| An abandoned intent beside a dead replica held up its row's writes with `if_exists` for 58 s. | The waiting write named only the intent's log to the gatherer. | Fixed: 5 s |
| `changes` left out a `remove` with `if_exists` that followed an add in its tide. | Such a remove is applied only once its row is known to exist. | Fixed |
| After an upgrade, a quorum's ungathered segments had no second object. | Nothing carries them, and old twins are no longer read. | [Fixed](bugs/upgrade_leaves_old_segments_without_a_second_object.md), and [again](bugs/upgrade_misses_a_place_that_still_counts.md) for a place that fails during the upgrade |
| An upgrade ignored an intact old twin of a damaged segment, and `repair` then gave its writes up. | Twins were copied only into free slots. | Fixed |
| `repair` left a log's last carrier in one place. | It took that for a PUT on its way. | [Fixed](bugs/repair_leaves_a_lost_carrier_in_one_place.md) |
| A damaged last carrier stops strong reads while its other holder is down. | It looks like a damaged segment whose carrier is lost. | [Fixed](bugs/damaged_carrier_stops_a_quorum_without_one_place.md) for a carrier that is sent at once |
| `export` fails if the segment before a log's gap is lost while its other holder is down. | It lacked the gatherer's rule for a silent place. | [Fixed](bugs/damaged_carrier_stops_a_quorum_without_one_place.md) |

## What held

- In 11 random runs there were 8,731 conditional writes, 9,890 sales and restocks, and 215 strong deletes, under takeovers, pauses, lost tides and `repair`. No intent showed in any answer.
- Of 1,206 writes against a full send window, 519 were refused, and none of those appeared.
- 12 recorded runs of a quorum, with about 80,000 saved writes, lost none and gave no wrong answer. In five, `verify` or `repair` refused during a move. In two, writes took 10.8 and 13.8 s to show after both compactors had failed.

## The changed tests

They read the sections on conflicts by field, checked deletes, losing a region and carriers in [changed-tests](changed-tests.md). Those are as strict as before, with three exceptions, which are not mended:

- The oracle no longer checks an expiry that follows a conditional write in its tide.
- `verify_names_a_last_segment…` proves less about a log's last segment.
- Two tests of `places` now cover only tides.

## Not tried

The fixes above, one voter, pushback on floods, the sessions of S3 Express, and running processes of format 4 beside an upgrade.
