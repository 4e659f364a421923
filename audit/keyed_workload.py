"""Clients that key their writes, and send them again at random: at once, in a race, and late."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from .workload import TABLES, Session

KEYED_TIMEOUTS_MS = [30, 150, 400, 1500, 1500, 4000]  # Short ones abandon a copy on its way.
MAX_COPIES = 6


def uuid7(random, seconds):
    bits = int(seconds * 1000) << 80 | 7 << 76 | random.getrandbits(12) << 64
    return str(uuid.UUID(int=bits | 2 << 62 | random.getrandbits(62)))


def born(key):
    """The Unix second that a key carries."""
    return int(key.split(".")[0]) if "." in key else (uuid.UUID(key).int >> 80) // 1000


def is_final(entry):
    return entry["status"] in (200, 409, 410, 422)


class KeyedSession(Session):
    def new_key(self, node):
        """An application's key in either form, or a library's, which names a replica's log."""
        now, name = time.time(), f"{self.random.getrandbits(64):x}"
        home = self.storm.homes.get(node.name)
        if home and self.random.random() < 0.6:
            return f"{int(now)}.{name}@{home}"
        return self.random.choice([f"{int(now)}.{name}", uuid7(self.random, now)])

    def send(self, node, body, key, kind="write"):
        timeout_ms = self.random.choice(KEYED_TIMEOUTS_MS)
        entry = self.ask(node, kind, "POST", "/v1/write", body, timeout_ms, key)
        if entry["status"] == 200 and "home" in entry["body"]:
            self.storm.homes[node.name] = entry["body"]["home"]
        return entry

    def write(self, node, tables=TABLES):
        rows, body = self.any_write(tables)
        key = self.new_key(node)
        with ThreadPoolExecutor(2) as threads:
            for rival in range(self.random.choice([0, 0, 1, 2])):
                stranger = KeyedSession(self.storm, None, f"{key} {rival}")
                threads.submit(stranger.send, self.random.choice(self.storm.replicas), body, key)
            for _ in range(MAX_COPIES):
                entry = self.send(node, body, key)
                if is_final(entry) or self.storm.calm.is_set():
                    break
                node = self.random.choice(self.storm.replicas)
        self.storm.sent.append((body, key, entry["status"] == 200))
        return rows

    def keep_resending(self):
        """Sends earlier writes again, answered or not, or another write under their key."""
        while not self.storm.calm.wait(0.1):
            if not self.storm.sent:
                continue
            recent = self.storm.sent[-self.random.choice([5, 50, 100_000]) :]
            body, key, saved = self.random.choice(recent)
            node = self.random.choice(self.storm.replicas)
            if saved and self.random.random() < 0.1:
                self.send(node, self.any_write()[1], key, "reuse")
            else:
                self.send(node, body, key)
