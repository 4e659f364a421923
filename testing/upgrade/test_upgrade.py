"""Databases of every released format still work, as judged through the commands and the API."""

import base64
import json
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from signal import SIGKILL

import pytest
from cluster import send, wait_until
from fleet import PLACES, Fleet, Json, Rows, by_name, call, op, open_archive, running, scan
from interrupter import run_until_change
from launcher import REGIONS
from writes import together

# These only guard against a hang. A test waits for several takeovers and snapshots.
pytestmark = pytest.mark.timeout(600)

Loader = Callable[[str], tuple[Fleet, Json]]
LAST_OF_FORMAT_4 = [f"format-4-last/{it}" for it in ("one-bucket", "mirrors", "quorum")]


@pytest.fixture
def old(tmp_path: Path) -> Iterator[Loader]:
    """Loads an archive into a store. Gives the fleet, and the record of the old program."""
    with ExitStack() as stack:

        def load(name: str) -> tuple[Fleet, Json]:
            objects, record = open_archive(name)
            fleet = stack.enter_context(running(tmp_path, record["date"]))
            fleet.load(objects)
            return fleet, record

        yield load


def tables(record: Json) -> set[str]:
    return {row["table"] for row in record["rows"].values()}


def assert_equal(rows: Rows, expected: Rows) -> None:
    wrong = sorted(name for name in rows | expected if rows.get(name) != expected.get(name))
    shown = [f"{name}: {rows.get(name)!s:.400}, not {expected.get(name)!s:.400}" for name in wrong]
    assert not wrong, "\n".join(shown[:5])


def assert_whole(rows: Rows, record: Json) -> None:
    """A keyed write that had no answer may be absent until it is sent again."""
    absent = {name for name in record["rows"] if name.startswith("undecided/")} - rows.keys()
    assert_equal(rows, {name: row for name, row in record["rows"].items() if name not in absent})


def send_again(url: str, write: Json, record: Json) -> None:
    first, key = write["answer"], write["key"]
    answer = call(f"{url}/v1/write", write["body"], key)
    is_plain = write["kind"].startswith("plain")
    if not (is_plain or record["remembers_dated_keys"]) and answer.get("code") == "key_expired":
        return
    assert answer.get("code") == ("no_such_row" if write["body"]["if_exists"] else None), key
    if first:
        assert answer.get("replayed"), (key, answer)
        # A backup does not keep the places of its writes.
        assert record["backup"] or answer.get("saved") == first.get("saved"), key
    other = call(f"{url}/v1/write", {"ops": [op("incr", "keyed/other", "n", by=1)]}, key)
    assert other.get("code") == "key_reused", (key, other)


def send_all_again(urls: list[str], record: Json) -> None:
    # A backup of format 3 has no receipts of dated keys, and only the prefix now shows a date.
    writes = [it for it in record["keyed"] if not (record["backup"] and "bare" in it["kind"])]
    together(partial(send_again, url, write, record) for write in writes for url in urls)


def wait_for_snapshot(url: str) -> None:
    """Waits until the snapshot has every write that is saved now."""
    tide = call(f"{url}/v1/tables/any/rows/any?pull=strong")["version"]["tide"]
    wait_until(lambda: call(f"{url}/v1/status")["snapshot"]["tide"] >= tide)


def change_every_row(url: str, record: Json) -> Rows:
    """New writes have seen all old ones, whatever their timestamps. Gives the rows to expect."""
    expected, ops = {}, []
    deleted = {name: {"table": name.split("/")[0]} for name in record["deleted"]}
    for index, (name, row) in enumerate((record["rows"] | deleted).items()):
        if index % 7 == 6:
            ops.append(op("delete", name))
            continue
        registers, counters, sets = (row.get(it, {}) for it in ("registers", "counters", "sets"))
        ops += [op("set", name, "status", value="upgraded"), op("unset", name, "driver")]
        ops += [op("incr", name, "scans", by=1), op("add", name, "tags", member="z")]
        ops += [op("remove", name, "tags", member="a")]
        expected[name] = {
            "table": row["table"],
            "key": name.partition("/")[2],
            "registers": {f: v for f, v in registers.items() if f != "driver"}
            | {"status": "upgraded"},
            "counters": counters | {"scans": counters.get("scans", 0) + 1},
            "sets": sets | {"tags": sorted({*sets.get("tags", []), "z"} - {"a"})},
        }
    batches = [ops[start : start + 1000] for start in range(0, len(ops), 1000)]
    for batch in [*batches, [op("delete", "any/any")]]:
        answer = call(f"{url}/v1/write", {"ops": batch})
        assert "saved" in answer, answer
    return expected


def names_a_segment(token: str) -> bool:
    """Two ids of 8 bytes and the tide's varint come before the flag that says so."""
    rest = base64.urlsafe_b64decode(token + "==")[16:]
    last_of_varint = next(at for at, byte in enumerate(rest) if byte < 128)
    return rest[last_of_varint + 1] == 1


def check_upgraded(fleet: Fleet, record: Json) -> None:
    fleet.run("verify")
    assert_whole(fleet.export(), record)

    compactors = fleet.add("compactor", 1)
    urls = fleet.add("replica", 1, "--hold=all") + fleet.add("replica", 1, "--hold=hot")
    for url in urls:
        assert_whole(scan(url, tables(record)), record)
    read = f"{urls[1]}/v1/tables/hot/rows/0"
    # Of format 3, only the tokens that name no segment are still understood.
    tokens = [it for it in record["tokens"] if "past" in record or not names_a_segment(it)]
    for token in record["tokens"]:
        assert call(read, session=token).get("code") == (None if token in tokens else "invalid")
    assert "row" in call(read, session=".".join(tokens[-3:]))
    for token in tokens[:1] + tokens[-4:]:
        answer = call(f"{urls[1]}/v1/write", {"ops": [op("delete", "any/any")]}, session=token)
        assert "saved" in answer, answer

    send_all_again(urls, record)
    for url in urls:
        assert_equal(scan(url, tables(record)), record["rows"])
        assert call(f"{url}/v1/digest?pull=strong")["digest"] == record["digest"]

    expected = change_every_row(urls[1], record)
    assert_equal(scan(urls[0], tables(record)), expected)
    wait_for_snapshot(urls[0])
    urls += fleet.add("replica", 1, "--hold=hot")
    send_all_again(urls[2:], record)
    assert_equal(scan(urls[2], tables(record)), expected)

    fleet.end(urls + compactors, SIGKILL)
    fleet.run("upgrade")
    fleet.run("verify")
    assert_equal(fleet.export(), expected)


@pytest.mark.parametrize("name", ["killed", "stopped", "ahead", "restored", "empty"])
def test_rows_and_keys_survive_the_upgrade(old: Loader, name: str) -> None:
    fleet, record = old(f"format-3/{name}")
    fleet.run("upgrade")
    fleet.run("upgrade")
    check_upgraded(fleet, record)


@pytest.mark.parametrize("name", ["format-4/mirrors", "format-4/quorum", *LAST_OF_FORMAT_4])
def test_a_database_of_format_4_keeps_its_rows_tokens_keys_and_past(old: Loader, name: str) -> None:
    fleet, record = old(name)
    fleet.run("upgrade")
    fleet.run("upgrade")
    assert len(record["past"]) == 2
    for at, rows in record["past"].items():
        assert_equal(fleet.export(f"--at={at}"), rows)
    check_upgraded(fleet, record)


@pytest.mark.parametrize("layout", ["one-bucket", "mirrors", "quorum"])
def test_a_database_of_format_5_opens_whole_with_no_upgrade(old: Loader, layout: str) -> None:
    fleet, record = old(f"format-5/{layout}")
    assert len(record["past"]) == 2
    for at, rows in record["past"].items():
        assert_equal(fleet.export(f"--at={at}"), rows)
    check_upgraded(fleet, record)


@pytest.mark.parametrize("name", ["format-3/killed", "format-4-last/quorum"])
def test_an_upgrade_that_is_killed_again_and_again_loses_nothing(old: Loader, name: str) -> None:
    fleet, record = old(name)
    kills = 0
    while (ended := run_until_change(fleet, 1 + kills**2 // 16, "upgrade"))[0] == -SIGKILL:
        kills += 1
    assert ended[0] == 0, ended[1]
    assert kills > 0
    check_upgraded(fleet, record)


def test_the_upgrade_of_a_quorum_seals_its_term_and_logs_in_every_place(old: Loader) -> None:
    fleet, record = old("format-4-last/quorum")
    before = fleet.objects()
    fleet.run("upgrade")
    added = {path: it for path, it in fleet.objects().items() if path not in before}
    seals = [path.split("/") for path, it in added.items() if it.startswith(b"TDMKX")]
    for place in PLACES:
        assert any(path[:2] == [place, "tides"] for path in seals)
        logs = {int(path[3]) for path in seals if path[:2] == [place, "logs"]}
        assert logs == {log["log"] for log in record["status"]["logs"]}


def test_a_quorum_is_upgraded_although_one_place_is_empty(tmp_path: Path) -> None:
    objects, record = open_archive("format-4-last/quorum")
    with running(tmp_path, record["date"]) as fleet:
        fleet.load({path: it for path, it in objects.items() if not path.startswith("sydney/")})
        fleet.run("upgrade")
        fleet.add("compactor", 1)
        [url] = fleet.add("replica", 1)
        assert_whole(scan(url, tables(record)), record)


def test_deadlines_survive_the_upgrade(old: Loader) -> None:
    fleet, record = old("format-3/killed")
    holds = {name: row for name, row in record["rows"].items() if row["table"] == "holds"}
    kept = {name: row for name, row in holds.items() if name.startswith("holds/kept")}
    assert 0 < len(kept) < len(holds)
    fleet.run("upgrade")
    fleet.add("compactor", 1, "--expire")
    [url] = fleet.add("replica", 1)
    # The dead replicas' clocks count until their logs are retired.
    wait_until(lambda: len(json.loads(fleet.run("status", "--json"))["logs"]) <= 2)
    wait_until(lambda: scan(url, {"holds"}).keys() <= kept.keys())
    assert_equal(scan(url, {"holds"}), kept)


@pytest.mark.parametrize("name", ["format-3/killed", *LAST_OF_FORMAT_4])
def test_before_the_upgrade_nothing_changes_the_database(old: Loader, name: str) -> None:
    fleet, _ = old(name)
    objects = fleet.objects()
    server = [f"--listen={fleet.free_address()}", f"--data={fleet.folder}/early", "--name=early"]
    for command in (
        ["replica", *server, "--region=london"],
        ["compactor", *server[:1]],
        ["export"],
        ["verify"],
        ["repair", "--accept-loss"],
    ):
        status, _, logged = fleet.attempt(*command)
        assert status != 0
        assert "tidemark upgrade" in logged
    fleet.run("upgrade", "--dry-run")
    assert fleet.objects() == objects


@pytest.mark.parametrize("layout", ["mirrors", "quorum"])
def test_a_copy_from_before_the_upgrade_opens(old: Loader, layout: str) -> None:
    fleet, record = old(f"format-4-last/{layout}")
    objects = fleet.objects()
    copies = {folder: at.removesuffix("db") + "copy" for folder, at in PLACES.items()}
    for path, content in objects.items():
        folder, _, key = path.partition("/")
        if folder == "objects" or layout == "quorum":
            send("PUT", f"{fleet.store.url}/{copies[folder]}/{key}", content)
    places = [f"{name}=s3://{at}" for name, at in zip(REGIONS, copies.values(), strict=True)]

    def run(*arguments: str) -> str:
        line = [fleet.program, *arguments, f"--bucket={places[0]}"]
        return subprocess.check_output(line, env=fleet.environment(), encoding="utf-8")

    assert "tidemark upgrade" in run("places", "set", *places)
    run("upgrade")
    assert_whole(by_name([json.loads(it) for it in run("export").split("\n") if it]), record)
    assert fleet.objects() == objects


@pytest.mark.parametrize("release", ["format-3", "format-4", "format-4-last"])
def test_an_old_backup_is_imported_with_its_receipts(tmp_path: Path, release: str) -> None:
    _, record = open_archive(f"{release}/restored")
    (backup := tmp_path / "backup").write_text(record["backup"], "utf-8")
    with running(tmp_path, record["date"]) as fleet:
        fleet.run("init", "--snapshot-every=1s")
        fleet.run("import", str(backup))
        check_upgraded(fleet, record)
