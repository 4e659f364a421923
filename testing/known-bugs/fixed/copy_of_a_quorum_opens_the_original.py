"""The three buckets of a stopped quorum are copied to new prefixes, and the original gets bad
writes. The copies are refused until `places set` has named them. Then they work without the
original, as "Putting a copy of the bucket back" of docs/runbook/recovery.md says (P1). CONTROL=1
does the same with a database in one bucket."""

import os
import re
import time

from _places import HOME, LONDON, SYDNEY, Places, is_ready, keys_at, save
from rig import call, premise, verdict

rig = Places()
settings = "--snapshot-every=1s", "--retire-after=5s"
buckets = {"us-east": "test", "london": "london", "sydney": "sydney"}
if os.environ.get("CONTROL"):
    buckets = {"us-east": "test"}
    rig.init(*settings)
else:
    rig.must(
        "init", "--experimental", *(f"--place={it}" for it in (HOME, LONDON, SYDNEY)), *settings
    )


def old_objects():
    for region, bucket in buckets.items():
        port = rig.stores[region].port
        page = call(port, "GET", f"/{bucket}?list-type=2&prefix=db/")[1].decode()
        premise("<IsTruncated>true" not in page, "one listing has every object")
        for key in re.findall("<Key>db/(.*?)</Key>", page):
            yield port, bucket, key


compactor, replica = rig.compactor("c"), rig.replica("r").ready(60)
saved = save(replica, "good", 10)
replica.stop()
compactor.stop()
for port, bucket, key in old_objects():
    call(port, "PUT", f"/{bucket}/copy/{key}", call(port, "GET", f"/{bucket}/db/{key}")[1])
compactor.start()
bad = save(replica.start().ready(60), "bad", 10)
replica.stop()
compactor.stop()

urls = ",".join(f"{region}=s3://{bucket}/copy" for region, bucket in buckets.items())
if len(buckets) > 1:
    if "places set" not in rig.say("verify", "--bucket", urls).stderr:
        verdict(True, "the copies are used before they are named")
    for _ in range(2):
        rig.must("places", "set", "--bucket", urls, *urls.split(","))
for command in "verify", "upgrade":
    if rig.say(command, "--bucket", urls).returncode:
        verdict(True, f"`{command}` refuses the copy")
compactor, replica = rig.compactor_on(urls, "c2"), rig.replica("r2", bucket=urls)
if not is_ready(replica):
    verdict(True, "the copy is refused")
shown = bad & keys_at(replica)
saved |= save(replica, "new", 10)
time.sleep(2)
replica.stop()
compactor.stop()
for port, bucket, key in old_objects():
    call(port, "DELETE", f"/{bucket}/db/{key}")
exported = rig.say("export", "--bucket", urls).stdout
lost = [key for key in saved if f'"{key}"' not in exported]
verdict(
    shown or lost,
    f"a replica on the copy shows {len(shown)} writes that the copy lacks; without the old "
    f"prefixes, an export lacks {len(lost)} of {len(saved)} saved writes",
)
