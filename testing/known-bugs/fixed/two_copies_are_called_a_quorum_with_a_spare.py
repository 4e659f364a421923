"""`places set` on copies of two buckets of a quorum fills the third, before it says that any one
place can be lost (Q7, O26).

CONTROL=1 copies all three buckets."""

from _places import HOME, LONDON, SYDNEY, Places, save
from _setups import CONTROL, copy_place
from rig import call, premise, verdict

ORIGINAL = [HOME, LONDON, SYDNEY]
rig = Places(limit=170)
rig.must("init", "--experimental", *(f"--place={it}" for it in ORIGINAL))
original = ",".join(ORIGINAL)
fleet = rig.compactor_on(original, "c"), rig.replica("r", bucket=original).ready(60)
keys = save(fleet[1], "row", 10)
for node in reversed(fleet):
    node.stop()

copies = [it.removesuffix("db") + "copy" for it in ORIGINAL]
for place in ORIGINAL if CONTROL else ORIGINAL[:2]:
    copy_place(rig, place)
done = rig.say("places", "set", "--bucket", copies[0], *copies)
premise(done.returncode == 0, "the copies are named")
has_promised = "any one of them can be lost" in done.stdout

call(rig.stores["london"].port, "PUT", "/_store/faults/all", '{"cut": "reset"}')
exported = rig.say("export", "--bucket", ",".join(copies)).stdout
found = sum(f'"{it}"' in exported for it in keys)
verdict(
    has_promised and found != len(keys),
    f"a spare was promised: {has_promised}; without london, {found} of {len(keys)} rows are read",
)
