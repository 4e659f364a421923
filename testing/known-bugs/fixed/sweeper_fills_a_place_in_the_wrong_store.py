"""Three stores each have a bucket of one name. A compactor and `repair --accept-loss` lack London's
endpoint, and put nothing under London's prefix in their own store. London is then really emptied,
and a new compactor with every variable fills it, so that it counts (rule Q29)."""

import time

from _places import HOME, Places, save
from rig import call, until, verdict

PLACES = HOME, "london=s3://test/london", "sydney=s3://test/sydney"
URLS = ",".join(PLACES)
rig = Places(limit=150)
rig.must("init", "--experimental", *(f"--place={it}" for it in PLACES), "--snapshot-every=1s")
variables = dict(rig.variables)
replica = rig.replica("r", bucket=URLS).ready(60)
del rig.variables["TIDEMARK_PLACE_LONDON_AWS_ENDPOINT_URL"]
astray = rig.compactor_on(URLS, "astray").ready(60)
saved = save(replica, "row", 10)
time.sleep(5)
replica.stop()
astray.stop()
rig.say("repair", "--accept-loss", "--bucket", URLS)
status, listing = call(rig.store.port, "GET", "/test?list-type=2&prefix=london/")
if status != 200 or b"<Key>" in listing:
    verdict(True, f"the home's store has objects of London: {listing[:300]!r}")

rig.variables = variables
rig.control("london", "DELETE", "objects")
compactor = rig.compactor_on(URLS, "c").ready(60)
london = rig.stores["london"].port
if not until(lambda: b"continuity" in call(london, "GET", "/test?list-type=2")[1], 40):
    verdict(True, "London is not filled again")
time.sleep(8)
compactor.stop()
rig.stores["sydney"].kill()
exported = rig.execute("export", "--bucket", URLS).stdout
lost = [key for key in saved if f'"{key}"' not in exported]
verdict(lost, f"saved writes that an export without Sydney lacks: {len(lost)} of {len(saved)}")
