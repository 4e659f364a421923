"""The mix for conditional writes. `--conditions` adds them to any other."""

from asyncio import sleep

from mixes import any_fault, hold, in_turn, mix, no_compactors


@mix(conditions=True, expire=True, sessions=30)
async def contested(run, c, dice):
    """Conditional writes contest a few rows and race for one: first with no fault, then while
    replicas and gatherers fail."""

    async def replica():
        await sleep(dice.uniform(0, 3))
        await hold(any_fault(c, dice, dice.choice(c.replicas)), dice.choice([0.3, 2, 7]))

    async def gatherer():
        await sleep(dice.uniform(3, 7))
        await hold(any_fault(c, dice, await c.gatherer()), dice.choice([0.5, 2, 6]))

    await sleep(25)
    await in_turn(30, replica, gatherer)
    await hold(no_compactors(c), 10)
