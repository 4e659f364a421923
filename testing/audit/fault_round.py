"""One fault round: start a cluster, apply load and faults, let it converge, return the record."""

import itertools
import json
import os
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from . import nemesis
from .cluster import BUCKET
from .wire import call
from .workload import KEYS, Session, imported_rows

SHORT = ["--retire-after", "4s", "--snapshot-every", "1s", "--keep", "3s"]
SMALL_CACHE = ["--memory", "1MiB", "--disk", "16KiB"]  # Too little to hold every row.
REPLICAS = [
    ("all", []), ("hot", SMALL_CACHE), ("auto", []), ("hot", []), ("all", []),
    ("auto", SMALL_CACHE), ("all", []),
]  # fmt: skip
SESSIONS = 36


class FaultRound:
    """Every third seed has the default settings, and odd seeds converge with no compactor."""

    compactor_flags = ()
    watched = ("kept", "churn")

    @staticmethod
    def latency(seed):
        return "tail" if seed % 3 == 2 else "standard"

    def settings(self):
        return SHORT if self.seed % 3 else []

    def __init__(self, cluster, seed, seconds, far_rate):
        self.cluster, self.seed, self.seconds = cluster, seed, seconds
        self.far_rate = far_rate
        self.record = []
        self.write_numbers = itertools.count(1)
        self.stop_load = threading.Event()  # Load and faults end.
        self.stop_watches = threading.Event()  # Watches end too.

    def run(self):
        self.build()
        with ThreadPoolExecutor(200 + self.far_rate * len(REPLICAS)) as threads:
            try:
                watches = [threads.submit(self.client().watch, t) for t in self.watched]
                work = [threads.submit(*job) for job in [*self.clients(), *self.nemeses()]]
                self.wait_and_measure_stalls()
                self.stop_load.set()
                for job in work:
                    job.result()
                self.converge()
            finally:
                self.stop_load.set()
                self.stop_watches.set()
        for watch in watches:
            watch.result()
        self.read_from_empty_disk()
        return self.record

    def build(self):
        self.cluster.run("init", "--bucket", BUCKET, *self.settings(), check=True)
        rows = [json.dumps(row) + "\n" for row in imported_rows()]
        random.Random(self.seed).shuffle(rows)
        self.cluster.run("import", "--bucket", BUCKET, "-", stdin="".join(rows), check=True)
        self.compactors = [
            self.cluster.compactor(index, self.compactor_flags) for index in range(2)
        ]
        self.replicas = [self.cluster.replica(index, *kind) for index, kind in enumerate(REPLICAS)]
        for replica in self.replicas:
            replica.await_ready()

    def client(self, *identity, name=None):
        return Session(self, name, f"{self.seed} {name} {identity}")

    def clients(self):
        for index in range(SESSIONS):
            yield (self.client(name=f"session-{index}").run_across_replicas,)
        for node in self.replicas:
            yield self.client(node.name, 1).keep_writing, node
            yield self.client(node.name, 2).keep_reading, node, ["none"], 0.08
            yield self.client(node.name, 3).keep_reading, node, ["recent", "strong"], 0.2
            for index in range(self.far_rate if node.region == "sydney" else 0):
                yield self.client(name=f"stream-{node.name}-{index}").stream, node
        yield (self.keep_exporting,)

    def nemeses(self):
        # Each node starts at another place in the list, so that a short run has every kind.
        for index, node in enumerate(self.replicas + self.compactors):
            first = (self.seed + 4 * index) % len(nemesis.KINDS)
            kinds = itertools.islice(itertools.cycle(nemesis.KINDS), first, None)
            yield nemesis.run_faults, self, node, kinds, random.Random(f"{self.seed} {index}")
        yield (self.kill_the_store,)

    def kill_the_store(self):
        self.stop_load.wait(self.seconds * 0.75)
        nemesis.inject(self, self.cluster.store, "kill", random.Random(self.seed))

    def keep_exporting(self):
        while not self.stop_load.wait(4):
            self.command("export")
            self.command("verify")

    def command(self, name, final=False):
        start = time.monotonic()
        done = self.cluster.run(name, "--bucket", BUCKET)
        entry = {"kind": name, "start": start, "end": time.monotonic(), "final": final}
        entry |= {"exit": done.returncode, "said": done.stderr[-600:]}
        if name == "verify":
            entry["said"] += done.stdout[-1200:]
        elif done.returncode == 0:
            entry["rows"] = [json.loads(line) for line in done.stdout.split("\n") if line]
        self.record.append(entry)

    def wait_and_measure_stalls(self):
        """Records the audit's longest stall, since an overloaded machine misses deadlines."""
        worst, end = 0, time.monotonic() + self.seconds
        while (before := time.monotonic()) < end:
            time.sleep(0.05)
            worst = max(worst, time.monotonic() - before - 0.05)
        self.record.append({"kind": "stall", "seconds": worst, "load": os.getloadavg()[0]})

    def record_crashes(self):
        for node in self.cluster.nodes:
            if node.process.poll() is not None:
                log_tail = node.log.read_text()[-500:]
                entry = {"kind": "died", "node": node.name, "exit": node.process.returncode}
                self.record.append(entry | {"said": log_tail})

    def converge(self):
        self.record_crashes()
        if self.seed % 2:
            for compactor in self.compactors:
                compactor.kill()
        last_write = max(entry["end"] for entry in self.record if entry["kind"] == "write")
        healed = max(entry["end"] for entry in self.record if entry["kind"] == "fault")
        time.sleep(max(0, max(last_write, healed) + 10 - time.monotonic()))
        with ThreadPoolExecutor(len(self.replicas)) as threads:
            list(threads.map(self.last_digest, self.replicas))
        self.command("export", final=True)
        self.command("verify", final=True)
        status = call(self.replicas[0].port, "GET", "/v1/status").body
        self.record.append({"kind": "status", "status_of_replica": status})

    def last_digest(self, node):
        entry = self.client().ask(node, "digest", "GET", "/v1/digest", None, 8000, pull="none")
        entry["final"] = True

    def read_from_empty_disk(self):
        """Kills every process and reads every row on an empty disk: the bucket must have all."""
        for node in self.cluster.nodes:
            node.kill()
        node = self.replicas[0]
        shutil.rmtree(node.data)
        self.cluster.store.start().await_ready("/_store/healthz")
        node.start().await_ready()
        self.last_digest(node)
        for table in KEYS:
            query = {"limit": 1000, "pull": "none"}
            while query.get("after", "") is not None:
                path = f"/v1/tables/{table}/rows"
                page = self.client().ask(node, "scan", "GET", path, None, 8000, **query)
                page["final"] = True
                query["after"] = page["body"]["next"] if page["status"] == 200 else None
