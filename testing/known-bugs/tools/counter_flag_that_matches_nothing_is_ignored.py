"""With JSON Lines or DynamoDB's export, `--counter scans` is silently ignored if the file has
`Scans`.

The same flags make a counter and a set of a CSV file's columns `Scans` and `Tags`, and a name that
a CSV file lacks is refused. Here both become registers, and the command succeeds with no note.
Later increments then start from 0, and `load` overwrites where it should add.

Promises F2 and F3 (docs/files.md): the formats take the same flags, and a value that `--counter` or
`--set` names is no register.

Cause: `Layout::kind` in crates/formats/src/layout.rs compares names exactly, and nothing in
crates/formats/src/objects.rs notices that a named field came in no record.
"""

import json

from _files import CONTROL, imported
from rig import Rig, verdict

rig = Rig(latency="none", limit=90)
name = "scans" if CONTROL else "Scans"
files = {
    "jsonl": {"id": "S1", name: 3},
    "dynamodb": {"Item": {"id": {"S": "S1"}, name: {"N": "3"}}},
}
ignored = []
for number, (format, record) in enumerate(files.items()):
    flags = f"--format={format}", "--table=t", "--key=id", "--counter=scans"
    got = imported(rig, json.dumps(record) + "\n", *flags)
    if not got.refused and "scans" not in got.said.lower():
        row = rig.execute("export", "--bucket", f"s3://test/import{number}", check=True).stdout
        print(format, row.strip())
        if not json.loads(row)["counters"]:
            ignored.append(format)
verdict(bool(ignored), f"--counter is ignored without a word in {len(ignored)} of 2 formats")
