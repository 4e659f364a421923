"""Clients that make conditional writes. Like `load.py`, they only record.

An *episode* has two rows, `loads/N/a` and `loads/N/b`, which a few dozen calls contest. Each write
also adds 1 to a row of its own, `loads/N/wNUMBER`, which shows at the end whether it counted."""

import asyncio
import json
import random
import time

from load import FINAL, Session

TABLE = "loads"
ROWS = "ab"
STATUSES = ["booked", "held", {"by": 1, "at": [2]}, None]
SLOTS = 3  # that each row of a stocked episode begins with
RACERS = 300


def row(episode, name):
    return {"table": TABLE, "key": f"{episode}/{name}"}


def any_test(dice, stocked):
    tests = [
        {"register": "status", "exists": dice.random() < 0.5},
        {"register": "status", "equals": dice.choice(STATUSES)},
        {"counter": "slots", "at_least": dice.choice([0, 1, 1, 2])},
        {"counter": "slots", "at_most": dice.choice([0, 2, 3])},
        {"set": "tags", "member": "cold", "exists": dice.random() < 0.5},
    ]
    return dice.choice(tests + [{"exists": False}, {"exists": True}] * (not stocked))


def any_change(dice, stocked, expire):
    changes = [
        {"op": "set", "field": "status", "value": dice.choice(STATUSES)},
        {"op": "unset", "field": "status"},
        {"op": "incr", "field": "slots", "by": dice.choice([-1, -1, 1])},
        {"op": dice.choice(["add", "remove"]), "field": "tags", "member": "cold"},
    ]
    if not stocked:
        changes.append({"op": "delete"})
        changes += [{"op": "set", "field": "_expires", "value": int(time.time()) - 25}] * expire
    return dice.choice(changes)


class Bookings:
    def __init__(self, load):
        self.load, self.record, self.episodes, self.numbered = load, load.record, 0, 0

    def start(self):
        for n in range(6):
            self.load.spawn(self.repeat(self.contest, f"contest{n}", 0.2))
        self.load.spawn(self.repeat(self.race, "race", 14))

    async def repeat(self, episode, name, pause):
        dice = random.Random(f"{self.load.seed}/{name}")
        while True:
            await asyncio.sleep(pause * dice.uniform(0.5, 1.5))
            if self.load.writing:
                self.episodes += 1
                await episode(self.episodes, dice)

    def session(self, dice, token=None):
        self.numbered += 1
        s = Session(f"b{self.numbered}", random.Random(dice.random()), None)
        s.node, s.token = dice.choice(self.load.replicas), token
        return s

    async def post(self, e, s, body, key=None, wait=7, **fields):
        self.load.writes_in_hand += 1
        try:
            headers = {"Idempotency-Key": key} if key else {}
            body = json.dumps(body, sort_keys=s.dice.random() < 0.5).encode()
            return (
                await self.load.call(
                    e, s.node, s, "POST", "/v1/write", body, headers, wait, **fields
                )
            )[0]
        finally:
            self.load.writes_in_hand -= 1

    async def claim(self, s, episode, tests, changes, patient=False):
        """One conditional write. With a key, it is sent until it has its answer, and some again."""
        dice, self.numbered = s.dice, self.numbered + 1
        number, began = self.numbered, self.record.now()
        body = {
            "if": [row(episode, name) | test for name, test in tests],
            "ops": [row(episode, name) | change for name, change in changes]
            + [row(episode, f"w{number}") | {"op": "incr", "field": "n", "by": 1}],
        }
        keys = [f"claim {number}", *[f"tidemark:{int(time.time())}.c{number}"] * 3]
        key = dice.choice(keys + [None] * (not patient))
        self.record.add("claim", id=number, episode=episode, tests=tests, changes=changes, key=key)
        while self.load.writing and self.record.now() < began + self.load.remember - 1:
            wait = dice.uniform(0.02, 0.8) if not patient and dice.random() < 0.15 else 7
            status = await self.post("claim-copy", s, body, key, wait, id=number)
            if not key or (status in FINAL and (patient or dice.random() < 0.85)):
                break
            s.node = dice.choice(self.load.replicas)
            await asyncio.sleep(0.05)

    async def look(self, s, episode, pull):
        body = {"rows": [row(episode, name) for name in ROWS]}
        path = f"/v1/read?pull={pull}"
        await self.load.call("look", s.node, s, "POST", path, body, episode=episode, pull=pull)

    async def contest(self, episode, dice):
        """A stocked episode begins with a blind write, whose token every caller has. Further blind
        writes then change a register that nobody tests."""
        first, stocked = self.session(dice), dice.random() < 0.4
        stock = [row(episode, it) | {"op": "incr", "field": "slots", "by": SLOTS} for it in ROWS]
        if stocked and await self.post("blind", first, {"ops": stock}) != 200:
            return
        self.record.add("episode", episode=episode, slots=SLOTS * stocked)

        async def caller(s):
            dice = s.dice
            for _ in range(4):
                await asyncio.sleep(dice.expovariate(2))
                if not self.load.writing:
                    return
                if stocked and dice.random() < 0.2:
                    note = {"op": "set", "field": "note", "value": dice.random()}
                    await self.post("blind", s, {"ops": [row(episode, dice.choice(ROWS)) | note]})
                tests = [
                    (dice.choice(ROWS), any_test(dice, stocked))
                    for _ in range(dice.choice([1, 1, 1, 2]))
                ]
                changes = [
                    (name, any_change(dice, stocked, self.load.mix.expire))
                    for name in dice.sample(ROWS, dice.choice([1, 1, 2]))
                ]
                await self.claim(s, episode, tests, changes)
                s.node = dice.choice([s.node, dice.choice(self.load.replicas)])
                await self.look(s, episode, dice.choice(["strong", "recent", "none"]))

        await asyncio.gather(*(caller(self.session(dice, first.token)) for _ in range(4)))

    async def race(self, episode, dice):
        """Hundreds of callers want one row at the same moment."""
        self.record.add("episode", episode=episode, slots=0, race=True)
        test = dice.choice([{"exists": False}, {"register": "status", "exists": False}])
        await asyncio.gather(
            *(
                self.claim(
                    self.session(dice),
                    episode,
                    [("a", test)],
                    [("a", {"op": "set", "field": "status", "value": f"driver {n}"})],
                    patient=True,
                )
                for n in range(RACERS)
            )
        )
