"""In TypeScript every row seems to have fields called `constructor`, `toString` and `valueOf`.

Those are valid names of fields. On a row that lacks them, `row.registers[name]`,
`row.counters[name]` and `row.sets[name]` give a function, where the types promise `undefined`. So
with a counter for each word or customer, `(row.counters[name] ?? 0n) + 1n` is a string. Fields that
do have such names, also `__proto__`, are read rightly. No fault is needed.

Promises C1 (the clients behave alike), C19 (a counter is a `bigint`) and D17.

Cause: `rowOf` in clients/typescript/src/calls.ts hands out objects that inherit from `Object`.

CONTROL=1 asks for other absent names. It needs `npm ci` in clients/typescript.
"""

import os
import subprocess
from pathlib import Path

from rig import Rig, op, premise, verdict

NAMES = ["builder", "text"] if os.environ.get("CONTROL") else ["constructor", "__proto__"]
TYPESCRIPT = Path("clients/typescript/dist/node.js").resolve()
PROGRAM = """
const [, library, url, ...names] = process.argv;
const { Client, RowId } = await import(library);
const row = (await new Client([url]).get(new RowId("t", "k"), { pull: "strong" })).value;
const found = [row.registers, row.counters, row.sets].flatMap((of) => names.map((it) => of[it]));
console.log(found.filter((it) => it !== undefined).length);
"""
premise(TYPESCRIPT.exists(), "the TypeScript client is built")
rig = Rig("none", limit=60)
rig.init()
rig.compactor("c")
replica = rig.replica("a").ready()
premise(replica.write(op("incr", "k", "pallet", by=1))[0] == 200, "the write is saved")
command = ["node", "--input-type=module", "-e", PROGRAM, TYPESCRIPT.as_uri(), replica.url, *NAMES]
done = subprocess.run(command, capture_output=True, text=True, timeout=40)
premise(done.returncode == 0, f"the program runs: {done.stderr}")
verdict(int(done.stdout), f"absent fields that have a value: {int(done.stdout)} of 6")
