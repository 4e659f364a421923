"""Clients that key their writes, and send them again at random: at once, in a race, and late."""

import math
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from .workload import TABLES, Session

KEYED_TIMEOUTS_MS = [30, 150, 400, 1500, 1500, 4000]  # Short ones abandon an attempt in flight.
MAX_ATTEMPTS = 6


def uuid7(random, seconds):
    bits = int(seconds * 1000) << 80 | 7 << 76 | random.getrandbits(12) << 64
    return str(uuid.UUID(int=bits | 2 << 62 | random.getrandbits(62)))


def key_time(key):
    """The Unix second that a key carries. A plain key has none, and never expires."""
    if key.startswith("tidemark:"):
        return int(key.removeprefix("tidemark:").split(".")[0])
    return math.inf


def is_final(entry):
    return entry["status"] in (200, 409, 410, 422)


class KeyedSession(Session):
    def new_key(self, node):
        """An application's key, dated or plain, or a library's, which names a replica's log."""
        now, name = time.time(), f"{self.random.getrandbits(64):x}"
        home = self.fault_round.homes.get(node.name)
        if home and self.random.random() < 0.6:
            return f"tidemark:{int(now)}.{name}@{home}"
        if self.random.random() < 0.5:
            return f"tidemark:{int(now)}.{name}"
        # Without the prefix a key is plain, whatever time it seems to carry.
        seeming = self.random.choice([int(now), 1042])
        plain = [f"plain-{name}", f"{seeming}.{name}", uuid7(self.random, seeming)]
        return self.random.choice(plain)

    def send(self, node, body, key, kind="write"):
        timeout_ms = self.random.choice(KEYED_TIMEOUTS_MS)
        entry = self.ask(node, kind, "POST", "/v1/write", body, timeout_ms, key)
        if entry["status"] == 200 and "home" in entry["body"]:
            self.fault_round.homes[node.name] = entry["body"]["home"]
        return entry

    def write(self, node, tables=TABLES):
        rows, body = self.any_write(tables)
        key = self.new_key(node)
        with ThreadPoolExecutor(2) as threads:
            for rival in range(self.random.choice([0, 0, 1, 2])):
                other_client = KeyedSession(self.fault_round, None, f"{key} {rival}")
                threads.submit(
                    other_client.send, self.random.choice(self.fault_round.replicas), body, key
                )
            for _ in range(MAX_ATTEMPTS):
                entry = self.send(node, body, key)
                if is_final(entry) or self.fault_round.stop_load.is_set():
                    break
                node = self.random.choice(self.fault_round.replicas)
        self.fault_round.sent.append((body, key, entry["status"] == 200))
        return rows

    def keep_resending(self):
        """Sends earlier writes again, answered or not, or another write under their key."""
        while not self.fault_round.stop_load.wait(0.1):
            if not self.fault_round.sent:
                continue
            recent = self.fault_round.sent[-self.random.choice([5, 50, 100_000]) :]
            body, key, saved = self.random.choice(recent)
            node = self.random.choice(self.fault_round.replicas)
            if saved and self.random.random() < 0.1:
                self.send(node, self.any_write()[1], key, "reuse")
            else:
                self.send(node, body, key)
