"""The highest rank wins, in any order of arrival."""

import random
from typing import Any

import pytest
from cluster import Cluster

from tidemark import Change, Client, ConditionFailed, RowId, WriteRefused

TRUCK = RowId("trucks", "T1")


def shown(db: Client) -> tuple[Any, dict[str, int]]:
    row = db.get(TRUCK, pull="strong").value
    assert row is not None
    return row.registers["at"], row.ranks


def test_shuffled_updates_end_at_the_highest_rank(cluster: Cluster, connect: type[Client]) -> None:
    flags = "--hold=all", "--index=trucks.by_stop=at"
    replicas = [connect(url) for url in cluster.start(2, *flags, latency="none")]
    db, ranks = replicas[0], [-(2**63), *range(10), 2**63 - 1]
    random.Random(1).shuffle(ranks)
    for number, rank in enumerate(ranks):
        replicas[number % 2].write([TRUCK.set("at", f"stop {rank}", rank=rank)])
    last = f"stop {2**63 - 1}"
    assert [shown(each) for each in replicas] == [(last, {"at": 2**63 - 1})] * 2
    assert [row.ranks for row in db.query("trucks", "by_stop", [last])] == [{"at": 2**63 - 1}]
    with pytest.raises(ConditionFailed):
        db.write([TRUCK.incr("n")], only_if=[TRUCK.equals("at", "stop 9")])

    with db.watch("trucks") as watch:
        db.write([TRUCK.unset("at"), TRUCK.set("at", last, rank=0)])
        rows = (event.row for event in watch if isinstance(event, Change))
        assert any(row and row.ranks == {"at": 0} for row in rows)
    db.write([TRUCK.set("at", "depot")])
    assert shown(db) == ("depot", {})


def test_the_rank_is_part_of_a_keyed_write_and_of_the_digest(
    cluster: Cluster, connect: type[Client]
) -> None:
    db = connect(cluster.start(1, latency="none"))
    db.write([TRUCK.set("at", "depot", rank=1)], idempotency_key="update")
    before = db.digest().value
    assert db.write([TRUCK.set("at", "depot", rank=1)], idempotency_key="update").replayed
    for other in [2, None]:
        with pytest.raises(WriteRefused, match="key_reused"):
            db.write([TRUCK.set("at", "depot", rank=other)], idempotency_key="update")
    db.write([TRUCK.set("at", "depot", rank=2)])
    assert db.digest().value != before
