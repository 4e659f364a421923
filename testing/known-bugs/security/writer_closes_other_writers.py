"""Idle HTTP/2 connections that may write have another writer's connection closed, with its writes in flight.

A connection pays for its largest table of streams until it closes, from one budget for all that may write (all connections, on a server
without tokens). Here about 35 connections each once had up to 2,000 streams open, keep one watch, and ignore the GOAWAY. Then another
client sends 100 writes at once, far below every documented limit on requests. Its connection is closed, and it learns no outcome.
Cause: `StreamTable::charge` closes the connection that grows last, and not those that hold the budget. CONTROL=1 has no earlier connections.
With OBEY=1 they answer the PING that follows a GOAWAY, as real clients do. That case is fixed, since their watches are then ended.
"""
import json, os, socket, struct, time
from rig import *

rig = Rig(17900, limit=100); rig.init(); rig.compactor("c"); node = rig.replica("r").ready()
premise(node.write(op("incr", "k", "n", by=1))[0] == 200, "a first write")

def frame(kind, flags, stream, body=b""): return struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body
def head(method, path): return bytes([method, 0x86, 4, len(path)]) + path + b"\x01\x09localhost"
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0)

def exchange(data, is_done):
    """Returns the socket, what came, and whether the server closed it first."""
    client, got = socket.create_connection(("127.0.0.1", node.port), 20), b""
    try:
        client.sendall(PREFACE + data)
        while not is_done(got):
            if not (more := client.recv(65536)): return client, got, True
            got += more
    except TimeoutError: premise(False, "an answer in time")
    except OSError: return client, got, True
    return client, got, False

def hold(streams):
    ids = range(3, 3 + 2 * streams, 2)
    burst = frame(1, 5, 1, head(0x82, b"/v1/tables/quiet/watch")) + b"".join(frame(1, 4, n, head(0x83, b"/v1/read")) for n in ids)
    burst += b"".join(frame(3, 0, n, b"\0\0\0\x08") for n in ids) + frame(6, 0, 0, b"the last")
    client, got, is_closed = exchange(burst, lambda got: b"the last" in got)
    _, has_ping, rest = got.partition(frame(6, 0, 0, bytes(8))[:9])
    if has_ping and not is_closed and os.environ.get("OBEY"): client.sendall(frame(6, 1, 0, rest[:8]))
    return None if is_closed else client

held = []
for streams in () if os.environ.get("CONTROL") else (2000, 500, 120, 60, 40):
    for _ in range(60):
        if not (client := hold(streams)): break
        held.append(client)
time.sleep(6)
body = json.dumps({"ops": [op("incr", "k", "n", by=1)]}).encode()
ids = range(1, 201, 2)
writes = b"".join([frame(1, 4, n, head(0x83, b"/v1/write")) for n in ids] + [frame(0, 1, n, body) for n in ids])
_, got, is_closed = exchange(writes, lambda got: got.count(b'"saved"') == 100)
time.sleep(2)
answered = got.count(b'"saved"')
verdict(is_closed, f"with {len(held)} idle connections, {answered} of 100 writes were answered and {node.count('k') - 1} were saved")
