"""Reading and writing any JSON that a register may hold, without changing it.

Python's `json` rounds long decimals, and gives up on deep nesting and on very long integers. A
replica accepts all three.
"""

import json
import re
from collections.abc import Iterator
from contextlib import suppress
from decimal import Decimal, InvalidOperation
from json.encoder import encode_basestring
from typing import Any, Self, SupportsFloat

_NUMBER = re.compile(r"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][-+]?[0-9]+)?")
_SEPARATORS = re.compile(r"[ \t\r\n,:]*")


class ExactNumber(float):
    """A number that a `float` would round, such as `33.3333333333333333` or `1e400`.

    It calculates as the nearest `float`. But `str` gives all its digits, and they are what a write,
    a condition or a query sends.
    """

    _text: str

    def __new__(cls, value: str | SupportsFloat = 0.0) -> float:  # type: ignore[misc]
        """Keeps the digits of a text, an `int` or a `Decimal`. Any other number gives a `float`.

        Code such as `statistics.mean` converts its result to the type of its arguments.
        """
        if not isinstance(value, str | int | Decimal | ExactNumber):
            return float(value)
        text = str(Decimal(value) if isinstance(value, int) else value)
        if not _NUMBER.fullmatch(text):
            raise ValueError(f"{text!r} is not a number in JSON")
        number = super().__new__(cls, text)
        number._text = text
        return number

    def __repr__(self) -> str:
        return self._text

    def __reduce__(self) -> tuple[type[Self], tuple[str]]:
        return type(self), (self._text,)

    def __eq__(self, other: object) -> bool:
        if isinstance(other, ExactNumber | Decimal):
            return _is_same_number(self._text, str(other))
        return float(self) == other

    def __ne__(self, other: object) -> bool:
        if isinstance(other, ExactNumber | Decimal):
            return not self == other
        # An array compares each of its items, and `not` would fail on that result.
        return float(self) != other

    def __hash__(self) -> int:
        return hash(float(self))


def _is_same_number(one: str, other: str) -> bool:
    try:
        return one == other or Decimal(one) == Decimal(other)
    except InvalidOperation:
        # The exponent is too large even for a `Decimal`.
        return False


def _parse_float(text: str) -> float:
    nearest = float(text)
    return nearest if _is_same_number(text, repr(nearest)) else ExactNumber(text)


def _reject_constant(name: str) -> None:
    raise ValueError(f"{name} is not JSON")


_DECODER = json.JSONDecoder(parse_float=_parse_float, parse_constant=_reject_constant)
_SCALARS = json.JSONDecoder(
    parse_float=_parse_float,
    parse_int=lambda digits: int(Decimal(digits)),
    parse_constant=_reject_constant,
)
_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))
_PLAIN_SCALARS = frozenset([str, int, float, bool, type(None)])


def parse_json(data: str | bytes) -> Any:
    """As `json.loads`, for any depth and size, with an `ExactNumber` where that would round.

    Raises `ValueError` or `LookupError` if `data` is cut short or is not JSON.
    """
    text = data if isinstance(data, str) else data.decode()
    try:
        return _DECODER.decode(text)
    except json.JSONDecodeError:
        raise
    except (RecursionError, ValueError):
        return _parse_without_limits(text)


def _parse_without_limits(text: str) -> Any:
    """Uses a stack in place of recursion. It does not check where commas and colons are."""
    # The items of each open array or object. Those of an object are keys and values in turn.
    stack: list[list[Any]] = [[]]
    at = 0
    while not stack[0]:
        separators = _SEPARATORS.match(text, at)
        assert separators is not None
        at = separators.end()
        value: Any
        if text[at] in "[{":
            stack.append([])
            at += 1
            continue
        if text[at] in "]}":
            items = stack.pop()
            value = items if text[at] == "]" else dict(zip(items[::2], items[1::2], strict=True))
            at += 1
        else:
            value, at = _SCALARS.raw_decode(text, at)
        stack[-1].append(value)
    return stack[0][0]


def stringify_json(root: object) -> str:
    """Compact JSON, for all that `parse_json` gives, and also for a `Decimal` or a tuple.

    Raises `TypeError` or `ValueError` where JSON would hold something else, as for `nan`, or for a
    key that is no string.
    """
    text = _stringify_plain(root) or _stringify_without_limits(root)
    # Escapes count against a register's limit, so only half of a surrogate pair gets one.
    return text if text.isascii() else text.encode(errors="backslashreplace").decode()


def _stringify_plain(root: object) -> str | None:
    """The text of Python's much faster encoder, unless that fails or may have changed a value."""
    with suppress(TypeError, ValueError, RecursionError):
        # This comes first, since it fails on a value that has itself.
        text = _ENCODER.encode(root)
        values: list[Any] = [root]
        for value in values:
            if (kind := type(value)) in _PLAIN_SCALARS:
                continue
            if kind is dict:
                # Fails on a key that is no string.
                "".join(value)
                values += value.values()
            elif kind is list or kind is tuple:
                values += value
            else:
                return None
        return text
    return None


def _stringify_without_limits(root: object) -> str:
    parts: list[str] = []
    # The open arrays and objects by their `id`, each with its other items and its last character.
    stack: dict[int, tuple[Iterator[tuple[str, object]], str]] = {0: (iter([("", root)]), "")}
    while stack:
        items, end = next(reversed(stack.values()))
        for label, value in items:
            if isinstance(value, str):
                parts.append(label + encode_basestring(value))
            elif not isinstance(value, dict | list | tuple):
                parts.append(label + _scalar(value))
            elif id(value) in stack:
                raise ValueError("JSON cannot hold a value that has itself")
            else:
                start, last = ("{", "}") if isinstance(value, dict) else ("[", "]")
                parts.append(label + start)
                stack[id(value)] = _labelled(value), last
                break
        else:
            parts.append(end)
            stack.popitem()
    return "".join(parts)


def _labelled(value: dict[Any, Any] | list[Any] | tuple[Any, ...]) -> Iterator[tuple[str, object]]:
    """Each item, with the text that comes before it."""
    for at, item in enumerate(value):
        comma = "," if at else ""
        if not isinstance(value, dict):
            yield comma, item
        elif isinstance(item, str):
            yield f"{comma}{encode_basestring(item)}:", value[item]
        else:
            raise TypeError(f"a key in JSON must be a string, and this is {item!r}")


def _scalar(value: object) -> str:
    if value is None:
        return "null"
    if isinstance(value, bool):
        return "true" if value else "false"
    if isinstance(value, int):
        # `str` refuses more than 4,300 digits.
        return str(Decimal(value))
    if not isinstance(value, float | Decimal):
        raise TypeError(f"JSON cannot hold a {type(value).__name__}")
    text = str(value) if isinstance(value, ExactNumber | Decimal) else float.__repr__(value)
    if not _NUMBER.fullmatch(text):
        raise ValueError(f"JSON cannot hold {text}")
    return text
