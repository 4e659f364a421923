# After one tide was lost, every later version was said not to exist

**How it showed.** `export --at tide:136` and `restore` said that the newest tide was 68, although the lost tide's copy was intact. An independent test of the tools found it.

**Cause.** The history's walk read the copy of a damaged slot, but took a missing one for the end.

**Fix.** If the walk ends before the version that is asked for, it is made again with [the evidence of the later objects](promotion_takes_a_lost_tide_for_the_end.md). It then goes through the copy, or names the lost tide.

**Test.** `fixed/one_lost_tide_hides_later_versions.py`.

**Cost.** Two listings, only for a version beyond the first free slot, such as the present time.
