"""The runbook's rescue of a replica's rows keeps the ranks of a row of over 64 MiB (O25).

The steps are those of recovery.md, "A snapshot file is lost or damaged", without the lost file.
CONTROL=1 writes the large row without a rank."""

import subprocess

from _setups import CONTROL, say
from rig import Rig, op, premise, verdict

NEW = "s3://test/new"


def digest(node):
    status, answer = node.api("GET", "/v1/digest?pull=strong&timeout_ms=30000", timeout=40)
    premise(status == 200, f"the digest is answered: {answer}")
    return answer["digest"]


def position(node):
    status, answer = node.api("GET", "/v1/tables/t/fields?key=large&limit=1&pull=strong")
    premise(status == 200, f"the row's first field is read: {answer}")
    return answer["row"]["registers"]["a_position"]


rig = Rig("none", limit=170)
rig.init()
rig.compactor("c")
old = rig.replica("a", "us-east", "--hold=all").ready(60)
rank = {} if CONTROL else {"rank": 9}
ops = (
    op("set", "large", "a_position", value="newest", **rank),
    op("set", "small", "a", value=1, rank=9),
)
premise(old.write(*ops)[0] == 200, "the ranked values are saved")
for batch in range(22):
    ops = [op("set", "large", f"f{batch}-{it}", value="x" * 65000) for it in range(50)]
    status, answer = old.api("POST", "/v1/write?timeout_ms=20000", {"ops": ops}, 25)
    premise(status == 200, f"the row grows: {answer}")

noted = digest(old)
lines = rig.execute("scan", "t", "--all", "--url", old.url, check=True).stdout.splitlines()
whole = [it + "\n" for it in lines if not it.endswith('"too_large":true}')]
premise(len(lines) - len(whole) == 1, "the scan only names the large row")
pages = rig.execute("get", "t", "large", "--pages", "--url", old.url, check=True).stdout
joined = subprocess.run(["scripts/join-pages"], input=pages, capture_output=True, text=True)
premise(joined.returncode == 0, f"the pages are joined: {joined.stderr}")
(rig.folder / "whole.jsonl").write_text("".join(whole) + joined.stdout)
rig.execute("init", "--bucket", NEW, check=True)
imported = say(rig.execute("import", "--bucket", NEW, rig.folder / "whole.jsonl"))
premise(imported.returncode == 0, "the rows are imported")
rig.spawn("compactor", "new-c", "us-east", f"--bucket={NEW}")
new = rig.replica("b", bucket=NEW).ready(60)

is_same = digest(new) == noted
for node in old, new:
    premise(node.write(op("set", "large", "a_position", value="late", rank=5))[0] == 200, "saved")
shown = position(old), position(new)
verdict(
    not is_same or shown[0] != shown[1],
    f"the digest is {'the same' if is_same else 'another'}; after an update of rank 5 the original "
    f"shows {shown[0]!r}, and the new database {shown[1]!r}",
)
