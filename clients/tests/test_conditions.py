"""Conditional writes, and `if_exists` with a list."""

import pytest
from cluster import Cluster
from remote import write_at_once

from tidemark import Client, ConditionFailed, NoSuchRow, RowId, Saved, WriteRefused

LOAD, OTHER = RowId("loads", "L1"), RowId("loads", "L2")


def test_each_condition_holds_or_fails(cluster: Cluster, connect: type[Client]) -> None:
    db, large = connect(cluster.start(1)), 2**53 + 1
    db.write([LOAD.set("route", {"a": None, "b": 1}), LOAD.incr("kg", large), LOAD.add("s", "x")])
    db.write([LOAD.set("m3", 2.5), LOAD.set("id", large)])
    opposites = [
        (LOAD.exists(), LOAD.is_missing()),
        (OTHER.is_missing(), OTHER.exists()),
        (LOAD.is_set("route"), LOAD.is_unset("route")),
        (LOAD.is_unset("driver"), LOAD.equals("driver", None)),
        (LOAD.equals("route", {"b": 1, "a": None}), LOAD.is_set("driver")),
        (LOAD.at_least("kg", large), LOAD.at_least("kg", large + 1)),
        (LOAD.at_most("kg", large), LOAD.at_most("kg", large - 1)),
        (LOAD.register_at_least("m3", 2.5), LOAD.register_at_least("id", large + 1)),
        (LOAD.register_at_most("m3", 3), LOAD.register_at_most("id", large - 1)),
        (LOAD.at_most("absent", 100), LOAD.at_most("m3", 100)),
        (LOAD.contains("s", "x"), LOAD.lacks("s", "x")),
        (LOAD.lacks("s", "y"), LOAD.contains("s", "y")),
    ]
    true = [condition for condition, _ in opposites]
    writes = [
        {"ops": [LOAD.delete()], "only_if": [*true[:index], false]}
        for index, (_, false) in enumerate(opposites)
    ]
    for index, outcome in enumerate(write_at_once(db, writes)):
        assert isinstance(outcome, ConditionFailed)
        assert (outcome.index, outcome.tide > 0) == (index, True)
    with pytest.raises(WriteRefused, match="1 to 16"):
        db.write([LOAD.delete()], only_if=[])
    db.write([LOAD.delete()], only_if=true)
    assert db.get(LOAD).value is None


def test_a_write_can_depend_on_the_version_of_a_read(
    cluster: Cluster, connect: type[Client]
) -> None:
    db = connect(cluster.start(1))
    db.write([LOAD.set("status", "open")])
    tide = db.get(LOAD, pull="strong").version.tide
    db.write([LOAD.set("status", "held")], only_if=[LOAD.unchanged_since(tide)])
    with pytest.raises(ConditionFailed):
        db.write([LOAD.set("status", "lost")], only_if=[LOAD.unchanged_since(tide)])
    db.write([LOAD.delete()], only_if=[LOAD.not_deleted_since(tide)])
    with pytest.raises(ConditionFailed):
        db.write([LOAD.set("status", "open")], only_if=[LOAD.not_deleted_since(tide)])


def test_the_version_of_a_read_covers_a_write_that_is_in_no_tide_yet(
    cluster: Cluster, connect: type[Client]
) -> None:
    db = connect(cluster.start(1))
    for row in (LOAD, OTHER):
        db.write([row.set("status", "open"), row.incr("scans")])
        db.write([row.delete()], only_if=[row.unchanged_since(db.get(row).version)])


def test_only_a_conditional_write_removes_a_counter(
    cluster: Cluster, connect: type[Client]
) -> None:
    db = connect(cluster.start(1))
    db.write([LOAD.incr("free", 3)])
    with pytest.raises(WriteRefused, match="needs a write with"):
        db.write([LOAD.unset_counter("free")])
    db.write([LOAD.unset_counter("free")], only_if=[LOAD.exists()])
    assert db.get(LOAD).value is None


def test_a_counter_stays_above_its_bound(cluster: Cluster, connect: type[Client]) -> None:
    db = connect(cluster.start(2), retry_for=60)
    db.write([LOAD.incr("free", 3)])
    take = {"ops": [LOAD.incr("free", -1)], "only_if": [LOAD.at_least("free", 1)]}
    kinds = [type(outcome) for outcome in write_at_once(db, [take] * 10)]
    assert (kinds.count(Saved), kinds.count(ConditionFailed)) == (3, 7)


def test_a_winner_whose_replica_is_paused_still_wins(
    cluster: Cluster, connect: type[Client]
) -> None:
    db = connect(cluster.start(2), timeout=2, retry_for=60)
    db.write([LOAD.set("status", "open")])
    db.get(LOAD, pull="strong")
    cluster.pause(0)
    db.write([LOAD.set("status", "claimed")], only_if=[LOAD.equals("status", "open")])
    cluster.resume(0)
    with pytest.raises(ConditionFailed):
        db.write([LOAD.set("status", "claimed")], only_if=[LOAD.equals("status", "open")])


def test_if_exists_can_name_some_rows(cluster: Cluster, connect: type[Client]) -> None:
    db = connect(cluster.start(1))
    db.write([LOAD.set("status", "open")])
    db.write([LOAD.incr("scans"), RowId("events", "L1/1").incr("n")], if_exists=[LOAD])
    with pytest.raises(NoSuchRow):
        db.write([OTHER.incr("scans"), RowId("events", "L2/1").incr("n")], if_exists=[OTHER])
    assert [row.key for row in db.scan("events")] == ["L1/1"]
