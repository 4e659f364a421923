"""A saved write that a delete overrules is counted, although its replica is killed before any tide
has the delete. The gatherer counts it when it retires the replica's log.

CONTROL=1 leaves the replica alive, which then counts the write itself."""

import os
import time

from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=120)
rig.init("--retire-after=5s")
compactor = rig.compactor("compactor")
premise(until(compactor.gathers, 60), "the compactor gathers")
writer, deleter = (rig.replica(name).ready(60) for name in ("writer", "deleter"))
premise(writer.write(op("incr", "other", "n", by=1))[0] == 200, "the writer takes writes")
premise(deleter.write(op("incr", "other", "n", by=1))[0] == 200, "the deleter takes writes")

compactor.freeze()
answers = writer.write(op("incr", "k", "n", by=1)), deleter.write(op("delete", "k"))
alive = [compactor, deleter, writer]
if not os.environ.get("CONTROL"):
    alive.pop().kill()
compactor.thaw()
premise(all(status == 200 for status, _ in answers), "both writes are saved")


def counted():
    return sum(it.metric("tidemark_overruled_writes_total") for it in alive)


until(counted, 30)
time.sleep(2)
premise(deleter.count("k", query="pull=strong") == 0, "the delete has won")
verdict(counted() != 1, f"{counted():.0f} overruled writes are counted")
