"""After the import of a backup of one table, a queue that is replayed counts twice, if the writes
were made with a limited token and are sent again with an unlimited one, or the other way round.

Breaks K1 and O10, docs/access.md ("a write counts once even if it is sent again with another token,
or with other limits") and the changelog ("After the import of a backup that lacks rows, a write
that is sent again gets `key_in_doubt`").

Cause: such a backup's receipts are imported with a checksum that matches no write. Under an alias
only a receipt with the request's own checksum counts (`current_receipt` in
crates/replica/src/write/keyed/receipt.rs), so these are ignored. By the code, the same holds with
an unchanged limited token if the backup is from before `tidemark upgrade`, since its receipts are
then under the hash of the limits, which is an alias in the new database.

CONTROL=1 makes a whole backup. SAME=1 replays with the same token. REVERSE=1 swaps the tokens."""

import os

from rig import Rig, op, premise, verdict

MESSAGES, RESTORED = 10, "s3://test/restored"
first, second = "1" * 32, "2" * 32
rig = Rig("none", limit=120)
rig.init()
rig.compactor("c")
tokens, backup = rig.folder / "tokens", rig.folder / "backup.jsonl"
tokens.write_text(f"write {first} table=t,other\nwrite {second}\n")
if os.environ.get("REVERSE"):
    first, second = second, first


def deliver(replica, table, token):
    """The statuses of the table's messages, and how often they have counted."""
    headers, statuses = {"Authorization": f"Bearer {token}"}, set()
    for n in range(MESSAGES):
        body = {"ops": [op("incr", f"K{n}", "n", by=1) | {"table": table}]}
        keyed = headers | {"Idempotency-Key": f"{table}-{n}"}
        statuses.add(replica.api("POST", "/v1/write?timeout_ms=20000", body, 30, keyed)[0])
    status, page = replica.api("GET", f"/v1/tables/{table}/rows?pull=strong", headers=headers)
    premise(status == 200, "a scan is answered")
    return statuses, sum(row["counters"]["n"] for row in page["rows"])


original = rig.replica("a", "us-east", f"--token-file={tokens}").ready()
for table in "t", "other":
    premise(deliver(original, table, first) == ({200}, MESSAGES), "each message counts once")
rig.cli("export", *([] if os.environ.get("CONTROL") else ["--table=t"]), "--to", backup, check=True)
rig.execute("init", "--bucket", RESTORED, check=True)
rig.execute("import", "--bucket", RESTORED, backup, check=True)
rig.spawn("compactor", "d", "us-east", f"--bucket={RESTORED}", "--name=d")
restored = rig.replica("b", "us-east", f"--token-file={tokens}", bucket=RESTORED).ready()
statuses, counted = deliver(restored, "t", first if os.environ.get("SAME") else second)
verdict(counted != MESSAGES, f"the replay got {statuses}; {MESSAGES} messages counted {counted}")
