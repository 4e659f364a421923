"""London loses every object but its continuity marks, while US-East is down. A saved write is lost
for good (Q8, B2, D6).

Cause: only the marks show that a place has gone back (rule Q27), so London's "absent" counts.

CONTROL=1 deletes the marks too."""

import os

from _emptying import lose_around_an_outage

lose_around_an_outage(
    before=lambda _key, _mark: False,
    during=lambda key, _mark: "continuity" not in key or bool(os.environ.get("CONTROL")),
)
