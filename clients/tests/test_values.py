"""Every value that a register may hold is read, compared and written back unchanged."""

import json
import subprocess
from decimal import Decimal
from typing import Any

from cluster import ROOT, Cluster, send

from tidemark import Client, RowId, stringify_json

NUMBERS = [
    *["0.1", "1.50", "-0.0", "1e21", "1.152921504606847e18", "5e-324", "9007199254740993"],
    *["33.3333333333333333", "0.10000000000000001", "12345678901234567.89", "9007199254740993.0"],
    *["1e400", "-1E-400", "7" * 5000],
]
OTHERS = ['{"__proto__":[1.00000000000000001]}', r'"\ud83d"', "[" * 1200 + "]" * 1200]


def stored(cluster: Cluster, key: str) -> str:
    """The text of the register `v`."""
    answer = send("GET", f"{cluster.urls[0]}/v1/tables/t/rows/{key}").decode()
    return answer.partition('"registers":{"v":')[2].partition('},"counters"')[0]


def exact(text: str) -> Any:
    number = json.loads(text, parse_float=Decimal, parse_int=Decimal)
    return number, number.is_signed()


def test_a_value_that_was_read_is_the_stored_one(cluster: Cluster, connect: type[Client]) -> None:
    db = connect(cluster.start(1, "--hold=all", "--index=t.by_value=v", latency="none"))
    for number, text in enumerate(NUMBERS + OTHERS):
        original, copy = RowId("t", str(number)), RowId("t", f"copy-{number}")
        cluster.set_raw("t", original.key, "v", text)
        row = db.get(original, pull="strong").value
        assert row is not None
        value = row.registers["v"]
        db.write([copy.set("v", value)], only_if=[original.equals("v", value)])
        if text in OTHERS:
            assert stringify_json(value) == stored(cluster, copy.key) == text
            continue
        assert exact(stringify_json(value)) == exact(stored(cluster, copy.key)) == exact(text)
        if len(text) < 100:
            assert original in [found.id for found in db.query("t", "by_value", [value])], text


def test_javascript_gets_its_own_values_back_and_no_others(cluster: Cluster) -> None:
    program = ROOT / "clients/typescript/test/values.js"
    subprocess.run(["node", program, *cluster.start(1, latency="none")], check=True)
