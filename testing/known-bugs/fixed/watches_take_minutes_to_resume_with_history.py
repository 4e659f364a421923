"""B10, W1, W4, C5: with `history` on, a few hundred watches take a minute or more to resume at a
new replica.

A Sydney replica has 500 watches, each of its own prefix. It is killed, and is back a minute later
with an empty disk. Meanwhile one row of each prefix has changed. With the default `history` of 0
all watches show it within seconds. With `--history 1h`, which history.md recommends for resuming,
only a few do in each second. The others get heartbeats and look current, and show no later change
either.

Cause: `OldKeys::lists` in crates/replica/src/watch/old_keys.rs prefers the history's packs, even
while the tides are still kept. Tides' lists are fetched once for all watches (`Cache`). A pack's
index and lists are fetched again for each watch, in several round trips, by at most `MAX_ROUNDS`
(8) watches at a time. So the time grows with the number of watches. A replica that keeps its disk
has the tides itself.

Variants: WATCHES=N, DOWN=SECONDS. CONTROL=1 leaves `history` at 0.
"""

import asyncio
import os
import resource
import shutil
import time

from _programs import CONTROL, database
from rig import premise, verdict

from tidemark import AsyncClient, Change, ReadFailed, RowId

WATCHES = int(os.environ.get("WATCHES", 500))
DOWN = int(os.environ.get("DOWN", 60))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
rig = database("standard", *([] if CONTROL else ["--history=1h"]), limit=300)
home, far = rig.replica("home"), rig.replica("far", "sydney")
home.ready(60), far.ready(60)
started, shown, others = set(), {}, []


async def follow(db, number):
    async with db.session().watch("t", f"{number}/") as watch:
        started.add(number)
        while True:
            try:
                event = await anext(watch)
            except ReadFailed:
                continue
            shown.setdefault(number, time.time()) if isinstance(event, Change) else others.append(
                event
            )


async def wait(is_done, seconds):
    end = time.time() + seconds
    while not is_done() and time.time() < end:  # noqa: ASYNC110
        await asyncio.sleep(0.2)
    return is_done()


async def main():
    db, writer = AsyncClient(far.url), AsyncClient(home.url)
    tasks = [asyncio.create_task(follow(db, number)) for number in range(WATCHES)]
    premise(await wait(lambda: len(started) == WATCHES, 30), "all watches have started")
    far.kill()
    shutil.rmtree(far.data)
    for step in range(DOWN):
        await writer.write(
            [RowId("t", f"{number}/k").set("v", 1) for number in range(step, WATCHES, DOWN)]
        )
        await asyncio.sleep(0.9)
    await asyncio.to_thread(far.start().ready, 60)
    back = time.time()
    await wait(lambda: len(shown) == WATCHES, 120)
    for task in tasks:
        task.cancel()
    premise(not others, "no watch is reset")
    return sorted(at - back for at in shown.values())


delays = asyncio.run(main())
late = WATCHES - sum(delay <= 30 for delay in delays)
verdict(
    late,
    f"{late} of {WATCHES} watches lacked the change 30 s after the replica was ready; "
    f"{len(delays)} had it after {delays[-1]:.0f} s",
)
