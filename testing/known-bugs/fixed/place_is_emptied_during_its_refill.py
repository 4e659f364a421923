"""A place that is emptied again while it is being refilled costs no saved write (Q8, B2, D6).

London is emptied near the end of up to four refills. US-East then goes down."""

from _emptying import is_refilled, london_has, lose_after_a_refill
from _quorum import say
from rig import premise, until


def empty_during_refills(q, twin):
    def is_nearly_refilled():
        keys = " ".join(london_has(q, ""))
        return ("vote" in keys and twin in keys) or keys.count("continuity") == 2

    for _ in range(4):
        premise(until(is_nearly_refilled, 30, 0.02), "a refill begins")
        if is_refilled(q):
            return
        q.store_call("london", "DELETE", "objects")
        say("emptied again")
    premise(until(lambda: is_refilled(q), 30), "London has its marks")


lose_after_a_refill(empty_during_refills)
