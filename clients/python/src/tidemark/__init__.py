"""Tidemark from Python.

>>> with Client(["http://127.0.0.1:7400", "http://127.0.0.1:7401"]) as db:
...     shipment = RowId("shipments", "S1")
...     saved = db.write([shipment.set("status", "booked"), shipment.incr("scans")])
...     db.get(shipment).value.counters
{'scans': 1}

A client is one session: it reads its own writes and never goes back in time, on whichever replica
answers. Every write has an idempotency key and is sent again until it has an answer, so it takes
effect once. If no answer comes, `WriteUnknown` has the key, with which it is safe to go on trying.

Both clients share all logic, which is sans-I/O: `_calls` builds the requests, `_fleet` picks
the replica and says whether to try again, with `_health`, `_budget` and `_keys`, `_session` keeps
the token, and `_watch` keeps a stream's place. `_sync` and `_async` only carry out what those ask
for, each with a transport of its own. The transports share `_http` and `_pool`, and
`_admission` and `_batches` limit and combine the asynchronous client's calls in flight.
"""

from ._async import AsyncClient, AsyncLiveQuery, AsyncWatch
from ._errors import (
    ConditionFailed,
    KeyExpired,
    NoSuchRow,
    ReadFailed,
    RowDeleted,
    RowTooLarge,
    TidemarkError,
    WriteRefused,
    WriteUnknown,
)
from ._json import ExactNumber, parse_json, stringify_json
from ._model import (
    Answer,
    Change,
    Condition,
    Digest,
    Event,
    Fields,
    Group,
    Groups,
    KeyChange,
    Op,
    Page,
    Pull,
    Reset,
    Row,
    RowId,
    Saved,
    TooLarge,
    Totals,
    Version,
)
from ._rows import AsyncRows, Rows
from ._sync import Client, LiveQuery, Watch

__all__ = [
    "Answer",
    "AsyncClient",
    "AsyncLiveQuery",
    "AsyncRows",
    "AsyncWatch",
    "Change",
    "Client",
    "Condition",
    "ConditionFailed",
    "Digest",
    "Event",
    "ExactNumber",
    "Fields",
    "Group",
    "Groups",
    "KeyChange",
    "KeyExpired",
    "LiveQuery",
    "NoSuchRow",
    "Op",
    "Page",
    "Pull",
    "ReadFailed",
    "Reset",
    "Row",
    "RowDeleted",
    "RowId",
    "RowTooLarge",
    "Rows",
    "Saved",
    "TidemarkError",
    "TooLarge",
    "Totals",
    "Version",
    "Watch",
    "WriteRefused",
    "WriteUnknown",
    "parse_json",
    "stringify_json",
]
