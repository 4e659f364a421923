"""Writes go to a few replicas, and reads stay at the nearest."""

import pytest
from cluster import Cluster

from tidemark import Client, ReadFailed, RowId

S1 = RowId("shipments", "S1")


def test_a_session_reads_its_writes_while_the_writers_fail_one_after_the_other(
    cluster: Cluster, connect: type[Client]
) -> None:
    own, *writers = cluster.start(3)
    db = connect(own, writers=writers)
    # By its second write at the latest, a client names its writer as the home of its keys.
    db.write([RowId("shipments", "other").incr("scans")])
    own_log, logs = db.status()["log"], []
    for count, killed in enumerate([None, None, 1, 2], 1):
        if killed is not None:
            cluster.kill(killed)
        logs.append(db.write([S1.incr("scans")]).log)
        row = db.get(S1, pull="none").value
        assert row is not None
        assert row.counters == {"scans": count}
    assert own_log not in logs[:3]
    assert logs[0] == logs[1] != 0, "a client keeps its writer"
    with pytest.raises(ValueError, match="not a URL"):
        connect(own, writers=["replica-7"])


@pytest.mark.parametrize(
    "is_listed",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=ReadFailed))],
)
def test_a_session_reads_a_write_that_only_its_writer_has(
    cluster: Cluster, connect: type[Client], is_listed: bool
) -> None:
    own, writer = cluster.start(2)
    db = connect([own, writer] if is_listed else own, writers=[writer], retry_for=6)
    cluster.cut(0)
    connect(writer).write([S1.incr("scans")], idempotency_key="scan")
    db.write([S1.incr("scans")], idempotency_key="scan")
    cluster.cut(1)
    assert db.get(S1).value is not None
