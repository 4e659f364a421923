"""Queries, scans in reverse and the list of tables."""

import threading

import pytest
from cluster import Cluster, send

from tidemark import Client, Pull, ReadFailed, RowId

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


def test_a_query_waits_for_its_index_to_restart(cluster: Cluster, connect: type[Client]) -> None:
    cluster.flags["replica-1"] = ["--hold=all", "--index=shipments.heavy=depot,kg"]
    db = connect(cluster.start(2), retry_for=40)
    cluster.kill(1)
    restart = threading.Timer(1, cluster.members["replica-1"].start)
    restart.start()
    assert db.count("shipments", "heavy").value == 0
    restart.join()


def test_a_scan_and_a_query_say_how_current_they_are(
    cluster: Cluster, connect: type[Client]
) -> None:
    db = connect(cluster.start(1, "--hold=all", "--index=shipments.heavy=kg"), retry_for=60)
    saved = db.write(RowId("shipments", key).set("kg", kg) for key, kg in WEIGHTS.items())
    for is_cut_off in False, True:
        if is_cut_off:
            cluster.cut(0)
        pull: Pull = "recent" if is_cut_off else "strong"
        reads = {
            4: db.query("shipments", "heavy", pull=pull),
            3: db.scan("shipments", after="A", page_size=2, pull=pull),
            0: db.scan("shipments", "Z", pull=pull),
        }
        for count, rows in reads.items():
            assert (len(list(rows)), rows.stale) == (count, is_cut_off)
            assert rows.version is not None
            assert rows.version.includes(saved)
            assert rows.age_ms >= 1000 or not is_cut_off
