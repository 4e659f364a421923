"""Times the calls on the standard input through the Python library. See src/features/call.rs."""

import json
import sys
import time
from itertools import islice
from typing import Any

from tidemark import Change, Client, Op, Row, RowId

TABLE, INDEX, PAGE = "items", "by_group", 1000

Json = dict[str, Any]


def op_of(op: Json) -> Op:
    ranked = {} if op["rank"] is None else {"rank": op["rank"]}
    made: Op = getattr(RowId(TABLE, op["key"]), op["op"])(*op["args"], **ranked)
    return made


def write(db: Client, ops: list[Json], guard: Json) -> None:
    db.write(
        [op_of(op) for op in ops],
        if_exists=guard["kind"] == "if_exists",
        idempotency_key=guard.get("key"),
        only_if=[RowId(TABLE, ops[0]["key"]).is_missing()]
        if guard["kind"] == "if_missing"
        else None,
    )


def tags(db: Client, row: RowId) -> list[str]:
    members: list[str] = []
    after = None
    while True:
        page = db.fields(row, after=after, limit=PAGE).value
        members += sorted(page.row.sets.get("tags", ())) if page.row else []
        if (after := page.next) is None:
            return members


def watch(db: Client, prefix: str, ops: list[Json]) -> list[str]:
    with db.watch(TABLE, prefix) as events:
        write(db, ops, {"kind": "none"})
        return [event.key for event in islice(events, len(ops)) if isinstance(event, Change)]


def make(db: Client, call: Json) -> object:
    pull: Any = "strong" if call.get("is_strong") else "recent"
    match call["call"]:
        case "get":
            return db.get(RowId(TABLE, call["key"]), pull=pull).value
        case "read":
            return db.read([RowId(TABLE, key) for key in call["keys"]], pull=pull).value
        case "fields":
            return tags(db, RowId(TABLE, call["key"]))
        case "scan":
            return list(db.scan(TABLE, call["prefix"], reverse=call["reverse"], page_size=PAGE))
        case "query":
            return list(db.query(TABLE, INDEX, equals=[call["group"]], page_size=PAGE))
        case "count":
            return db.count(TABLE, INDEX, equals=[call["group"]]).value
        case "tables":
            return db.tables().value
        case "digest":
            return db.digest().value.rows
        case "write":
            write(db, call["ops"], call["guard"])
            return None
        case "watch":
            return watch(db, call["prefix"], call["ops"])
    raise ValueError(f"there is no call {call['call']}")


def as_json(row: Row) -> Json:
    sets = {name: sorted(members) for name, members in row.sets.items()}
    fields = {"registers": row.registers, "counters": row.counters, "sets": sets}
    return {"table": row.table, "key": row.key, **fields}


def main() -> None:
    with Client([sys.argv[1]]) as db:
        for call in map(json.loads, sys.stdin):
            began = time.perf_counter()
            answer = make(db, call)
            seconds = time.perf_counter() - began
            print(json.dumps({"seconds": seconds, "answer": answer}, default=as_json), flush=True)


if __name__ == "__main__":
    main()
