"""After about 11,000 refusals, an HTTP/2 connection is cut, and saved writes lose their answers.

Promise: an overloaded replica answers 429 and lowers the limit of streams. docs/server-limits.md
lists each case of `GOAWAY`, and this is not among them.

Cause: `h2` 0.4.21 has a budget for DATA frames of under 256 bytes that lack END_STREAM, of half the
connection's window. A frame gives its part back when it is read. But one for a stream that the
server has reset is charged and never read (`Recv::recv_data`), and crates/http/src/http2.rs sets no
`data_frame_budget`. A replica refuses a write by its head, and so resets it. So each refusal of a
client that ends a small body with an empty frame uses up some of the budget, for the connection's
whole life. Then `h2` sends GOAWAY `too_many_data_frames`, and drops the answers of the writes in
progress. Node's client sends such frames if `end` follows `write` a moment later. Tidemark's own
clients do not. https://github.com/hyperium/h2/blob/master/CHANGELOG.md (0.4.16 to 0.4.21)

`--max-requests` only makes the overload cheap. It needs Node.js.
CONTROL=1 sends the same writes with `end(body)`, which takes one frame.
"""

import json
import os
import shutil
import subprocess

from rig import Rig, premise, verdict

CLIENT = """
const [url, style] = process.argv.slice(1);
const session = require("node:http2").connect(url, { maxSessionMemory: 1000 });
const body = JSON.stringify({ ops: [{ op: "incr", table: "t", key: "k", field: "n", by: 1 }] });
const outcomes = {};
let [sent, open, goaway] = [0, 0, null];
session.on("goaway", (code, _, why) => (goaway ??= `${code} ${why}`)).on("error", () => {});
function send() {
  if (goaway || session.destroyed || sent === 40000) {
    if (!open) process.stdout.write(JSON.stringify({ goaway, outcomes }), () => process.exit());
    return;
  }
  const request = session.request({ ":method": "POST", ":path": "/v1/write" });
  let status = "none";
  sent++, open++;
  request.on("response", (head) => (status = head[":status"])).on("error", () => {}).resume();
  request.on("close", () => ((outcomes[status] = (outcomes[status] ?? 0) + 1), open--, send()));
  if (style === "one") request.end(body);
  else request.write(body, () => request.end());
}
session.once("remoteSettings", () => Array.from({ length: 500 }, send));
"""

premise(shutil.which("node"), "Node.js is installed")
rig = Rig(limit=200)
rig.init()
rig.compactor("c")
a = rig.replica("a", "us-east", "--max-requests=64").ready()
style = "one" if os.environ.get("CONTROL") else "two"
done = subprocess.run(["node", "-e", CLIENT, a.url, style], capture_output=True, text=True)
result = json.loads(premise(done.stdout, f"the client runs: {done.stderr}"))
answered, refused = (result["outcomes"].get(it, 0) for it in ("200", "429"))
premise(result["goaway"] or refused > 20_000, f"most writes are refused: {result}")
saved = a.count("k", query="pull=strong")
verdict(
    result["goaway"] or saved != answered,
    f"GOAWAY: {result['goaway']}, after {refused} refusals; {saved} writes were saved, "
    f"{answered} were told so",
)
