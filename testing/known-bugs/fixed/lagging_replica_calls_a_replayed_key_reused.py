"""A token that was told that its write is saved never gets `key_reused` for that write (K3).

One unlimited token saves a write, and a second replays it. That one then sends it to a replica
where it has limits, and which lacks the tide with its copy. CONTROL=1 lets that catch up first.
"""

from _faults import CONTROL, start_gatherer
from rig import Rig, op, premise, verdict

OLD, NEW = "1" * 32, "2" * 32
rig = Rig(limit=120)
rig.init()
start_gatherer(rig)
(wide := rig.folder / "wide").write_text(f"write {OLD}\nwrite {NEW}\n")
(narrow := rig.folder / "narrow").write_text(f"write {NEW} table=t\n")
near = rig.replica("near", "us-east", f"--token-file={wide}").ready(60)
far = rig.replica("far", "sydney", f"--token-file={narrow}").ready(60)


def send(replica, token, key):
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": key}
    body = {"ops": [op("incr", key, "n", by=1)]}
    return replica.api("POST", "/v1/write?timeout_ms=25000", body, 30, headers)[0]


def catch_up():
    far.get("any", "pull=strong", headers={"Authorization": f"Bearer {NEW}"})


def is_refused(key):
    premise(send(near, OLD, key) == 200, "the write is saved")
    catch_up()
    premise(send(near, NEW, key) == 200, "it is replayed")
    if CONTROL:
        catch_up()
    return send(far, NEW, key) != 200


count = sum(is_refused(f"order-{n}") for n in range(5))
verdict(count, f"{count} of 5 repeats of a saved write were refused")
