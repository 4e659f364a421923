"""The mixes. Each function is one round of faults under load; rounds repeat until `--seconds` of
load have passed.
After a round the writes stop and convergence is timed. A round may do either earlier, to have it
happen amid its faults."""

import asyncio
import contextlib
from asyncio import sleep
from collections.abc import Callable
from dataclasses import dataclass

import mirrors
import objects
import repairs
import rows

SHORT = {"retire-after": 5, "snapshot-every": 1, "keep": 2, "remember": 25}
DEFAULT = {"retire-after": 60, "snapshot-every": 10, "keep": 300, "remember": 3600}
SIZES = {
    "all": ["--hold", "all"],
    "auto": [],
    "small": ["--memory", "8MiB", "--disk", "2MiB"],
    "tiny": ["--hold", "hot", "--memory", "1MiB", "--disk", "1MiB"],
    "least": ["--hold", "hot", "--memory", "64KiB", "--disk", "64KiB"],
}
DISKS = ["kept", "empty", "old"]


@dataclass
class Mix:
    round: Callable
    # The seed picks one of these, and one of the latencies.
    settings: tuple = (SHORT, DEFAULT)
    latencies: tuple = ("standard", "cloud", "tail")
    # Regions go round.
    sizes: tuple = ("all", "auto", "tiny", "auto", "tiny", "all", "small", "all", "auto")
    partition: str | None = None
    front: bool = False
    expire: bool = False
    clocks: bool = False  # every process runs with libfaketime
    apps: bool = False  # the real clients run too
    crowds: bool = False  # they also read in bursts, and TypeScript's is among them
    # Saved writes must be lost, so there is one round, and other checks.
    gives_up: bool = False
    places: int = 1  # with 3, London and Sydney have mirrors
    vouches: bool = False  # every other replica may start while a mirror is silent
    quorum: bool = False  # the three places are a quorum
    conditions: bool = False  # clients also make conditional writes
    snapshots: bool = False  # an operator takes snapshots, and reads them out
    history: int = 0  # in seconds; with one, watches stay away for long, and some have shards
    queries: bool = False  # the replicas that hold all rows have an index
    old: bool = False  # the fleet starts with the program in $TIDEMARK_OLD_BIN
    sessions: int = 120
    watchers: int = 1
    active_groups: int = 40
    keyed: float = 0.5
    rivals: float = 0.1  # the share of keyed writes that are sent twice at once
    deletes: float = 0.12
    strong: float = 0.1
    # Bytes that most writes carry, to make the tides large.
    ballast: int = 0


MIXES = {}


def mix(**options):
    def register(round):
        MIXES[round.__name__.replace("_", "-")] = Mix(round, **options)
        return round

    return register


@contextlib.asynccontextmanager
async def together(faults):
    async with contextlib.AsyncExitStack() as stack:
        await asyncio.gather(*map(stack.enter_async_context, faults))
        yield


async def hold(fault, seconds):
    async with fault:
        await sleep(seconds)


async def in_turn(seconds, *sources):
    """Calls each source again and again, side by side, for about that long."""
    end = asyncio.get_running_loop().time() + seconds

    async def repeat(source):
        while asyncio.get_running_loop().time() < end:
            await source()

    await asyncio.gather(*map(repeat, sources))


def any_fault(c, dice, node):
    return dice.choice(
        [
            lambda: c.down(node, "kill", dice.choice(DISKS)),
            lambda: c.down(node, "term", dice.choice(DISKS)),
            lambda: c.frozen(node),
            lambda: c.frozen(node),
            lambda: any_cut(c, dice, node),
        ]
    )()


def any_cut(c, dice, node):
    return c.cut(node, dice.choice([None, None, "reads", "writes"]), dice.choice(["drop", "reset"]))


def stopped(c, dice, node):
    return c.frozen(node) if dice.random() < 0.5 else c.down(node)


def no_compactors(c):
    return together(c.down(node) for node in c.compactors)


@mix()
async def calm(run, c, dice):
    """No fault."""
    await sleep(30)


@mix(front=True, expire=True)
async def storm(run, c, dice):
    """A bit of everything at once."""

    async def replica():
        await sleep(dice.uniform(0, 4))
        await hold(any_fault(c, dice, dice.choice(c.replicas)), dice.choice([0.3, 1, 3, 9]))

    async def gatherer():
        await sleep(dice.uniform(1, 8))
        await hold(any_fault(c, dice, await c.gatherer()), dice.choice([0.5, 2, 5, 9]))

    async def store():
        await sleep(dice.uniform(3, 12))
        await hold(
            dice.choice(
                [
                    c.blip,
                    c.store_down,
                    lambda: c.late(dice.choice(c.replicas + c.compactors), 0.1, 3),
                    lambda: c.in_front("no-list", no_list=True),
                    lambda: c.in_front("twice", twice=0.3, within=20),
                ]
            )(),
            dice.choice([0.3, 2, 4]),
        )

    await in_turn(20, replica, replica, gatherer, store)


@mix(settings=(SHORT,))
async def long_pause(run, c, dice):
    """Replicas and the gatherer freeze for longer than retire-after and keep. The successor is then
    killed, or races on."""
    await sleep(3)
    async with together(
        [c.frozen(node) for node in dice.sample(c.replicas, 3)] + [c.frozen(await c.gatherer())]
    ):
        await sleep(dice.uniform(14, 20))
        if dice.random() < 0.5:
            await run.stop_writes()
    if dice.random() < 0.5:
        await hold(c.down(dice.choice(c.compactors)), 1)
    if run.load.writing:
        await sleep(12)


@mix(settings=(DEFAULT,), sessions=25)
async def ten_minutes(run, c, dice):
    """The requirements' own case, with default settings. It takes 11 minutes, so `all` leaves it
    out."""
    await sleep(5)
    async with together(
        [c.frozen(node) for node in dice.sample(c.replicas, 3)] + [c.frozen(await c.gatherer())]
    ):
        await sleep(600)
    await sleep(15)


@mix()
async def cuts(run, c, dice):
    """A region and some others lose all of the bucket, its reads or its writes, on a fleet that has
    settled."""
    await sleep(16)
    region = dice.choice(c.replicas).region
    victims = [n for n in c.replicas if n.region == region] + [dice.choice(c.compactors)]
    async with together(any_cut(c, dice, node) for node in victims):
        await sleep(12)
        if dice.random() < 0.5:
            await run.stop_writes()
    if run.load.writing:
        await sleep(11)


@mix()
async def store_outage(run, c, dice):
    """Blips of 503, and the store killed and started again, or frozen."""
    await sleep(4)
    for _ in range(3):
        await hold(c.blip(dice.choice([0.5, 1.0])), dice.choice([0.1, 0.3, 1.5]))
        await sleep(dice.uniform(0.5, 3))
    await hold(c.store_down(), dice.choice([0.2, 3, 12]))
    await sleep(11)
    async with dice.choice([c.store_down, c.store_frozen, c.blip])():
        await sleep(dice.choice([1, 8]))
        await run.stop_writes()


@mix(front=True)
async def no_list(run, c, dice):
    """LIST, and at times DELETE, fails throughout, while the gatherer is replaced and replicas
    join."""
    async with c.in_front("no-list", no_list=True, no_delete=dice.random() < 0.5):
        await sleep(6)
        await asyncio.gather(
            hold(stopped(c, dice, await c.gatherer()), 8),
            *(hold(c.down(n, "kill", dice.choice(DISKS)), 3) for n in dice.sample(c.replicas, 2)),
        )
        await sleep(12)
        async with no_compactors(c) if dice.random() < 0.5 else together([]):
            async with c.down(dice.choice(c.replicas), "kill", dice.choice(DISKS)):
                await run.stop_writes()
            await run.converge()


@mix(front=True, strong=0.4, expire=True, latencies=("express", "cloud", "standard"))
async def unsorted(run, c, dice):
    """Listings come in no order, while replicas die with a backlog and the gatherer is replaced."""

    async def both():
        async with stopped(c, dice, await c.gatherer()):
            await hold(together(c.down(n) for n in dice.sample(c.replicas, 2)), dice.choice([1, 8]))
        await sleep(dice.uniform(4, 10))

    async with c.in_front("unsorted", unsorted=True):
        await sleep(5)
        await in_turn(30, both)
        await run.stop_writes()
        await run.converge()


@mix(front=True, settings=(SHORT,), expire=True)
async def late_twice(run, c, dice):
    """Requests to the store land late, lose their answers, or land again after their object was
    swept."""

    async def late():
        await hold(
            c.late(
                dice.choice(c.replicas + c.compactors * 3),
                dice.choice([0.05, 0.3]),
                dice.choice([1, 4, 9]),
            ),
            4,
        )
        await sleep(0.5)

    async def process():
        await sleep(4)
        await hold(
            stopped(c, dice, dice.choice([await c.gatherer(), dice.choice(c.replicas)])),
            dice.choice([1, 7]),
        )

    async with c.in_front("twice", twice=0.4, within=30):
        await in_turn(20, late, late, process)


@mix()
async def restart_ungathered(run, c, dice):
    """Replicas start on old or empty disks while nobody gathers, and are read without a token."""
    await sleep(6)
    async with contextlib.AsyncExitStack() as faults:
        async with together(
            c.down(node, dice.choice(["kill", "term"]), dice.choice(["old", "empty"]))
            for node in dice.sample(c.replicas, 3)
        ):
            await faults.enter_async_context(
                together(stopped(c, dice, node) for node in c.compactors)
            )
            await sleep(dice.uniform(0.5, 1.5))
        await sleep(8)
        async with together([stopped(c, dice, await c.gatherer())]):
            await hold(c.down(dice.choice(c.replicas), "kill", dice.choice(["old", "empty"])), 0.7)
            await sleep(5)
        await run.stop_writes()
        await run.converge()


@mix(partition="105,165", latencies=("standard", "cloud"), sessions=60)
async def throttled_restarts(run, c, dice):
    """Most replicas start together on a store that throttles for the whole run, as the writes stop.
    The limits are those of a new S3 bucket, scaled from 300 replicas to 9."""
    await sleep(15)
    async with together(
        c.down(node, "kill", dice.choice(DISKS))
        for node in dice.sample(c.replicas, dice.choice([6, 8]))
    ):
        await sleep(dice.choice([2, 10]))
        await run.stop_writes()


@mix(settings=(DEFAULT,), latencies=("standard", "cloud"), ballast=300)
async def sydney_start(run, c, dice):
    """Sydney's replicas start on empty disks after two minutes of load with no compactor, as the
    writes stop."""
    async with no_compactors(c):
        await sleep(120)
        async with together(
            c.down(node, "kill", "empty") for node in c.replicas if node.region == "sydney"
        ):
            await run.stop_writes()
        await run.converge()


@mix(keyed=0.9, deletes=0.25, active_groups=15)
async def keyed_takeover(run, c, dice):
    """Keyed writes, deletes and if_exists on few rows, sent again while the gatherer is killed or
    frozen."""

    async def gatherer():
        await sleep(dice.uniform(2, 5))
        await hold(stopped(c, dice, await c.gatherer()), dice.uniform(1, 6))

    await sleep(5)
    await in_turn(20, gatherer)
    async with no_compactors(c):
        await sleep(6)
    await sleep(3)


@mix(keyed=0.7, strong=0.6, deletes=0.15, active_groups=12, settings=(SHORT | {"keep": 0}, DEFAULT))
async def waiting(run, c, dice):
    """Writes to few rows wait for seconds, since replicas get no tides or nobody gathers."""

    async def replica():
        await hold(c.cut(dice.choice(c.replicas), "reads", "reset"), dice.uniform(0.5, 2.5))
        await sleep(dice.uniform(0, 1))

    async def gatherer():
        await sleep(dice.uniform(2, 5))
        await hold(c.frozen(await c.gatherer()), dice.uniform(0.3, 2))

    await in_turn(25, replica, replica, gatherer)


@mix(watchers=5, sessions=80, settings=(DEFAULT, SHORT))
async def watches(run, c, dice):
    """Twenty watches, some on quiet prefixes, move between replicas of which a few fail."""

    async def replica():
        await sleep(dice.uniform(0, 5))
        await hold(any_fault(c, dice, dice.choice(c.replicas[:4])), dice.choice([1, 4, 10]))

    async def gatherer():
        await sleep(dice.uniform(8, 20))
        await hold(stopped(c, dice, await c.gatherer()), 3)

    await in_turn(22, replica, gatherer)


@mix(expire=True, settings=(SHORT, DEFAULT | {"snapshot-every": 1}), sessions=50)
async def expiry(run, c, dice):
    """Leases are extended at the last moment, while replicas and the compactor with the reaper
    fail."""

    async def replica():
        await sleep(dice.uniform(0, 2))
        await hold(any_fault(c, dice, dice.choice(c.replicas)), dice.choice([1, 4, 8]))

    async def gatherer():
        await sleep(dice.uniform(5, 12))
        await hold(any_fault(c, dice, await c.gatherer()), dice.choice([1, 3, 7]))

    await in_turn(25, replica, replica, gatherer)


@mix(
    settings=(SHORT | {"keep": 0}, DEFAULT | {"keep": 0, "snapshot-every": 1}),
    sizes=("least",) * 3 + ("tiny",) * 4 + ("small", "all"),
    keyed=0.8,
    strong=0.5,
    ballast=2000,
)
async def tiny(run, c, dice):
    """Strong reads and keyed writes with hardly any memory and `--keep 0s`: first with no fault,
    then with short ones."""

    async def node():
        await sleep(dice.uniform(0, 2))
        await hold(any_fault(c, dice, dice.choice(c.replicas + c.compactors)), dice.uniform(0.5, 3))

    await sleep(22)
    await in_turn(8, node)


@mix()
async def regain(run, c, dice):
    """Replicas regain the bucket just as the gatherer fails, and then its successor."""
    await sleep(3)
    async with contextlib.AsyncExitStack() as faults:
        async with together(
            any_cut(c, dice, node) for node in dice.sample(c.replicas, dice.choice([3, 6, 9]))
        ):
            await sleep(dice.uniform(6, 12))
            if dice.random() < 0.3:
                await run.stop_writes()
            await faults.enter_async_context(stopped(c, dice, await c.gatherer(1)))
            await sleep(dice.uniform(0, 1))
        await sleep(dice.uniform(0, 2))
        await faults.enter_async_context(together(stopped(c, dice, node) for node in c.compactors))
        if run.load.writing:
            await sleep(14)
        await run.stop_writes()
        await run.converge()


@mix(settings=(SHORT,), sessions=60)
async def regain_crash_loop(run, c, dice):
    """Retired replicas regain the bucket while both compactors keep starting, and dying a second or
    two later."""

    def crash_loop(node):
        async def once():
            await hold(c.down(node), dice.uniform(1, 5))
            await sleep(dice.uniform(0.3, 2))

        return once

    async def replicas():
        await hold(together(any_cut(c, dice, node) for node in dice.sample(c.replicas, 4)), 9)
        await sleep(14)

    await asyncio.gather(replicas(), in_turn(22, *map(crash_loop, c.compactors)))


@mix(sessions=60)
async def flapping(run, c, dice):
    """The gatherer is frozen just long enough to be replaced, again and again. Then the compactors
    die as the writes stop."""
    for _ in range(7):
        await sleep(dice.uniform(0.3, 1.5))
        slow, only = await c.gatherer(), dice.choice([None, "reads", "writes"])
        async with c.cut(slow, only) if only else c.frozen(slow):
            for _ in range(100):
                if await c.gatherer(0.1):
                    break
    await sleep(1)
    async with together(stopped(c, dice, node) for node in c.compactors):
        await sleep(0.5)
        await run.stop_writes()
        await run.converge()


@mix(sessions=60)
async def survivors(run, c, dice):
    """Everything but two far replicas dies or freezes at once as the writes stop; or everything
    dies, and only those come back."""
    await sleep(12)
    far = dice.sample([node for node in c.replicas if node.region != "us-east"], 2)
    async with together(
        stopped(c, dice, node) for node in c.compactors + c.replicas if node not in far
    ):
        async with together(
            c.down(node, "kill", dice.choice(DISKS)) for node in far * (dice.random() < 0.4)
        ):
            await sleep(0.5)
            await run.stop_writes()
        await run.converge()


@mix(settings=(DEFAULT,), sessions=60, ballast=300)
async def long_absence(run, c, dice):
    """Replicas are frozen, cut off or dead for 150 s, less than `keep`, and return as the writes
    stop. Every other seed has no compactor."""
    async with no_compactors(c) if run.seed % 2 == 0 else together([]):
        await sleep(3)
        async with together(
            [
                c.frozen(c.replicas[2]),
                c.cut(c.replicas[5]),
                c.frozen(c.replicas[7]),
                c.cut(c.replicas[4], "reads"),
                c.down(c.replicas[8]),
            ]
        ):
            await sleep(150)
            await run.stop_writes()
        await run.converge()


@mix(partition="105,165", latencies=("standard", "cloud"), sessions=60)
async def throttled_takeover(run, c, dice):
    """On a store that throttles throughout, the gatherer or the store fails for a while; then both
    compactors fail, as the writes stop."""
    await sleep(12)
    await (
        hold(c.blip(), 6) if run.seed % 3 == 2 else hold(stopped(c, dice, await c.gatherer()), 12)
    )
    async with together(stopped(c, dice, node) for node in c.compactors):
        await sleep(dice.choice([0.5, 14]))
        await run.stop_writes()
        await run.converge()


@mix(sessions=60, latencies=("standard", "harsh"))
async def slow_links(run, c, dice):
    """Both compactors' requests are slow or fail in part, so that they take over from each other.
    Then they die as the writes stop."""

    def bad(node):
        return dice.choice(
            [
                c.late(node, 0.5, 2),
                c.late(node, 1.0, 1.5),
                c.link("lossy", node, unavailable=0.6),
                c.link("lossy", node, conflict=0.5),
            ]
        )

    await sleep(2)
    async with together(bad(node) for node in c.compactors):
        await sleep(25)
    async with together(stopped(c, dice, node) for node in c.compactors):
        await sleep(0.5)
        await run.stop_writes()
        await run.converge()


@mix(settings=(DEFAULT,), latencies=("tail", "cloud", "standard"), sessions=60)
async def old_disk(run, c, dice):
    """Sydney's replicas are dead for a minute, while the gatherer is replaced five times. They
    start on their own disks as the writes stop."""
    async with together(c.down(node) for node in c.replicas if node.region == "sydney"):
        await sleep(23)
        for _ in range(5):
            await hold(c.down(await c.gatherer()), 3)
            await sleep(4)
        await run.stop_writes()


@mix(sessions=60)
async def limping_gatherer(run, c, dice):
    """Most of the gatherer's reads or writes fail, until convergence has been timed. The standby
    and the replicas are healthy."""
    await sleep(3)
    bad = dice.choice([{"unavailable": 0.8}, {"unavailable": 0.95}, {"lose_answer": 0.8}])
    async with c.link(
        "lossy", await c.gatherer(), only=dice.choice(["reads", "reads", "writes"]), **bad
    ):
        await sleep(15)
        await run.stop_writes()
        await run.converge()


@mix(sessions=30)
async def idle(run, c, dice):
    """The fleet has been idle since the last round. Its gatherers die, or the store freezes; then
    come two seconds of writes."""
    async with together(stopped(c, dice, node) for node in c.compactors):
        if dice.random() < 0.3:
            await hold(c.store_frozen(), dice.choice([3, 20]))
        async with together([stopped(c, dice, await c.gatherer(0.1))]):
            await sleep(2)
            await run.stop_writes()
            await run.converge()
            run.loaded += 5


def soon(dice):
    return dice.choice([0, 0, 0.05, 0.3])


@mix(front=True, sessions=60, keyed=0.7, strong=0.2)
async def lost_objects(run, c, dice):
    """The store loses one object at a time: a file, a tide, its copy, a gatherer's seal, or a
    segment of a replica that stays alive.
    Each loss comes with the kill or pause that makes the object needed."""

    def newcomer():
        return hold(c.down(dice.choice(c.replicas), "kill", dice.choice(["empty", "old"])), 0.2)

    async def new_file():
        await c.lose_next("file", soon(dice))
        await newcomer()

    async def old_file():
        await c.lose_listed(
            "file", "snapshots", lambda found: dice.choices(list(found), list(found.values()))[0]
        )
        await asyncio.gather(newcomer(), hold(c.down(dice.choice(c.compactors)), 1))

    async def new_tide(kind="tide"):
        gatherer = await c.gatherer()
        await c.lose_next(kind, soon(dice))
        if dice.random() < 0.7:
            await hold(stopped(c, dice, gatherer), dice.choice([2, 5]))

    async def copy():
        await new_tide("tide-copy")

    async def unread_tide():
        async with stopped(c, dice, dice.choice(c.replicas)):
            await sleep(1.5)
            await c.lose_listed(
                "tide", "tides", lambda found: dice.choice(sorted(found, key=objects.content)[-5:])
            )

    async def seal(kind="tide-seal"):
        async with c.frozen(await c.gatherer()):
            await c.lose_next(kind, dice.choice([0, 0.3, 1.5]))
            await sleep(dice.choice([0, 1]))
        await newcomer()

    async def seal_copy():
        await seal("tide-seal-copy")

    async def segment():
        gatherer = await c.gatherer()
        async with c.spared(
            owner := dice.choice([n for n in c.replicas if n is not gatherer])
        ) as healthy:
            if not healthy:
                return
            async with together([stopped(c, dice, gatherer)] * (dice.random() < 0.5)):
                await c.lose_next("segment", soon(dice), owner)
                await sleep(2)
            await sleep(4)

    losses = [new_file, old_file, new_tide, copy, unread_tide, seal, seal_copy, segment, segment]
    await sleep(3)
    for loss in dice.sample(losses, len(losses)):
        await loss()
        await sleep(3)


@mix(front=True, settings=(SHORT,), sessions=60)
async def lost_log_ends(run, c, dice):
    """The store loses the last segment of a replica that dies, or (with an even seed) the seal of a
    paused one's log."""
    await sleep(5)
    victim = dice.choice(c.replicas)
    if run.seed % 2:
        await c.lose_next("segment", 0, victim)
        await sleep(dice.uniform(0.05, 0.3))
        await hold(c.down(victim), 1)
    else:
        async with c.frozen(victim):
            await sleep(3)
            await c.lose_next("log-seal", 1)
            await sleep(1)
    await sleep(18)


@mix(front=True, sessions=60, keyed=0.7, strong=0.2)
async def needless_repairs(run, c, dice):
    """`repair` runs again and again, with and without `--accept-loss`, amid the single losses of
    `lost-objects`. None may cost a write."""
    losses = asyncio.ensure_future(lost_objects(run, c, dice))
    while not losses.done():
        await sleep(dice.uniform(0.5, 3))
        await repairs.repair(c, dice.random() < 0.7)
    await losses


@mix(front=True, gives_up=True, sessions=60)
async def repair_gap(run, c, dice):
    """The store loses several segments in a row, and their replica dies. `repair` then runs under
    load."""
    await sleep(6)
    gatherer = await c.gatherer()
    victim = dice.choice([node for node in c.replicas if node is not gatherer])
    async with contextlib.AsyncExitStack() as faults:
        async with c.losing_segments(victim, dice.choice([4, 5, 7])):
            await sleep(2.5)
            await faults.enter_async_context(c.down(victim, "kill", dice.choice(DISKS)))
        await sleep(dice.choice([1, 8]))
        await repairs.repair(c, False)
        await repairs.repair(c, True)
    await sleep(10)


@mix(gives_up=True, sessions=60)
async def rollback(run, c, dice):
    """The bucket goes back by some seconds under running processes. Once they have stopped, it is
    repaired as the runbook says."""
    await sleep(8)
    backup = await repairs.back_up(c)
    await sleep(dice.choice([2, 6, 20]))
    await repairs.roll_back(c, backup)
    await run.stop_writes()
    await repairs.recover(c, backup)
    run.load.highest_saved.clear()


@mix(apps=True, sessions=30, settings=(DEFAULT, SHORT | {"remember": 3600}))
async def clients(run, c, dice):
    """The real clients write, read and watch while their replicas fail: first the same two, one or
    both at a time, and then all four."""

    async def replica():
        await sleep(dice.uniform(0, 2))
        await hold(any_fault(c, dice, dice.choice(c.replicas[:2])), dice.choice([0.5, 2, 7]))

    async def gatherer():
        await sleep(dice.uniform(6, 12))
        await hold(stopped(c, dice, await c.gatherer()), 3)

    await sleep(10)
    await in_turn(20, replica, replica, gatherer)
    for _ in range(2):
        await hold(
            together(any_fault(c, dice, node) for node in c.replicas[:4]), dice.choice([3, 8, 18])
        )
        await sleep(4)


@mix(apps=True, crowds=True, sessions=20, settings=(DEFAULT, SHORT | {"remember": 3600}))
async def crowds(run, c, dice):
    """As `clients`, with the TypeScript client too, reads in bursts, and the option `writers`."""
    await clients(run, c, dice)


@mix(
    clocks=True,
    expire=True,
    settings=(SHORT, SHORT | {"snapshot-every": 3, "keep": 30}),
    sessions=60,
    keyed=0.8,
)
async def wrong_clocks(run, c, dice):
    """Wall clocks jump, by seconds or a year, amid kills and pauses: those of any machines, or the
    store's and those of all but two replicas."""

    def offset():
        return dice.choice([3, 11, 40, 3600, 31_000_000])

    async def gatherer():
        await sleep(dice.uniform(3, 8))
        await hold(stopped(c, dice, await c.gatherer()), dice.choice([1, 4]))

    async def replica():
        await sleep(dice.uniform(1, 5))
        await hold(any_fault(c, dice, dice.choice(c.replicas)), dice.choice([1, 4]))

    async def machines():
        async with together(
            c.wrong_clock(n, offset() * dice.choice([1, 1, -1]))
            for n in dice.sample(c.replicas, dice.choice([3, 9])) + c.compactors
        ):
            await in_turn(18, gatherer, replica)

    async def store_and_machines():
        right, ahead = dice.sample(c.replicas, 2), offset()
        async with (
            together(map(c.spared, right)),
            together(
                c.wrong_clock(n, ahead)
                for n in [c.store, *c.compactors, *c.replicas]
                if n not in right
            ),
        ):
            await in_turn(18, gatherer, replica)

    await sleep(4)
    for phase in dice.sample([machines, store_and_machines], 2):
        await phase()
        await sleep(3)


@mix(clocks=True, expire=True, apps=True, settings=(SHORT | {"remember": 600},), sessions=40)
async def one_wrong_clock(run, c, dice):
    """The store's clock, the gatherer's or a replica's is behind or ahead, under the real clients.
    No other clock is wrong at the same time."""
    await sleep(16)
    nodes = [c.store, c.store, await c.gatherer(), dice.choice(c.replicas[:4])]
    for node, sign in zip(nodes, dice.sample([1, -1], 2) + dice.sample([1, -1], 2), strict=True):
        async with c.wrong_clock(node, sign * dice.choice([8, 40, 7200, 31_000_000])):
            await sleep(8)
            await hold(c.down(dice.choice(c.replicas[:4] + c.compactors)), 1)
            await sleep(6)
        await sleep(6)


COLD_READERS = ("all", "least", "least", "auto", "tiny", "tiny", "small", "all", "all")


@mix(
    places=3,
    vouches=True,
    sizes=COLD_READERS,
    sessions=60,
    settings=(SHORT, SHORT | {"keep": 0}, DEFAULT),
)
async def bad_mirrors(run, c, dice):
    """Mirrors are slow, throttled, down, emptied, rolled back or cut off, while nodes restart."""

    def trouble(region):
        async def once():
            await sleep(dice.uniform(0, 4))
            await hold(mirrors.any_fault(c, dice, region), dice.choice([0.5, 3, 9]))

        return once

    async def node():
        await sleep(dice.uniform(5, 12))
        await hold(
            c.down(dice.choice(c.replicas[4:] + c.compactors), "kill", dice.choice(DISKS)), 1
        )

    await in_turn(30, trouble("london"), trouble("sydney"), node)


@mix(places=3, sessions=60, keyed=0.8, deletes=0.2, active_groups=15)
async def early_tides(run, c, dice):
    """The gatherer reaches the mirrors but not the home, so that they get tides which never count.
    Meanwhile they fail too, and go back to holding such tides."""

    async def gatherer():
        await sleep(dice.uniform(3, 6))
        node = await c.gatherer()
        faults = [c.cut(node, "writes", how) for how in ("drop", "reset")]
        faults += [c.late(node, 1.0, 4), c.frozen(node)]
        await hold(dice.choice(faults), dice.choice([0.7, 3, 5]))

    async def mirror():
        await sleep(dice.uniform(1, 6))
        late = dict(land_late=0.7, late_ms=4000, only="writes")
        region = dice.choice(list(c.mirrors))
        faults = [mirrors.rolled_back(c, region), mirrors.faulty(c, region, **late)]
        await hold(dice.choice([*faults, mirrors.emptied(c, region)]), dice.choice([1, 5]))

    async def replica():
        await sleep(dice.uniform(2, 6))
        await hold(stopped(c, dice, dice.choice(c.replicas)), dice.choice([1, 4]))

    await in_turn(30, gatherer, mirror, replica)


@mix(places=3, queries=True, sizes=COLD_READERS, sessions=60, settings=(SHORT,))
async def places_set(run, c, dice):
    """Mirrors are added, replaced and removed, by commands that are killed and run again. There is
    no other fault, so no request may fail."""
    for regions in [*dice.sample([[], ["london"], ["sydney"]], 2), ["london", "sydney"]]:
        fresh = f"db{dice.getrandbits(32)}"
        prefixes = {it: dice.choice([fresh, c.prefixes.get(it, fresh)]) for it in regions}
        await mirrors.set_places(c, prefixes, wait=dice.uniform(0.1, 3) ** 3)
        await mirrors.set_places(c, prefixes)
        await sleep(3)


@mix(queries=True, expire=True, sessions=60, deletes=0.08)
async def queries(run, c, dice):
    """Queries, while the replicas that have the index fail, and return on any disk."""

    async def replica():
        await sleep(dice.uniform(1, 5))
        node = dice.choice([n for n in c.replicas if rows.INDEX_FLAG in n.command])
        await hold(any_fault(c, dice, node), dice.choice([0.3, 2, 9]))

    async def gatherer():
        await sleep(dice.uniform(8, 16))
        await hold(stopped(c, dice, await c.gatherer()), 3)

    await in_turn(25, replica, gatherer)


@mix(old=True, apps=True, sessions=60, ballast=300, settings=(DEFAULT, SHORT | {"remember": 3600}))
async def upgrade(run, c, dice):
    """The old program's processes are killed, stopped or frozen under load, and the database is
    upgraded. The frozen ones wake up beside the new ones. Clients keep their tokens and keys."""
    await sleep(15)
    if c.binary == run.binary:
        return
    fleet = c.compactors + c.replicas
    sleepers = dice.sample(fleet, dice.choice([0, 3, 7]))
    async with together(map(c.outdated, sleepers)), together(map(c.frozen, sleepers)):
        others = [node for node in fleet if node not in sleepers]
        async with together(c.down(n, dice.choice(["kill"] * 9 + ["term"])) for n in others):
            c.binary, t0 = run.binary, c.record.now()
            for node in fleet:
                node.command[0] = run.binary
            for wait in (dice.uniform(0.3, 3), 60):
                status, said = await c.cli("upgrade", who="us-east.admin", wait=wait)
            c.record.add("upgrade", t0=t0, t1=c.record.now(), status=status, said=said)
        await sleep(dice.choice([0, 2, 10]))
    await sleep(15)


@mix(settings=(SHORT,), latencies=("standard",), expire=True, sessions=40)
async def sampler(run, c, dice):
    """One gentle fault of each sort. It makes the record for `doctor.py`."""
    await sleep(16)
    await asyncio.gather(
        hold(c.cut(c.replicas[0]), 9),
        hold(c.frozen(c.replicas[1]), 4),
        hold(c.down(c.replicas[3], "term", "empty"), 2),
    )
    await sleep(12)
