"""Files as other tools see them: DuckDB reads the Parquet export, and files lie in buckets."""

import gzip
import json
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path

import duckdb
import pytest
from cluster import BUCKET, PROGRAM, Cluster, answers, send

PARQUET = "export", BUCKET, "--format=parquet"


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path)
    try:
        cluster.start(0, compactors=0, latency="none")
        yield cluster
    finally:
        cluster.stop()


def run(cluster, *arguments, stdin=b"", succeeds=True):
    """What the command prints, or its complaint if it is to fail."""
    environment = cluster.environment("local.test")
    done = subprocess.run(
        [PROGRAM, *arguments], input=stdin, env=environment, cwd=cluster.folder, capture_output=True
    )
    assert (done.returncode == 0) == succeeds, done.stderr.decode()
    return (done.stdout if succeeds else done.stderr).decode()


def lines(rows):
    return "".join(json.dumps({"table": "t"} | row) + "\n" for row in rows).encode()


def object_url(cluster, name):
    return f"{cluster.store.url}/test/{name}"


def test_duckdb_reads_each_field_as_a_column_of_its_type(cluster):
    first = {"kg": 6.5, "late": True, "n": 2**62, "note": 'é "x"\n', "odd": 1, "key": "own"}
    second = {"kg": 2, "late": None, "odd": {"a": [10**30]}}
    rows = [
        {"key": "00123", "registers": first, "counters": {"n": -3}, "sets": {"tags": ["b", "a"]}},
        {"key": "b", "registers": second, "counters": {"huge": 2**70}},
        {"key": "c", "sets": {"tags": [""]}},
        {"table": "other", "key": "x", "registers": {"elsewhere": 1}},
    ]
    run(cluster, "import", BUCKET, "-", stdin=lines(rows))
    run(cluster, *PARQUET, "--table=t", "--to=t.parquet")
    table = duckdb.read_parquet(str(cluster.folder / "t.parquet"))
    columns = zip(table.columns, map(str, table.types), *table.fetchall(), strict=True)
    assert list(columns) == [
        ("key", "VARCHAR", "00123", "b", "c"),
        ("huge", "JSON", None, str(2**70), None),
        ("key register", "VARCHAR", "own", None, None),
        ("kg", "DOUBLE", 6.5, 2, None),
        ("late", "BOOLEAN", True, None, None),
        ("n", "BIGINT", 2**62, None, None),
        ("n counter", "BIGINT", -3, None, None),
        ("note", "VARCHAR", 'é "x"\n', None, None),
        ("odd", "JSON", "1", f'{{"a":[{10**30}]}}', None),
        ("tags", "VARCHAR[]", ["a", "b"], None, [""]),
    ]
    said = run(cluster, *PARQUET, "--table=none", "--to=t.parquet", succeeds=False)
    assert "no row matches" in said
    assert len(duckdb.read_parquet(str(cluster.folder / "t.parquet")).fetchall()) == 3


def test_a_table_with_too_many_fields_is_refused_and_leaves_no_file(cluster):
    rows = [{"key": f"{n:04}", "counters": {f"day{n}": 1}} for n in range(2001)]
    run(cluster, "import", BUCKET, "-", stdin=lines(rows))
    for name in ("t.parquet", "s3://test/t.parquet"):
        said = run(cluster, *PARQUET, "--table=t", f"--to={name}", succeeds=False)
        assert 'more than 2000 different fields by the row "2000"' in said
    assert not list(cluster.folder.glob("*parquet*"))
    assert not answers(object_url(cluster, "t.parquet"))


def test_files_of_several_parts_go_to_a_bucket_and_come_back(cluster):
    """70 MB, which is three parts of an upload, and two row groups."""
    rows = [
        {"key": f"{n:05}", "registers": {"text": random.randbytes(1000).hex()}}
        for n in range(35000)
    ]
    send("PUT", object_url(cluster, "rows.gz"), gzip.compress(lines(rows), 1))
    run(cluster, "import", BUCKET, "s3://test/rows.gz")
    run(cluster, "export", BUCKET, "--to=s3://test/backups/monday")
    run(cluster, "init", "--bucket=s3://test/restored")
    run(cluster, "import", "--bucket=s3://test/restored", "s3://test/backups/monday")
    parquet = "--format=parquet", "--table=t", "--to=s3://test/t.parquet"
    run(cluster, "export", "--bucket=s3://test/restored", *parquet)
    (file := cluster.folder / "copy").write_bytes(send("GET", object_url(cluster, "t.parquet")))
    found = duckdb.read_parquet(str(file)).fetchall()
    assert found == [(row["key"], row["registers"]["text"]) for row in rows]


def test_a_url_that_cannot_be_used_is_refused_with_the_cause(cluster):
    for command, cause in [
        (("export", "--to=s3://test/db/manifest"), "databases use that name"),
        (("export", "--to=s3://test/backups/"), "it is a folder"),
        (("import", "s3://test/absent"), "not found"),
    ]:
        assert cause in run(cluster, *command, BUCKET, succeeds=False)
    assert "intact" in run(cluster, "verify", BUCKET)
