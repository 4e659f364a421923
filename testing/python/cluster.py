"""A store, compactors and replicas, as real processes that a test can break.

The tests of the Python client, the console and the OpenAPI document all start their clusters here.
The audit has a launcher of its own, on purpose. This module needs only the standard library.
"""

import json
import os
import random
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path

ROOT = Path(__file__).parents[2]
PROGRAM = os.environ.get("TIDEMARK_BINARY", str(ROOT / "target/debug/tidemark"))
REGIONS = ["us-east", "london", "sydney"]
DATABASE = "test/db"
BUCKET = f"--bucket=s3://{DATABASE}"

# Uses no proxy, and trusts the certificate that a test has made.
_HTTP = urllib.request.build_opener(
    urllib.request.ProxyHandler({}),
    urllib.request.HTTPSHandler(context=ssl._create_unverified_context()),
)


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "the condition did not hold within a minute"
        time.sleep(0.05)


def send(method: str, url: str, body: bytes | None = None, token: str | None = None) -> bytes:
    """The answer to one request. Raises `OSError` or `HTTPException` unless it succeeds."""
    headers = {"Content-Type": "application/json"}
    if token is not None:
        headers["Authorization"] = f"Bearer {token}"
    request = urllib.request.Request(url, body, headers, method=method)
    with _HTTP.open(request, timeout=10) as answer:
        return bytes(answer.read())


def answers(url: str) -> bool:
    try:
        send("GET", url)
    except (OSError, HTTPException):
        return False
    return True


@dataclass
class Member:
    """One process of a cluster."""

    url: str
    process: subprocess.Popen[bytes]


class Cluster:
    """Replicas take the `regions` in turn. Each process prints to a file in `folder`."""

    def __init__(self, folder: Path, regions: list[str] = REGIONS) -> None:
        self.folder = folder
        self.program = PROGRAM
        """What each process that starts later runs."""
        self.urls: list[str] = []
        """The replicas' URLs."""
        self.members: dict[str, Member] = {}
        """Every process by its name: `store`, `compactor-0`, `replica-2`."""
        self.variables: dict[str, str] = {}
        """Added to the environment of each process that starts later."""
        self.flags: dict[str, list[str]] = {}
        """Further flags for single replicas that start later, by name."""
        self.init_flags: list[str] = []
        """The settings for `init`."""
        self._regions = regions
        self._arguments: dict[str, tuple[str, ...]] = {}
        self._claims: list[socket.socket] = []
        self._store = f"http://{self.free_address()}"

    def start(
        self,
        replicas: int,
        *replica_flags: str,
        scheme: str = "http",
        compactors: int = 1,
        compactor_flags: Sequence[str] = (),
        latency: str | None = None,
    ) -> list[str]:
        """Starts everything, and returns the replicas' URLs once they take writes."""
        store_flags = [f"--latency={latency}"] if latency else []
        self._spawn("store", "local", self._store, *store_flags)
        wait_until(lambda: answers(f"{self._store}/_store/healthz"))
        init = [PROGRAM, "init", BUCKET, *self.init_flags]
        subprocess.run(init, env=self.environment("local.init"), check=True)
        probes = []
        for index in range(compactors):
            name, url = f"compactor-{index}", f"http://{self.free_address()}"
            self._spawn(name, "us-east", url, BUCKET, f"--name={name}", *compactor_flags)
            probes.append(f"{url}/readyz")
        for index in range(replicas):
            name, url = f"replica-{index}", f"{scheme}://{self.free_address()}"
            region = self._regions[index % len(self._regions)]
            flags = [BUCKET, f"--name={name}", f"--region={region}", *replica_flags]
            flags += self.flags.get(name, [])
            if region != "us-east":
                flags.append("--dollars-per-gb=0.02")  # For the cost that the console shows.
            self._spawn(name, region, url, *flags)
            self.urls.append(url)
            probes.append(f"{url}/readyz")
        wait_until(lambda: all(map(answers, probes)))
        return self.urls

    def set_raw(self, table: str, key: str, field: str, value: str) -> None:
        """Sets a register to JSON text, as a client in another language might."""
        names = f'"table":"{table}","key":"{key}","field":"{field}"'
        body = f'{{"ops":[{{"op":"set",{names},"value":{value}}}]}}'
        send("POST", f"{self.urls[0]}/v1/write", body.encode())

    def overwrite(self, key: str, content: bytes) -> None:
        """Replaces one of the database's objects in the store."""
        send("PUT", f"{self._store}/{DATABASE}/{key}", content)

    def kill(self, replica: int) -> None:
        self._replica(replica).kill()
        self._replica(replica).wait()

    def restart(self, replica: int) -> None:
        """Stops a replica cleanly, starts it again, and waits until it is ready."""
        self._replica(replica).terminate()
        assert self._replica(replica).wait() == 0
        self._spawn(*self._arguments[f"replica-{replica}"])
        wait_until(lambda: answers(f"{self.urls[replica]}/readyz"))

    def pause(self, replica: int) -> None:
        self._replica(replica).send_signal(signal.SIGSTOP)

    def resume(self, replica: int) -> None:
        self._replica(replica).send_signal(signal.SIGCONT)

    def cut(self, replica: int) -> None:
        """Cuts a replica off from the bucket, and waits until it has noticed."""
        faults = f"{self._store}/_store/faults/replica-{replica}"
        send("PUT", faults, json.dumps({"cut": "drop"}).encode())
        wait_until(lambda: not answers(f"{self.urls[replica]}/readyz"))

    def heal(self) -> None:
        send("DELETE", f"{self._store}/_store/faults")

    def stop(self) -> None:
        for member in self.members.values():
            member.process.kill()
            member.process.wait()
        for claim in self._claims:
            claim.close()

    def free_address(self) -> str:
        return f"127.0.0.1:{self.free_ports(1)}"

    def free_ports(self, count: int) -> int:
        """The first of `count` ports in a row. As in the lab, each is claimed by its UDP port."""
        while True:
            first = random.randrange(20_000, 32_000)
            try:
                for address in (("127.0.0.1", first + offset) for offset in range(count)):
                    self._claims.append(socket.socket(type=socket.SOCK_DGRAM))
                    self._claims[-1].bind(address)
                    socket.create_server(address).close()
            except OSError:
                continue
            return first

    def _replica(self, index: int) -> subprocess.Popen[bytes]:
        return self.members[f"replica-{index}"].process

    def _spawn(self, name: str, region: str, url: str, *flags: str) -> None:
        self._arguments[name] = (name, region, url, *flags)
        # The store tells its clients and their regions apart by access key.
        role, key, address = name.partition("-")[0], f"{region}.{name}", url.partition("://")[2]
        command = [self.program, role, f"--listen={address}", f"--data={self.folder / key}", *flags]
        with (self.folder / f"{key}.log").open("wb") as log:
            process = subprocess.Popen(command, env=self.environment(key), stdout=log, stderr=log)
        self.members[name] = Member(url, process)

    def environment(self, key: str) -> dict[str, str]:
        return {
            "AWS_ENDPOINT_URL": self._store,
            "AWS_ACCESS_KEY_ID": key,
            "AWS_SECRET_ACCESS_KEY": "unchecked",
            "AWS_REGION": "us-east-1",
            "AWS_ALLOW_HTTP": "true",
            **self.variables,
        }
