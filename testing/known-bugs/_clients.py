"""Shared by the scripts in `clients`: the Python library, behind a proxy to one replica."""

from _faults import settle, start_gatherer
from proxy import Proxy
from rig import Rig, verdict

from tidemark import Client, KeyExpired, RowId

WRITE = [RowId("t", "k").incr("n")]


def client_behind_proxy(rule, *settings):
    rig = Rig("none", limit=240)
    rig.init(*settings)
    start_gatherer(rig)
    replica = rig.replica("a").ready(60)
    settle(replica)
    via = Proxy(rig, rule)
    via.store_port = replica.port
    return Client(f"http://127.0.0.1:{via.server_port}", retry_for=40)


def judge_write(db):
    try:
        db.write(WRITE)
    except KeyExpired as error:
        verdict(True, f"the write failed: {error!r}")
    verdict(False, "the write is saved")
