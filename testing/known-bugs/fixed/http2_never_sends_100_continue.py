"""Over HTTP/2, a request with `Expect: 100-continue` gets no 100, so a client that waits gets a
timeout.

Promise: a replica serves the same API over HTTP/1.1 and HTTP/2 (docs/server-limits.md). A server
must answer such a head at once, with 100 or with a final status:
https://www.rfc-editor.org/rfc/rfc9110#section-10.1.1

Cause: `hyper` sends the 100 for HTTP/1.1. `Http2Connection::answer` (crates/http/src/http2.rs)
sends none, and `read_body` waits for the body until `timeout_ms` is over. Node's client waits for
its event `continue`, and Java's does with `expectContinue(true)`. Others send the body after a
pause.

It needs Node.js. CONTROL=1 sends the same request over HTTP/1.1.
"""

import os
import shutil
import subprocess

from rig import Rig, premise, verdict

CLIENT = """
const [url, version] = process.argv.slice(1);
const body = JSON.stringify({ ops: [{ op: "incr", table: "t", key: "k", field: "n", by: 1 }] });
const headers = { expect: "100-continue", "content-length": body.length };
const request = version === "2"
  ? require("node:http2").connect(url)
      .request({ ":method": "POST", ":path": "/v1/write", ...headers })
  : require("node:http").request(url + "/v1/write", { method: "POST", headers });
request.on("continue", () => request.end(body));
request.on("response", (it) =>
  process.stdout.write(`${it[":status"] ?? it.statusCode}`, () => process.exit()));
"""

premise(shutil.which("node"), "Node.js is installed")
rig = Rig("none", limit=60)
rig.init()
rig.compactor("c")
a = rig.replica("a").ready()
version = "1" if os.environ.get("CONTROL") else "2"
done = subprocess.run(["node", "-e", CLIENT, a.url, version], capture_output=True, text=True)
premise(done.stdout, f"the client gets an answer: {done.stderr}")
verdict(done.stdout != "200", f"the write gets {done.stdout} over HTTP/{version}")
