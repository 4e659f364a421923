"""Fault rounds with keyed writes and continuous exports, on a store like S3 or a worse one."""

import json
import random
import time

from . import nemesis
from .cluster import BUCKET
from .fault_round import SHORT, FaultRound
from .history import receipts
from .keyed_workload import KeyedSession
from .wire import call

REMEMBER = 25  # Seconds. So short that receipts are dropped, and late attempts find none.
SEAL_BYTES = 22


class KeyedRound(FaultRound):
    """The usual clients and faults on the `cloud` store, with keyed clients beside them."""

    @staticmethod
    def latency(seed):
        return "cloud"

    def settings(self):
        return [*SHORT, "--remember", f"{REMEMBER}s"]

    def build(self):
        self.homes = {}  # The log that each replica last said it had.
        self.sent = []
        self.record.append({"kind": "settings", "remember": REMEMBER})
        super().build()

    def clients(self):
        yield from super().clients()
        for index in range(40):
            yield (
                KeyedSession(
                    self, f"keyed-{index}", f"{self.seed} keyed {index}"
                ).run_across_replicas,
            )
        for index in range(6):
            name = f"resender-{index}" if index % 2 else None
            yield (KeyedSession(self, name, f"{self.seed} resender {index}").keep_resending,)
        yield self.keep_exporting_quickly, "local"
        yield self.keep_exporting_quickly, "sydney"

    def keep_exporting_quickly(self, region):
        """Exports again and again, and records only which writes each export had."""
        variables = {"AWS_ACCESS_KEY_ID": f"{region}.export"}
        while not self.stop_load.wait(0.3):
            start = time.monotonic()
            done = self.cluster.run("export", "--bucket", BUCKET, variables=variables)
            entry = {"kind": "quick-export", "start": start, "end": time.monotonic()}
            lines = done.stdout.split("\n") if done.returncode == 0 else []
            marks = receipts(json.loads(line) for line in lines if '"receipts"' in line)
            entry |= {"exit": done.returncode, "said": done.stderr[-600:], "marks": sorted(marks)}
            self.record.append(entry)


class ThrottledRound(KeyedRound):
    """The whole bucket is one partition, which allows fewer requests than the fleet wants."""

    def build(self):
        super().build()
        self.cluster.store.command += ["--partition", "80,300"]
        self.cluster.store.restart().await_ready("/_store/healthz")

    def kill_the_store(self):
        """The store forgets its counts when it is killed, so note them first."""
        self.stop_load.wait(self.seconds * 0.7)
        statistics = call(self.cluster.store.port, "GET", "/_store/stats").body
        self.record.append({"kind": "store", "statistics": statistics})
        nemesis.inject(self, self.cluster.store, "kill", random.Random(self.seed))


class ClockRound(KeyedRound):
    """Three of the seven replicas and one compactor have wrong clocks."""

    def build(self):
        super().build()
        nodes = random.Random(self.seed).sample(self.replicas, 3)
        offsets = ["+5y", "-3y", "+20", "+1y"]
        for node, offset in zip([*nodes, self.compactors[0]], offsets, strict=True):
            node.set_clock(offset)
            node.restart()
            self.record.append({"kind": "clock", "node": node.name, "offset": offset})


class LossRound(KeyedRound):
    """The store loses new segments and tides. Replicas stay alive, so no write may be lost."""

    def settings(self):
        return ["--snapshot-every", "1s", "--keep", "3s", "--remember", f"{REMEMBER}s"]

    def nemeses(self):
        kinds = ["blink", "kill", "blink", "pause"] * self.seconds
        for index, node in enumerate(self.compactors):
            yield (
                nemesis.run_faults,
                self,
                node,
                kinds[index:],
                random.Random(f"{self.seed} {index}"),
            )
        yield self.keep_losing, random.Random(self.seed)

    def keep_losing(self, random):
        while not self.stop_load.wait(random.uniform(0.5, 2.5)):
            folder = random.choice(["logs/", "tides/"])
            keys = [key for key, size in self.cluster.objects(folder).items() if size > SEAL_BYTES]
            if folder == "logs/" and keys:
                log = random.choice(keys).rpartition("/")[0]
                keys = [key for key in keys if key.startswith(f"{log}/")]
            if keys:
                self.lose(max(keys, key=lambda key: key.rpartition("/")[2]))

    def lose(self, key):
        folder, *_, log, number = key.split("/")
        entry = {"kind": "loss", "object": key, "start": time.monotonic(), "seq": int(number)}
        if self.cluster.lose(key):
            self.record.append(entry | {"log": int(log) if folder == "logs" else None})
