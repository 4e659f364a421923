"""After the upgrade of a format-4 quorum, one lost object costs no saved write while one other
bucket is down (docs/quorum.md, What it survives; docs/runbook/upgrading.md).

1. The last segment of an old log has saved writes, is in US-East and Sydney, and is in no tide.
2. `upgrade` succeeds, with all three buckets up.
3. US-East loses that one object. Its old twin is still there. Sydney is down.
4. `export`, and a new fleet's strong reads, must have the rows of that segment.

CONTROL=1 loses nothing. WHEN=before loses it before the upgrade. HOW=damage damages it.
DOWN=before takes Sydney down before the upgrade.
"""

import os

from _upgrading import SEGMENT, OldQuorum
from rig import premise, until, verdict

env = os.environ.get
rig = OldQuorum(limit=200)


def spoil():
    for path in env("OBJECT", SEGMENT).split(","):
        if env("HOW") == "damage":
            rig.object("PUT", path, rig.archive[path][:-9] + b"x" * 9)
        elif not env("CONTROL"):
            rig.object("DELETE", path)


if env("WHEN") == "before":
    spoil()
if env("DOWN") == "before":
    rig.set_down("sydney")
if rig.cli("upgrade").returncode:
    rig.cli("repair", "--accept-loss")  # As docs/runbook/upgrading.md says.
    premise(rig.cli("upgrade").returncode == 0, "the upgrade succeeds")
if env("WHEN") != "before":
    spoil()
rig.set_down("sydney")
exported = rig.wrong_in_export(rig.cli("export"))
print("wrong rows in the export:", len(exported), exported[:5])
replica = rig.start_fleet()
if not until(lambda: replica.get("x", "pull=strong")[0] == 200, 40):
    verdict(
        True,
        f"no strong read: {replica.get('x', 'pull=strong')} {rig.nodes[-2].log.read_text()[-600:]}",
    )
wrong = rig.wrong_at(replica)
verdict(wrong or exported, f"wrong rows in strong reads: {len(wrong)} {wrong[:5]}")
