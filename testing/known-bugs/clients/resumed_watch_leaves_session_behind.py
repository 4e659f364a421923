"""A read just after a watch was resumed can be older than the watch's start, so the documented loop
for a screen keeps a deleted row for good.

One process follows a table in US-East, and hands its bookmark to a second. That one does as the
board does: it starts the watch, here from the bookmark, then queries in the same session, and then
applies every event. The index is on a replica in Sydney, which is a few tides behind. The query
shows a row whose delete lies before the bookmark, and so no event ever removes it. There is no
fault.

Promise: C18, docs/clients.md, "Keeping a screen current": "The read is then no older than the start
of the watch, on any replica."
Cause: a watch that is given a bookmark does not move its session until the caller asks for the
first event: `WatchCursor.has_started` in clients/python/src/tidemark/_watch.py, `Watch.open` in
clients/typescript/src/watch.ts, and `Subscription::connect` in crates/client/src/watch.rs.

CONTROL=1 starts the second watch without the bookmark.
"""

import asyncio
import os
from contextlib import suppress

from rig import Rig, premise, verdict

from tidemark import AsyncClient, RowId

ROUNDS = 5
rig = Rig(limit=90)
rig.init()
rig.compactor("c")
near = rig.replica("near", "us-east")
far = rig.replica("far", "sydney", "--hold=all", "--index=t.by_depot=depot")
near.ready(), far.ready()


async def is_screen_wrong(first, second, row):
    await first.write([row.set("depot", "SYD")])
    found = await second.count("t", "by_depot", ["SYD"], pull="strong")
    premise(found.value == 1, "the index has the row")
    async with first.watch("t", rows=False) as changes:
        await first.write([row.delete()])
        await anext(changes)
        bookmark = None if os.environ.get("CONTROL") else changes.bookmark

    async with second.watch("t", bookmark=bookmark) as changes:
        screen = {it.key: it async for it in second.query("t", "by_depot", ["SYD"])}
        with suppress(TimeoutError):
            async with asyncio.timeout(4):
                async for event in changes:
                    screen[event.key] = event.row
    return any(screen.values())


async def main():
    async with AsyncClient(near.url) as first, AsyncClient([near.url, far.url]) as second:
        return [await is_screen_wrong(first, second, RowId("t", f"S{i}")) for i in range(ROUNDS)]


wrong = sum(asyncio.run(main()))
verdict(wrong, f"{wrong} of {ROUNDS} screens kept a deleted row")
