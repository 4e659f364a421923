#!/usr/bin/env python3
"""Times `tidemark places promote` on real processes: promotion.py BINARY move|force

Three local stores have S3's latencies. London and Sydney each have a replica that is written to all
the time, and every server is started again when it exits. With `force`, US-East's store is killed
first. The command runs in London. It uses the ports from 7600 on.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from typing import Any

REGIONS = ["us-east", "london", "sydney"]
PLACES = [f"{region}=s3://{region}/db" for region in REGIONS]
STORE_PORT, REPLICA_PORT, COMPACTOR_PORT = 7600, 7610, 7620
WRITERS_PER_REPLICA = 8
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Fleet:
    def __init__(self, binary: str, data: str) -> None:
        self.binary, self.data, self.bucket = binary, data, PLACES[0]
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.is_stopping = False
        self.saved: list[tuple[str, float, float]] = []

    def variables(self, region: str) -> dict[str, str]:
        variables = {
            "PATH": os.environ["PATH"],
            "AWS_ACCESS_KEY_ID": f"{region}.test",
            "AWS_SECRET_ACCESS_KEY": "unchecked",
            "AWS_ALLOW_HTTP": "true",
            "TIDEMARK_BUCKET": self.bucket,
        }
        for at, place in enumerate(REGIONS):
            name = f"TIDEMARK_PLACE_{place.upper().replace('-', '_')}_AWS_ENDPOINT_URL"
            variables[name] = f"http://127.0.0.1:{STORE_PORT + at}"
        return variables

    def run(self, region: str, *words: str) -> None:
        subprocess.run([self.binary, *words], env=self.variables(region), check=True)

    def start(self, kind: str, region: str, port: int, *flags: str) -> None:
        name = f"{kind}-{region}"
        words = [kind, f"--listen=127.0.0.1:{port}", f"--data={self.data}/{name}", *flags]

        def supervise() -> None:
            while not self.is_stopping:
                with open(f"{self.data}/{name}.log", "ab") as log:
                    command, variables = [self.binary, *words], self.variables(region)
                    self.running[name] = subprocess.Popen(command, env=variables, stderr=log)
                self.running[name].wait()
                if kind == "store":
                    return
                time.sleep(0.1)

        threading.Thread(target=supervise, daemon=True).start()

    def write(self, port: int, writer: int) -> None:
        while not self.is_stopping:
            key, sent = f"{port}-{writer}-{time.monotonic_ns()}", time.monotonic()
            op = {"op": "incr", "table": "t", "key": key, "field": "n", "by": 1}
            try:
                call(port, "/v1/write", {"ops": [op]})
                self.saved.append((key, sent, time.monotonic()))
            except OSError:
                time.sleep(0.1)


def call(port: int, path: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    with HTTP.open(f"http://127.0.0.1:{port}{path}", data, timeout=10) as answer:
        return json.load(answer)


def measure(fleet: Fleet, is_forced: bool) -> None:
    for at, region in enumerate(REGIONS):
        fleet.start("store", region, STORE_PORT + at, f"--store-region={region}", "--latency=cloud")
    time.sleep(1)
    fleet.run("us-east", "init")
    fleet.run("us-east", "places", "set", *PLACES)
    fleet.start("compactor", "us-east", COMPACTOR_PORT, "--region=us-east")
    time.sleep(2)
    fleet.start("compactor", "london", COMPACTOR_PORT + 1, "--region=london")
    for at, region in enumerate(REGIONS[1:]):
        fleet.start("replica", region, REPLICA_PORT + at, f"--region={region}", f"--name={region}")
        for writer in range(WRITERS_PER_REPLICA):
            arguments = (REPLICA_PORT + at, writer)
            threading.Thread(target=fleet.write, args=arguments, daemon=True).start()
    time.sleep(27)

    began = time.monotonic()
    if is_forced:
        fleet.running["store-us-east"].kill()
    fleet.run("london", "places", "promote", PLACES[1], *["--accept-loss"] * is_forced)
    ended = time.monotonic()
    if is_forced:
        fleet.bucket = PLACES[1]
        for name, process in fleet.running.items():
            if not name.startswith("store"):
                process.kill()
    time.sleep(15)

    saved = list(fleet.saved)
    shown: set[str] = set()
    for at in range(0, len(saved), 500):
        rows = [{"table": "t", "key": key} for key, _, _ in saved[at : at + 500]]
        answer = call(REPLICA_PORT, "/v1/read?pull=strong", {"rows": rows})
        shown.update(asked["key"] for asked, row in zip(rows, answer["rows"], strict=True) if row)
    lost = [answered for key, _, answered in saved if key not in shown]
    print(f"The command took {ended - began:.1f} s. {len(lost)} of {len(saved)} writes are lost.")
    if lost:
        print(f"The oldest of those was saved {began - min(lost):.2f} s before the command.")
    for at, region in enumerate(REGIONS[1:]):
        prefix = str(REPLICA_PORT + at)
        first = min(done for key, sent, done in saved if sent > ended and key.startswith(prefix))
        print(f"{region} saved again {first - began:.1f} s after the command began.")


def main() -> None:
    with tempfile.TemporaryDirectory() as data:
        fleet = Fleet(sys.argv[1], data)
        try:
            measure(fleet, sys.argv[2] == "force")
        finally:
            fleet.is_stopping = True
            for process in fleet.running.values():
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
