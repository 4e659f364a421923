"""If the manifest and `copies/<id>/newest` both go back to older versions, a new replica answers without the newer data. Breaks O9, U2.

Cause: a starting process lists the manifest's copies only if the pointer is missing or damaged (bucket/src/client/manifest_copy.rs).
Fix to try: list them beside the start, and stop when the listing shows a newer one. CONTROL=1 puts back only the manifest."""
from losing import *
rig = Rig(19000, limit=118); rig.init("--keep", "2s", "--snapshot-every", "1s")
c, a = rig.compactor("c"), rig.replica("a").ready()
pointer = premise(until(lambda: next((key for key in rig.list() if key.endswith("/newest")), None), 10), "a pointer to the newest copy")
old_pointer, (status, old_manifest) = rig.s3("GET", pointer)[1], rig.s3("GET", "manifest"); premise(status == 200, "a manifest")
time.sleep(1); old_tides = premise(tides(rig), "tides").keys()
saved, end = [], time.time() + 16
while time.time() < end:
    row = f"row{time.time():.3f}"
    if create(a, row) == "saved": saved.append(row)
    time.sleep(0.1)
time.sleep(5); premise(len(saved) > 10 and set(saved) <= set(rows_at(a)), "the writes are there")
premise(until(lambda: not old_tides & tides(rig).keys(), 40, 1), "the tides that followed the old manifest are swept")

kill_all(rig); time.sleep(1); rig.s3("PUT", "manifest", old_manifest)
if not os.environ.get("CONTROL"): rig.s3("PUT", pointer, old_pointer)
b = rig.replica("b"); rows = rows_at(b, "pull=recent") if is_ready(b, 15) else None
verdict(rows is not None and set(saved) - set(rows), f"of {len(saved)} saved writes, a read after the restart "
        f"{'fails' if rows is None else f'lacks {len(set(saved) - set(rows))}'}")
