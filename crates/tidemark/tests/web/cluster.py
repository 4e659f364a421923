"""`tidemark dev`, started and stopped from Python."""

import contextlib
import json
import os
import random
import re
import shutil
import socket
import subprocess
import urllib.request
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).parents[4]
BINARY = os.environ.get("TIDEMARK_BINARY", ROOT / "target/debug/tidemark")
TOKENS = {"read": "only-looking", "admin": "all-hands"}


@dataclass
class Member:
    url: str
    pid: int

    def write(self, *ops):
        request = urllib.request.Request(
            f"{self.url}/v1/write",
            json.dumps({"ops": ops}).encode(),
            {"Authorization": f"Bearer {TOKENS['admin']}"},
        )
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()


def op(kind, key, field=None, table="shipments", **rest):
    return {"op": kind, "table": table, "key": key, **({"field": field} if field else {}), **rest}


def free_ports(count):
    """The first of `count` free ports in a row, below those the system hands out by itself."""
    while True:
        first = random.randrange(10_000, 20_000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(first, first + count):
                held.enter_context(socket.create_server(("127.0.0.1", port)))
            return first


@contextlib.contextmanager
def dev(folder, replicas=3, latency="none", tokens=False):
    """Runs a cluster, and yields its members by name."""
    env = {**os.environ, "TIDEMARK_SNAPSHOT_EVERY": "1s"}
    if tokens:
        token_file = Path(folder, "tokens")
        token_file.write_text("".join(f"{role} {token}\n" for role, token in TOKENS.items()))
        env["TIDEMARK_TOKEN_FILE"] = str(token_file)
    flags = {"data": folder, "port": free_ports(replicas), "replicas": replicas, "latency": latency}
    command = [BINARY, "dev", *(f"--{flag}={value}" for flag, value in flags.items())]
    with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as process:
        try:
            members = {}
            for line in process.stdout:
                if found := re.match(r"\s+(\S+)\s+\S+\s+(http://\S+)\s+pid (\d+)", line):
                    members[found[1]] = Member(found[2], int(found[3]))
                if "store" in members:
                    break
            assert members, "`tidemark dev` did not start"
            yield members
        finally:
            process.terminate()


def launch_chromium(playwright):
    """The system's own Chromium, which is kept from calling home."""
    names = [os.environ.get("CHROMIUM", "chromium"), "chromium-browser", "google-chrome"]
    path = next(filter(None, map(shutil.which, names)), None)
    assert path, "install Chromium, or name it in the variable CHROMIUM"
    return playwright.chromium.launch(executable_path=path, args=["--no-proxy-server"])
