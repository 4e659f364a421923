"""Decoding any JSON that a register may hold.

Python's decoder gives up on deep nesting and on very long integers, and a replica accepts both.
One such value must not make its row, or the page that it is on, unreadable.
"""

import json
import re
from decimal import Decimal
from typing import Any

_SEPARATORS = re.compile(r"[ \t\r\n,:]*")
_SCALARS = json.JSONDecoder(parse_int=lambda digits: int(Decimal(digits)))


def decode(data: bytes) -> Any:
    """Raises `ValueError` or `LookupError` if `data` is cut short or is not JSON."""
    try:
        return json.loads(data)
    except json.JSONDecodeError:
        raise
    except (RecursionError, ValueError):
        return _decode_without_limits(data.decode())


def _decode_without_limits(text: str) -> Any:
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
