"""Whatever shows a client some data moves its session."""

import pytest
from cluster import Cluster

from tidemark import Change, Client, NoSuchRow, ReadFailed, RowId

ROW = RowId("shipments", "S1")


@pytest.fixture
def urls(cluster: Cluster) -> list[str]:
    """Two replicas. The first has `ROW`, and learns of nothing more."""
    urls = cluster.start(2)
    with Client(urls[0]) as first, Client(urls[1]) as second:
        first.write([ROW.incr("scans")])
        first.get(ROW, pull="strong")
        second.get(ROW, pull="strong")
    cluster.cut(0)
    return urls


def assert_ahead_of(url: str, db: Client) -> None:
    with Client(url, timeout=2, retry_for=0) as behind, pytest.raises(ReadFailed):
        behind.session(db.session_token).get(ROW, pull="none")


def test_no_such_row_moves_the_session(urls: list[str], connect: type[Client]) -> None:
    connect(urls[1]).write([ROW.delete()])
    db = connect(urls[1])
    with pytest.raises(NoSuchRow):
        db.write([ROW.incr("scans")], if_exists=True)
    assert_ahead_of(urls[0], db)


def test_a_watch_moves_the_session(urls: list[str], connect: type[Client]) -> None:
    db = connect(urls[1])
    with db.watch("shipments") as watch:
        at_start = db.session_token
        assert at_start is not None
        connect(urls[1]).write([ROW.delete()])
        next(event for event in watch if isinstance(event, Change) and event.row is None)
    assert db.session_token != at_start
    assert_ahead_of(urls[0], db)
