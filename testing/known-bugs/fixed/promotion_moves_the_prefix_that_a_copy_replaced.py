"""A database with mirrors is copied to a new prefix, as in "Putting a copy of the bucket back" of
docs/runbook/recovery.md. The copy is refused until `places set` has named it. Then a promotion
moves the copy, with every write (P1, M4), and nothing starts on the old prefix. CASE=replica starts
a replica with a mirror's URL instead. CONTROL=1 makes no copy."""

import os
import time

from _places import HOME, LONDON, SYDNEY, Places, is_ready, keys_at, save
from launcher import DATABASE_URL
from rig import call, premise, verdict

case = os.environ.get("CASE", "promote")
rig = Places()
rig.init("--snapshot-every=1s", "--retire-after=5s")
compactor, replica = rig.compactor("c"), rig.replica("r").ready(60)
rig.must("places", "set", HOME, LONDON, SYDNEY)
saved = save(replica, "early", 10)
time.sleep(3)
replica.stop()
compactor.stop()

url = DATABASE_URL
if not os.environ.get("CONTROL"):
    url = "s3://test/copy"
    for key in rig.listing():
        stored = call(rig.store_port, "PUT", f"/test/copy/{key}", rig.s3("GET", key)[1])
        premise(stored[0] == 200, "an object is copied")
    for command in ("verify",), ("places", "promote", "london"), ("places", "promote", LONDON):
        if rig.say(*command, "--bucket", url).returncode == 0:
            verdict(True, "the copy is used before it is named")
    if is_ready(rig.compactor_on(url, "clone")):
        verdict(True, "a compactor of the copy has the mirrors of the original")
    rig.must("places", "set", "--bucket", url, f"us-east={url}", LONDON, SYDNEY)
    if is_ready(rig.replica("old")):
        verdict(True, "a replica starts on the old prefix")
rig.must("verify", "--bucket", url)
compactor, replica = rig.compactor_on(url, "c2"), rig.replica("r2", bucket=url)
if not is_ready(replica):
    verdict(True, "the copy is refused")
saved |= save(replica, "late", 40)
time.sleep(5)

if case == "promote" and rig.say("places", "promote", "london", "--bucket", url).returncode:
    verdict(True, "the promotion is refused")
after = rig.replica("r3", "london", bucket=LONDON)
if not is_ready(after):
    verdict(True, "no replica starts with the mirror's URL")
lost = saved - keys_at(after)
verdict(lost, f"a strong scan lacks {len(lost)} of {len(saved)} saved writes")
