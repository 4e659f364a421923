"""A small queue in a SQLite file that delivers each message at least once, as SQS does.

A message that is received and not acknowledged in time is delivered again.
Run this file to send scans: `python message_queue.py FILE COUNT`.
"""

import json
import sqlite3
import sys
import time
import uuid
from contextlib import closing
from dataclasses import dataclass
from typing import Any

SCHEMA = """CREATE TABLE IF NOT EXISTS messages (
    id TEXT PRIMARY KEY,
    body TEXT NOT NULL,
    visible_at REAL NOT NULL DEFAULT 0,
    first_received_at REAL,
    rejected_because TEXT
)"""
RECEIVE = """UPDATE messages
    SET visible_at = :now + :timeout, first_received_at = coalesce(first_received_at, :now)
    WHERE id = (SELECT id FROM messages WHERE visible_at <= :now AND rejected_because IS NULL)
    RETURNING id, body, first_received_at"""


@dataclass(frozen=True)
class Message:
    id: str
    body: Any
    first_received_at: float


class Queue:
    """Any number of threads and processes may use one file."""

    def __init__(self, path: str) -> None:
        self._path = path
        self._execute(SCHEMA)

    def send(self, body: object) -> None:
        insert = "INSERT INTO messages (id, body) VALUES (:id, :body)"
        self._execute(insert, id=str(uuid.uuid4()), body=json.dumps(body))

    def receive(self, visibility_timeout: float) -> Message | None:
        """A message, which no other consumer gets for `visibility_timeout` seconds."""
        for id, body, first in self._execute(RECEIVE, now=time.time(), timeout=visibility_timeout):
            return Message(id, json.loads(body), first)
        return None

    def acknowledge(self, message: Message) -> None:
        self._execute("DELETE FROM messages WHERE id = :id", id=message.id)

    def reject(self, message: Message, reason: str) -> None:
        """Makes it a dead letter, which is kept for a person to look at."""
        update = "UPDATE messages SET rejected_because = :reason WHERE id = :id"
        self._execute(update, id=message.id, reason=reason)

    def pending(self) -> int:
        """How many messages are neither acknowledged nor rejected."""
        [(count,)] = self._execute("SELECT count(*) FROM messages WHERE rejected_because IS NULL")
        return int(count)

    def _execute(self, statement: str, **values: object) -> list[Any]:
        with closing(sqlite3.connect(self._path, timeout=60)) as connection, connection:
            # This queue need not survive a loss of power.
            connection.execute("PRAGMA synchronous = OFF")
            return connection.execute(statement, values).fetchall()


if __name__ == "__main__":
    queue = Queue(sys.argv[1])
    for number in range(int(sys.argv[2])):
        queue.send({"shipment": f"S{number % 10}", "parcels": 1})
