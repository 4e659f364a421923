"""Live changes, across the loss of a replica."""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from cluster import Cluster, wait_until
from remote import WITH_FETCH

from tidemark import Change, Client, KeyChange, ReadFailed, Reset, RowId, Watch


def book(db: Client, *keys: str) -> None:
    for key in keys:
        # Python would take the separator in this value for the end of a line.
        db.write([RowId("shipments", key).set("status", "booked\u2028")])


def expect(watch: Watch, *keys: str) -> Change:
    missing = set(keys)
    while True:
        change = next(watch)
        assert isinstance(change, Change)
        assert change.key.startswith("S")
        missing.discard(change.key)
        if not missing:
            return change


@pytest.mark.parametrize("connect", WITH_FETCH, indirect=True)
def test_a_watch_misses_nothing_when_its_replica_dies(
    cluster: Cluster, connect: type[Client]
) -> None:
    urls = cluster.start(2)
    writer = connect(urls[1])
    with connect(urls).watch("shipments", "S") as watch:
        book(writer, "S1")
        expect(watch, "S1")
        cluster.kill(0)
        book(writer, "S2", "other", "S3")
        expect(watch, "S2", "S3")
        bookmark = watch.bookmark

    writer.write([RowId("shipments", "S1").delete()])
    with connect(urls[1], retry_for=0).watch("shipments", "S", bookmark=bookmark) as watch:
        assert expect(watch, "S1").row is None
        cluster.kill(1)
        with pytest.raises(ReadFailed):
            list(watch)


def test_a_watch_leaves_a_paused_replica(cluster: Cluster, connect: type[Client]) -> None:
    urls = cluster.start(2)
    writer = connect(urls[1])
    with connect(urls).watch("shipments") as watch:
        book(writer, "S1")
        expect(watch, "S1")
        cluster.pause(0)
        book(writer, "S2")
        expect(watch, "S2")


def test_a_watch_leaves_a_replica_that_is_cut_off(cluster: Cluster, connect: type[Client]) -> None:
    urls = cluster.start(2)
    with connect(urls).watch("shipments") as watch:
        cluster.cut(0)
        book(connect(urls[1]), "S1")
        expect(watch, "S1")


def test_a_watch_has_a_bookmark_before_its_first_event(
    cluster: Cluster, connect: type[Client]
) -> None:
    db = connect(cluster.start(1))
    with db.watch("shipments") as watch:
        bookmark = watch.bookmark
    assert bookmark is not None
    book(db, "S1")
    with db.watch("shipments", bookmark=bookmark) as watch:
        expect(watch, "S1")


def test_a_change_that_cannot_be_read_is_a_reset(connect: type[Client]) -> None:
    class SendsUnreadableChange(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.send_header("Content-Type", "text/event-stream")
            self.end_headers()
            self.wfile.write(b'id: first\n\nevent: change\nid: second\ndata: {"key":\n\n')

    with HTTPServer(("127.0.0.1", 0), SendsUnreadableChange) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with connect(f"http://127.0.0.1:{server.server_port}").watch("shipments") as watch:
            assert next(watch) == Reset()
        server.shutdown()


def test_a_deeply_nested_value_is_watched_and_read(cluster: Cluster, connect: type[Client]) -> None:
    db = connect(cluster.start(1))
    with db.watch("shipments") as watch:
        deep = '[{"a":' * 7_000 + '["]", 1.5, {}, null]' + "}]" * 7_000
        cluster.set_raw("shipments", "S1", "route", deep)
        watched = expect(watch, "S1").row
    book(db, "S2")
    scanned, neighbour = db.scan("shipments")
    assert neighbour.registers == {"status": "booked\u2028"}
    for row in watched, scanned:
        assert row is not None
        value = row.registers["route"]
        for _ in range(7_000):
            value = value[0]["a"]
        assert value == ["]", 1.5, {}, None]


def test_a_watch_without_rows_names_the_rows_that_change(
    cluster: Cluster, connect: type[Client]
) -> None:
    db = connect(cluster.start(1))
    with db.watch("shipments", "S", rows=False) as watch:
        book(db, "S1")
        change = next(watch)
        assert isinstance(change, KeyChange)
        assert change.key == "S1"


def test_an_event_that_waited_is_not_older_than_the_sessions_calls(
    cluster: Cluster, connect: type[Client]
) -> None:
    urls, keys = cluster.start(1), [f"S{n}" for n in range(20)]
    db, other = connect(urls), connect(urls)
    with db.watch("shipments") as watch, other.watch("shipments") as witness:
        for key in keys:
            book(other, key)
            expect(witness, key)
        deleted = db.write([RowId("shipments", key).delete() for key in keys])
        for key in keys:
            change = next(watch)
            assert isinstance(change, Change)
            assert (change.row, change.version.includes(deleted)) == (None, True), key


def test_a_row_that_is_read_again_is_not_older_than_its_event(
    cluster: Cluster, connect: type[Client]
) -> None:
    urls, other = cluster.start(2), [RowId("other", "row").set("status", "booked")]
    db, second = connect(urls), connect(urls[1])
    second_log = second.write(other).log
    # The watch stays at the second replica, and the calls go back to the first.
    cluster.pause(0)
    with db.watch("shipments") as watch:
        cluster.resume(0)
        wait_until(lambda: db.write(other).log != second_log)
        for key in [f"S{n}" for n in range(10)]:
            saved = second.write([RowId("shipments", key).set("status", "booked")])
            db.write(other)
            change = expect(watch, key)
            assert (change.row is not None, change.version.includes(saved)) == (True, True)


def test_each_key_comes_in_one_shard(cluster: Cluster, connect: type[Client]) -> None:
    db, keys = connect(cluster.start(1)), [f"S{number}" for number in range(40)]
    with db.watch("shipments") as watch:
        start = watch.bookmark
    db.write(RowId("shipments", key).set("status", "booked") for key in keys)
    db.get(RowId("shipments", "S0"), pull="strong")
    db.write(RowId("shipments", f"end{number}").set("status", "booked") for number in range(40))

    shares: list[list[str]] = [[], []]
    for index, share in enumerate(shares):
        with db.watch("shipments", bookmark=start, rows=False, shard=(index, 2)) as watch:
            while isinstance(change := next(watch), KeyChange) and change.key[0] == "S":
                share.append(change.key)
    assert all(shares)
    assert sorted(shares[0] + shares[1]) == sorted(keys)
