"""A write that Python has saved is replayed when TypeScript sends it again (C2, K3).

Python spells its value `5e-05`. It needs `scripts/build-typescript`. CONTROL=1 uses 0.5."""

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
