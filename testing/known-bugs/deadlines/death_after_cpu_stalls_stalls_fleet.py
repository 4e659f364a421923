"""A gatherer that dies after several others stalled in their own computation is replaced late. Breaks B9.

Each gatherer that is replaced after a stall in which it used CPU time doubles the limit on the standbys' wait, until some term has
read the whole backlog (gatherer/src/liveness.rs). No signal stalls a process and lets it use CPU time, so a proxy supplies the count that
STALLS (4) such stalls leave in the bucket. The gatherer is then killed. The replicas and the bucket are healthy, but no write spreads.

Cause: a busy gatherer sends no heartbeat, so the standbys cannot tell it from a dead one. Fix to try: send heartbeats from a thread of
their own while the process uses CPU time, and drop the second count. STALLS=0 is the control."""
import struct, zlib
from rig import *
from proxy import *
STALLS, is_armed = int(os.environ.get("STALLS", 4)), False
def count(key):
    """The stored count: an envelope of format 3 around a zstd frame with one raw block."""
    value, plain = STALLS + (STALLS << 16), b"\0"
    while value > 127: plain, value = plain + bytes([value & 127 | 128]), value >> 7
    plain += bytes([value, 0])
    payload = struct.pack("<II", len(plain), 0xFD2FB528) + bytes([0x20, len(plain), len(plain) << 3 | 1, 0, 0]) + plain
    envelope = b"TDMKL\3" + struct.pack("<I", len(payload)) + payload
    return envelope + struct.pack("<I", zlib.crc32(envelope, zlib.crc32(("copies/" + key.rpartition("/")[2]).encode())))
def supply(request, forward):
    is_count = is_armed and request.method == "GET" and "false-takeovers" in request.key
    return Answer(200, {"etag": '"1"', "last-modified": "Mon, 04 Jan 2027 00:00:00 GMT"}, count(request.key)) if is_count else forward()
rig = Rig(14000, limit=500); rig.init()
via, gatherer = Proxy(rig, supply), rig.compactor("c")
a, b = [rig.replica(name, env=via.env).ready(90) for name in "ab"]
is_armed = True
premise(until(lambda: gatherer.metric("tidemark_gathering"), 90), "the compactor gathers")
premise(until(lambda: a.write(op("set", "before", "v", value=1))[0] == 200 and until(lambda: b.get("before")[1].get("row"), 5), 90), "a write spreads")
gatherer.kill(); killed = time.time()
is_shown = lambda: a.write(op("set", "k", "v", value=1)) and b.get("k")[1].get("row")
shown = until(is_shown, 12, 0.5)
verdict(not shown, f"{time.time() - killed:.0f} s after the gatherer died, the other replica {'shows' if shown else 'lacks'} a new write")
