"""If the answer to the last request of an upload is lost, `export --to s3://` reports a failure for
a whole backup.

The request is sent again, and the store no longer knows the upload. The command exits with 1 and
says that the object is "not found", although it is there and has replaced the earlier one.

Cause: `Upload::finish` in crates/admin/src/user_file/object.rs does not look at the object after
NoSuchUpload. In the manner of https://github.com/apple/foundationdb/pull/14027

CONTROL=1 lets the answer through.
"""

import os

from proxy import Proxy
from rig import Rig, call, premise, verdict

rig, hits = Rig("none", limit=120), []
rig.init()
rig.cli("import", "-", stdin='{"table":"t","key":"k","registers":{"v":1}}\n', check=True)
call(rig.store_port, "PUT", "/backups/latest.jsonl", b"an earlier backup")


def rule(request, forward):
    answer = forward()
    if request.method != "POST" or "uploadId=" not in request.path or hits:
        return answer
    hits.append(answer.status)
    return answer if os.environ.get("CONTROL") else None


done = rig.cli("export", "--to", "s3://backups/latest.jsonl", variables=Proxy(rig, rule).env)
premise(hits == [200], f"the upload is completed: {done.stderr}")
premise(
    b'"key":"k"' in call(rig.store_port, "GET", "/backups/latest.jsonl")[1],
    "the new backup is stored",
)
said = done.stderr.strip().splitlines()[-1]
verdict(
    done.returncode and "not found" in said,
    f"the backup is stored, and export exits with {done.returncode}: {said[:110]}",
)
