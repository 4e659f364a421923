"""A log that has lost all its last segments ends with no alarm, although its mark in the bucket says that they were saved.

The store loses dozens of segments in a row, with nothing behind them, and their replica dies. `copies/DB/saved-LOG` shows the loss. But it is read only
when LIST fails, and `verify` never reads it. To trust it always, it must name its owner's nonce: after a rollback, a log's id is given out again."""
from losing import *
rig = Rig(19000, limit=100); rig.init("--retire-after", "6s")
gatherer = Proxy(rig); c = rig.compactor("c", env=gatherer.env)
via = Proxy(rig); a = rig.replica("a", env=via.env).ready(); b = rig.replica("b").ready()
premise(create(a, "before") == "saved" and "before" in rows_at(b), "a first write"); time.sleep(1)

sent = set()
def note(request, forward):
    if puts_segment(request): sent.add(request.key)
    return forward()
def too_early(request, forward):
    if request.method in ("GET", "HEAD") and request.key in sent: request.path += "-absent"
    return forward()
via.rule, gatherer.rule = note, too_early
has_mark = lambda: any("/saved-" in key for key in rig.list())
saved, end = [], time.time() + 5
while time.time() < end and not has_mark():
    if create(a, f"row{len(saved)}", seconds=1) == "saved": saved.append(f"row{len(saved)}")
a.kill(); premise(has_mark() and saved, "a backlog is marked as saved")
time.sleep(0.3); lose(rig, *sent)
gatherer.rule = lambda request, forward: forward()

time.sleep(10)
rows = rows_at(b)
missed = [] if rows is None else [row for row in saved if row not in rows]
verdict(missed and not alarms(c, b) and not verify_complains(rig), f"a strong read lacks {len(missed)} of {len(saved)} saved writes; alarms: {alarms(c, b)}")
