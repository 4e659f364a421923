"""An ordinary CSV file is refused if a row has the country `ID` and a `NULL` in a column of
numbers.

Promise (docs/files.md): the header is the first line that names the key, `--header-line` says which
line it is, and one cell that is no number makes its column text, with a note. The file below is an
SQL export with one header. It is refused as having "a second header", also with `--header-line 1`,
so it must be edited. With `SG` in place of `ID` it loads. Idaho, or `n/a` for `NULL`, does the
same.

Cause (formats/src/table.rs, `follow_if_header`): a row with a cell that spells the key's name in
any case and column, and with no numeric cell, counts as a header if it has text under a column of
numbers.

CONTROL=1 has `SG` for `ID`."""

from _files import CONTROL, CSV, imported
from rig import Rig, verdict

FILE = f"""id,name,country,credit_limit
C1001,Acme Ltd,AU,5000
C1002,Baker and Sons,GB,12000
C1003,PT Maju Jaya,{"SG" if CONTROL else "ID"},NULL
C1004,Delta Foods,US,800
"""

rig = Rig("none", limit=100)
got = [imported(rig, FILE, *CSV, "--key=id", *more) for more in ([], ["--header-line=1"])]
verdict(
    all(len(it.rows) != 4 for it in got),
    f"{[len(it.rows) for it in got]} of 4 rows, without and with --header-line: {got[1].said!r}",
)
