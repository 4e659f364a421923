"""deploy/haproxy, with the real HAProxy in front of real replicas."""

import contextlib
import http.client
import json
import os
import re
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import BUCKET, PROGRAM, ROOT, answers, send, wait_until

from tidemark import Client, RowId, WriteRefused, WriteUnknown

WRITE = "/v1/write?timeout_ms=60000"
READ = "/v1/tables/t/rows/k?timeout_ms=60000"
INCREMENT = json.dumps({"ops": [{"op": "incr", "table": "t", "key": "k", "field": "n", "by": 1}]})
# The balancer tells clients apart by their addresses.
SOURCES = [f"127.0.0.{number}" for number in range(1, 17)]


class Balancer:
    def __init__(self, cluster, spawn, edit=str):
        self.address = cluster.free_address()
        self.url = f"http://{self.address}"
        self._log = cluster.folder / "haproxy.log"
        config = (ROOT / "deploy/haproxy/haproxy.cfg").read_text()
        for number, url in enumerate(cluster.start(3, "--drain=5s", latency="none")):
            config = config.replace(f"replica-{number}.example.com:7400", url.split("/")[-1])
        config = config.replace("bind :7400", f"bind {self.address}")
        assert ":7400" not in config
        (cluster.folder / "haproxy.cfg").write_text(edit(config))
        with self._log.open("w") as log:
            spawn("haproxy", "-n", "500", "-f", cluster.folder / "haproxy.cfg", stderr=log)
        wait_until(lambda: answers(f"{self.url}/readyz"))

    def connect(self, source="127.0.0.1"):
        connection = http.client.HTTPConnection(self.address, source_address=(source, 0))
        return contextlib.closing(connection)

    def wait_for(self, state, backend, replica):
        """Waits until HAProxy's last word on a server is that it is `UP` or `DOWN`."""
        subject = f"Server {backend}/replica-{replica} is "
        wait_until(lambda: self._log.read_text().rpartition(subject)[2].startswith(state))


@pytest.fixture
def balancer(cluster, spawn):
    return Balancer(cluster, spawn)


def call(connection, path, body=None):
    """One request with no key and no retry, so that nothing hides a failure."""
    connection.request("POST" if body else "GET", path, body)
    answer = connection.getresponse()
    return answer.status, json.load(answer)


@contextlib.contextmanager
def traffic(balancer, *requests):
    """Has every source repeat `requests`, all of which must succeed. Counts them by path."""
    counts, stop = Counter(), threading.Event()

    def repeat(source):
        paths = []
        with balancer.connect(source) as connection:
            while not paths or not stop.wait(0.02):
                for request in requests:
                    status, answer = call(connection, *request)
                    assert status == 200, answer
                    paths.append(request[0])
        return paths

    with ThreadPoolExecutor(len(SOURCES)) as threads:
        results = threads.map(repeat, SOURCES)
        try:
            yield counts
        finally:
            stop.set()
        counts.update(path for paths in results for path in paths)
    print(dict(counts))


def test_an_outage_of_the_bucket_fails_no_read_and_blocks_no_write(cluster, balancer):
    with Client(balancer.url) as db:
        db.write([RowId("t", "k").incr("n")])
        for url in cluster.urls:
            with Client(url) as direct:
                direct.session(db.session_token).get(RowId("t", "k"))

    with traffic(balancer, (READ,)):
        for replica in range(3):
            cluster.cut(replica)
            balancer.wait_for("DOWN", "writes", replica)

    with Client(balancer.url, retry_for=3600, fail_fast=True) as db:
        answer = db.get(RowId("t", "k"))
        assert (answer.value.counters, answer.stale) == ({"n": 1}, True)
        with pytest.raises(WriteRefused, match="bucket_unreachable"):
            db.write([RowId("t", "k").incr("n")])
    assert answers(f"{balancer.url}/readyz?for=reads")
    assert not answers(f"{balancer.url}/readyz")


def test_a_rolling_restart_fails_no_request(cluster, balancer):
    with traffic(balancer, (WRITE, INCREMENT), (READ,)) as counts:
        for replica in range(3):
            cluster.restart(replica)
            balancer.wait_for("UP", "writes", replica)
    with balancer.connect() as connection:
        _, answer = call(connection, f"{READ}&pull=strong")
    assert answer["row"]["counters"] == {"n": counts[WRITE]}


def test_a_first_write_reaches_the_home_of_its_key(balancer):
    """At any other replica it would wait for that home, and then be saved in log 0."""
    homes = set()
    for source in SOURCES:
        with balancer.connect(source) as first, balancer.connect(source) as second:
            home = call(first, "/readyz")[1]["home"]
            assert call(second, WRITE, INCREMENT)[1]["saved"]["log"] == home
            homes.add(home)
    assert len(homes) == 3


def test_without_any_replica_a_write_is_known_to_be_refused(cluster, balancer):
    """The shell exits with 1 for a refused write, and with 3 for one in doubt."""
    shell = [PROGRAM, "incr", "t", "k", "n", "1", "--url", balancer.url]
    subprocess.run(shell, check=True)
    for replica in range(3):
        cluster.kill(replica)
    for replica in range(3):
        balancer.wait_for("DOWN", "writes", replica)
        balancer.wait_for("DOWN", "reads", replica)
    assert subprocess.run([*shell, "--retry-for=1h", "--fail-fast"]).returncode == 1


def test_a_write_is_sent_once_while_no_replica_is_known_to_take_writes(cluster, spawn):
    """It then goes to the backend for reads, which repeats a read that gets 503."""
    balancer = Balancer(cluster, spawn, lambda it: it.replace("GET /readyz\n", "GET /missing\n"))
    for replica in range(3):
        balancer.wait_for("DOWN", "writes", replica)
        cluster.cut(replica)

    def refusals(name):
        lines = b"".join(send("GET", f"{url}/metrics") for url in cluster.urls).splitlines()
        counted = [it for it in lines if name in it and b"bucket_unreachable" in it]
        return sum(float(it.split()[-1]) for it in counted)

    with balancer.connect() as connection:
        assert call(connection, WRITE, INCREMENT)[0] == 503
    with balancer.connect() as connection:
        assert call(connection, f"{READ}&pull=strong")[0] == 503
    assert (refusals(b'"write"'), refusals(b'"get"')) == (1, 3)


def test_a_refusal_that_has_passed_another_proxy_is_not_vouched_for(cluster, spawn):
    inner = cluster.free_address()

    def add_proxy(config):
        [first] = set(re.findall(r"server replica-0 (\S+)", config))
        config = re.sub(r"(server replica-\d) \S+", rf"\1 {inner}", config)
        return f"{config}\nlisten inner\n    bind {inner}\n    server only {first}\n"

    balancer = Balancer(cluster, spawn, add_proxy)
    cluster.cut(0)
    with Client(balancer.url, retry_for=0) as db, pytest.raises(WriteUnknown):
        db.write([RowId("t", "k").incr("n")])


INDEX = ["--hold=all", "--index=t.by_depot=depot"]
QUERY = "/v1/query?timeout_ms=60000", json.dumps({"table": "t", "index": "by_depot"})


def wait_for_index(url):
    with Client(url, retry_for=60) as db:
        db.count("t", "by_depot", ["SYD"])


@pytest.mark.parametrize("host", range(3))
def test_every_query_reaches_the_only_replica_with_the_index(cluster, spawn, host):
    cluster.flags[f"replica-{host}"] = INDEX
    balancer = Balancer(cluster, spawn)
    wait_for_index(cluster.urls[host])
    with traffic(balancer, QUERY):
        pass
    table, index = (json.loads(QUERY[1])[name] for name in ("table", "index"))
    for source in SOURCES:
        with balancer.connect(source) as connection:
            connection.request("GET", f"/v1/tables/{table}/watch?prefix=&index={index}")
            assert connection.getresponse().status == 200
    cluster.cut(host)
    balancer.wait_for("DOWN", "writes", host)
    with traffic(balancer, QUERY):
        pass


def test_a_replica_that_is_cut_off_gets_no_reads_while_another_is_fresh(cluster, spawn):
    cluster.flags.update({f"replica-{number}": INDEX for number in range(2)})
    balancer = Balancer(cluster, spawn)
    for url in cluster.urls[:2]:
        wait_for_index(url)
    cluster.cut(0)
    balancer.wait_for("DOWN", "writes", 0)
    with Client(cluster.urls[1]) as first, Client(cluster.urls[2]) as second:
        first.write([RowId("t", "k").set("depot", "SYD")])
        for db in first, second:
            db.get(RowId("t", "k"), pull="strong")
        assert first.count("t", "by_depot", ["SYD"]).value == 1
    for source in SOURCES:
        with balancer.connect(source) as connection:
            assert call(connection, READ)[1]["row"]
            assert call(connection, *QUERY)[1]["rows"]


@pytest.mark.parametrize("parameters", ["", "?timeout_ms=1000"])
def test_a_read_or_a_query_leaves_a_replica_that_has_just_been_paused(cluster, spawn, parameters):
    cluster.flags.update({f"replica-{number}": INDEX for number in range(3)})
    balancer = Balancer(cluster, spawn)
    for url in cluster.urls:
        wait_for_index(url)

    def status(source, path, body=None):
        with balancer.connect(source) as connection:
            connection.timeout = 30
            return call(connection, path + parameters, body)[0]

    cluster.pause(0)
    with ThreadPoolExecutor(len(SOURCES) + 1) as threads:
        calls = [threads.submit(status, source, "/v1/tables/t/rows") for source in SOURCES]
        calls.append(threads.submit(status, SOURCES[0], "/v1/query", QUERY[1]))
    assert {it.result() for it in calls} == {200}


def test_a_large_query_reaches_the_only_replica_with_the_index(cluster, spawn):
    cluster.flags["replica-1"] = INDEX
    balancer = Balancer(cluster, spawn)
    wait_for_index(cluster.urls[1])
    query = json.dumps({"table": "t", "index": "by_depot", "equals": ["x" * 40_000]})
    with balancer.connect() as connection:
        assert call(connection, QUERY[0], query)[0] == 200


def begin_outage(cluster, balancer, replicas=range(3)):
    for replica in replicas:
        cluster.cut(replica)
        balancer.wait_for("DOWN", "writes", replica)


@pytest.mark.parametrize("writer", range(3))
def test_in_an_outage_a_session_finds_the_only_replica_with_its_write(cluster, spawn, writer):
    cluster.flags.update({f"replica-{number}": INDEX for number in range(3)})
    balancer = Balancer(cluster, spawn)
    for url in cluster.urls:
        wait_for_index(url)
    begin_outage(cluster, balancer, {0, 1, 2} - {writer})
    with Client(cluster.urls[writer]) as direct:
        direct.write([RowId("t", "k").set("depot", "SYD")])
    begin_outage(cluster, balancer, [writer])
    with Client(balancer.url) as db:
        assert db.session(direct.session_token).count("t", "by_depot", ["SYD"]).value == 1
        assert db.session(direct.session_token).get(RowId("t", "k")).value


def test_in_an_outage_a_client_stays_with_its_replica(cluster, balancer):
    def name(source):
        with balancer.connect(source) as connection:
            return call(connection, "/v1/status")[1]["name"]

    before = [name(source) for source in SOURCES]
    begin_outage(cluster, balancer)
    assert [name(source) for source in SOURCES] == before


def test_in_an_outage_every_read_finds_the_only_replica_with_its_rows(cluster, spawn, monkeypatch):
    def import_first(*arguments, start=cluster.compactor):
        rows = (
            {"table": "t", "key": f"k{n:05}", "registers": {"v": os.urandom(100).hex()}}
            for n in range(50_000)
        )
        file = cluster.folder / "rows.jsonl"
        file.write_text("".join(json.dumps(row) + "\n" for row in rows))
        cluster.execute("import", BUCKET, file, check=True)
        return start(*arguments)

    def batch(numbers):
        return json.dumps({"rows": [{"table": "t", "key": f"k{n:05}"} for n in numbers]})

    def read_at(replica, number):
        address = cluster.urls[replica].split("/")[-1]
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            connection.request("POST", "/v1/read", batch([number]))
            return connection.getresponse()

    monkeypatch.setattr(cluster, "compactor", import_first)
    for number, hold in enumerate(["hot", "hot", "all"]):
        cluster.flags[f"replica-{number}"] = [f"--hold={hold}"]
    balancer, unread = Balancer(cluster, spawn), iter(range(49_999, 7000, -100))
    wait_until(
        lambda: all(read_at(2, next(unread)).getheader("Tidemark-Cache") == "hit" for _ in range(5))
    )
    begin_outage(cluster, balancer)
    assert [read_at(replica, 5000).status for replica in range(3)] == [503, 503, 200]

    def statuses(source):
        with balancer.connect(source) as connection:
            return [
                call(connection, "/v1/read", batch(range(5000, end)))[0] for end in (5001, 6000)
            ]

    with ThreadPoolExecutor(len(SOURCES)) as threads:
        assert list(threads.map(statuses, SOURCES)) == [[200, 200]] * len(SOURCES)


HUGE_QUERY = QUERY[0], QUERY[1] + " " * 300_000


@pytest.mark.parametrize(
    "enough",
    [any, pytest.param(all, marks=pytest.mark.xfail(strict=True, reason="it gets only one try"))],
)
def test_a_query_beyond_the_buffer_reaches_the_only_replica_with_the_index(cluster, spawn, enough):
    cluster.flags["replica-1"] = INDEX
    balancer = Balancer(cluster, spawn)
    wait_for_index(cluster.urls[1])
    with balancer.connect() as connection:
        assert enough(call(connection, *HUGE_QUERY)[0] == 200 for _ in range(60))


def test_a_write_whose_client_has_left_is_not_saved(cluster, balancer):
    for replica in range(3):
        cluster.pause(replica)
    with balancer.connect() as connection:
        connection.request("POST", WRITE, INCREMENT)
        time.sleep(0.2)
    time.sleep(0.3)
    for replica in range(3):
        cluster.resume(replica)
    time.sleep(1)
    with Client(balancer.url) as db:
        assert db.get(RowId("t", "k"), pull="strong").value is None


def test_as_an_outage_begins_a_session_finds_its_write_at_a_stale_replica(cluster, spawn):
    """The balancer learns late that the other two are cut off."""

    def check_late(config):
        writes, rest = config.split("\nbackend reads\n")
        writes = re.sub(r"(server replica-[12] \S+)", r"\1 fall 1000", writes)
        return f"{writes}\nbackend reads\n{rest}"

    cluster.flags.update({f"replica-{number}": ["--hold=all"] for number in range(3)})
    balancer = Balancer(cluster, spawn, check_late)
    cluster.cut(1)
    cluster.cut(2)
    with Client(cluster.urls[0]) as db:
        db.write([RowId("t", "k").incr("n")])
        headers = {"Tidemark-Session": db.session_token}
    begin_outage(cluster, balancer, [0])
    for source in SOURCES[:4]:
        with balancer.connect(source) as connection:
            connection.request("GET", "/v1/tables/t/rows/k?timeout_ms=1000", headers=headers)
            assert connection.getresponse().status == 200


def test_a_client_reads_where_it_writes_while_another_replica_is_stale(cluster, balancer):
    begin_outage(cluster, balancer, [0])
    for source in SOURCES:
        with balancer.connect(source) as connection:
            log = call(connection, WRITE, INCREMENT)[1]["saved"]["log"]
            assert call(connection, "/v1/status")[1]["log"] == log
