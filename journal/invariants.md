# Checking headers and manifests at run time

**The problem.** Only `verify` knew what a valid header or manifest is. A replica applied any tide whose checksum
was right, so a bug in a gatherer or a compactor would spread before anyone ran `verify`.

**The decision.** The rules are in `bucket::format::invariants`.

| Who | Checks | On a violation |
|---|---|---|
| The gatherer, before it stores a tide | the header, and that it follows the last | panics |
| `swap_manifest` | the manifest | panics |
| `repair`, before it stores a header that it has made, or a manifest | the same | stores nothing, since its input came from the bucket |
| Every reader of the manifest | the manifest | `Corrupt`. `repair` can put a valid copy back. |
| `TideReader` and `tides_after` | that nothing goes backward | `Corrupt`. A `TideReader` stays at the slot until the tide is replaced or a snapshot covers it. |
| A standby, before it seals | the owners in the last header | raises an alarm, and does not take over |

**Not in the decoders.** `verify` must read past a bad tide, and the fixture of the manifest has runs with a gap.

**Readers do not check the owners.** A header decodes them only on demand, because they are most of it, and a replica
reads up to 20 headers a second. What remains is one pass over two version vectors. Its cost was not measured.

**A loss.** `verify` stops at an invalid manifest, as at a damaged one. Before, it went on to check the files.

**Tests.** The simulator's traces for 20 seeds of each kind are unchanged. Two test helpers stored invalid manifests
through `swap_manifest`. The one in `admin` does so on purpose, and now swaps the bytes directly. The one for
`TideReader` now extends its run. No assertion changed.
