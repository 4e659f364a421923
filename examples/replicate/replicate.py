"""Keeps a SQLite table equal to a Tidemark table, however often this program is killed.

python replicate.py FILE TABLE [URL...]
"""

import argparse
import sqlite3
import sys
from collections.abc import Iterator

from tidemark import Change, Client, ReadFailed, Reset, Row, RowId, TooLarge, Watch, stringify_json

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS rows (key TEXT PRIMARY KEY, registers TEXT, counters TEXT, sets TEXT);
CREATE TABLE IF NOT EXISTS position (only INTEGER PRIMARY KEY CHECK (only = 0), bookmark TEXT);
"""


def put(sql: sqlite3.Connection, key: str, row: Row | None) -> None:
    """An event has the whole row, so to apply it twice does no harm."""
    if row is None:
        sql.execute("DELETE FROM rows WHERE key = ?", (key,))
    else:
        # `json.dumps` would round long decimals, and fails on some values that a register may hold.
        columns = [stringify_json(fields) for fields in (row.registers, row.counters, row.sets)]
        sql.execute("INSERT OR REPLACE INTO rows VALUES (?, ?, ?, ?)", (key, *columns))


def save_position(sql: sqlite3.Connection, watch: Watch) -> None:
    sql.execute("INSERT OR REPLACE INTO position VALUES (0, ?)", (watch.bookmark,))


def read_in_pages(db: Client, name: RowId) -> Row | None:
    """A row of any size. If it changes meanwhile, another event follows."""
    whole, after = Row(name.table, name.key, {}, {}, {}), None
    while (page := db.fields(name, after=after).value).row is not None:
        whole.registers.update(page.row.registers)
        whole.counters.update(page.row.counters)
        for field, members in page.row.sets.items():
            whole.sets.setdefault(field, []).extend(members)
        if (after := page.next) is None:
            break
    return whole if whole.registers or whole.counters or whole.sets else None


def every_row(db: Client, table: str) -> Iterator[tuple[str, Row | None]]:
    large: list[RowId] = []
    rows = db.scan(table, page_size=1000, on_too_large=large.append)
    yield from ((row.key, row) for row in rows)
    yield from ((name.key, read_in_pages(db, name)) for name in large)


def copy_all(sql: sqlite3.Connection, db: Client, table: str, watch: Watch) -> None:
    """The watch has begun, so it names each row that changes during the scan."""
    with sql:
        sql.execute("DELETE FROM rows")
        for key, row in every_row(db, table):
            put(sql, key, row)
        save_position(sql, watch)
    print("copied the whole table", flush=True)


def follow(sql: sqlite3.Connection, db: Client, table: str) -> None:
    saved = sql.execute("SELECT bookmark FROM position").fetchone()
    with db.watch(table, bookmark=saved[0] if saved else None) as watch:
        if not saved:
            copy_all(sql, db, table, watch)
        for event in watch:
            if isinstance(event, Reset):
                copy_all(sql, db, table, watch)
                continue
            # The row and the bookmark are in one transaction, so neither is ever ahead.
            with sql:
                if isinstance(event, Change):
                    put(sql, event.key, event.row)
                elif isinstance(event, TooLarge):
                    put(sql, event.key, read_in_pages(db, RowId(table, event.key)))
                save_position(sql, watch)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file")
    parser.add_argument("table")
    parser.add_argument("urls", nargs="*", default=["http://127.0.0.1:7400"])
    flags = parser.parse_args()
    sql = sqlite3.connect(flags.file)
    sql.executescript(SCHEMA)
    with Client(flags.urls) as db:
        while True:
            try:
                follow(sql, db, flags.table)
            except ReadFailed as error:
                if not error.is_transient:
                    raise
                print(f"trying again: {error}", file=sys.stderr)


if __name__ == "__main__":
    main()
