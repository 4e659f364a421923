"""`repair` of lost tides keeps two customers' equal writes under one key (B2).

An unlimited token's attempt is refused beside them, and their replica dies at once.
"""

from _faults import restart_fleet, settle, start_gatherer, strong_rows, tides_and_copies
from losing import in_background, kill_all, lose, repair
from rig import Rig, op, premise, until, verdict

ROOT, ACME, BOLT = (digit * 32 for digit in "123")


def tide():
    return near.get("before")[1].get("version", {}).get("tide", 0)


def send(replica, token):
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": "order-17"}
    body, path = {"ops": [op("incr", "stock", "n", by=1)]}, "/v1/write?timeout_ms=25000"
    return in_background(lambda: replica.api("POST", path, body, 30, headers)[0])


rig = Rig(limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
(file := rig.folder / "tokens").write_text(f"write {ACME} table=t,a\nwrite {BOLT} table=t,b\n")
dying = rig.replica("dying", "us-east", f"--token-file={file}").ready(60)
far = rig.replica("far", "sydney").ready(60)
near = rig.replica("near").ready(60)
settle(near)
first = premise(until(tide, 30), "a read") + 1
refused, *saved = send(far, ROOT), send(dying, ACME), send(dying, BOLT)
saved = [wait() for wait in saved]
dying.kill()
premise(saved == [200, 200] and refused() == 422, "only the customers' writes are saved")
last = premise(until(tide, 30), "a read") + 12
premise(until(lambda: tide() > last + 2, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

new = restart_fleet(rig)[1]
premise(strong_rows(new), "a strong read after the repair")
after = new.count("stock")
verdict(after != 2, f"two increments were saved, and the counter is {after} after the repair")
