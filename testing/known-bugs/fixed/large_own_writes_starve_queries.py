"""Queries failed for as long as their replica's own writes kept changing much of the index (I1).

Each write moves 1,000 entries of 60 kB. Pages and counts must show the session's last write, also
once the replica gets no more tides.
"""

import threading

from _faults import start_gatherer
from rig import Rig, op, premise, until, verdict

KEYS = [f"{n:03}" for n in range(1000)]
rig = Rig(limit=400)
rig.init()
start_gatherer(rig)
replica = rig.replica("a", "us-east", "--hold=all", "--index=t.i=status,text").ready(60)


def save(ops):
    premise(until(lambda: replica.write(*ops)[0] == 200, 60), "a write is saved")


def move(keys, status):
    return [op("set", key, "status", value=status) for key in keys]


def ask(pull="none", **query):
    path = f"/v1/query?pull={pull}&timeout_ms=30000"
    return replica.api("POST", path, {"table": "t", "index": "i"} | query, timeout=35)[1]


def count(**query):
    answer = ask(count=True, **query)
    return answer.get("count", answer.get("code"))


def two_pages(**query):
    first = ask(limit=3, **query)
    second = ask(limit=3, after=first.get("next"), **query)
    return first.get("code") or [row["key"] for row in first["rows"] + second.get("rows", [])]


def all_pages(**query):
    page = ask(limit=1000, **query)
    rows = page.get("rows", [])
    while page.get("next"):
        page = ask(limit=1000, after=page["next"], **query)
        rows += page.get("rows", [])
    return [row["key"] for row in rows]


def keep_moving():
    status = 0
    while not stop.is_set():
        replica.write(*move(KEYS, status := status + 1))


for start in range(0, len(KEYS), 50):
    save([op("set", key, "text", value=key + "x" * 60_000) for key in KEYS[start : start + 50]])
save(move(KEYS, "open"))
premise(until(lambda: count(pull="strong") == len(KEYS), 60), "the index has every row")

stop = threading.Event()
writer = threading.Thread(target=keep_moving, daemon=True)
writer.start()
save(move(KEYS, 0))
# The rows may move between two pages.
answers = [count(), two_pages()[:3]]
stop.set()
writer.join()

save(move(KEYS, "open"))
premise(until(lambda: count(pull="strong", equals=["open"]) == len(KEYS), 120), "it catches up")
rig.fault("a", cut="drop", only="reads")
save(move(KEYS[::2], "done"))
rig.fault("a", cut="drop")
answers += [count(equals=["open"]), count(equals=["done"], prefix="1")]
answers += [two_pages(equals=["open"]), two_pages(), two_pages(prefix="99")]
answers.append(all_pages(equals=["done"]) == KEYS[::2])
expected = [1000, KEYS[:3], 500, 50, KEYS[1:12:2], KEYS[:12:2], [*KEYS[990::2], "991"], True]
verdict(answers != expected, f"the answers are {answers}")
