"""If the manifest, its copy and `copies/<id>/newest` all go back while LIST fails, a new replica answers without the newer data. Breaks O9, U2.

Cause: all that the replica can read agrees with the old manifest, and a start may not wait for LIST. CONTROL=1 lets LIST work."""
from losing import *
rig = Rig(19000, limit=118); rig.init("--keep", "2s", "--snapshot-every", "1s")
c, a = rig.compactor("c"), rig.replica("a").ready()
pointer = premise(until(lambda: next((key for key in rig.list() if key.endswith("/newest")), None), 10), "a pointer to the newest copy")
time.sleep(2); c.freeze(); time.sleep(0.5)
old_pointer, (status, old_manifest) = rig.s3("GET", pointer)[1], rig.s3("GET", "manifest"); premise(status == 200, "a manifest")
old_copies = {key: answer[1] for key in rig.list() if "/manifest-" in key and (answer := rig.s3("GET", key))[0] == 200}
premise(old_copies, "a copy"); c.thaw(); time.sleep(1); old_tides = premise(tides(rig), "tides").keys()
saved, end = [], time.time() + 16
while time.time() < end:
    row = f"row{time.time():.3f}"
    if create(a, row) == "saved": saved.append(row)
    time.sleep(0.1)
time.sleep(5); premise(len(saved) > 10 and set(saved) <= set(rows_at(a)), "the writes are there")
premise(until(lambda: not old_tides & tides(rig).keys(), 40, 1), "the tides that followed the old manifest are swept")

kill_all(rig); time.sleep(1); rig.s3("PUT", "manifest", old_manifest)
for key, old in {pointer: old_pointer, **old_copies}.items(): rig.s3("PUT", key, old)
no_list = lambda request, forward: BUSY if request.is_list and not os.environ.get("CONTROL") else forward()
b = rig.replica("b", env=Proxy(rig, no_list).env); rows = rows_at(b, "pull=recent") if is_ready(b, 15) else None
verdict(rows is not None and set(saved) - set(rows), f"of {len(saved)} saved writes, a read after the restart "
        f"{'fails' if rows is None else f'lacks {len(set(saved) - set(rows))}'}")
