"""On S3 Express, a process went on sending a rejected session for up to four minutes.

The variable that chose S3 Express applied to every bucket, so a backup to an ordinary one failed.
"""

import re
from urllib.parse import urlsplit

from _stores import s3_error
from proxy import Proxy
from rig import Rig, op, premise, until, verdict

URL = "s3://freight--use1-az4--x-s3/db"
given, ended, wrong = set(), set(), []


def serve(request, forward):
    target = urlsplit(request.path)
    token = request.headers.get("x-amz-s3session-token")
    is_directory = target.path.split("/")[1].endswith("--x-s3")
    if ("/s3express/" in request.headers["authorization"]) != is_directory or (
        token and not is_directory
    ):
        wrong.append(f"{request.path} is signed for the wrong kind of bucket")
    if target.query == "session":
        answer = forward()
        given.add(re.search(rb"<SessionToken>(.*?)<", answer.body)[1].decode())
        return answer
    if is_directory and (token not in given or token in ended):
        return s3_error(400, "ExpiredToken")
    return forward()


rig = Rig("express", limit=150)
rig.variables |= Proxy(rig, serve).env | {"AWS_S3_EXPRESS": "true"}
rig.execute("init", "--bucket", URL, check=True)
rig.spawn("compactor", "c", "us-east", f"--bucket={URL}", "--name=c")
a = rig.replica("a", bucket=URL).ready()


def is_saved():
    return a.write(op("incr", "k", "n", by=1))[0] == 200


premise(is_saved(), "a write is saved in the directory bucket")
for bucket in ("backups", "backups--use1-az5--x-s3"):
    done = rig.execute("export", "--bucket", URL, "--to", f"s3://{bucket}/monday.jsonl")
    if done.returncode:
        wrong.append(done.stderr)

ended |= given
if not until(is_saved, 20, 0.5):
    wrong.append("no write was saved for 20 s after the sessions had ended")
verdict(wrong, f"wrong: {wrong[:3]}")
