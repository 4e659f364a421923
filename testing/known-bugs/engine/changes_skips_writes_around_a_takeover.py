"""`changes --to T` and a later `changes --from T` both leave out some saved writes.

Clients write, and the compactor is killed. One second later, at the time T, a job asks for the
changes up to T, and exports the rows at T. Both commands succeed. A replica then takes over. The
job asks for the changes from T on. Some saved writes are in neither list, and `export --at T` now
gives other rows than it did. The same happens around an outage of the store.

Promises H2 (a time always gives the same rows), H4 and H6 (`changes` lists every change between two
versions), and U1.

Cause: `walk_past` in crates/admin/src/history/moment.rs gives up waiting when no tide comes for a
moment, and `last_tide` then takes the newest stored tide for T. But tides that were cut before T
can still be stored later: by the successor, from their copies, or by a gatherer that was only cut
off or paused. Those have a time before T, so from then on T stands for a later tide.

The store drops the compactor's last PUTs of tides, so that it dies between a copy and its tide.
With PLAIN_KILL=1 that is left to chance. CONTROL=1 kills nothing.
"""

import itertools
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from rig import Rig, op, premise, until, verdict

ROUNDS = 3
rig = Rig("standard", limit=200)
rig.init("--history=1h")
compactor = rig.compactor("c")
replica = rig.replica("a").ready()
saved, numbers, is_over = set(), itertools.count(), threading.Event()


def write():
    while not is_over.wait(0.01):
        key = f"S{next(numbers)}"
        if replica.write(op("incr", key, "scans", by=1))[0] == 200:
            saved.add(key)


def keys(command):
    """The keys that a command prints, unless it fails."""
    done = rig.cli(*command)
    return None if done.returncode else {json.loads(it)["key"] for it in done.stdout.splitlines()}


writers = [threading.Thread(target=write, daemon=True) for _ in range(12)]
for writer in writers:
    writer.start()
asked = []
for _ in range(ROUNDS):
    premise(until(compactor.gathers, 30), "the compactor gathers")
    time.sleep(2)
    if not os.environ.get("CONTROL"):
        if not os.environ.get("PLAIN_KILL"):
            rig.fault("c", cut="drop", only="writes", folder="tides")
            time.sleep(0.3)
        compactor.kill()
        rig.fault("c")
    time.sleep(1)
    at = datetime.now(UTC).isoformat(timespec="milliseconds")
    with ThreadPoolExecutor() as pool:
        commands = [("changes", "--from=tide:1", f"--to={at}"), ("export", f"--at={at}")]
        asked.append((at, *pool.map(keys, commands)))
    premise(until(lambda: replica.get("S0", "pull=strong")[0] == 200, 30), "somebody gathers")
    if not os.environ.get("CONTROL"):
        compactor.start()
is_over.set()
for writer in writers:
    writer.join()
premise(until(compactor.gathers, 30), "the compactor gathers")
premise(until(lambda: replica.get("S0", "pull=strong")[0] == 200, 30), "every write is in a tide")

skipped = differ = 0
for at, up_to, rows in asked:
    since, rows_later = keys(("changes", f"--from={at}")), keys(("export", f"--at={at}"))
    premise(since is not None and rows_later is not None, "the commands work afterwards")
    missing = sorted(saved - up_to - since) if up_to is not None else []
    skipped += len(missing)
    differ += rows is not None and rows != rows_later
    print(f"{at}: {rows and len(rows)} rows, later {len(rows_later)}; in neither list: {missing}")
figure = (
    f"saved writes in neither list: {skipped}; times with other rows later: {differ} of {ROUNDS}"
)
verdict(skipped or differ, figure)
