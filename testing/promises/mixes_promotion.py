"""The mixes that make London's mirror the home. Each has one round."""

import asyncio
import contextlib
from asyncio import sleep

import mirrors
import quorum
from mixes import COLD_READERS, DEFAULT, SHORT, hold, mix, together

LONDON = "london=s3://london/db"
LAST_SECOND = 1  # whose writes a forced promotion may lack


async def promote(c, *flags, wait=60):
    t0 = c.record.now()
    status, said = await c.cli("places", "promote", LONDON, *flags, who="london.admin", wait=wait)
    return dict(t0=t0, t1=c.record.now(), status=status, said=said[-1000:])


@contextlib.asynccontextmanager
async def supervised(c):
    """Every process may exit meanwhile, and is then started again."""
    fleet = c.compactors + c.replicas

    async def restart():
        while True:
            await sleep(0.2)
            for node in fleet:
                if not (node.expected_to_run or node.process_fault):
                    c.start(node, "kept")

    for node in fleet:
        node.may_exit = True
    task = asyncio.create_task(restart())
    async with c.fault("kill", "all", [], "", lambda: sleep(0), lambda: sleep(1)):
        yield
    task.cancel()
    for node in fleet:
        node.may_exit = False


@mix(places=3, sizes=COLD_READERS, sessions=60, conditions=True, settings=(SHORT, DEFAULT))
async def promotion(run, c, dice):
    """The home moves under load, while some processes are paused. The command may be killed and run
    again. Then the old home is switched off."""
    await sleep(16)
    sleepers = dice.sample(c.compactors + c.replicas[1:], dice.choice([0, 3, 6]))
    async with supervised(c):
        async with together(map(c.frozen, sleepers)):
            if run.seed % 3:
                await promote(c, wait=dice.uniform(1, 6))
            c.record.add("promotion", should_succeed=True, **await promote(c))
            await sleep(dice.choice([0, 8]))
        await sleep(8)
    await sleep(18)
    c.new_home = LONDON
    await c.stop(c.store)
    await hold(together(map(c.down, [c.replicas[0], c.compactors[0]])), 1)
    await sleep(10)
    run.loaded += run.seconds


@mix(places=3, sizes=COLD_READERS, sessions=60, settings=(SHORT, SHORT | {"keep": 0}, DEFAULT))
async def forced_promotion(run, c, dice):
    """The home's region is down, or only the operator is cut off from it. A new database is made of
    a mirror. The old one's running processes must stop, and not change the new one. No command or
    new process uses the old one until its home is promoted again."""
    await sleep(dice.uniform(10, 20))
    if run.seed % 2:
        loss = together([c.store_down([c.store]), *map(c.down, quorum.fleet_of(c, "us-east"))])
    else:
        loss = mirrors.faulty(c, "us-east", "region:london", cut="reset")
        loss = together([loss, *(c.cut(n) for n in quorum.fleet_of(c, "london"))])
    await go_on_from_london(run, c, loss)


@mix(quorum=True, sizes=COLD_READERS, sessions=60, settings=(SHORT, SHORT | {"keep": 0}, DEFAULT))
async def last_place(run, c, dice):
    """As `forced-promotion`, when only London's bucket is left of a quorum."""
    await sleep(dice.uniform(10, 20))
    await go_on_from_london(run, c, quorum.two_down(c, "us-east", "sydney"))


async def go_on_from_london(run, c, loss):
    old = run.load.session("old")
    await run.load.read(c.replicas[2], old, "get", ("heir", "k"), "none")
    assert old.token, "the old database gave no token"
    t0, fleet, given_up = c.record.now(), c.compactors + c.replicas, contextlib.AsyncExitStack()
    async with loss:
        c.record.add("promotion", should_succeed=False, **await promote(c))
        await given_up.enter_async_context(
            c.fault("kill", "all", [], "", lambda: sleep(0), lambda: sleep(1))
        )
        for node in fleet:
            node.may_exit = True
        c.record.add("promotion", should_succeed=True, **await promote(c, "--accept-loss"))
        point = dict(point="the promoted database", t0=t0 - LAST_SECOND, t1=c.record.now())
        del c.prefixes["london"]
        heirs = [
            c.add(f"heir-{it}", it, "london", "--bucket", LONDON) for it in ("compactor", "replica")
        ]
        for node in heirs:
            c.start(node)
        await c.until_ok(heirs[1], "/readyz")
        write = {"ops": [{"op": "incr", "table": "heir", "key": "k", "field": "n", "by": 1}]}
        await run.load.call("heir", heirs[1], None, "POST", "/v1/write", write, expected=200)
        await run.load.call("heir", heirs[1], old, "POST", "/v1/write", write, expected=400)
        await read_out(run, point)
        stopped = [it for it in fleet if not it.expected_to_run]
    async with given_up:
        await sleep(25)
        status, said = await c.cli("status", who="us-east.admin")
        assert status == 1, said
        assert "belongs to a later home" in said, said
        assert not any(it.expected_to_run for it in stopped), "a process of the old one has started"
        if c.quorum:
            await quorum.replace(c, "london")
        else:
            assert not any(it.expected_to_run for it in fleet), "a process of the old one goes on"
            await c.must("places", "promote", f"us-east={c.bucket}", "--accept-loss")
        for node in fleet:
            node.may_exit = False
            if not node.expected_to_run:
                c.start(node, "kept")
    await sleep(10)
    await hold(c.down(heirs[1], "kill", "empty"), 0)
    await c.until_ok(heirs[1], "/readyz")
    await run.load.call("heir", heirs[1], None, "GET", "/v1/digest?timeout_ms=6000", expected=200)
    await read_out(run, point)
    await run.verify("--bucket", LONDON)
    for node in heirs:
        await c.stop(node)
    run.loaded += run.seconds


async def read_out(run, point):
    with run.dump("an export of the promoted database", False) as (file, entry):
        flags = ["--bucket", LONDON, "--temp", run.folder]
        status, said = await run.cluster.cli("export", *flags, who="london.admin", stdout=file)
        entry.update(point, needed=True, status=status, said=said)
