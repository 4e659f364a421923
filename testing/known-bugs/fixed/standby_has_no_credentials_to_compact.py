"""A standby that takes over compacts, although the source of its credentials is down (T6).

The source is a mock on loopback. CONTROL=1 leaves it working."""

import json
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from launcher import DATABASE_URL
from rig import Node, Rig, op, premise, until, verdict

is_down = threading.Event()


class Source(BaseHTTPRequestHandler):
    def do_GET(self):
        expires = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
        token = {"AccessKeyId": self.path[1:], "SecretAccessKey": "s", "Token": "t"}
        body = b"" if is_down.is_set() else json.dumps(token | {"Expiration": expires}).encode()
        self.send_response_only(200 if body else 500)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


source = ThreadingHTTPServer(("127.0.0.1", 0), Source)
threading.Thread(target=source.serve_forever, daemon=True).start()
rig = Rig("none", limit=120)
rig.init()
first = rig.compactor("first")
premise(until(first.gathers, 20), "the first compactor gathers")
replica = rig.replica("r").ready()
premise(until(lambda: "compacting" in first.log.read_text(), 30), "it compacts")
standby = Node(
    rig, "compactor", "standby", "us-east", rig.ports.claim(), f"--bucket={DATABASE_URL}"
)
url, secret = f"http://127.0.0.1:{source.server_port}", rig.folder / "secret"
secret.write_text("unchecked")
del standby.environment["AWS_ACCESS_KEY_ID"], standby.environment["AWS_SECRET_ACCESS_KEY"]
standby.environment |= {
    "AWS_CONTAINER_CREDENTIALS_FULL_URI": f"{url}/us-east.standby",
    "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": str(secret),
    "AWS_METADATA_ENDPOINT": url,
}
rig.nodes.append(standby.start())
standby.ready()
time.sleep(3)
if not os.environ.get("CONTROL"):
    is_down.set()
first.kill()
premise(until(standby.gathers, 20), "the standby gathers")
before = rig.status()["snapshot"]["tide"]


def has_compacted():
    replica.write(op("incr", "k", "n", by=1))
    return rig.status()["snapshot"]["tide"] > before


compacted = bool(until(has_compacted, 70, 1))
failures = standby.log.read_text().count("credentials error")
verdict(not compacted, f"a snapshot within 70 s: {compacted}; {failures} errors of credentials")
