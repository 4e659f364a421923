"""If each 503 `SlowDown` closes its connection, as S3's has been seen to, writes take over 10 s to
show.

Promise: while the store throttles, "writes show in one to two seconds" (docs/runbook/operating.md).
The development store keeps a connection after its 503. S3's answer has `Connection: close` in the
log at https://github.com/pingcap/tiflash/issues/10538

Cause: once 5% of its answers are 503s, the pool calls the store unhealthy, and a class may then
open only 8 connections a second, and one for each 50 answers
(crates/bucket/src/client/pool/budget.rs). That assumes that connections outlast throttling
(pool/failures.rs). If each 503 takes one, a class gets only about 8 / (share of 503s) requests a
second, whatever the store would serve. The gatherer must read every log, so the larger the fleet,
the further it falls behind. With 10 replicas there is no difference.

A third of the reads of the logs get 503. A relay adds the header, and changes nothing else.
CONTROL=1 has the same 503s and the same relay, without the header.
"""

import asyncio
import os
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Rig, call, op, premise, verdict

REPLICAS, SECONDS = 40, 40
header = b"\r\n" if os.environ.get("CONTROL") else b"\r\nconnection: close\r\n"


async def copy(reader, writer):
    try:
        while data := await reader.read(1 << 16):
            writer.write(
                data.replace(b"\r\n", header, 1) if data.startswith(b"HTTP/1.1 503") else data
            )
            await writer.drain()
    finally:
        writer.close()


async def relay(reader, writer):
    from_store, to_store = await asyncio.open_connection("127.0.0.1", rig.store_port)
    await asyncio.gather(copy(reader, to_store), copy(from_store, writer), return_exceptions=True)


def delays(seconds):
    """Writes at every replica. Returns how long some of the writes took to show at another."""
    end, found = time.time() + seconds, []

    def write(number):
        while time.time() < end:
            began, (status, answer) = (
                time.time(),
                nodes[number].write(op("incr", f"k{number}", "n", by=1)),
            )
            while status == 200 and number < 4 and time.time() < began + 20:
                if nodes[-1].get("k0", headers={"Tidemark-Session": answer["session"]})[0] == 200:
                    break
                time.sleep(0.05)
            found.extend([time.time() - began] * (status == 200 and number < 4))
            time.sleep(0.2)

    with ThreadPoolExecutor(REPLICAS) as pool:
        list(pool.map(write, range(REPLICAS)))
    return premise(found, "writes are saved")


rig = Rig(limit=400)
rig.init()
loop = asyncio.new_event_loop()
loop.set_exception_handler(lambda *_: None)
server = loop.run_until_complete(asyncio.start_server(relay, "127.0.0.1", 0, backlog=2048))
threading.Thread(target=loop.run_forever, daemon=True).start()
rig.variables["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
gatherer = rig.compactor("c")
nodes = [it.ready(90) for it in [rig.replica(f"r{n}") for n in range(REPLICAS)]]
premise(max(delays(4)) < 4, "the machine carries this fleet")

rig.fault("all", unavailable=1 / 3, only="reads", folder="logs")
during = delays(SECONDS)
metrics = call(gatherer.port, "GET", "/metrics")[1].decode().splitlines()
print(*[it for it in metrics if "_store_connection" in it and '"segment"' in it], sep="\n")
verdict(
    max(during) > 10,
    f"writes show after {statistics.median(during):.1f} s, and at worst after {max(during):.1f} s",
)
