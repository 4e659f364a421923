"""The nemesis: injects faults while the clients work. A fault is recorded when it ends."""

import shutil
import signal
import subprocess
import time

FLAKY = {"lose_answer": 0.1, "land_late": 0.1, "late_ms": 3000, "unavailable": 0.1, "conflict": 0.1}
STORE_FAULTS = {
    "cut": {"cut": "drop"},
    "reset": {"cut": "reset"},
    "cut-reads": {"cut": "drop", "only": "reads"},
    "cut-writes": {"cut": "drop", "only": "writes"},
    "flaky": FLAKY,
}
KINDS = ["cut", "wipe", "pause", "old-disk", "flaky", "reset", "kill", "cut-reads", "stop"]
KINDS += ["blink", "cut-writes"]


def run_faults(fault_round, node, kinds, random):
    """Injects one fault after another into one node, until the load stops."""
    for kind in kinds:
        if fault_round.stop_load.wait(random.uniform(2, 7)):
            return
        inject(fault_round, node, kind, random)
        # The replica has 10 s to save again, which can be judged only if no fault comes meanwhile.
        if node.hold and kind in ("cut", "reset"):
            fault_round.stop_load.wait(8)


def inject(fault_round, node, kind, random):
    if node.process.poll() is not None:
        return  # The node has crashed, which the fault round reports at its end.
    entry = {"kind": "fault", "fault": kind, "node": node.name, "start": time.monotonic()}
    if kind in STORE_FAULTS:
        fault_round.cluster.set_fault(node.name, STORE_FAULTS[kind])
        entry["start"] = time.monotonic()
        fault_round.stop_load.wait(random.uniform(8, 11))
        entry["end"] = time.monotonic()
        fault_round.cluster.clear_fault(node.name)
    elif kind in ("pause", "blink"):
        node.process.send_signal(signal.SIGSTOP)
        fault_round.stop_load.wait(
            random.uniform(6, 14) if kind == "pause" else random.uniform(0.5, 2.5)
        )
        node.process.send_signal(signal.SIGCONT)
    elif kind == "old-disk":
        restart_on_old_disk(fault_round, node)
    else:
        if kind == "stop":
            entry["exit"] = stop(node)
        node.kill()
        if kind == "wipe":
            shutil.rmtree(node.data, ignore_errors=True)
        fault_round.stop_load.wait(random.uniform(0.5, 3))
        node.start()
    fault_round.record.append({"end": time.monotonic()} | entry)


def stop(node):
    node.process.terminate()
    try:
        return node.process.wait(30)
    except subprocess.TimeoutExpired:
        return "none in 30 s"


def restart_on_old_disk(fault_round, node):
    old = node.data.with_suffix(".old")
    node.kill()
    node.data.mkdir(exist_ok=True)
    shutil.copytree(node.data, old)
    node.start()
    fault_round.stop_load.wait(9)
    node.kill()
    shutil.rmtree(node.data)
    old.rename(node.data)
    node.start()
