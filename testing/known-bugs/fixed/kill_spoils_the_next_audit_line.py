"""A line of the audit log that a kill has cut short does not spoil the next one (S17).

CONTROL=1 leaves no such line."""

import json
import socket
import time
from contextlib import suppress

from _faults import CONTROL
from rig import Rig, op, premise, verdict

rig = Rig("none", limit=200)
rig.init()
rig.compactor("c")
log = rig.folder / "audit.jsonl"
a = rig.replica("a", "us-east", f"--audit-log={log}").ready()
body = json.dumps({"ops": [op("incr", f"{n}" + "\x01" * 600, "n", by=1) for n in range(1000)]})
request = f"POST /v1/write HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}"


def kill_amid_a_line():
    size, end = log.stat().st_size, time.monotonic() + 10
    with socket.create_connection(("127.0.0.1", a.port)) as connection:
        connection.sendall(request.encode())
        while log.stat().st_size == size and time.monotonic() < end:
            pass
        if CONTROL:
            time.sleep(3)
        a.kill()
    is_torn = log.read_bytes()[-1:] not in b"\n"
    a.start().ready()
    return is_torn or CONTROL


premise(any(kill_amid_a_line() for _ in range(20)), "a kill comes in the middle of a line")
premise(a.write(op("delete", "next"))[0] == 200, "the next write is saved")
a.stop()
events = []
for line in log.read_text().splitlines():
    with suppress(ValueError):
        record = json.loads(line)
        events += [record["event"] for row in record["rows"] if row["key"] == "next"]
verdict("attempt" not in events, f"the readable lines of a saved write: {events}")
