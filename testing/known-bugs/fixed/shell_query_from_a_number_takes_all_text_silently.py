"""V3: `tidemark query --from 2000` gives rows below that bound, with no failure and no warning, if
the field holds text.

Postcodes are stored as text: "1000", "2000" and "3000". commands.md says that `2000` is read as a
number, and that `query` "fails if only the text matches, and warns if both do". `--to 2000` fails
as promised, and so does the value `2000`. But `--from 2000` prints all three rows, or `--count` 3,
and exits with 0. So does `--from 2000 --to '"4000"'`.

Cause: `check_for_text` in crates/tidemark/src/commands/shell/query.rs makes a reading as text for
each value of `equals` and for `to`, and none for `from`. Every string sorts after every number, so
such a bound takes in all of them.

It takes no fault. The promise holds with a failure, a warning, or only the two right rows.
CONTROL=1 writes the bound as '"2000"'."""

import json

from _programs import CONTROL, await_indexes, database, indexed
from rig import premise, verdict

from tidemark import Client, RowId

rig = database()
replica = await_indexes(rig.replica("a", "us-east", *indexed("t.by_code=postcode")).ready(60))
Client(replica.url).write(
    [RowId("t", f"S{code}").set("postcode", code) for code in ("1000", "2000", "3000")]
)


def query(*flags):
    return rig.execute(
        "query", "t", "by_code", "--all", "--pull=strong", f"--url={replica.url}", *flags
    )


below = query("--to", "2000")
premise(below.returncode or below.stderr, "`--to 2000` is noticed")
done = query("--from", '"2000"' if CONTROL else "2000")
codes = [json.loads(line)["registers"]["postcode"] for line in done.stdout.splitlines()]
is_silent = done.returncode == 0 and not done.stderr.strip()
verdict(
    is_silent and "1000" in codes,
    f"it exits with {done.returncode}, prints {codes}, and says {done.stderr.strip()!r}",
)
