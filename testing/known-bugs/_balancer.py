"""Shared by the scripts beside it: the shipped HAProxy file in front of three replicas."""

import atexit
import http.client
import json
import shutil
import subprocess

from launcher import ROOT
from rig import call, premise, until

# The balancer tells clients apart by their addresses.
SOURCES = [f"127.0.0.{n}" for n in range(2, 18)]


def start_balancer(rig, replicas):
    """Returns its port."""
    premise(shutil.which("haproxy"), "HAProxy is installed; run scripts/install-debian")
    port = rig.ports.claim()
    config = (ROOT / "deploy/haproxy/haproxy.cfg").read_text()
    for n, replica in enumerate(replicas):
        config = config.replace(f"replica-{n}.example.com:7400", f"127.0.0.1:{replica.port}")
    config = config.replace("bind :7400", f"bind 127.0.0.1:{port}")
    premise(":7400" not in config, "the file names only these replicas")
    (rig.folder / "haproxy.cfg").write_text(config)
    command = ["haproxy", "-n", "500", "-f", rig.folder / "haproxy.cfg"]
    atexit.register(subprocess.Popen(command, stderr=subprocess.DEVNULL).kill)
    premise(until(lambda: call(port, "GET", "/readyz")[0] == 200, 20), "the balancer starts")
    return port


def post(port, path, body, source=SOURCES[0]):
    """The answer, and its body."""
    connection = http.client.HTTPConnection("127.0.0.1", port, 30, (source, 0))
    connection.request("POST", path, json.dumps(body))
    answer = connection.getresponse()
    text = answer.read()
    connection.close()
    return answer, text


def begin_outage(rig, replicas):
    rig.fault("all", cut="drop")
    for replica in replicas:
        is_cut = until(lambda it=replica: call(it.port, "GET", "/readyz")[0] == 503, 20)
        premise(is_cut, "the replicas notice the outage")
