"""Shared by the scripts beside it: faults of the store and of clocks, and a fleet's restart."""

import email.utils
import os
import time

from launcher import clock_variables
from losing import create, is_cuts, is_in_log, is_in_tides, is_tide_copy, kill_all, rows_at, slot
from proxy import Proxy
from rig import call, premise, until

CONTROL = bool(os.environ.get("CONTROL"))


def start_gatherer(rig, *flags, **options):
    compactor = rig.compactor("c", "us-east", *flags, **options)
    premise(until(compactor.gathers, 60), "the compactor gathers")
    return compactor


def save(node, row):
    premise(until(lambda: create(node, row, seconds=10) == "saved", 40), f"{row} is saved")


def strong_rows(node):
    """The keys that a strong read finds, or None if none is answered for a long time."""
    answer = until(lambda: (rows := rows_at(node)) is not None and [set(rows)], 25)
    return answer[0] if answer else None


def settle(node):
    save(node, "before")
    premise("before" in (strong_rows(node) or ()), "a first write is gathered")


def stop_gathering(rig):
    """Nobody can read the logs, until `rig.fault("all")`. Tides go on, and writes are saved."""
    rig.fault("all", cut="reset", only="reads", folder="logs")
    time.sleep(0.5)


def segments(rig):
    return {key for key in rig.listing() if is_in_log(key)}


def tides_and_copies(rig, first, last=float("inf")):
    keys = [key for key in rig.listing() if is_in_tides(key) or is_tide_copy(key)]
    return [key for key in keys if first <= slot(key) <= last]


def cuts(rig):
    """Without these, a lost tide can be made again only if a later one repeats its cut."""
    return [key for key in rig.listing() if is_cuts(key)]


def restart_fleet(rig):
    """Replaces every process by a new compactor and a new replica, and returns those."""
    kill_all(rig)
    return rig.compactor("new-c"), rig.replica("new")


def store_call(rig, method, action):
    premise(call(rig.store_port, method, f"/_store/{action}", timeout=30)[0] in (200, 204), action)


def gateway_with_clock(rig, offset):
    """A way to the store whose `Date` is wrong by `offset` seconds."""

    def rule(_, forward):
        answer = forward()
        answer.headers["date"] = email.utils.formatdate(time.time() + offset, usegmt=True)
        return answer

    return Proxy(rig, rule)


class Clock:
    """The wall clock of the store, and of each process that is given `env`."""

    def __init__(self, rig, offset):
        self.file = rig.folder / "clock"
        self.set(offset)
        self.env = clock_variables(
            FAKETIME_TIMESTAMP_FILE=str(self.file), FAKETIME_CACHE_DURATION="1"
        )
        rig.store.environment |= self.env
        rig.store.restart().await_ready(60)

    def set(self, offset):
        self.file.with_suffix(".new").write_text(f"{offset:+}")
        self.file.with_suffix(".new").rename(self.file)


class ProcessClock(Clock):
    """Leaves the store alone, and jumps at once. `with_timer` moves the monotonic clock too."""

    def __init__(self, rig, with_timer=False):
        self.file = rig.folder / "process-clock"
        self.set(0)
        self.env = clock_variables(
            FAKETIME_TIMESTAMP_FILE=str(self.file),
            FAKETIME_NO_CACHE="1",
            FAKETIME_DONT_FAKE_MONOTONIC="0" if with_timer else "1",
        )
