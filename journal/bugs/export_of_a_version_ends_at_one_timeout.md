# `export --at` ended at the first read that timed out

**How it showed.** One pause of the store of 5 s ended it, while an export of the present went on. An independent test of the tools found it.

**Cause.** The history read manifests, pins, packs and tides directly, and not through the commands' rule for repeating a read.

**Fix.** Those reads use that rule, for `restore`, `revert` and `changes` too.

**Test.** `fixed/export_of_a_version_ends_at_one_timeout.py`.

**Cost.** These commands give up 10 s later on a store that is down.
