"""The Python and TypeScript clients round long decimals, so a value just read does not equal
itself.

A CSV has rates as SQL databases and `%.17g` print them: 33.3333333333333333 and
0.10000000000000001. `load` stores those digits. A client reads a row and claims it with
`equals("rate", the value that it read)`. Nobody else writes, yet the answer is `condition_failed`,
each time, so the usual loop of read and retry never ends. A query for that value finds no row, and
writing the value back changes it. Neither client can name the stored value: Python refuses a
`Decimal`, and TypeScript has no type for it. No fault is needed.

Promises D28 (a register holds any JSON), X4 and C1 (the clients behave alike: Rust's keeps the
digits). docs/clients.md does not mention the rounding.

Cause: `decode` in clients/python/src/tidemark/_json.py and `parseJson` in
clients/typescript/src/json.ts make a double of every number with a fraction, while a replica
compares by exact value.

CONTROL=1 has short decimals. TypeScript is tried if clients/typescript/dist has been built.
"""

import os
import subprocess
from pathlib import Path

from rig import Rig, premise, verdict

from tidemark import Client, ConditionFailed

LONG = ["33.3333333333333333", "0.10000000000000001", "151.20929999999999"]
RATES = ["33.33", "0.1", "151.2093"] if os.environ.get("CONTROL") else LONG
TYPESCRIPT = Path("clients/typescript/dist/node.js").resolve()
PROGRAM = """
const { Client, ConditionFailed } = await import(process.argv[1]);
const db = new Client([process.argv[2]]);
let failed = 0;
for await (const row of db.scan("t", { pull: "strong" })) {
  const onlyIf = [row.id.equals("rate", row.registers.rate)];
  await db.write([row.id.set("driver", "bo")], { onlyIf }).catch((error) => {
    if (!(error instanceof ConditionFailed)) throw error;
    failed += 1;
  });
}
console.log(failed);
"""
rig = Rig("none", limit=90)
rig.init()
rig.compactor("c")
replica = rig.replica("a", "us-east", "--hold=all", "--index=t.by_rate=rate").ready()
csv = "id,rate\n" + "".join(f"L{n},{rate}\n" for n, rate in enumerate(RATES))
flags = "--format=csv", "--table=t", "--key=id"
rig.execute("load", "--url", replica.url, *flags, "-", stdin=csv, check=True)

failed = missed = 0
with Client([replica.url]) as db:
    rows = list(db.scan("t", pull="strong"))
    premise(len(rows) == len(RATES), "the rows are loaded")
    for row in rows:
        rate = row.registers["rate"]
        missed += db.count("t", "by_rate", [rate]).value != 1
        try:
            db.write([row.id.set("driver", "ann")], only_if=[row.id.equals("rate", rate)])
        except ConditionFailed:
            failed += 1
in_typescript = None
if TYPESCRIPT.exists():
    command = ["node", "--input-type=module", "-e", PROGRAM, TYPESCRIPT.as_uri(), replica.url]
    done = subprocess.run(command, capture_output=True, text=True, timeout=40)
    premise(done.returncode == 0, f"the TypeScript program runs: {done.stderr}")
    in_typescript = int(done.stdout)
verdict(
    failed or missed or in_typescript,
    f"of {len(RATES)} unchanged rows: {failed} claims failed in Python, {in_typescript} in "
    f"TypeScript, and {missed} queries missed their row",
)
