"""A time among lost tides that `repair` has rebuilt has its own rows, also in the archive."""

import time
from datetime import UTC, datetime

from _faults import restart_fleet, save, settle, start_gatherer, strong_rows, tides_and_copies
from losing import kill_all, lose, repair
from rig import Rig, premise, until, verdict


def tide():
    return a.get("before")[1].get("version", {}).get("tide", 0)


rig = Rig("none", limit=240)
rig.init("--snapshot-every=40s", "--history=1h")
start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
first = premise(until(tide, 30), "a read") + 1
time.sleep(3)
among = datetime.now(UTC).isoformat()
time.sleep(3)
save(a, "later")
premise("later" in (strong_rows(a) or ()), "it is shown")
last = premise(until(tide, 30), "a read")
premise(until(lambda: tide() > last + 2, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
done = repair(rig)
premise(done.returncode == 0 and "rebuild it" in done.stdout, "the repair rebuilds them")

save(restart_fleet(rig)[1].ready(60), "new")
premise(until(lambda: "at tide 1," not in rig.cli("status").stdout, 150), "a snapshot")
done = rig.cli("export", f"--at={among}")
is_right = '"before"' in done.stdout and '"later"' not in done.stdout
verdict(not is_right, f"the export gives: {done.stdout or done.stderr!r}")
