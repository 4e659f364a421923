"""I20, I3, B10: after one replica stops, its live queries show nothing for a minute, because each
reads every row that changed in the table.

A table takes 3,000 changes a second, a tenth of the brief's peak. 2,000 live queries each follow
one depot, which none of those changes concern, so they are idle and cost almost nothing. Their
replica is stopped with SIGTERM, and they resume on a second replica, which has the index and is
current. Then one row of each depot changes. The live queries show it only after millions of `"row":
null` events.

Cause: crates/replica/src/watch/start.rs, `start_watch`, calls `LiveQuery::resume_at` with the
replica's present tide, so the index's log is not used for anything before it. `Backlog::list_tides`
then lists every key of the table since the bookmark, and each live query reads each row and sends
it as a change. An idle stream's bookmark is up to 5 s old, and after a pause 17 s. So a failover
costs live queries times writes, where queries.md says that rows are looked up "once, however many
live queries there are".

The streams are plain HTTP, resumed with `Last-Event-ID` as the libraries do, so that no client's
parser is the limit. FAULT=pause freezes the replica instead: 500 live queries then take two
minutes, and 1,500 take ten. QUERIES and RATE set the sizes.
CONTROL=1 leaves the replica running. CONTROL=2 stops it, and sends the 3,000 changes a second to
another table."""

import asyncio
import os
import re
import resource
import threading
import time

from _programs import await_indexes, database, indexed
from rig import op, premise, until, verdict

control, fault = os.environ.get("CONTROL"), os.environ.get("FAULT", "stop")
QUERIES, RATE, PATIENCE = (
    int(os.environ.get("QUERIES", 2000)),
    int(os.environ.get("RATE", 3000)),
    60,
)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
rig = database("standard")
first, second = (
    rig.replica(name, "us-east", *indexed("t.by_depot=depot")) for name in ("first", "second")
)
writer = rig.replica("writer").ready(60)
for node in (first, second):
    await_indexes(node.ready(60))
written, shown, opened, needless = [], {}, set(), [0]


def write_elsewhere(thread):
    for number in range(10**9):
        began = time.time()
        ops = [
            op("set", f"S{thread}-{(number * RATE // 10 + n) % 20000}", "depot", value=f"X{number}")
            for n in range(RATE // 10)
        ]
        ops = [it | {"table": "other"} for it in ops] if control == "2" else ops
        written.append(len(ops) * (writer.write(*ops)[0] == 200))
        time.sleep(max(0, began + 0.5 - time.time()))


async def read(reader):
    async with asyncio.timeout(12):
        return await reader.read(1 << 20)


async def follow(depot):
    """Notes when the depot's row arrives. Goes to the second replica when the stream ends, or is
    silent for 12 s."""
    node, bookmark, marker = first, None, f'"depot":"D{depot}"'.encode()
    while depot not in shown:
        path = f"/v1/tables/t/watch?index=by_depot&equals=%5B%22D{depot}%22%5D"
        headers = f"Last-Event-ID: {bookmark}\r\n" if bookmark else ""
        try:
            reader, sender = await asyncio.open_connection("127.0.0.1", node.port, limit=1 << 20)
            # HTTP/1.0 has no chunks, so the bytes can be searched as they are.
            sender.write(f"GET {path} HTTP/1.0\r\nHost: localhost\r\n{headers}\r\n".encode())
            text = b""
            while part := await read(reader):
                whole, _, text = (text + part).rpartition(b"\n\n")
                if (at := whole.rfind(b"\nid: ") + 1) or whole.startswith(b"id: "):
                    bookmark = re.match(rb"id: (\S+)", whole[at : at + 2000])[1].decode()
                    opened.add(depot)
                needless[0] += whole.count(b'"row":null')
                if marker in whole:
                    shown.setdefault(depot, time.time())
            sender.close()
        except (OSError, TimeoutError):
            pass
        node = second
        await asyncio.sleep(0.25)


async def main():
    tasks = []
    for depot in range(QUERIES):
        tasks.append(asyncio.create_task(follow(depot)))
        await asyncio.sleep(5 / QUERIES)
    for thread in range(5):
        threading.Thread(target=write_elsewhere, args=(thread,), daemon=True).start()
    await asyncio.sleep(10)
    premise(
        len(opened) == QUERIES and sum(written) > 8 * RATE and not needless[0],
        f"{len(opened)} live queries are idle beside {sum(written)} writes ({needless[0]} events)",
    )
    if control != "1":
        await asyncio.to_thread(first.freeze if fault == "pause" else first.stop)
    await asyncio.sleep(13 if fault == "pause" else 1)
    ops = [op("set", f"M{depot}", "depot", value=f"D{depot}") for depot in range(QUERIES)]
    for at in range(0, QUERIES, 500):
        premise(
            (await asyncio.to_thread(writer.write, *ops[at : at + 500]))[0] == 200,
            "a row of each depot is saved",
        )
    saved = time.time()
    await asyncio.to_thread(until, lambda: len(shown) >= QUERIES, PATIENCE, 0.5)
    delays = sorted(shown.get(depot, time.time()) - saved for depot in range(QUERIES))
    late = sum(delay > 10 for delay in delays)
    return late > QUERIES // 10, (
        f"{late} of {QUERIES} live queries showed their row after over 10 s (median "
        f"{delays[QUERIES // 2]:.1f} s), and "
        f"{QUERIES - len(shown)} not within {PATIENCE} s; they were sent {needless[0]:,} events "
        "about rows that never matched"
    )


verdict(*asyncio.run(main()))
