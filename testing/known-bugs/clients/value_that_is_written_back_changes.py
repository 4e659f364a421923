"""A value that a client reads and writes back should be unchanged. But a list of 13,000 times
`1e-5` is within the limit, and what Python and TypeScript write back is not. TypeScript also
writes `100.0` back as `100`.

Cause: the clients keep a number's text only if a float would round it.

CONTROL=1 uses a short list, and `100.5`.
"""

import subprocess

from _programs import CONTROL, database
from rig import call, premise, verdict

from tidemark import Client, RowId, TidemarkError

TS = """
const { Client, RowId } = await import(process.cwd() + "/clients/typescript/dist/node.js");
const db = new Client(process.argv[1]), row = new RowId("t", process.argv[2]);
const { v } = (await db.get(row)).value.registers;
await db.write([row.set("ts", v)], { onlyIf: [row.equals("v", v)] })
  .catch((error) => console.log(error.code));
db.close();
"""
count = 3 if CONTROL else 13_000
values = {
    "long": f"[{','.join(['1e-5'] * count)}]",
    "float": "100.5" if CONTROL else "100.0",
}
rig = database()
node = rig.replica("a").ready(60)
db, found = Client(node.url), []
for key, text in values.items():
    body = f'{{"ops":[{{"op":"set","table":"t","key":"{key}","field":"v","value":{text}}}]}}'
    premise(call(node.port, "POST", "/v1/write", body)[0] == 200, f"{key} is saved")
    row = RowId("t", key)
    value = db.get(row).value.registers["v"]
    try:
        db.write([row.set("py", value)], only_if=[row.equals("v", value)])
    except TidemarkError as error:
        found.append(f"Python, {key}: {error.code}")
    run = subprocess.run(
        ["node", "--input-type=module", "-e", TS, node.url, key], capture_output=True, text=True
    )
    premise(run.returncode == 0, f"node runs: {run.stderr}")
    if run.stdout:
        found.append(f"TypeScript, {key}: {run.stdout.strip()}")
    elif repr(back := db.get(row).value.registers["ts"]) != repr(value):
        found.append(f"TypeScript, {key}: {value!r} became {back!r}")
verdict(found, f"{len(found)} values did not survive: {found}")
