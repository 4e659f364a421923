"""Writes go to a few replicas, and reads stay at the nearest."""

import pytest
from cluster import Cluster
from remote import CLIENTS

from tidemark import Client, RowId

S1 = RowId("shipments", "S1")


@pytest.mark.parametrize("connect", [it for it in CLIENTS if it != "rust"], indirect=True)
def test_a_session_reads_its_writes_while_the_writers_fail_one_after_the_other(
    cluster: Cluster, connect: type[Client]
) -> None:
    own, *writers = cluster.start(3)
    db = connect(own, writers=writers)
    own_log, logs = db.status()["log"], []
    for count, killed in enumerate([None, None, 1, 2], 1):
        if killed is not None:
            cluster.kill(killed)
        logs.append(db.write([S1.incr("scans")]).log)
        row = db.get(S1, pull="none").value
        assert row is not None
        assert row.counters == {"scans": count}
    assert own_log not in logs[:3]
    assert len(set(logs[:2]) - {0}) == 1, "a client keeps its writer"
    with pytest.raises(ValueError, match="not a URL"):
        connect(own, writers=["replica-7"])
