"""C24: "A value that you read and write back is unchanged, and equals the stored one in conditions
and queries." Not these:

- Nested over 32 deep, with an escape or `0.10`: Python's and TypeScript's `equals` of the value
that they have just read is false, so a compare-and-set never succeeds. (A Python `json.dumps`
writes such escapes by default.)
- A list of 13,000 times `1e-5` is within the limit, and what both clients write back is not: it is
`invalid`.
- TypeScript writes `100.0` back as `100`, so Python then reads an `int`, and K3 calls it another
write.

Cause: the clients keep a number's text only if a float would round it, and never a string's or the
order of members that look like numbers. The replica compares deep values as text, and counts the
limit in text.

CONTROL=1 uses shallow and short values, and `100.5`.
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
depth, count = (3, 3) if CONTROL else (33, 13_000)
values = {
    "deep": "[" * depth + '["Z\\u00fcrich",0.10]' + "]" * depth,
    "long": f"[{','.join(['1e-5'] * count)}]",
    "float": "100.5" if CONTROL else "100.0",
}
rig = database()
node = rig.replica("a").ready(60)
db, found = Client(node.url), []
for key, text in values.items():
    body = '{"ops":[{"op":"set","table":"t","key":"KEY","field":"v","value":TEXT}]}'
    body = body.replace("KEY", key).replace("TEXT", text)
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
