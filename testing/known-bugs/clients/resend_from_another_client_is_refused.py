"""A write that Python has saved is sent again from TypeScript, with the same key and values. It
ends as `WriteRefused`, "will never appear", if a value is a small number such as 0.00005.
Breaks C2 ("any process can safely send the write again") and K3 (only a different write gets
`key_reused`). The manual names `1` and `1.0`, but here the caller cannot choose the spelling:
Python sends `5e-05`.

Cause: the clients encode numbers as their languages do (`_scalar` in _json.py, `scalar` in
json.ts), and a key's fingerprint takes a number's text, although `equals` takes its value. It
needs `scripts/build-typescript`. CONTROL=1 uses 0.5."""

import os
import subprocess

from rig import Rig, premise, verdict

from tidemark import Client, RowId

RATE = "0.5" if os.environ.get("CONTROL") else "0.00005"

rig = Rig("none", limit=60)
rig.init()
rig.compactor("c")
replica = rig.replica("r").ready()
row = RowId("t", "k")
Client(replica.url).write([row.incr("n"), row.set("rate", float(RATE))], idempotency_key="job-1")
program = f"""
import {{ Client, RowId }} from "./clients/typescript/dist/node.js";
const [db, row] = [new Client("{replica.url}"), new RowId("t", "k")];
const sent = db.write([row.incr("n"), row.set("rate", {RATE})], {{ idempotencyKey: "job-1" }});
console.log(await sent.then(JSON.stringify, String));
db.close();
"""
done = subprocess.run(
    ["node", "--input-type=module", "-e", program], capture_output=True, text=True
)
premise(done.returncode == 0, done.stderr)
verdict('"replayed":true' not in done.stdout, f"n is {replica.count('k')}; {done.stdout.strip()}")
