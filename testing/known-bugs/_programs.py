"""Shared by the scripts beside it: a small fleet, the shipped HAProxy file, and a live query in a
thread."""

import atexit
import os
import shutil
import subprocess
import threading
from pathlib import Path

from _faults import start_gatherer
from rig import Rig, call, premise, until

from tidemark import TidemarkError

CONTROL = bool(os.environ.get("CONTROL"))


def database(latency="none", *settings, limit=170):
    rig = Rig(latency, limit=limit)
    rig.init(*settings)
    rig.gatherer = start_gatherer(rig)
    return rig


def indexed(*indexes):
    return ("--hold=all", *(f"--index={it}" for it in indexes))


def await_indexes(node):
    def is_ready():
        status, answer = node.api("GET", "/v1/status")
        return status == 200 and all(it["state"] == "ready" for it in answer["indexes"])

    premise(until(is_ready, 60), f"{node.name} has built its index")
    return node


def balancer(rig, replicas):
    """deploy/haproxy/haproxy.cfg with nothing changed but its addresses. Gives the URL."""
    program = premise(
        shutil.which("haproxy", path=os.environ["PATH"] + ":/usr/sbin"), "HAProxy is installed"
    )
    port, config = rig.ports.claim(), Path("deploy/haproxy/haproxy.cfg").read_text()
    for number, node in enumerate(replicas):
        config = config.replace(f"replica-{number}.example.com:7400", f"127.0.0.1:{node.port}")
    config = config.replace("bind :7400", f"bind 127.0.0.1:{port}")
    premise("example.com" not in config, "every address of the file is replaced")
    file = rig.folder / f"haproxy-{port}.cfg"
    file.write_text(config)
    with file.with_suffix(".log").open("w") as log:
        process = subprocess.Popen([program, "-n", "500", "-f", file], stderr=log)
    atexit.register(process.kill)
    premise(until(lambda: call(port, "GET", "/readyz")[0] == 200, 20), "the balancer answers")
    return f"http://127.0.0.1:{port}"


class Follower(threading.Thread):
    """Takes a live query's events, and goes on after a transient failure, as the manual says."""

    def __init__(self, live):
        super().__init__(daemon=True)
        self.live, self.events, self.errors = live, [], []
        self.start()

    def run(self):
        while True:
            try:
                self.events.append(next(self.live))
            except TidemarkError as error:
                self.errors.append(error)
                if not error.is_transient:
                    return
