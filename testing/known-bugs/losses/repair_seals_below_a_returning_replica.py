#!/usr/bin/env python3
"""A replica that returns while `repair` is about to seal its log saves writes that the lower seal then cuts off. `repair` runs to its end and names no loss.

Segment N is damaged, its carrier N+1 is lost, and their replica is cut off with later writes waiting. `repair` finds N+1 free. It is paused at its first seal,
and meanwhile the replica returns, stores N+2 and more, and mends N. The upper seal fails, but the lower one still takes N+1.
Add `control` to let the replica return just after both seals.
"""
import os, sys
from losing import *

rig = Rig(14600, "none", limit=90); rig.init(); rig.compactor("c")
via = Proxy(rig); owner = rig.replica("owner", env=via.env).ready(); other = rig.replica("other").ready()
time.sleep(1)
large, harmed, lock = set(), set(), threading.Lock()
def harm_two_then_cut(request, forward):
    if not puts_segment(request): return None if large else forward()
    if len(request.body) > 600: large.add(slot(request.key))
    time.sleep(0.2)     # A segment and its carrier are sent together.
    place = slot(request.key) - min(large) if large else -1
    if place < 0: return forward()
    if place > 1: return None
    with lock:
        if place == 0 and place not in harmed: rig.s3("PUT", request.key, request.body[:-1] + bytes([request.body[-1] ^ 1]))
        harmed.add(place)
    return STORED
via.rule = harm_two_then_cut
premise(send(owner, op("set", "first", "v", value=os.urandom(800).hex())) == "saved" and len(harmed) == 2, "two segments are harmed")
later = {}
for row in ("later0", "later1", "later2"):
    later[row] = in_background(lambda row=row: create(owner, row, seconds=60)); time.sleep(0.15)
met, mended = threading.Event(), threading.Event()
def healed(request, forward):
    answer = forward()
    if puts_segment(request) and slot(request.key) == min(large): mended.set()
    return answer
def slow_first_seal(request, forward):
    if not puts_log_seal(request) or met.is_set(): return forward()
    if "control" in sys.argv:
        answer = forward()
        if slot(request.key) == min(large) + 1: met.set(); via.rule = healed; mended.wait(4)
        return answer
    met.set(); tool.send_signal(signal.SIGSTOP); via.rule = healed; began = time.time()
    mended.wait(25); until(lambda: rig.s3("GET", request.key[:-12] + f"{min(large) + 4:012}")[0] == 200, 0.5, 0.02)
    print(f"  repair was paused for {time.time() - began:.1f} s"); tool.send_signal(signal.SIGCONT)
    return forward()
tool = subprocess.Popen([BIN, "repair", "--bucket", rig.bucket, "--accept-loss"], env=rig.env("admin") | Proxy(rig, slow_first_seal).env,
                      stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
said = tool.communicate()[0]; premise(met.is_set(), "repair sends a seal")
print(f"  repair exits with {tool.returncode} and says:", re.sub(r"\s+", " ", said))
answers = {row: wait() for row, wait in later.items()}
time.sleep(5); seen = [rows_at(node) for node in (owner, other)]
premise(None not in seen, "strong reads work")
lost = [row for row, answer in answers.items() if answer == "saved" and not all(row in rows for rows in seen) and row not in said]
verdict(lost, f"answers: {list(answers.values())}; saved, not shown and not named by repair: {lost}; alarms at their replica: {alarms(owner)}; verify complains: {verify_complains(rig)}")
