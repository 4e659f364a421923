"""What an operator does after a loss or a rollback, by the runbook. Like `load.py`, it only
records."""

import asyncio
import shutil

import objects


async def repair(c, accept):
    """Records what it printed, how many PUTs and DELETEs it sent, and the losses that are described
    in the bucket."""
    who = "us-east.repair" if accept else "us-east.plan"

    async def changes():
        clients = (await c.store.call("GET", "/_store/stats")).json()["clients"]
        return sum(
            each["requests"]["put"] + each["requests"]["delete"]
            for name, each in clients.items()
            if who.endswith(name)
        )

    before, t0 = await changes(), c.record.now()
    status, said = await c.cli("repair", *["--accept-loss"] * accept, who=who, wait=120)
    t1, paths = (
        c.record.now(),
        [path for path in await objects.listed(c.store, "copies") if "/accepted-loss-" in path],
    )
    stored = [(await c.store.call("GET", path)).body.decode(errors="replace") for path in paths]
    c.record.add(
        "repair",
        accept=accept,
        t0=t0,
        t1=t1,
        status=status,
        said=said,
        changes=await changes() - before,
        stored="\n".join(stored),
    )
    return status == 0


async def back_up(c):
    """A second store, with all objects as they were at one moment."""
    backup, t0 = c.add("backup", "store", None), c.record.now()
    async with c.store_frozen():
        await asyncio.to_thread(shutil.copytree, c.store.data, backup.data)
    c.record.add("backup", t=t0)
    return backup


async def roll_back(c, backup):
    """Puts the backup under the running processes, and waits up to 40 s for them to stop."""
    async with c.store_down():
        await asyncio.to_thread(shutil.rmtree, c.store.data)
        await asyncio.to_thread(shutil.copytree, backup.data, c.store.data)
        c.record.add("rollback", t=c.record.now())
        running = c.compactors + c.replicas
        for node in running:
            node.may_exit = True
    began = c.record.now()
    while any(node.expected_to_run for node in running) and c.record.now() - began < 40:
        await asyncio.sleep(0.1)
    for node in running:
        if node.expected_to_run:
            c.record.add("exit", node=node.name, t=c.record.now(), status=None)
        await c.stop(node)
        node.may_exit = False


async def recover(c, backup):
    """With every process stopped: copies the snapshot files back, repairs, and starts them
    again."""
    c.start(backup)
    await c.until_ok(backup, "/_store/healthz")
    for path in (await objects.listed(backup, "snapshots")).keys() - (
        await objects.listed(c.store, "snapshots")
    ).keys():
        await c.store.call("PUT", path, (await backup.call("GET", path)).body)
    await c.stop(backup)
    await repair(c, False)
    if not await repair(c, True):
        await repair(c, True)  # the first may only reveal a further loss
    for node in c.compactors + c.replicas:
        c.start(node, "kept")
    await asyncio.gather(*(c.until_ok(node, "/readyz", 30) for node in c.replicas))
