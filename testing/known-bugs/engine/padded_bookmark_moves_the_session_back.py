"""In Rust, a watch from a bookmark that ends with a space drops the session's token (B3, B4).

Cause: `check_token` (crates/client/src/fleet.rs) lets the space pass, and HTTP drops it. So the
stream's first `id` differs from the bookmark, and `advance_to_id` (crates/client/src/session.rs)
takes its old token for a new one. This looks at what the client sends to its next replica.

CONTROL=1 has no space.
"""

import socket
import subprocess
import time

from _faults import CONTROL
from rig import BIN, Rig, op, premise, verdict

from tidemark import Client

rig = Rig("none", limit=120)
rig.init()
rig.compactor("c")
replica = rig.replica("a").ready(60)
with Client(replica.url).watch("quiet") as watch:
    bookmark = watch.bookmark + ("" if CONTROL else " ")
status, answer = replica.write(op("delete", "k"))
premise(status == 200, "a write is saved")
token, port = answer["session"], rig.ports.claim()

next_replica = socket.create_server(("127.0.0.1", port))
urls = f"--url={replica.url},http://127.0.0.1:{port}"
command = [BIN, "watch", "quiet", urls, f"--session={token}", f"--bookmark={bookmark}"]
client = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
try:
    premise("watching" in client.stderr.readline(), "the watch begins")
    time.sleep(1)
    replica.kill()
    is_kept = token in next_replica.accept()[0].recv(9999).decode()
finally:
    client.kill()
verdict(not is_kept, f"the next request has the token of the write: {is_kept}")
