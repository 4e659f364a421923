"""`changes --from` a time before an import must fail, since no tide has the imported rows.

It must still work from `tide:1`, and in a database that began empty.
"""

import time

from rig import Rig, op, premise, verdict

rig, wrong = Rig("none", limit=150), []
row = '{"table":"t","key":"imported","counters":{"n":1}}\n'


def now():
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


for name in ("imported", "empty"):
    bucket = f"--bucket=s3://{name}/db"
    rig.execute("init", bucket, "--history=1h", check=True)
    time.sleep(3)
    between = now()
    if name == "imported":
        time.sleep(3)
        rig.execute("import", bucket, "-", stdin=row, check=True)
    replica = rig.replica(name, bucket=f"s3://{name}/db").ready()
    premise(replica.write(op("incr", "later", "n", by=1))[0] == 200, "a write is saved")
    for start in ("2020-01-01T00:00:00Z", between, "tide:1"):
        done = rig.execute("changes", bucket, f"--from={start}")
        if name == "imported" and start != "tide:1":
            is_right = done.returncode and "before the import" in done.stderr
        else:
            is_right = done.returncode == 0 and "later" in done.stdout
        if not is_right:
            wrong.append((name, start, done.stdout + done.stderr))
verdict(wrong, f"wrong answers: {wrong}")
