"""A backup to a directory bucket outlasts two answers of 503 to its request for a session.

CONTROL=1 refuses none.
"""

from _faults import CONTROL
from _stores import s3_error
from proxy import Proxy
from rig import Rig, premise, verdict

asked = []


def refuse_twice(request, forward):
    if request.path.endswith("?session"):
        asked.append(request.path)
        if len(asked) <= 2 and not CONTROL:
            return s3_error(503, "SlowDown")
    return forward()


rig = Rig("none", limit=120)
rig.init()
rig.cli("import", "-", stdin='{"table":"t","key":"k","registers":{"v":1}}\n', check=True)
to = "--to=s3://backups--use1-az4--x-s3/monday.jsonl"
done = rig.cli("export", to, variables=Proxy(rig, refuse_twice).env)
premise(asked, "a session is asked for")
verdict(done.returncode, f"export exits with {done.returncode}: {done.stderr}")
