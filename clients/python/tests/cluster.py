"""A store, a compactor and replicas, as real processes that a test can break."""

import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import httpx

from tidemark import RowId

ROOT = Path(__file__).parents[3]
PROGRAM = os.environ.get("TIDEMARK_BINARY", str(ROOT / "target/debug/tidemark"))
REGIONS = ["us-east", "london", "sydney"]
BUCKET = "--bucket=s3://test/db"


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "waited for a minute in vain"
        time.sleep(0.05)


def answers(url: str) -> bool:
    try:
        return httpx.get(url, trust_env=False, verify=False).is_success
    except httpx.TransportError:
        return False


class Cluster:
    """Replica i is in region i. Each process prints to a file in `folder`."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.urls: list[str] = []
        self._replicas: list[subprocess.Popen[bytes]] = []
        self._processes: list[subprocess.Popen[bytes]] = []
        self._claims: list[socket.socket] = []
        self._store = f"http://{self.free_address()}"

    def start(self, replicas: int, *replica_flags: str, scheme: str = "http") -> list[str]:
        """Starts everything, and returns the replicas' URLs once they take writes."""
        self._spawn("local.store", "store", self._store.removeprefix("http://"))
        wait_until(lambda: answers(f"{self._store}/_store/healthz"))
        subprocess.run([PROGRAM, "init", BUCKET], env=self._environment("local.init"), check=True)
        self._spawn("us-east.compactor", "compactor", self.free_address(), BUCKET)
        for index, region in enumerate(REGIONS[:replicas]):
            name, address = f"replica-{index}", self.free_address()
            flags = [BUCKET, f"--name={name}", f"--region={region}", *replica_flags]
            self._replicas.append(self._spawn(f"{region}.{name}", "replica", address, *flags))
            self.urls.append(f"{scheme}://{address}")
        wait_until(lambda: all(answers(f"{url}/readyz") for url in self.urls))
        return self.urls

    def set_raw(self, row: RowId, field: str, value: str) -> None:
        """Sets a register to JSON text, as a client in another language might."""
        names = f'"table":"{row.table}","key":"{row.key}","field":"{field}"'
        body = f'{{"ops":[{{"op":"set",{names},"value":{value}}}]}}'
        headers = {"Content-Type": "application/json"}
        url = f"{self.urls[0]}/v1/write"
        httpx.post(url, content=body, headers=headers, trust_env=False).raise_for_status()

    def kill(self, replica: int) -> None:
        self._replicas[replica].kill()
        self._replicas[replica].wait()

    def freeze(self, replica: int) -> None:
        self._replicas[replica].send_signal(signal.SIGSTOP)

    def cut(self, replica: int) -> None:
        """Cuts a replica off from the bucket, and waits until it has noticed."""
        faults = f"{self._store}/_store/faults/replica-{replica}"
        httpx.put(faults, json={"cut": "drop"}, trust_env=False).raise_for_status()
        wait_until(lambda: not answers(f"{self.urls[replica]}/readyz"))

    def heal(self) -> None:
        httpx.delete(f"{self._store}/_store/faults", trust_env=False).raise_for_status()

    def stop(self) -> None:
        for process in self._processes:
            process.kill()
            process.wait()
        for claim in self._claims:
            claim.close()

    def free_address(self) -> str:
        """As in the lab's harness, holding the UDP port claims the TCP port of that number."""
        while True:
            address = ("127.0.0.1", random.randrange(20_000, 32_000))
            claim = socket.socket(type=socket.SOCK_DGRAM)
            self._claims.append(claim)
            try:
                claim.bind(address)
                socket.create_server(address).close()
            except OSError:
                continue
            return f"{address[0]}:{address[1]}"

    def _spawn(self, key: str, role: str, address: str, *flags: str) -> subprocess.Popen[bytes]:
        command = [PROGRAM, role, f"--listen={address}", f"--data={self.folder / key}", *flags]
        with (self.folder / f"{key}.log").open("wb") as log:
            process = subprocess.Popen(command, env=self._environment(key), stdout=log, stderr=log)
        self._processes.append(process)
        return process

    def _environment(self, key: str) -> dict[str, str]:
        return {
            "AWS_ENDPOINT_URL": self._store,
            "AWS_ACCESS_KEY_ID": key,
            "AWS_SECRET_ACCESS_KEY": "unchecked",
            "AWS_REGION": "us-east-1",
            "AWS_ALLOW_HTTP": "true",
        }
