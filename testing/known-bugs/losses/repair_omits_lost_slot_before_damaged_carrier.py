#!/usr/bin/env python3
"""A saved segment N is lost, its carrier N+1 is damaged, and their replica dies. `repair` names only N+1 as lost, and says that the log is kept up to N.

Add `control` to damage N instead of losing it.
"""
import os, sys
from losing import *

rig = Rig(14600, "none", limit=90); rig.init("--retire-after", "5s" if "short" in sys.argv else "60s"); rig.compactor("c")
via = Proxy(rig); owner = rig.replica("owner", env=via.env).ready(); other = rig.replica("other").ready()
time.sleep(1)
large = set()
def harm_two_then_cut(request, forward):
    if not puts_segment(request): return None if large else forward()
    if len(request.body) > 600: large.add(slot(request.key))
    time.sleep(0.2)     # A segment and its carrier are sent together.
    place = slot(request.key) - min(large) if large else -1
    if place < 0: return forward()
    if place > 1: return None
    if place == 1 or "control" in sys.argv: rig.s3("PUT", request.key, request.body[:-1] + bytes([request.body[-1] ^ 1]))
    return STORED
via.rule = harm_two_then_cut
status, answer = owner.write(op("set", "first", "v", value=os.urandom(800).hex()))
premise(status == 200 and answer["saved"]["seq"] == min(large), "the write is saved in the harmed slot")
owner.kill(); n = min(large); time.sleep(2)
done = repair(rig); said = done.stdout + done.stderr
rows = premise(until(lambda: (seen := rows_at(other)) is not None and [seen], 20), "strong reads work")[0]
is_named = re.search(rf"slots? {n}\b(?!\.\n\n)", "\n".join(line for line in said.splitlines() if "Lost:" in line or "Unreadable" in line))
verdict("first" not in rows and not is_named, f"saved in slot {n}; shown: {'first' in rows}; that slot is named as lost: {bool(is_named)}; verify complains: {verify_complains(rig)}")
