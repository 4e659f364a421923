"""After a promotion that has lost nothing, `verify` and `repair` name segments as missing (O3).

`finish` in admin/src/places/promote/moving.rs copies only the segments that no tide has.
`History::check` in admin/src/verify/history.rs expects every segment after the snapshot. So each
that was gathered since the last snapshot is named: "is missing (the database no longer depends on
it)". The exit status is 0, and it ends with the next snapshot. But this is the check that an
operator runs after moving the home.

CONTROL=1 leaves the promotion out."""

from _places import HOME, LONDON, SYDNEY, Places, save
from _setups import CONTROL
from rig import premise, verdict

rig = Places(limit=120)
rig.init("--snapshot-every=1m")
rig.must("places", "set", HOME, LONDON, SYDNEY)
rig.compactor("c")
save(rig.replica("r").ready(60), "row", 10)
if not CONTROL:
    rig.must("places", "promote", LONDON)
done = rig.say("verify", "--bucket", HOME if CONTROL else LONDON)
premise("Checked" in done.stdout, "the database is checked")
named = done.stdout.count(" is missing")
verdict(named, f"no object was lost, and `verify` names {named} as missing")
