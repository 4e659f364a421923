"""A strong write with a key brings back a row that was deleted after the write had arrived. Breaks D12, B8.

`waiting_plain_write_revives_row`, case `strong`, with a key, as the clients send it. Only clocks say that the delete came later, and a keyed
write is not refused for that (`Check::order` in replica/src/state/arrival.rs). The doubt lasts until the gatherer has probed the logs, which is
about 0.3 s from Sydney: journal/bugs/keyed_strong_write_revives_row.md. DELAY=0.7 sends the delete after that, and CONTROL=1 sends no key."""
from rig import *
import threading
rig = Rig(27700, limit=110); rig.init(); rig.compactor("c")
far, near = rig.replica("far", "sydney"), rig.replica("near"); far.ready(); near.ready()

def case(key):
    premise(near.write(op("set", key, "status", value="booked"))[0] == 200, "the row is saved")
    premise(until(lambda: far.get(key)[1].get("row"), 10), "both replicas have it")
    headers = {} if os.environ.get("CONTROL") else {"Idempotency-Key": f"scan-{key}"}
    writer = threading.Thread(target=far.api, args=("POST", "/v1/write?pull=strong", {"ops": [op("incr", key, "scans", by=1)]}, 8, headers))
    writer.start(); time.sleep(float(os.environ.get("DELAY", 0.1)))
    premise(near.write(op("delete", key))[0] == 200, "the delete is saved")
    writer.join()
    status, answer = near.get(key, "pull=strong"); premise(status == 200, "the row can be read")
    return answer["row"] is not None

back = sum(case(f"S{n}") for n in range(5))
verdict(back, f"{back} of 5 deleted rows came back")
