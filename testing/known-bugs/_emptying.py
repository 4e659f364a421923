"""London's place in a quorum loses objects, and US-East is down for a time."""

import time
from collections.abc import Callable

from _quorum import Quorum, say
from rig import Node, op, premise, until, verdict

Choice = Callable[[str, str], bool]
"""Whether to delete a key, given that of the place's last continuity mark."""


def lose_around_an_outage(before: Choice, during: Choice) -> None:
    """Saves a write between the steps, and judges whether strong reads ever miss it."""
    q = Quorum("--retire-after=20s")
    compactor = q.start("compactor", "c", "us-east")
    premise(until(compactor.gathers, 60), "the compactor gathers")
    writer, reader = q.start("replica", "w", "us-east"), q.start("replica", "r", "sydney")
    writer.ready(60)
    reader.ready(60)
    premise(until(lambda: writer.write(op("incr", "before", "n", by=1))[0] == 200, 20), "a write")
    time.sleep(8)
    mark = max(premise([key for key in q.objects("london") if "continuity" in key], "marks"))

    def remove(is_chosen: Choice) -> None:
        keys = [key for key in q.objects("london") if is_chosen(key, mark)]
        for key in keys:
            q.object("london", "DELETE", key)
        say("deleted", len(keys), "in", sorted({key.split("/")[0] for key in keys}))

    remove(before)
    premise(until(lambda: mark in q.objects("london", "copies"), 30), "London has its marks")
    time.sleep(1)

    # US-East goes down: its compactor a moment before the rest.
    compactor.kill()
    status, answer = writer.write(op("incr", "k", "n", by=1))
    premise(status == 200, f"the write is saved: {answer}")
    writer.kill()
    q.stores["us-east"].kill()
    remove(during)
    judge_outage(q, reader, compactor, writer)


def judge_outage(q: Quorum, reader: Node, *killed: Node) -> None:
    """Judges whether strong reads show one increment of `k`, until and after US-East returns."""

    def strong() -> list[int]:
        got = reader.count("k", query="pull=strong")
        return [got] if isinstance(got, int) else []

    meanwhile = until(strong, 25)
    time.sleep(28)  # Longer than `retire-after`.
    q.stores["us-east"].start().ready(60)
    for process in killed:
        process.start()
    time.sleep(10)
    last = premise(until(strong, 40), "a strong read is answered in the end")
    verdict(
        meanwhile == [0] or last != [1],
        f"saved 1; strong reads gave {meanwhile} and, at last, {last}",
    )


def london_has(q: Quorum, part: str) -> list[str]:
    return [key for key in q.objects("london", "copies") if part in key]


def lose_after_a_refill(lose: Callable[[Quorum, str], None]) -> None:
    """Empties London while a saved write is ungathered, and calls `lose` with the name of its
    twin once the refill has stored that."""
    q = Quorum("--retire-after=20s")
    for place in ("us-east", "sydney"):
        q.fault_at(place, "c", denied=1, only="writes", folder="tides")
    gatherer = q.start("replica", "g", "us-east")
    premise(until(gatherer.gathers, 60), "a replica gathers")
    compactor = q.start("compactor", "c", "sydney")
    writer, reader = q.start("replica", "w", "us-east"), q.start("replica", "r", "sydney")
    writer.ready(60)
    reader.ready(60)
    premise(until(lambda: writer.write(op("incr", "before", "n", by=1))[0] == 200, 20), "a write")
    time.sleep(20)

    for place in q.stores:
        for name in "gwr":
            q.fault_at(place, name, cut="reset", only="reads", folder="logs")
    time.sleep(0.5)
    status, answer = writer.write(op("incr", "k", "n", by=1))
    premise(status == 200, f"the write is saved: {answer}")
    writer.kill()
    twin = "twin-log-{log}-{seq:012}".format(**answer["saved"])

    q.store_call("london", "DELETE", "objects")
    premise(until(lambda: london_has(q, twin), 30, 0.02), "the refill copies the segment")
    lose(q, twin)
    compactor.kill()
    gatherer.kill()
    q.stores["us-east"].kill()
    for place in ("london", "sydney"):
        q.fault_at(place, "r")
    judge_outage(q, reader, gatherer)


def is_refilled(q: Quorum) -> bool:
    return len(london_has(q, "continuity")) == 2
