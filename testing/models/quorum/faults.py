"""The kinds of fault. In each, a request may also land late, twice or unheard.

silent       Each step may go without any one place, and without another the next time.
forgets P    P loses objects, or is rolled back or emptied, at any time. It alone may be silent.
damages P    `silent`, and P damages objects, which their checksums show.
two P        One bucket with two places, of which P forgets. Neither is silent.
outage P     Place 2 is down for everyone all the time, and P forgets.
scattered    Each key may be lost in one place, and other keys in others. None is silent.
healed P     `silent` until the log has ended and is healed, and then `forgets P`.
pair P       `silent` and `forgets P` at once, and nothing shows the loss. This is NOT survived.
loses        `silent`, and any one object or twin is lost. Only `twins` has this fault.

`leases`, `ballots`, `marks` and `outages` have faults of their own.
"""

from collections.abc import Collection


class Faults:
    def __init__(self, name: str) -> None:
        self.name = name
        self.kind, _, bad = name.partition(" ")
        self.bad = int(bad) if bad.isdigit() else None
        self.places = range(2 if self.kind == "two" else 3)

    def may_be_silent(self, place: int, is_healed: bool = False) -> bool:
        if self.kind == "outage":
            return place == 2
        if self.kind in ("two", "scattered"):
            return False
        return place == self.bad or (self.kind != "forgets" and not is_healed)

    def forgets(self, place: int, is_healed: bool = False) -> bool:
        is_time = is_healed or self.kind != "healed"
        return place == self.bad and self.kind != "damages" and is_time

    def damages(self, place: int) -> bool:
        return place == self.bad and self.kind == "damages"

    def are_all(self, heard: Collection[int], switch: str) -> bool:
        """Q2: every place has answered, except one that is silent."""
        rest = [place for place in self.places if place not in heard]
        if switch == "one_is_all":
            return bool(heard)
        if not rest:
            return True
        return len(heard) >= 2 and (switch == "two_are_all" or self.may_be_silent(rest[0]))
