"""The processes under audit: a store, and the replicas and compactors of one database."""

import os
import random
import re
import socket
import subprocess
import time
from pathlib import Path

from .wire import call, eventually, own_address

REGIONS = ["us-east", "london", "sydney"]
BUCKET = "s3://audit/db"
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
# The port of a process that is down looks free, but is not. As in the other harnesses, holding the
# UDP port claims the TCP port of that number.
PORT_CLAIMS = []


def free_ports(count=1):
    """The first of some free ports, below the range of outgoing ones so a restart finds it free."""
    while True:
        first = random.SystemRandom().randrange(10_000, 30_000)
        try:
            for port in range(first, first + count):
                PORT_CLAIMS.append(claim := socket.socket(type=socket.SOCK_DGRAM))
                claim.bind(("127.0.0.1", port))
                with socket.socket() as probe:
                    probe.bind(("", port))
            return first
        except OSError:
            continue


class Node:
    """A process that can be started again and again, at one address and on one directory."""

    def __init__(self, cluster, name, region, arguments, hold=None):
        self.name, self.region, self.hold, self.port = name, region, hold, free_ports()
        self.data = cluster.folder / name
        self.log = cluster.folder / f"{name}.log"
        self.environment = cluster.environment(f"{region}.{name}")
        self.command = [cluster.binary, *arguments, "--data", self.data]
        self.command += ["--listen", f"{own_address()}:{self.port}"]
        self.url = f"http://{own_address()}:{self.port}"
        self.process = None
        self.born = None  # When the current incarnation started, which identifies it.

    def start(self):
        self.born = time.monotonic()
        with self.log.open("a") as log:
            self.process = subprocess.Popen(
                self.command, env=self.environment, stdout=log, stderr=log
            )
        return self

    def set_clock(self, offset):
        """Offsets the node's wall clock from its next start, by a value such as `+5y` or `-30`."""
        if not FAKETIME:
            raise RuntimeError("wrong clocks need libfaketime; install it, or leave them out")
        self.environment |= {"LD_PRELOAD": str(FAKETIME), "FAKETIME": offset}
        self.environment |= {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_DISABLE_SHM": "1"}

    def restart(self):
        self.kill()
        return self.start()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def await_ready(self, path="/readyz"):
        if not eventually(lambda: call(self.port, "GET", path, wait=1).status == 200, 30):
            raise RuntimeError(f"{self.name} did not become ready; see {self.log}")
        return self


class Cluster:
    def __init__(self, binary, folder, latency="standard"):
        folder.mkdir(parents=True)
        self.binary, self.folder = binary, folder
        self.store = None
        self.store = Node(self, "store", "local", ["store", "--latency", latency])
        self.nodes = [self.store]

    def __enter__(self):
        self.store.start().await_ready("/_store/healthz")
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill()

    def environment(self, identity="local.audit"):
        return {
            "PATH": os.environ["PATH"],
            "AWS_ENDPOINT_URL": f"http://{own_address()}:{self.store.port if self.store else 0}",
            "AWS_ACCESS_KEY_ID": identity,
            "AWS_SECRET_ACCESS_KEY": "any",
            "AWS_REGION": "us-east-1",
            "AWS_ALLOW_HTTP": "true",
        }

    def run(self, *arguments, stdin=None, variables=None, check=False):
        done = subprocess.run(
            [self.binary, *map(str, arguments)],
            input=stdin,
            env=self.environment() | (variables or {}),
            capture_output=True,
            text=True,
            timeout=90,
        )
        if check and done.returncode:
            raise RuntimeError(f"tidemark {arguments[0]} failed: {done.stderr}")
        return done

    def replica(self, index, hold="auto", flags=(), bucket=BUCKET):
        name, region = f"replica-{index}", REGIONS[index % 3]
        arguments = ["replica", "--bucket", bucket, "--name", name, "--region", region]
        return self._add(Node(self, name, region, [*arguments, "--hold", hold, *flags], hold))

    def compactor(self, index, flags=(), bucket=BUCKET):
        arguments = ["compactor", "--bucket", bucket, *flags]
        return self._add(Node(self, f"compactor-{index}", "us-east", arguments))

    def _add(self, node):
        self.nodes.append(node.start())
        return node

    def objects(self, folder=""):
        """The keys under a folder of the database, in order, with their sizes."""
        found, after = {}, ""
        while True:
            path = f"/audit?list-type=2&prefix=db/{folder}&start-after=db/{after}"
            page = call(self.store.port, "GET", path).body or ""
            for item in re.findall("<Contents>(.*?)</Contents>", page, re.DOTALL):
                after = re.search("<Key>db/(.*?)</Key>", item)[1]
                found[after] = int(re.search("<Size>(.*?)</Size>", item)[1])
            if "<IsTruncated>true" not in page:
                return found

    def lose(self, key):
        return call(self.store.port, "DELETE", f"/audit/db/{key}").status in (200, 204)

    def set_fault(self, target, fault):
        self._tell_store("PUT", target, fault)

    def clear_fault(self, target):
        self._tell_store("DELETE", target, None)

    def _tell_store(self, method, target, body):
        def told():
            json = {"Content-Type": "application/json"}
            return call(self.store.port, method, f"/_store/faults/{target}", body, json).status

        if not eventually(lambda: told() in (200, 204), 15):
            raise RuntimeError(f"the store did not take the fault {body}")
