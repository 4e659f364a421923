"""`snapshot create` fails if the files that it would pin are lost."""

from losing import lose
from rig import Rig, premise, verdict

rig = Rig("none", limit=120)
rig.init()
rig.cli("import", "-", stdin='{"table":"t","key":"k","counters":{"n":1}}', check=True)
lose(rig, *premise(rig.listing("snapshots"), "there are files"))
done = rig.execute("snapshot", "create", "--bucket=s3://test/db", "s")
verdict("files are lost" not in done.stderr, f"the command says: {done.stdout}{done.stderr}")
