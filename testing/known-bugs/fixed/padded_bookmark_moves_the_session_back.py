"""A bookmark with a trailing space does not move the Rust client's session back (B3, B4).

CONTROL=1 leaves the space out."""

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
