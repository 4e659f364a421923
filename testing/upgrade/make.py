"""Makes archives such as `format-4/quorum`. $TIDEMARK_BINARY must write that format."""

import json
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from signal import SIGKILL, SIGTERM
from typing import Literal

from cluster import send, wait_until
from fleet import PLACES, Fleet, Json, call, running, save_archive, scan
from launcher import REGIONS
from writes import Writer, half_of_pairs, together

YEAR_2020, YEAR_2100 = 1_577_836_800, 4_102_444_800
SHORT_TIMERS = ["--snapshot-every=1s", "--keep=2s", "--retire-after=20s"]
NAMED_PLACES = [f"{name}=s3://{at}" for name, at in zip(REGIONS, PLACES.values(), strict=True)]

Layout = Literal["one-bucket", "mirrors", "quorum"]


def gatherer_among(urls: list[str]) -> str:
    def gathering() -> list[str]:
        return [url for url in urls if call(f"{url}/v1/status")["gathering"]]

    wait_until(lambda: bool(gathering()))
    return gathering()[0]


def kill_with_ungathered_writes(
    fleet: Fleet, writer: Writer, urls: list[str], is_quorum: bool = False
) -> None:
    """Kills the replica that gathers, and the others before one of them can take over."""
    gatherer = gatherer_among(urls)
    others = [url for url in urls if url != gatherer]
    writer.prepare_race(urls, "segments")
    writer.prepare_race(urls, "across")
    # One replica misses the last tides, so its ungathered write is concurrent with gathered ones.
    # In a quorum it must still read the marks, or it would save nothing.
    folder = {"folder": "tides"} if is_quorum else {}
    cut = json.dumps({"cut": "drop", "only": "reads"} | folder).encode()
    send("PUT", f"{fleet.store.url}/_store/faults/{fleet.name_of(others[-1])}", cut)
    writer.save(gatherer, half_of_pairs("raced/across-", 0, "gathered"), key="across")
    fleet.end([gatherer], SIGKILL)
    together(
        [
            lambda: writer.save(others[-1], half_of_pairs("raced/across-", 1, "ungathered")),
            lambda: writer.without_gatherer(others[:-1], "segments"),
            lambda: writer.keys(others[:-1], "segments", is_gathered=False),
        ]
    )
    fleet.end(others, SIGKILL)


def import_rows(fleet: Fleet) -> None:
    rows: list[Json] = [
        {"table": "imported", "key": f"S{n}", "counters": {"scans": n}} for n in range(1500)
    ]
    rows.append({"table": "hot", "key": "0", "registers": {"status": 0}, "sets": {"tags": ["a"]}})
    (file := fleet.folder / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    fleet.run("import", str(file))


def killed(fleet: Fleet, writer: Writer) -> None:
    fleet.run("init", *SHORT_TIMERS)
    import_rows(fleet)
    compactors, urls = fleet.add("compactor", 2), fleet.add("replica", 6)
    writer.stage(urls, "stable")
    fleet.end([urls.pop()], SIGTERM)
    fleet.end([compactors.pop(compactors.index(gatherer_among(compactors)))], SIGKILL)
    writer.stage(urls, "merged")
    # A dead replica holds the tidemark back, so the later runs keep their rows' metadata.
    fleet.end([urls.pop()], SIGKILL)
    writer.stage(urls, "folded")
    time.sleep(2)
    fleet.end(compactors, SIGKILL)
    gatherer_among(urls)
    writer.stage(urls, "tides")
    kill_with_ungathered_writes(fleet, writer, urls)


def stopped(fleet: Fleet, writer: Writer) -> None:
    fleet.run("init")
    compactors, urls = fleet.add("compactor", 1), fleet.add("replica", 3)
    writer.stage(urls, "folded")
    time.sleep(11)
    writer.stage(urls, "tides")
    fleet.end(urls + compactors, SIGTERM)


def ahead(fleet: Fleet, writer: Writer) -> None:
    fleet.run("init")
    urls = fleet.add("replica", 4)
    writer.stage(urls, "tides")
    kill_with_ungathered_writes(fleet, writer, urls)


def restored(fleet: Fleet, writer: Writer) -> None:
    backup = str(fleet.folder / "backup")
    with running(fleet.folder / "source", fleet.now(), "standard") as source:
        source.run("init")
        source.add("compactor", 1)
        writer.stage(source.add("replica", 3), "backup")
        source.run("export", "--to", backup)
    writer.tokens.clear()  # They belong to the other database.
    fleet.run("init", *SHORT_TIMERS)
    fleet.run("import", backup)


def empty(fleet: Fleet, _: Writer) -> None:
    fleet.run("init", *SHORT_TIMERS)


def with_history(layout: Layout, fleet: Fleet, writer: Writer) -> None:
    fleet.run("init", *SHORT_TIMERS, "--history=1d")
    import_rows(fleet)
    if layout != "one-bucket":
        fleet.run("places", "set", *NAMED_PLACES)
    compactors, urls = fleet.add("compactor", 1), fleet.add("replica", 4)
    writer.stage(urls, "stable")
    fleet.run("snapshot", "create", "stable")
    if layout == "quorum":
        fleet.run("places", "quorum", "--experimental")
    writer.stage(urls, "folded")
    writer.past = ["stable", f"tide:{call(f'{urls[0]}/v1/digest?pull=strong')['version']['tide']}"]
    time.sleep(3)
    fleet.end(compactors, SIGKILL)
    gatherer_among(urls)
    writer.stage(urls, "tides")
    writer.claim(urls[0])
    kill_with_ungathered_writes(fleet, writer, urls, layout == "quorum")


@dataclass
class Recipe:
    fill: Callable[[Fleet, Writer], None]
    written: int = YEAR_2020
    upgraded: int = YEAR_2020 + 600
    remembers_dated_keys: bool = False


RECIPES = {
    "killed": Recipe(killed, remembers_dated_keys=True),
    "stopped": Recipe(stopped, upgraded=YEAR_2020 + 86_400),
    "ahead": Recipe(ahead, written=YEAR_2100),
    "restored": Recipe(restored),
    "empty": Recipe(empty),
    "one-bucket": Recipe(partial(with_history, "one-bucket"), remembers_dated_keys=True),
    "mirrors": Recipe(partial(with_history, "mirrors"), remembers_dated_keys=True),
    "quorum": Recipe(partial(with_history, "quorum"), remembers_dated_keys=True),
}


def read_back(fleet: Fleet, keyed: list[Json]) -> Json:
    """What the program that wrote a database reads from it, once every keyed write is decided."""
    fleet.run("verify")
    status = json.loads(fleet.run("status", "--json"))
    fleet.add("compactor", 1)
    [url] = fleet.add("replica", 1)
    for write in keyed:
        if write["answer"] is None:
            answer = call(f"{url}/v1/write", write["body"], write["key"])
            assert answer.get("code") in (None, "no_such_row"), answer
    rows = fleet.export()
    assert rows == scan(url, {row["table"] for row in rows.values()})
    digest = call(f"{url}/v1/digest?pull=strong")["digest"]
    return {"status": status, "rows": rows, "digest": digest}


def make(name: str, recipe: Recipe, folder: Path) -> None:
    with running(folder / "written", recipe.written, "standard") as fleet:
        writer = Writer(fleet.now, dated_keys=recipe.written < recipe.upgraded)
        recipe.fill(fleet, writer)
        time.sleep(1)  # The store delays the last requests of the killed processes.
        objects = fleet.objects()
        backup = fleet.folder / "backup"
    with running(folder / "read", fleet.now()) as fleet:
        fleet.load(objects)
        record = read_back(fleet, writer.keyed)
        record["past"] = {at: fleet.export(f"--at={at}") for at in writer.past}
    record |= {"date": recipe.upgraded, "tokens": writer.tokens, "keyed": writer.keyed}
    record["deleted"] = sorted(writer.deleted - record["rows"].keys())
    record["remembers_dated_keys"] = recipe.remembers_dated_keys
    record["backup"] = backup.read_text("utf-8") if backup.exists() else None
    save_archive(name, objects, record)


if __name__ == "__main__":
    for chosen in sys.argv[1:]:
        with tempfile.TemporaryDirectory() as temporary:
            make(chosen, RECIPES[Path(chosen).name], Path(temporary))
