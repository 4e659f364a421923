"""Whatever shows a client some data moves its session."""

from typing import Any

import pytest
from cluster import Cluster

from tidemark import Change, Client, ReadFailed, RowId, WriteRefused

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


def test_an_error_that_shows_data_moves_the_session(urls: list[str], connect: type[Client]) -> None:
    connect(urls[1]).write([ROW.delete()], idempotency_key="order-17")
    requirements: dict[str, dict[str, Any]] = {
        "no_such_row": {"if_exists": True},
        "condition_failed": {"only_if": [ROW.exists()]},
        "key_reused": {"idempotency_key": "order-17"},
    }
    for code, options in requirements.items():
        db = connect(urls[1])
        with pytest.raises(WriteRefused, match=code):
            db.write([ROW.incr("scans")], pull="none", **options)
        assert_ahead_of(urls[0], db)


def test_a_watch_moves_the_session(urls: list[str], connect: type[Client]) -> None:
    db = connect(urls[1])
    idle = db.session()
    with db.watch("shipments") as watch:
        at_start = db.session_token
        assert at_start is not None
        connect(urls[1]).write([ROW.delete()])
        next(event for event in watch if isinstance(event, Change) and event.row is None)
    assert db.session_token != at_start
    assert idle.session_token is None
    assert_ahead_of(urls[0], db)


def test_a_resumed_watch_moves_the_session_to_its_bookmark(
    urls: list[str], connect: type[Client]
) -> None:
    with Client(urls[1]) as earlier, earlier.watch("shipments") as watch:
        earlier.write([ROW.delete()])
        next(event for event in watch if isinstance(event, Change) and event.row is None)
        bookmark = watch.bookmark
    db = connect(urls[1])
    with pytest.raises(ReadFailed, match="invalid"), db.watch("shipments", bookmark="1.damaged"):
        pass
    assert db.session_token is None
    with db.watch("shipments", bookmark=bookmark):
        assert_ahead_of(urls[0], db)


def test_the_token_of_a_session_that_only_watches_does_not_grow(
    cluster: Cluster, connect: type[Client]
) -> None:
    urls = cluster.start(5)
    db = connect(urls)
    with db.watch("shipments") as watch:
        for replica, url in enumerate(urls):
            # The first row waits for the watch to arrive. The second is shown ahead of its tide.
            for key in f"A{replica}", f"B{replica}":
                with Client(url) as writer:
                    writer.write([RowId("shipments", key).incr("scans")])
                next(event for event in watch if isinstance(event, Change) and event.key == key)
            assert db.session_token == str(watch.bookmark).partition(".")[2]
            cluster.kill(replica)


def test_an_old_bookmark_does_not_move_the_session_back(
    urls: list[str], connect: type[Client]
) -> None:
    db = connect(urls[1])
    with db.watch("shipments") as watch:
        bookmark = watch.bookmark
    db.write([ROW.delete()])
    after_write = db.session_token
    with db.watch("shipments", bookmark=bookmark):
        assert after_write in str(db.session_token).split(".")
