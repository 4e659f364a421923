"""What is done to the processes while the clients work. A fault is recorded when it ends."""

import shutil
import signal
import subprocess
import time

FLAKY = {"lose_answer": 0.1, "land_late": 0.1, "late_ms": 3000, "unavailable": 0.1, "conflict": 0.1}
AT_THE_STORE = {
    "cut": {"cut": "drop"},
    "reset": {"cut": "reset"},
    "cut-reads": {"cut": "drop", "only": "reads"},
    "cut-writes": {"cut": "drop", "only": "writes"},
    "flaky": FLAKY,
}
KINDS = ["cut", "wipe", "pause", "old-disk", "flaky", "reset", "kill", "cut-reads", "stop"]
KINDS += ["blink", "cut-writes"]


def torment(storm, node, kinds, random):
    """Gives one node one fault after another, until the storm calms."""
    for kind in kinds:
        if storm.calm.wait(random.uniform(2, 7)):
            return
        inflict(storm, node, kind, random)
        # It has 10 s to save again, and that can be judged only if it is left alone for so long.
        if node.hold and kind in ("cut", "reset"):
            storm.calm.wait(8)


def inflict(storm, node, kind, random):
    if node.process.poll() is not None:
        return  # It died by itself, which the storm reports at its end.
    entry = {"kind": "fault", "fault": kind, "node": node.name, "start": time.monotonic()}
    if kind in AT_THE_STORE:
        storm.cluster.set_fault(node.name, AT_THE_STORE[kind])
        entry["start"] = time.monotonic()
        storm.calm.wait(random.uniform(8, 11))
        entry["end"] = time.monotonic()
        storm.cluster.clear_fault(node.name)
    elif kind in ("pause", "blink"):
        node.process.send_signal(signal.SIGSTOP)
        storm.calm.wait(random.uniform(6, 14) if kind == "pause" else random.uniform(0.5, 2.5))
        node.process.send_signal(signal.SIGCONT)
    elif kind == "old-disk":
        restart_on_old_disk(storm, node)
    else:
        if kind == "stop":
            entry["exit"] = stop(node)
        node.kill()
        if kind == "wipe":
            shutil.rmtree(node.data, ignore_errors=True)
        storm.calm.wait(random.uniform(0.5, 3))
        node.start()
    storm.record.append({"end": time.monotonic()} | entry)


def stop(node):
    node.process.terminate()
    try:
        return node.process.wait(30)
    except subprocess.TimeoutExpired:
        return "none in 30 s"


def restart_on_old_disk(storm, node):
    old = node.data.with_suffix(".old")
    node.kill()
    node.data.mkdir(exist_ok=True)
    shutil.copytree(node.data, old)
    node.start()
    storm.calm.wait(9)
    node.kill()
    shutil.rmtree(node.data)
    old.rename(node.data)
    node.start()
