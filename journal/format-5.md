# The upgrade to format 5

## The problem

The rules that close the known losses change what running processes must do: marks in a quorum, cuts beside the tides, eras in timestamps. An old process that ignored one of them would break it.
Every database of `4b6f65b7` must still open whole, in all three layouts, with its tokens, keys and history.

## The options

| Option | Verdict |
|---|---|
| A feature bit for each rule, switched on while the fleet runs | Each rule would need its old behaviour beside the new, for as long as the bit may be off. That is code only for old programs, and doubles the cases to test. |
| Rewrite the stored objects | It would take minutes at 400 million rows. Nothing needs it: every new field is an extension or a new tag. |
| **One offline step, as for format 4** | Chosen. It swaps the manifest, and seals the old term and logs. |

Join requests, segments and tides now say version 5 in their envelope, although their layout is unchanged. So an old gatherer that outlives an interrupted upgrade stops at the first segment of a new replica. It would otherwise have ignored that segment's extensions.

The upgrade to format 4 knew no quorum. Its sealing now goes through the commands' view of the places, so one function serves all layouts. A quorum checks the format of the newest manifest that it finds, since one place may have missed the upgrade.

## What went wrong

- The seal of an upgrade names a successor that follows from the database's id. A database that came from format 3 has used that term already, so the id now depends on the format too.
- In a quorum, a run that was killed between choosing the manifest and publishing it left the next run with nothing to swap. That one reported success, and every other command still found format 4.
  The test that kills the upgrade at each of its changes found it. Every run now publishes the manifest.
- An independent test found two more. The command read a quorum's manifest in the usual way, which needs the marks if a place is down, before it had made them. So it failed without one place, and blamed a healthy one.
  And an upgrade that failed after making the marks left them in place. If the old program went on and a place was then rolled back, the next upgrade let that place count, and a saved write was lost. The other two now record a higher counter for it.
