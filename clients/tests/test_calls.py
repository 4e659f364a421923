"""Every call, with nothing going wrong."""

import subprocess
import time
from datetime import timedelta

import pytest
import trustme
from cluster import ROOT, Cluster
from remote import WITH_FETCH

from tidemark import (
    Client,
    KeyExpired,
    NoSuchRow,
    ReadFailed,
    Row,
    RowId,
    WriteRefused,
    WriteUnknown,
)

S1 = RowId("shipments", "S1")


@pytest.mark.parametrize("connect", WITH_FETCH, indirect=True)
def test_every_operation_reads_back(cluster: Cluster, connect: type[Client]) -> None:
    db = connect(cluster.start(1))
    db.write([S1.set("status", None), S1.set("note", "x"), S1.add("tags", "old")])
    most = 2**63 - 1
    saved = db.write(
        [
            S1.set("route", {"via": ["Zürich", 10**30]}),
            S1.unset("note"),
            S1.incr("grams", most),
            S1.incr("grams", most),
            S1.add("tags", "fragile"),
            S1.remove("tags", "old"),
        ]
    )

    registers = {"status": None, "route": {"via": ["Zürich", 10**30]}}
    row = Row("shipments", "S1", registers, {"grams": 2 * most}, {"tags": ["fragile"]})
    answer = db.get(S1)
    assert answer.value == row
    assert answer.version.includes(saved)
    assert db.read([RowId("shipments", "missing"), S1], pull="none").value == [None, row]
    assert db.digest(pull="strong").value.rows == 1
    assert db.status()["role"] == "replica"

    db.write([row.id.delete()])
    with pytest.raises(NoSuchRow):
        db.write([S1.incr("scans")], if_exists=True)
    with pytest.raises(WriteRefused, match="field name"):
        db.write([S1.incr("no spaces")])
    assert db.get(S1).value is None


@pytest.mark.parametrize("connect", WITH_FETCH, indirect=True)
def test_any_text_is_an_idempotency_key(cluster: Cluster, connect: type[Client]) -> None:
    db, scan = connect(cluster.start(1)), [S1.incr("scans")]
    keys = ["a", " a", "a ", '"a"', "1042.3@x", "scans@3", " " + "é" * 127]
    first = [db.write(scan, idempotency_key=key) for key in keys]
    again = [db.write(scan, idempotency_key=key) for key in keys]
    assert first == again
    assert [saved.replayed for saved in first + again] == [False] * 7 + [True] * 7
    for key in "", "a\r\nb: c", "x" * 256:
        with pytest.raises(ValueError, match="idempotency key"):
            db.write(scan, idempotency_key=key)

    with pytest.raises(KeyExpired, match="do not send") as late:
        db.write(scan, idempotency_key="tidemark:1000000000.long-ago")
    assert not isinstance(late.value, WriteRefused | WriteUnknown)
    assert db.get(S1).value == Row("shipments", "S1", {}, {"scans": 7}, {})


def test_expire_counts_from_the_first_attempt(cluster: Cluster, connect: type[Client]) -> None:
    db, began = connect(cluster.start(1)), time.time()
    db.write([S1.expire(timedelta(days=1))], idempotency_key="hold")
    row = db.get(S1).value
    assert row is not None
    assert abs(row.registers["_expires"] - 86_400 - began) < 60
    time.sleep(1)
    assert db.write([S1.expire(86_399.5)], idempotency_key="hold").replayed
    assert db.get(S1).value == row


def test_an_integer_of_any_length_can_be_read(cluster: Cluster, connect: type[Client]) -> None:
    db = connect(cluster.start(1), retry_for=0)
    cluster.set_raw(S1.table, S1.key, "serial", "-1" + "0" * 5000)
    [row] = db.scan("shipments")
    assert row.registers["serial"] == -(10**5000)


def test_a_scan_walks_over_pages_and_awkward_keys(cluster: Cluster, connect: type[Client]) -> None:
    db = connect(cluster.start(1))
    keys = [" ", "%2F", ".", "..", "a b&c=d", "a+b", "a/../b", "a?#", "é\n☃"]
    db.write(RowId("t", key).incr("n") for key in keys)
    for key in keys:
        assert db.get(RowId("t", key)).value is not None
    for prefix in ["", "a", "a+", "z"]:
        found = [row.key for row in db.scan("t", prefix, page_size=2, pull="strong")]
        assert found == [key for key in keys if key.startswith(prefix)]
    assert db.page("t", after=".", limit=1).value.next == ".."
    with pytest.raises(ValueError, match="table name"):
        db.page("..")


def test_a_token_carries_the_session_to_another_region(
    cluster: Cluster, connect: type[Client]
) -> None:
    here, there = map(connect, cluster.start(2))
    for count in range(1, 4):
        here.write([S1.incr("scans")])
        with there.session(here.session_token) as visitor:
            row = visitor.get(S1, pull="none").value
        assert row is not None
        assert row.counters == {"scans": count}
    with pytest.raises(ReadFailed, match="invalid"):
        there.session("forged").get(S1)


def test_tokens_and_tls(cluster: Cluster, connect: type[Client]) -> None:
    authority = trustme.CA()
    identity = authority.issue_cert("127.0.0.1")
    ca, cert, key, tokens = (cluster.folder / name for name in ["ca", "cert", "key", "tokens"])
    authority.cert_pem.write_to_path(ca)
    identity.cert_chain_pems[0].write_to_path(cert)
    identity.private_key_pem.write_to_path(key)
    tokens.write_text("read reader-0123456789abcdef\nwrite writer-0123456789abcdef\n")
    flags = [f"--tls-cert={cert}", f"--tls-key={key}", f"--token-file={tokens}"]
    urls = cluster.start(1, *flags, scheme="https")

    connect(urls, tls_ca=ca, token="writer-0123456789abcdef").write([S1.incr("scans")])
    reader = connect(urls, tls_ca=ca, token="reader-0123456789abcdef")
    assert reader.get(S1).value is not None
    with pytest.raises(WriteRefused, match="forbidden"):
        reader.write([S1.delete()])
    with pytest.raises(ReadFailed, match="unauthenticated"):
        connect(urls, tls_ca=ca).get(S1)
    with pytest.raises(WriteRefused, match=r"(?i)certificate.*unreachable"):
        connect(urls, retry_for=0).write([S1.delete()])


def test_a_url_with_a_query_or_a_fragment_is_refused(connect: type[Client]) -> None:
    for url in "http://127.0.0.1:7400/depot#1", "http://127.0.0.1:7400?pull=strong", "ftp://a":
        with pytest.raises(ValueError, match="not a URL"):
            connect(url)


def test_a_javascript_scan_goes_on_after_a_failure(cluster: Cluster) -> None:
    program = ROOT / "clients/typescript/test/scans.js"
    subprocess.run(["node", program, *cluster.start(1, latency="none")], check=True)
