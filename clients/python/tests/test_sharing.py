"""Threads and tasks that share one session."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster

from tidemark import Client, RowId, Saved
from tidemark._session import Position, Session, decode

S1 = RowId("shipments", "S1")


def test_a_call_does_not_wait_for_another_threads_call(cluster: Cluster) -> None:
    with Client(cluster.start(1), retry_for=100) as db, ThreadPoolExecutor() as pool:
        cluster.cut(0)
        writing = pool.submit(db.write, [S1.incr("scans")])
        time.sleep(0.5)
        db.get(S1, pull="none")
        assert not writing.done()
        cluster.heal()
        writing.result()


def test_every_thread_reads_the_writes_of_all_across_a_failover(cluster: Cluster) -> None:
    saved: list[Saved] = []

    def serve(thread: int) -> None:
        for round in range(8):
            saved.append(db.write([S1.incr("scans")]))
            if (thread, round) == (0, 3):
                cluster.kill(0)
            earlier = saved.copy()
            version = db.get(S1, pull="none").version
            assert all(version.includes(write) for write in earlier)
            assert db.session_token is not None
            assert db.session_token.count(".") < 4

    # The last replica is in Sydney, and so the last to learn of a write.
    first, _, last = cluster.start(3)
    with Client([first, last], retry_for=60) as db, ThreadPoolExecutor(25) as pool:
        list(pool.map(serve, range(25)))
        row = db.get(S1, pull="none").value
    assert row is not None
    assert row.counters == {"scans": 200}


def test_answers_in_any_order_leave_a_token_that_covers_all(cluster: Cluster) -> None:
    urls = cluster.start(3)
    with Client(urls[0]) as near, Client(urls[2]) as far:
        answers: list[tuple[Saved, str]] = []
        for db in far, near, far, near, near:
            saved = db.write([S1.incr("scans")])
            assert db.session_token is not None
            answers.append((saved, db.session_token))

        # As if all had been sent together, and the oldest answer had come last.
        session = Session(None)
        for _, token in reversed(answers):
            session.advance(None, token)
        version = far.session(session.token).get(S1, pull="none").version
    assert all(version.includes(saved) for saved, _ in answers)
    assert session.token is not None
    assert session.token.count(".") < 3


def test_a_token_is_decoded_as_replicas_encode_it(cluster: Cluster) -> None:
    urls = cluster.start(2)
    with Client(urls[0]) as writer, Client(urls[1]) as reader:
        tide = reader.get(S1).version.tide
        assert reader.session_token is not None
        position = decode(reader.session_token)
        assert position is not None
        assert position.tide == tide

        while not (saved := writer.write([S1.incr("scans")])).log:
            pass
        assert writer.session_token is not None
        position = decode(writer.session_token)
        assert position is not None
        assert position == Position(position.tide, saved.log, saved.seq)
