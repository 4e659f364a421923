"""Ordinary files cannot be imported at all, because of the name of one column.

`Weight (kg)` and `Straße` in a CSV header are refused, and so is the attribute `State#Date` in an
export of DynamoDB. No flag renames or skips a column. The unnamed first column that pandas writes
by default is refused with a wrong cause: "a cell with ',' needs quotes".

Promises F2 and F4 (docs/files.md): CSV files and DynamoDB's exports are taken, and a column's name
is made into a field's. The page names no limit on names.

Cause: `field_name` in crates/formats/src/header.rs replaces only spaces, and `Layout::row` in
crates/formats/src/layout.rs passes other names to `check_name` as they are.
"""

from _files import CONTROL, imported
from rig import Rig, verdict

rig = Rig(latency="none", limit=90)
refused = []
for format, name, text in [
    ("csv", "Weight (kg)", "id,NAME\nS1,3\n"),
    ("csv", "Straße", "id;NAME\nS1;Ring\n"),
    ("csv", "", "NAME,id,kg\n0,S1,3\n"),
    ("dynamodb", "State#Date", '{"Item":{"id":{"S":"S1"},"NAME":{"S":"x"}}}\n'),
]:
    text = text.replace("NAME", "plain" if CONTROL else name)
    got = imported(rig, text, f"--format={format}", "--table=t", "--key=id")
    # A refusal that names a flag with which to go on is an answer.
    if "S1" not in got.rows and " --" not in got.said.replace("`--", " --"):
        print(got.said)
        refused.append(name)
verdict(bool(refused), f"{len(refused)} of 4 files are refused with no way to go on: {refused}")
