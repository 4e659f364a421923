"""A query's result that a client keeps current."""

import json
import subprocess
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest
from cluster import ROOT, Cluster

from tidemark import Change, Client, ReadFailed, Reset, RowId

INDEXED = "--hold=all", "--index=shipments.heavy=depot,kg"


def book(db: Client, depot: str, **weights: int) -> None:
    rows = {RowId("shipments", key): kg for key, kg in weights.items()}
    db.write(op for row, kg in rows.items() for op in (row.set("depot", depot), row.set("kg", kg)))


def follow_until(live: Any, weights: dict[str, int]) -> list[Any]:
    events = []
    while {key: row.registers["kg"] for key, row in live.rows.items()} != weights:
        events.append(next(live))
    return events


def test_a_live_query_has_the_result_across_pages_and_a_failover(
    cluster: Cluster, connect: type[Client]
) -> None:
    urls = cluster.start(2, *INDEXED)
    db, writer = connect(urls, retry_for=60), connect(urls[1], retry_for=60)
    expected = {f"S{number}": number for number in range(10, 1100)}
    for first in range(0, 1100, 275):
        book(db, "SYD", **{f"S{number}": number for number in range(first, first + 275)})

    with db.live_query("shipments", "heavy", ["SYD"], from_=10, prefix="S") as live:
        assert follow_until(live, expected) == []
        book(writer, "SYD", S1=11, S2=3, other=50)
        book(writer, "LHR", S10=10, S2000=50)
        del expected["S10"]
        events = follow_until(live, expected | {"S1": 11})
        assert [event.key for event in events if event.row is None] == ["S10"]
        assert {event.key for event in events} <= {*expected, "S1", "S10"}

        cluster.kill(0)
        book(writer, "SYD", S1=1, S11=99)
        follow_until(live, expected | {"S11": 99})
        assert live.too_large == set()

    with pytest.raises(ReadFailed, match="equals"), db.live_query("shipments", "heavy", [1, 2, 3]):
        pass


@pytest.fixture
def resetting_replica() -> Iterator[str]:
    """Has the row `old`, and after a reset the row `new`, which then leaves."""
    keys = iter(["old", "new"])

    def version(tide: int) -> dict[str, Any]:
        return {"tide": tide, "next_log": 1, "logs": {}}

    class Replica(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            key = next(keys)
            row = {"table": "t", "key": key, "registers": {}, "counters": {}, "sets": {}}
            facts = {"stale": False, "age_ms": 0, "session": "token", "next": None}
            page = {"rows": [row], "version": version(1 if key == "old" else 7), **facts}
            self.answer("application/json", json.dumps(page))

        def do_GET(self) -> None:
            events = ["id: 1", "event: reset\nid: 2\ndata: {}"]
            if "since=7" in self.path and "Last-Event-ID" not in self.headers:
                gone = ({"table": "t", "key": key, "row": None} for key in ("unknown", "new"))
                data = (json.dumps({**change, "version": version(8)}) for change in gone)
                events = ["id: 7", *(f"event: change\nid: 8\ndata: {it}" for it in data)]
            self.answer("text/event-stream", "".join(f"{event}\n\n" for event in events))

        def answer(self, kind: str, body: str) -> None:
            self.send_response(200)
            self.send_header("Content-Type", kind)
            self.end_headers()
            self.wfile.write(body.encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Replica) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_a_reset_reads_the_rows_again(resetting_replica: str, connect: type[Client]) -> None:
    with connect(resetting_replica).live_query("t", "i") as live:
        assert list(live.rows) == ["old"]
        assert (next(live), list(live.rows)) == (Reset(), ["new"])
        event = next(live)
        assert isinstance(event, Change)
        assert (event.key, event.row, list(live.rows)) == ("new", None, [])


def test_a_javascript_call_keeps_the_options_that_it_began_with(cluster: Cluster) -> None:
    urls = cluster.start(1, "--hold=all", "--index=t.i=depot", latency="none")
    subprocess.run(["node", ROOT / "clients/typescript/test/options.js", *urls], check=True)
