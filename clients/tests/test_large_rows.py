"""A row past 64 MiB."""

import pytest
from cluster import Cluster

from tidemark import Client, ReadFailed, RowId, RowTooLarge, TooLarge

FIRST, LARGE, LAST = RowId("t", "!"), RowId("t", ".."), RowId("t", "z")


def test_it_is_named_and_read_in_pages(cluster: Cluster, connect: type[Client]) -> None:
    db = connect(cluster.start(1), timeout=60, retry_for=120)
    for write in range(18):
        db.write([LARGE.set(f"f{write}-{n}", "v" * 65_000) for n in range(60)])
    with db.watch("t", ".") as changes:
        db.write([FIRST.incr("n"), LARGE.incr("n"), LAST.incr("n")])
        event = next(changes)
    assert isinstance(event, TooLarge)
    assert event.key == LARGE.key

    with pytest.raises(ReadFailed, match="too_large"):
        db.get(LARGE)
    stranger = connect(cluster.urls, timeout=60)
    with pytest.raises(ReadFailed, match="too_large"):
        stranger.get(LARGE)
    assert stranger.session_token is not None, "the error shows that the row exists"
    with pytest.raises(RowTooLarge) as raised:
        list(db.scan("t"))
    assert raised.value.row == LARGE
    named: list[RowId] = []
    assert [row.id for row in db.scan("t", on_too_large=named.append)] == [FIRST, LAST]
    assert named == [LARGE]

    first = db.fields(LARGE, limit=2).value
    second = db.fields(LARGE, after=first.next, limit=1).value
    assert first.row is not None
    assert second.row is not None
    assert [*first.row.registers, *second.row.registers] == ["f0-0", "f0-1", "f0-10"]
