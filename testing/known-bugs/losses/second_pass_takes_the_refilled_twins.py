"""A place that is emptied twice should cost no saved write (Q8, B2, D6).

London is emptied and refilled, which gives it a segment's twin alone. A second deletion in order of
key takes that twin before the marks, and is slow there. US-East is down.

CONTROL=1 leaves out the second deletion."""

import os

from _emptying import is_refilled, london_has, lose_after_a_refill
from rig import premise, until


def begin_second_pass(q, _twin):
    premise(until(lambda: is_refilled(q), 30), "London has its marks")
    last = max(london_has(q, "twin-log"))
    for key in q.objects("london"):
        if key <= last and not os.environ.get("CONTROL"):
            q.object("london", "DELETE", key)


lose_after_a_refill(begin_second_pass)
