"""Each killed replica leaves two seals in the bucket for ever, so listings grow (B11).

The sweeper cannot know that the replica is not only paused (rule L5). CONTROL=1 stops the replicas
with SIGTERM."""

from _faults import CONTROL, segments, settle, start_gatherer
from losing import log_seals
from rig import Rig, premise, until, verdict

rig = Rig("none", limit=240)
rig.init("--retire-after=3s", "--snapshot-every=1s", "--keep=5s")
start_gatherer(rig)
replicas = [rig.replica(f"r{n}") for n in range(4)]
for replica in replicas:
    settle(replica.ready(60))
for replica in replicas:
    replica.stop() if CONTROL else replica.kill()
until(lambda: len(log_seals(rig)) >= 8, 20)
premise(until(lambda: segments(rig) == set(log_seals(rig)), 120, 1), "their segments are swept")
until(lambda: not log_seals(rig), 20, 1)
seals = len(log_seals(rig))
verdict(seals, f"4 replicas that are gone have left {seals} objects")
