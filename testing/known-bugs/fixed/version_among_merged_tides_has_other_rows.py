"""After `repair` has rebuilt lost tides, every version among them has its own rows."""

import json
import time
from datetime import UTC, datetime

from _faults import settle, start_gatherer, strong_rows, tides_and_copies
from losing import create, kill_all, lose, repair
from rig import Rig, premise, until, verdict


def tide():
    return a.get("before")[1].get("version", {}).get("tide", 0)


def version_after(row):
    """Saves the row, and returns a tide and a time at which it was the newest."""
    premise(create(a, row, seconds=25) == "saved", "a write")
    premise(row in (strong_rows(a) or ()), "it is shown")
    time.sleep(3)
    found = premise(until(tide, 30), "a read"), datetime.now(UTC).isoformat()
    time.sleep(3)
    return found


def rows(at):
    done = rig.cli("export", f"--at={at}")
    if done.returncode:
        return done.stderr
    return sorted({json.loads(it)["key"] for it in done.stdout.splitlines()} & set("wxyz"))


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m", "--history=1h")
start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
(before, _), (among, among_time), (last, _), (after, after_time) = map(version_after, "wxyz")
kill_all(rig)
lose(rig, *tides_and_copies(rig, before + 1, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

expected = {
    f"tide:{before}": list("w"),
    f"tide:{among}": list("wx"),
    among_time: list("wx"),
    f"tide:{last}": list("wxy"),
    f"tide:{after}": list("wxyz"),
    after_time: list("wxyz"),
}
wrong = {at: found for at, wanted in expected.items() if (found := rows(at)) != wanted}
verdict(wrong, f"wrong versions: {wrong}")
