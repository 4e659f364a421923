"""The clients, and the record of all that they send and get back.

Every write is traceable. In each row that it changes it increments a counter named after itself,
its *mark*, and it puts one more in a row of `receipts`. So a row tells which writes made it, and
how often each was applied, and an export tells which writes it includes.
"""

import json
import random
import time
from urllib.parse import quote, urlencode

from .wire import call, events

KEYS = {
    "kept": [f"k{n:02}" for n in range(20)] + ["k/ %?", "ké", "k\uffee", "k😀"],  # Never deleted.
    "churn": [f"c{n:02}" for n in range(24)],  # Deleted and written again all the time.
    "cold": [f"d{n:04}" for n in range(3000)],  # Seldom touched, so seldom cached.
    "once": [f"o{n:03}" for n in range(150)],  # Changed only with if_exists, so never re-created.
    "receipts": [f"r{n:03}" for n in range(200)],
}
TABLES = ["kept", "kept", "churn", "churn", "cold", "once"]
MOSTLY_COLD = ["kept", "churn"] + ["cold"] * 18  # Judging a row takes longer with every mark.
IMPORTED = {"registers": {"a": "imported"}, "counters": {"n": 7, "w0": 1}, "sets": {"s": ["x"]}}
TIMEOUT_MS = 1500
RELOAD_TIMEOUT_MS = 5000  # The server's default. A throttled store makes strong reads slow.


def imported_rows():
    return [{"table": table, "key": key, **IMPORTED} for table in KEYS for key in KEYS[table]]


class Session:
    """One client. With no name it carries no token."""

    def __init__(self, fault_round, name, seed):
        self.fault_round, self.name, self.random = fault_round, name, random.Random(seed)
        self.token = None

    def ask(self, node, kind, method, path, body=None, timeout_ms=TIMEOUT_MS, key=None, **query):
        headers = {"Tidemark-Session": self.token} if self.token else {}
        headers |= {"Idempotency-Key": key} if key else {}
        target = f"{path}?{urlencode(query | {'timeout_ms': timeout_ms}, quote_via=quote)}"
        born, start = node.born, time.monotonic()
        answer = call(node.port, method, target, body, headers, timeout_ms / 1000 + 1)
        entry = {
            "kind": kind, "session": self.name, "replica": node.name, "hold": node.hold,
            "born": born if born == node.born else None, "start": start, "end": time.monotonic(),
            "path": path, "query": query, "sent": body, "connected": answer.connected,
            "status": answer.status, "body": answer.body,
            "type": answer.headers.get("content-type"),
            "cache": answer.headers.get("tidemark-cache"), "key": key, "wall": time.time(),
        }  # fmt: skip
        if self.name and answer.status == 200:
            self.token = answer.body["session"]
        self.fault_round.record.append(entry)
        return entry

    def any_row(self, tables=TABLES):
        table = self.random.choice(tables)
        return table, self.random.choice(KEYS[table])

    def any_change(self, mark):
        pick = self.random.choice
        value = pick([mark, {"by": [mark, None, 1.5]}])
        return pick([
            {"op": "set", "field": pick("ab"), "value": value},
            {"op": "set", "field": pick("ab"), "value": value},
            {"op": "unset", "field": pick("ab")},
            {"op": "incr", "field": "n", "by": pick([1, -3, 0, 2**63 - 1, -(2**63)])},
            {"op": "add", "field": "s", "member": pick("xyz")},
            {"op": "remove", "field": "s", "member": pick("xyz")},
        ])  # fmt: skip

    def write(self, node, tables=TABLES):
        rows, body = self.any_write(tables)
        self.ask(node, "write", "POST", "/v1/write", body)
        return rows

    def any_write(self, tables=TABLES):
        mark = f"w{next(self.fault_round.write_numbers)}"
        signature = {"op": "incr", "field": mark, "by": 1}
        rows = sorted({self.any_row(tables) for _ in range(self.random.randint(1, 3))})
        ops = []
        for table, key in rows:
            if table != "kept" and self.random.random() < 0.15:
                changes = [{"op": "delete"}]
            else:
                changes = [self.any_change(mark) for _ in range(self.random.randint(1, 3))]
                changes.append(signature)
            ops += [{"table": table, "key": key, **change} for change in changes]
        ops.append({"table": "receipts", "key": self.any_row(["receipts"])[1], **signature})
        if_exists = any(table == "once" for table, _ in rows) or self.random.random() < 0.1
        return rows, {"ops": ops, "if_exists": if_exists}

    def get(self, node, pull, row=None):
        table, key = row or self.any_row()
        self.ask(node, "get", "GET", f"/v1/tables/{table}/rows/{quote(key, safe='')}", pull=pull)

    def batch(self, node, pull):
        rows = [dict(zip(["table", "key"], self.any_row(), strict=True)) for _ in range(6)]
        self.ask(node, "batch", "POST", "/v1/read", {"rows": rows}, pull=pull)

    def scan(self, node, pull):
        table, key = self.any_row()
        query = {"prefix": key[: self.random.randint(0, 3)], "limit": self.random.randint(1, 12)}
        if self.random.random() < 0.7:
            query["after"] = self.any_row([table])[1]
        self.ask(node, "scan", "GET", f"/v1/tables/{table}/rows", pull=pull, **query)

    def run_across_replicas(self):
        node = self.random.choice(self.fault_round.replicas)
        while not self.fault_round.stop_load.wait(self.random.uniform(0, 0.1)):
            if self.random.random() < 0.4:
                node = self.random.choice(self.fault_round.replicas)
            if self.random.random() < 0.45:
                self.write(node)
            else:
                read = self.random.choice([self.get, self.get, self.batch, self.scan])
                read(node, self.random.choice(["recent", "recent", "none", "none", "strong"]))

    def keep_writing(self, node):
        while not self.fault_round.stop_load.wait(0.15):
            self.write(node)
            self.ask(node, "ready", "GET", "/readyz")

    def stream(self, node):
        """Writes once a second, and now and then reads the row back from any replica."""
        due = time.monotonic() + self.random.random()
        while not self.fault_round.stop_load.wait(max(0, due - time.monotonic())):
            rows = self.write(node, MOSTLY_COLD)
            if self.random.random() < 0.15:
                self.get(self.random.choice(self.fault_round.replicas), "none", rows[0])
            while due < time.monotonic():
                due += 1

    def keep_reading(self, node, pulls, gap):
        while not self.fault_round.stop_load.wait(gap):
            self.get(node, self.random.choice(pulls))

    def watch(self, table):
        """Keeps a local view of a table current, as the documents advise, across many replicas."""
        board, last_id, needs_load = {}, None, True
        while not self.fault_round.stop_watches.is_set():
            node = self.random.choice(self.fault_round.replicas)
            leave_at = time.monotonic() + self.random.uniform(1, 6)
            for event in events(node.port, f"/v1/tables/{table}/watch", last_id, wait=2):
                last_id = event.get("id", last_id)
                needs_load |= event.get("event") == "reset"
                if needs_load:
                    board, needs_load = self.load(table), False
                if event.get("event") == "change":
                    change, now = json.loads(event["data"]), time.monotonic()
                    board[change["key"]] = change["row"]
                    entry = {"kind": "change", "replica": node.name, "start": now, "end": now}
                    self.fault_round.record.append(entry | {"status": 200, "body": change})
                if time.monotonic() > leave_at and not self.fault_round.stop_load.is_set():
                    break
            time.sleep(0.05)
        rows = [row for row in board.values() if row]
        self.fault_round.record.append({"kind": "board", "table": table, "rows": rows})

    def load(self, table):
        while not self.fault_round.stop_watches.wait(0.05):
            node = self.random.choice(self.fault_round.replicas)
            path = f"/v1/tables/{table}/rows"
            query = {"pull": "strong", "limit": 1000}
            page = self.ask(node, "scan", "GET", path, None, RELOAD_TIMEOUT_MS, **query)
            if page["status"] == 200:
                return {row["key"]: row for row in page["body"]["rows"]}
        return {}
