"""After the upgrade of a format-4 quorum, one lost object costs no saved write while one other
bucket is down (docs/quorum.md, What it survives; docs/runbook/upgrading.md).

1. The archive `format-4-last/quorum`, as it was 14 tides earlier: segment 55 of log 5 is the log's
   last. Its plain writes are saved, in US-East and Sydney, and are in no tide.
2. `upgrade` succeeds, with all three buckets up.
3. US-East loses that one object. Its old twin is still there. Sydney is down.
4. `export`, and a new fleet's strong reads, must have the rows of that segment.

CONTROL=1 loses nothing. WHEN=before loses it before the upgrade. HOW=damage damages it.
DOWN=before takes Sydney down before the upgrade. It needs libfaketime, as testing/upgrade does.
"""

import json
import os
import re
import sys
import time

import launcher
from rig import Node, call, premise, until, verdict

sys.path.insert(0, str(launcher.ROOT / "testing/upgrade"))
from fleet import PLACES, by_name, open_archive, scan
from rig import Rig

env = os.environ.get
objects, record = open_archive("format-4-last/quorum")
rig = Rig("none", limit=200)
rig.variables |= launcher.clock_variables(FAKETIME=f"{round(record['date'] - time.time()):+}")
rig.store.environment |= rig.variables
stores = {"objects": rig.store.restart().await_ready(60)}
for region in ("london", "sydney"):
    flags = "--latency=none", f"--store-region={region}"
    store = Node(rig, "store", f"store-{region}", region, rig.ports.claim(), *flags)
    rig.nodes.append(store.start())
    stores[region] = store.await_ready(60)
    rig.variables[f"TIDEMARK_PLACE_{region.upper()}_AWS_ENDPOINT_URL"] = store.url


def s3(method, path, body=None):
    folder, _, key = path.partition("/")
    return call(stores[folder].port, method, f"/{PLACES[folder]}/{key}", body)


LATER = r"(e76f87d9d4ec9472.0+5(6[6-9]|7.)|\b3.0+72|\b5.0+5[67])$"
for path, content in objects.items():
    if not re.search(LATER, path):
        premise(s3("PUT", path, content)[0] == 200, "the archive is loaded")
URLS = "--bucket=us-east=s3://test/db,london=s3://test-london/db,sydney=s3://test-sydney/db"
SEGMENT = env("OBJECT", "objects/logs/862fecce5e2c37c0/5/000000000055")


def cli(*words):
    done = rig.execute(*words, URLS)
    said = done.stderr if words[0] == "export" else done.stdout + done.stderr
    print(words, done.returncode, said.strip()[:700], flush=True)
    return done


def spoil():
    for path in SEGMENT.split(","):
        if env("HOW") == "damage":
            s3("PUT", path, objects[path][:-9] + b"x" * 9)
        elif not env("CONTROL"):
            s3("DELETE", path)


def sydney(method, body=None):
    call(stores["sydney"].port, method, "/_store/faults/all", body)


def lacking(rows):
    """Keyed writes that had no answer by then may be absent."""
    wrong = [it for it in record["rows"] | rows if rows.get(it) != record["rows"].get(it)]
    return sorted(it for it in wrong if not it.startswith(("undecided/", "keyed/")))


if env("WHEN") == "before":
    spoil()
if env("DOWN") == "before":
    sydney("PUT", '{"cut": "reset"}')
if cli("upgrade").returncode:
    cli("repair", "--accept-loss")  # As docs/runbook/upgrading.md says.
    premise(cli("upgrade").returncode == 0, "the upgrade succeeds")
if env("WHEN") != "before":
    spoil()
sydney("PUT", '{"cut": "reset"}')
done = cli("export")
exported = lacking(by_name([json.loads(it) for it in done.stdout.split("\n") if it]))
print("wrong rows in the export:", len(exported), exported[:5])
rig.spawn("compactor", "c", "us-east", URLS, "--name=c", "--region=us-east")
replica = rig.spawn("replica", "r", "us-east", URLS, "--name=r", "--region=us-east")
if not until(lambda: replica.get("x", "pull=strong")[0] == 200, 40):
    verdict(
        True,
        f"no strong read: {replica.get('x', 'pull=strong')} {rig.nodes[-2].log.read_text()[-600:]}",
    )
tables = {row["table"] for row in record["rows"].values()}
wrong = lacking(scan(replica.url, tables))
print(
    "alarms:",
    [it for n in rig.nodes[-2:] for it in n.log.read_text().splitlines() if " ERROR " in it][:3],
)
if wrong:
    time.sleep(30)  # The old logs are retired.
    sydney("DELETE")
    time.sleep(10)
    print("still wrong 10 s after Sydney's return:", len(lacking(scan(replica.url, tables))))
    cli("verify")
verdict(wrong or exported, f"wrong rows in strong reads: {len(wrong)} {wrong[:5]}")
