"""After a rollback, an old compactor publishes the lost history over the new one. Writes saved AFTER the rollback are gone, and
`repair` says that nothing is lost.

The compactor is paused while the bucket goes back by some seconds. A new replica starts from the bucket and saves writes.
The compactor wakes, and its `check_reachable` counts as passed if it fails or takes over 1 s (here, a slow LIST). Its swap
succeeds, because a takeover does not change the manifest. The sweeper then deletes the new replica's segments, whose log number
it knows as retired. This is the cause of the storms `restore` 50001420 and 60001714. Breaks P1. Default settings.
That is MODE=slow. The default holds the manifest's PUT instead, and kills the compactor before the rollback. CONTROL=1 has a prompt LIST."""
from losing import *
rig = Rig(19000, limit=118); rig.init(); is_late = os.environ.get("MODE", "late") == "late"
via = Proxy(rig); old = rig.compactor("old", env=via.env); a = rig.replica("a").ready()
premise(create(a, "before") == "saved", "a first write")
manifest = lambda: rig.s3("GET", "manifest")[1]
known = manifest(); premise(until(lambda: manifest() != known, 15), "a snapshot"); time.sleep(1.5)

old.freeze(); a.freeze(); time.sleep(0.3)
backup = {key: rig.s3("GET", key)[1] for key in rig.list()}
old.thaw(); a.thaw()
rig.replica("short-lived").ready().stop(); time.sleep(1); held = []
def hold_manifest(request, forward):
    if request.method != "PUT" or request.key != "manifest": return forward()
    held.append(request); old.kill()
if is_late: via.rule = hold_manifest; premise(until(lambda: held, 15), "the next manifest is sent")
old.freeze(); a.kill(); time.sleep(0.3)
premise(manifest() == backup["manifest"], "no manifest was published since the backup")
for key in rig.list().keys() - backup.keys(): lose(rig, key)
for key in backup.keys() - rig.list().keys(): rig.s3("PUT", key, backup[key])

b = rig.replica("b"); is_ready(b, 15)
saved = [f"row{n}" for n in range(10) if create(b, f"row{n}", seconds=1) == "saved"]
premise(saved, "a new replica saves writes after the rollback")
def slow_list(request, forward):
    if request.is_list and not os.environ.get("CONTROL"): time.sleep(1.1)
    return forward()
if is_late: Proxy.send(rig.port, held[0])
else: via.rule = slow_list; old.thaw()
time.sleep(25)

kill_all(rig); complained = verify_complains(rig)
if complained: repair(rig)
rows = rows_after_restart(rig)
if rows is None and verify_complains(rig): verdict(False, "the database has stopped, and verify says so")
premise(rows, "a strong read"); lost = [row for row in saved if row not in rows]
verdict(lost, f"of {len(saved)} writes saved after the rollback, {len(lost)} are missing; verify complained: {complained}")
