"""Queries, scans in reverse and the list of tables."""

import threading

import pytest
from cluster import Cluster, send

from tidemark import Client, ExactNumber, Group, Pull, ReadFailed, RowId, Totals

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


def test_rows_are_reversed_added_up_and_grouped(cluster: Cluster, connect: type[Client]) -> None:
    db = connect(cluster.start(1, "--hold=all", "--index=shipments.heavy=depot,kg"), retry_for=60)
    long = ExactNumber("1.00000000000000000000000001")
    loads = {"A": ("SYD", 0.1), "B": ("SYD", 0.2), "C": ("SYD", "n/a"), "D": ("LHR", long)}
    loads |= {"E": ("LHR", 2**70), "F": ("JFK", 2**70 + 1)}
    for key, (depot, kg) in loads.items():
        db.write(
            [RowId("shipments", key).set("depot", depot), RowId("shipments", key).set("kg", kg)]
        )

    backward = db.query("shipments", "heavy", reverse=True, page_size=4)
    assert "".join(row.key for row in backward) == "CBAEDF"
    sydney = db.sum("shipments", "heavy", ["SYD"], fields=["kg", "depot"]).value
    assert sydney == Totals(3, {"kg": 0.3, "depot": 0}, {"kg": 1, "depot": 3})
    assert db.sum("shipments", "heavy", ["AKL"], fields=["kg"]).value.sums == {"kg": 0}

    first = db.groups("shipments", "heavy", sum=["kg"], reverse=True, limit=2).value
    rest = db.groups("shipments", "heavy", sum=["kg"], reverse=True, after=first.next).value
    assert [(it.value, it.count, str(it.sums["kg"])) for it in first.groups + rest.groups] == [
        ("SYD", 3, "0.3"),
        ("LHR", 2, f"{2**70 + 1}.00000000000000000000000001"),
        ("JFK", 1, f"{2**70 + 1}"),
    ]
    assert rest.next is None
    counted = db.groups("shipments", "heavy", ["SYD"], from_=0.2).value
    assert counted.groups == [Group(0.2, 1), Group("n/a", 1)]

    with pytest.raises(ReadFailed, match="`reverse`"):
        db.groups("shipments", "heavy", after=first.next)
    with pytest.raises(ReadFailed, match="`sum` has `price`"):
        db.sum("shipments", "heavy", fields=["price"])


def test_a_query_asks_each_replica_once_for_an_index_that_none_has(
    cluster: Cluster, connect: type[Client]
) -> None:
    db = connect(cluster.start(2), retry_for=60)
    with pytest.raises(ReadFailed, match=r"--index shipments\.heavy") as raised:
        db.count("shipments", "heavy")
    assert raised.value.code == "unavailable"
    for url in cluster.urls:
        metrics = send("GET", f"{url}/metrics").splitlines()
        [refusals] = [line for line in metrics if b'"query"' in line and b"unavailable" in line]
        assert refusals.endswith(b" 1")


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
