"""Queries, scans in reverse and the list of tables."""

import pytest
from cluster import Cluster, send

from tidemark import Client, ReadFailed, RowId

WEIGHTS = {"A": 100, "B": 9, "C": 20, "D": 5}


def test_a_query_finds_the_replica_with_the_index(cluster: Cluster, connect: type[Client]) -> None:
    cluster.flags["replica-1"] = ["--hold=all", "--index=shipments.heavy=depot,kg"]
    db = connect(cluster.start(3), retry_for=60)
    rows = {RowId("shipments", key): kg for key, kg in WEIGHTS.items()}
    db.write(op for row, kg in rows.items() for op in (row.set("depot", "SYD"), row.set("kg", kg)))

    found = db.query("shipments", "heavy", ["SYD"], from_=9, page_size=2, pull="strong")
    assert [row.key for row in found] == ["B", "C", "A"]
    first = db.query_page("shipments", "heavy", limit=3).value
    rest = db.query_page("shipments", "heavy", after=first.next).value
    assert ([row.key for row in first.rows + rest.rows], rest.next) == (["D", "B", "C", "A"], None)
    assert db.count("shipments", "heavy", ["SYD"], to=20).value == 2
    assert db.count("shipments", "heavy", prefix="A").value == 1

    with pytest.raises(ReadFailed, match="equals"):
        db.count("shipments", "heavy", ["SYD", 9, 9])

    def refusals() -> list[bytes]:
        metrics = send("GET", f"{cluster.urls[0]}/metrics").splitlines()
        return [line for line in metrics if b'"query"' in line and b"unavailable" in line]

    before = refusals()
    assert db.count("shipments", "heavy").value == 4
    assert refusals() == before != [], "the client remembers where the index is"

    backward = db.scan("shipments", before="D", reverse=True, page_size=2)
    assert [row.key for row in backward] == ["C", "B", "A"]
    assert db.tables().value == ["shipments"]
