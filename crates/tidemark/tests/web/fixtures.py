"""What the web tests share: a cluster with the settings of `tidemark dev`, writes and a browser."""

import contextlib
import json
import os
import re
import shutil
import subprocess
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

from cluster import PROGRAM, Cluster, send

TOKENS = {"read": "only-looking", "admin": "all-hands"}
LIMITED_TOKEN = "only-acme"
INDEX_FLAGS = ["--hold=all", "--index=loads.by_depot=depot,kg"]


class DevMember(NamedTuple):
    url: str
    pid: int


@contextlib.contextmanager
def running_cluster(folder, replicas=3, latency="none", tokens=False, flags=()):
    cluster = Cluster(Path(folder))
    cluster.variables["TIDEMARK_SNAPSHOT_EVERY"] = "1s"
    if tokens:
        token_file = Path(folder, "tokens")
        lines = [f"{role} {token}" for role, token in TOKENS.items()]
        token_file.write_text("\n".join([*lines, f"write {LIMITED_TOKEN} prefix=acme/"]))
        cluster.variables["TIDEMARK_TOKEN_FILE"] = str(token_file)
    try:
        cluster.start(replicas, *flags, compactors=2, compactor_flags=["--expire"], latency=latency)
        yield cluster
    finally:
        cluster.stop()


@contextlib.contextmanager
def running_dev(folder, *flags):
    """Runs `tidemark dev`, and gives the URL and the process id of each member by its name."""
    ports = Cluster(folder)
    command = [PROGRAM, "dev", f"--data={folder}", f"--port={ports.ports.claim(9)}", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dev:
        try:
            text = "".join(takewhile(lambda line: not line.startswith("Book"), dev.stdout))
            found = re.findall(r"(\S+) +\S+ +(http\S+) +pid (\d+)", text)
            yield {name: DevMember(url, int(pid)) for name, url, pid in found}
        finally:
            dev.terminate()
    ports.stop()


def write(replica, *ops):
    send("POST", f"{replica.url}/v1/write", json.dumps({"ops": ops}).encode(), TOKENS["admin"])


def op(kind, key, field=None, table="shipments", **rest):
    return {"op": kind, "table": table, "key": key, **({"field": field} if field else {}), **rest}


def launch_chromium(playwright):
    """The system's own Chromium, which is told to use no proxy."""
    names = [os.environ.get("CHROMIUM", "chromium"), "chromium-browser", "google-chrome"]
    path = next(filter(None, map(shutil.which, names)), None)
    assert path, "install Chromium, or name it in the variable CHROMIUM"
    return playwright.chromium.launch(executable_path=path, args=["--no-proxy-server"])
