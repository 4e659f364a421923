"""`places quorum` says that any one place can be lost, while the tides of the move's first moments
are only in the former home (Q1, Q4, H3, H4, H8, W3).

Once the move is swapped in, the old term's last tides are no longer sent to the mirrors, and
`end_move` in admin/src/places/moves/end.rs copies only files and seals. The rows are safe, since
the snapshot covers them. But with the default `history` of 0, those tides are the history for
`keep`. If the former home goes down in those five minutes, `changes` from before the move fails, so
`revert --apply` refuses, and a watch that resumes on a replica which has started since gets
`reset`.

CONTROL=1 takes another place down."""

import http.client
import threading
import time

from _places import HOME, LONDON, SYDNEY, Places, is_ready
from _setups import CONTROL, say
from rig import call, op, premise, verdict

ALL = f"{HOME},{LONDON},{SYDNEY}"
DOWN, UP = ("london", "sydney") if CONTROL else ("us-east", "london")

rig = Places("standard", limit=170)
rig.init()
rig.must("places", "set", HOME, LONDON, SYDNEY)
rig.compactor_on(HOME, "near", "us-east", "--region=us-east")
rig.compactor_on(HOME, "far", "london", "--region=london")
writer = rig.replica("writer", UP).ready(60)
is_writing = True


def keep_writing():
    while is_writing:
        writer.write(op("incr", "busy", "n", by=1))


threading.Thread(target=keep_writing, daemon=True).start()
time.sleep(3)
status, read = writer.get("busy", "pull=strong")
premise(status == 200, "a read names its tide")
tide, began = read["version"]["tide"], time.time()
premise(writer.write(op("set", "once", "a", value=1))[0] == 200, "a write is saved")
rig.must("places", "quorum", "--experimental", "--bucket", HOME)
time.sleep(5)
is_writing = False


def changes():
    done = rig.execute("changes", "--bucket", ALL, f"--from=tide:{tide}", "--prefix=once")
    return say(done).returncode == 0 and '"once"' in done.stdout


premise(changes(), "`changes` works while all places answer")
call(rig.stores[DOWN].port, "PUT", "/_store/faults/all", '{"cut": "reset"}')
time.sleep(12)
has_changes = changes()

reader = rig.replica("reader", UP, bucket=ALL)
premise(is_ready(reader, 60), "a replica starts")
watch = http.client.HTTPConnection("127.0.0.1", reader.port, timeout=30)
watch.request("GET", f"/v1/tables/t/watch?prefix=once&since={tide}")
lines = (it.decode().strip() for it in watch.getresponse())
event = next((it for it in lines if it.startswith("event:")), "no event")
verdict(
    not has_changes or event != "event: change",
    f"with {DOWN} down, {time.time() - began:.0f} s after tide {tide}, of a `keep` of 300 s: "
    f"`changes` {'works' if has_changes else 'fails'}, and a watch gets `{event}`",
)
