"""Values that only Python has. `clients/tests/test_values.py` has those that all clients share."""

import copy
import json
import pickle
import statistics
from decimal import Decimal
from http import HTTPStatus

import pytest

from tidemark import ExactNumber, _json, parse_json, stringify_json

LONG = "0.10000000000000001"


def test_a_long_decimal_is_a_float_that_keeps_its_digits() -> None:
    long, short = parse_json(f"[{LONG}, 0.10]")
    assert (type(long), type(short)) == (ExactNumber, float)
    assert (long * 10, json.dumps(long), long) == (1.0, "0.1", Decimal(LONG))
    assert long != ExactNumber("0.10000000000000002")
    for same in long, copy.deepcopy(long), pickle.loads(pickle.dumps(long)):
        assert stringify_json(same) == str(same) == LONG
    assert str(parse_json(huge := "1e" + "9" * 30)) == huge


def test_python_types_are_written_as_the_json_that_they_equal() -> None:
    twice = [HTTPStatus.OK, True]
    value: object = {"é\n": (Decimal(LONG), twice, twice, {}, None)}
    assert stringify_json(value) == f'{{"é\\n":[{LONG},[200,true],[200,true],{{}},null]}}'


def test_what_would_be_read_back_as_something_else_is_refused() -> None:
    circle: list[object] = []
    circle.append(circle)
    for value in float("nan"), Decimal("inf"), {1: "a"}, {"a"}, b"a", circle:
        with pytest.raises((TypeError, ValueError), match="JSON"):
            stringify_json([value])


def test_an_exact_number_calculates_as_a_float() -> None:
    exact = parse_json(f"[{LONG}, 0.5, 33.3333333333333333, 2]")
    for name in "mean", "variance", "pvariance", "stdev", "harmonic_mean", "median", "quantiles":
        calculate = getattr(statistics, name)
        assert calculate(exact) == calculate([float(number) for number in exact])
    assert statistics.mean([ExactNumber("1e400")]) == float("inf")
    assert ExactNumber.fromhex("0x1.8p0") == 1.5
    assert str(ExactNumber(Decimal(LONG))) == str(ExactNumber(exact[0])) == LONG

    class Array:
        def __ne__(self, other: object) -> list[bool]:  # type: ignore[override]
            return [True, False]

    compared: object = exact[0] != Array()
    assert compared == [True, False]


def test_the_fast_encoder_takes_plain_values_and_gives_the_same_text() -> None:
    plain: object = {
        "é\n\x7f\ud800": [-0.0, 1e22, 5e-324, 2**70, True, None, ("a", {}), []],
        "": {"1": 1},
    }
    assert _json._stringify_plain(plain) == _json._stringify_without_limits(plain)
    assert stringify_json({"a": [{"b": ExactNumber(LONG)}]}) == f'{{"a":[{{"b":{LONG}}}]}}'
