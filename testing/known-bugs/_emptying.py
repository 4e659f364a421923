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
