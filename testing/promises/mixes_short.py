"""The mixes that are short and small enough for CI, and for the planted bugs."""

import asyncio
import contextlib
from asyncio import sleep

import mirrors
import quorum
from mixes import SHORT, hold, in_turn, mix, no_compactors

FLAKY = {"lose_answer": 0.1, "land_late": 0.1, "late_ms": 3000, "unavailable": 0.1, "conflict": 0.1}
SMALL = dict(
    # A replica that cannot read is retired before it stops taking writes.
    settings=(SHORT | {"retire-after": 3, "keep": 3},),
    sizes=("all", "tiny", "auto", "small", "all", "tiny"),
    sessions=80,
    active_groups=6,
    strong=0.15,
)


@contextlib.asynccontextmanager
async def restarted_cut_off(c, node):
    async with c.cut(node):
        await hold(c.down(node, "kill", "old"), 0)
        yield


def every_fault(c):
    """Each sort of fault of one process, with how long it lasts."""
    return [
        (lambda node: c.cut(node), 8),
        (lambda node: c.cut(node, how="reset"), 8),
        (lambda node: c.cut(node, "reads"), 8),
        (lambda node: c.cut(node, "writes"), 8),
        (lambda node: c.link("late", node, settle=3, **FLAKY), 5),
        (lambda node: c.frozen(node), 1.5),
        (lambda node: c.frozen(node), 9),
        (lambda node: c.down(node, "term"), 1),
        (lambda node: c.down(node, "kill"), 1),
        (lambda node: c.down(node, "kill", "empty"), 1),
        (lambda node: c.down(node, "kill", "old"), 1),
        (lambda node: restarted_cut_off(c, node), 3),
    ]


@mix(**SMALL, latencies=("standard", "tail"), keyed=0.1, deletes=0.2)
async def short(run, c, dice):
    """Each sort of fault hits a replica once, and some hit the gatherer, while few rows are written
    to. Then the store is killed. With an odd seed, no compactor helps to converge."""
    faults = every_fault(c)
    left = dice.sample(faults, len(faults))

    async def replicas(nodes):
        while left:
            fault, seconds = left.pop()
            await sleep(dice.uniform(1, 3))
            await hold(fault(dice.choice(nodes)), seconds)

    async def gatherer():
        await sleep(dice.uniform(3, 6))
        fault, seconds = dice.choice(faults)
        if (node := await c.gatherer()) in c.compactors:
            await hold(fault(node), seconds)

    pairs = [c.replicas[n : n + 2] for n in range(0, len(c.replicas), 2)]
    await asyncio.gather(in_turn(20, gatherer), *map(replicas, pairs))
    await hold(c.store_down(), 1)
    await sleep(10)
    if run.seed % 2:
        await run.stop_writes()
        async with no_compactors(c):
            await run.converge()


@mix(**SMALL, latencies=("cloud", "standard"), keyed=0.75, rivals=0.5)
async def short_keyed(run, c, dice):
    """As `short`. Most writes have a key, and half of those are sent twice at once."""
    await short(run, c, dice)


@mix(**SMALL, places=3, vouches=True)
async def short_mirrors(run, c, dice):
    """As `short`, while the mirrors fail too."""

    async def trouble(region):
        await sleep(dice.uniform(0, 2))
        await hold(mirrors.any_fault(c, dice, region), dice.choice([0.5, 3, 9]))

    far = in_turn(20, lambda: trouble("london"), lambda: trouble("sydney"))
    await asyncio.gather(far, short(run, c, dice))


@mix(**SMALL, quorum=True, keyed=0.5)
async def short_quorum(run, c, dice):
    """As `short`, on a quorum of which one bucket keeps failing or forgetting."""
    region = dice.choice(list(c.stores()))

    async def trouble():
        await sleep(dice.uniform(1, 3))
        fault = dice.choice([quorum.silent, quorum.forgetful])
        await hold(fault(c, dice, region), dice.choice([0.5, 3, 6]))

    await asyncio.gather(in_turn(15, trouble), short(run, c, dice))
