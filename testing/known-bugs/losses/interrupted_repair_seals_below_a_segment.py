#!/usr/bin/env python3
"""If the slot for `repair`'s upper seal holds a segment, it still stores the lower seal. If it ends then, a returning replica saves writes behind that seal, and they are lost.

Segment N is damaged, its carrier N+1 is lost, and their replica is cut off with later writes waiting. Its PUT of N+2 lands just before `repair`'s first seal.
`repair` fails to seal N+2, seals N+1, and is killed before it seals anything else. The replica returns, and `repair` is run again.
Add `timeout` to let the later seals fail instead. Add `control` to run `repair` again before the replica returns, or `free` to leave N+2 free.
Add `damaged` to have N+2 stored and damaged from the start, which needs no race.
"""
import os, sys
from losing import *

rig = Rig(14600, "none", limit=120); rig.init(); rig.compactor("c")
via = Proxy(rig); owner = rig.replica("owner", env=via.env).ready(); other = rig.replica("other").ready()
time.sleep(1)
large, harmed, held, lock = set(), set(), [], threading.Lock()
def harm_then_cut(request, forward):
    if not puts_segment(request): return None if large else forward()
    if len(request.body) > 600: large.add(slot(request.key))
    time.sleep(0.2)     # A segment and its carrier are sent together.
    place = slot(request.key) - min(large) if large else -1
    if place < 0: return forward()
    if place == 2: held.append(request)
    if place > (2 if "damaged" in sys.argv else 1): return None
    with lock:
        if place != 1 and place not in harmed: rig.s3("PUT", request.key, request.body[:-1] + bytes([request.body[-1] ^ 1]))
        harmed.add(place)
    return STORED if place < 2 else None
via.rule = harm_then_cut
premise(send(owner, op("set", "first", "v", value=os.urandom(800).hex())) == "saved" and len(harmed) == 2, "two segments are harmed")
later = {}
for row in ("later0", "later1", "later2"):
    later[row] = in_background(lambda row=row: create(owner, row, seconds=60)); time.sleep(0.15)
def heal(): via.rule = lambda request, forward: forward()
met, has_lower = threading.Event(), threading.Event()
def end_after_lower_seal(request, forward):
    if not puts_log_seal(request): return forward()
    if not has_lower.is_set() and "free" not in sys.argv: Proxy.send(rig.port, held[0])     # The replica's PUT of N+2 lands late.
    if slot(request.key) == min(large) + 1: has_lower.set(); return forward()
    if not has_lower.is_set(): return forward()
    met.set()
    if "timeout" not in sys.argv: tool.kill()
tool = subprocess.Popen([BIN, "repair", "--bucket", rig.bucket, "--accept-loss"], env=rig.env("admin") | Proxy(rig, end_after_lower_seal).env,
                        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
said = tool.communicate()[0]; premise(met.is_set(), "repair sends a seal after the lower one: " + said)
print("  seals at N +", [slot(key) - min(large) for key in log_seals(rig)], "; the first repair said:", said[-300:])
if "control" not in sys.argv: heal(); time.sleep(5)
done = repair(rig); said += done.stdout + done.stderr
heal(); answers = {row: wait() for row, wait in later.items()}
time.sleep(5); seen = [rows_at(node) for node in (owner, other)]
premise(None not in seen, "strong reads work")
lost = [row for row, answer in answers.items() if answer == "saved" and not all(row in rows for rows in seen) and row not in said]
verdict(lost, f"answers: {list(answers.values())}; saved, not shown and not named by repair: {lost}; alarms at their replica: {alarms(owner)}; verify complains: {verify_complains(rig)}")
