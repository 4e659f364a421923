"""Every form of read, the audit log and the bulk commands, against a model. The traffic is uneven:
queues, large values and one large row, on replicas of each size, which are killed now and then."""

import copy
import json
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

from claims_losses import FAST
from launcher import DATABASE_URL
from model import INDEX_FLAG, TABLES, Session, apply, by_name, elements

BUCKET = f"--bucket={DATABASE_URL}"
SESSIONS, SECONDS = 12, 40
SIZES = [
    ("all", [INDEX_FLAG]),
    ("hot", ["--memory=1MiB", "--disk=0"]),
    ("hot", ["--memory=8MiB", "--disk=8MiB"]),
    ("hot", []),
    ("all", ["--memory=4MiB"]),
]


def check_model(cluster, verdict):
    replicas = []
    sessions = [Session(number, replicas, verdict) for number in range(SESSIONS)]
    lines = [f"write {it.secret} name={it.prefix[:2]} prefix={it.prefix}\n" for it in sessions]
    (tokens := cluster.folder / "tokens").write_text("".join(lines) + "admin everything\n")
    cluster.variables["TIDEMARK_TOKEN"] = "everything"
    cluster.store.kill()
    cluster.start_store("none")
    cluster.fault("all", delay_ms=10)
    cluster.execute("init", BUCKET, *FAST, check=True)
    cluster.compactor(0)
    for index, (hold, flags) in enumerate(SIZES):
        access = f"--token-file={tokens}", f"--audit-log={cluster.folder}/{index}.audit"
        replicas.append(cluster.replica(index, hold, [*flags, *access]))

    def expect_export(claim, rows, *flags):
        got = by_name(cluster.execute("export", BUCKET, *flags, check=True).stdout)
        wrong = [(got.get(it), rows.get(it)) for it in got | rows if got.get(it) != rows.get(it)]
        verdict.expect(claim, not wrong, wrong)

    earlier = work(sessions, replicas)
    cluster.execute("snapshot", "create", BUCKET, "earlier", check=True)
    later = work(sessions, replicas)
    expect_export("an export has every row", later)
    expect_export("a snapshot has the rows of its time", earlier, "--at=earlier")
    check_audit_log(cluster, sessions, verdict)

    url = f"--url={replicas[3].await_ready().url}"
    for table in TABLES * 2:
        flags = "--at=earlier", f"--table={table}", "--apply", "--undelete", "--delete-new"
        cluster.execute("revert", BUCKET, url, *flags, check=True)
    rows = by_name(cluster.execute("export", BUCKET, check=True).stdout)
    wrong = [it for it in rows | earlier if nonzero(rows.get(it)) != nonzero(earlier.get(it))]
    verdict.expect("two reverts put every row back once", not wrong, wrong)

    load_twice(cluster, url, rows, "loaded")
    load_twice(cluster, url, rows, "f0", f"--add={int(time.time())}")
    cluster.execute("delete", url, "a", "--prefix=01/", "--yes", check=True)
    rows = {it: row for it, row in rows.items() if it[0] != "a" or not it[1].startswith("01/")}
    expect_export("a load counts once, and a prefix is deleted", rows)


def work(sessions, replicas):
    """Returns the rows at the end."""
    with ThreadPoolExecutor(len(sessions)) as threads:
        running = [threads.submit(it.work, time.monotonic() + SECONDS) for it in sessions]
        while wait(running, 12).not_done:
            random.choice(replicas).restart().await_ready(60)
    for it in running:
        it.result()
    return copy.deepcopy({name: row for it in sessions for name, row in it.rows.items()})


def nonzero(row):
    """A revert leaves a counter that did not exist at 0."""
    return [it for it in elements(row) if it[0] != "counters" or it[2]]


def check_audit_log(cluster, sessions, verdict):
    text = "".join(it.read_text() for it in cluster.folder.glob("*.audit"))
    lines = [json.loads(line) for line in text.splitlines()]
    attempts = {it["id"] for it in lines if it["event"] == "attempt"}
    logged = [
        (it["token"], it["saved"], {(row["table"], row["key"]) for row in it["rows"]})
        for it in lines
        if it["event"] == "saved" and it["id"] in attempts
    ]
    for session in sessions:
        missing = [it for it in session.saved if (session.prefix[:2], *it) not in logged]
        verdict.expect("the audit log has each saved write", not missing, missing)
        verdict.expect("the audit log has no secret", session.secret not in text)


def load_twice(cluster, url, rows, field, *flags):
    """The first load is killed."""
    with (file := cluster.folder / "rows.jsonl").open("w") as out:
        for key in (f"{n % 3:02}/{n:07}" for n in range(30_000)):
            print(json.dumps({"table": "a", "key": key, "counters": {field: 7}}), file=out)
            apply(rows, {"op": "incr", "table": "a", "key": key, "field": field, "by": 7})
    command = "load", url, *flags, f"--temp={cluster.folder}", file
    with subprocess.Popen([cluster.program, *command], env=cluster.environment()) as first:
        time.sleep(random.uniform(0.3, 1.5))
        first.kill()
    cluster.execute(*command, check=True)
