"""A sale whose log is sealed does not get `contended` for other sales of its counter (X7, X18).
Any change of the row was taken for a conflict. CONTROL=1 cuts no replica off."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Rig, op, premise, verdict

SALE = {
    "if": [{"table": "t", "key": "flight", "counter": "free", "at_least": 1}],
    "ops": [op("incr", "flight", "free", by=-1)],
}
rig = Rig(limit=150)
rig.init()
rig.compactor("c")
sound, cut = rig.replica("sound", "us-east"), rig.replica("cut", "london")
sound.ready(60), cut.ready(60)
premise(
    sound.write(op("incr", "flight", "free", by=10**6), op("set", "other", "a", value=1))[0] == 200,
    "the rows are saved",
)
status, read = cut.get("flight", "pull=strong")
premise(status == 200, "a strong read answers")
is_over = threading.Event()


def sell(replica, timeout_ms=5000):
    return replica.api("POST", f"/v1/write?timeout_ms={timeout_ms}", SALE, 30)[1].get(
        "code", "saved"
    )


def keep_selling():
    while not is_over.is_set():
        sell(sound)


if not os.environ.get("CONTROL"):
    rig.fault("cut", cut="drop", only="writes")
threading.Thread(target=keep_selling, daemon=True).start()
with ThreadPoolExecutor(40) as pool:
    answers = [pool.submit(sell, cut, ms) for ms in range(3000, 12000, 300)]
    time.sleep(0.3)
    delete = {
        "if": [{"table": "t", "key": "other", "unchanged_since": read["version"]["tide"]}],
        "ops": [op("delete", "other")],
    }
    premise(
        sound.api("POST", "/v1/write?timeout_ms=20000", delete, 25)[0] == 200,
        "the checked delete is saved",
    )
codes = [it.result() for it in answers]
is_over.set()
print(codes)
verdict(
    "contended" in codes,
    f"{codes.count('contended')} of {len(codes)} sales got `contended`, with no conflicting write",
)
