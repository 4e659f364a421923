"""The mixes for snapshots, the history and watches that resume from it."""

from asyncio import sleep

from mixes import DISKS, SHORT, any_fault, hold, in_turn, mix, stopped, together


async def unrest(c, dice, seconds):
    async def replica():
        await sleep(dice.uniform(0, 4))
        await hold(any_fault(c, dice, dice.choice(c.replicas)), dice.choice([1, 8]))

    async def gatherer():
        await sleep(dice.uniform(4, 10))
        await hold(stopped(c, dice, await c.gatherer()), dice.choice([2, 9]))

    async def late():
        await sleep(dice.uniform(2, 6))
        await hold(c.late(dice.choice(c.compactors), 0.2, dice.choice([3, 9])), 3)

    await in_turn(seconds, replica, gatherer, late)


@mix(snapshots=True, front=True, expire=True, sessions=50, settings=(SHORT, SHORT | {"keep": 0}))
async def snapshots(run, c, dice):
    """Snapshots are taken, exported, restored and dropped, while compactors are paused and the
    sweeper's requests land late or twice."""
    async with c.in_front("twice", twice=0.3, within=20):
        await unrest(c, dice, 50)


@mix(snapshots=True, history=3600, watchers=2, sessions=50, settings=(SHORT, SHORT | {"keep": 0}))
async def past(run, c, dice):
    """With a history and a short `keep`, any moment is read out, and watches stay away for long.
    They resume after every process has restarted."""
    await unrest(c, dice, 35)
    await hold(
        together(c.down(n, "kill", dice.choice(DISKS)) for n in c.compactors + c.replicas), 1
    )
    await sleep(20)
