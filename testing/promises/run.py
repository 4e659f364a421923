#!/usr/bin/env python3
"""Runs Tidemark under load and faults, records what its clients saw, and checks that against the
promises in README.md.
Exits with 0 if every promise held, 1 if one broke, and 2 if the run could not be made."""

import argparse
import asyncio
import contextlib
import dataclasses
import gc
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse

import conditions
import contract
import judge
import mirrors
import mixes_conditions  # noqa: F401
import mixes_history  # noqa: F401
import mixes_moves  # noqa: F401
import mixes_overload  # noqa: F401
import mixes_promotion  # noqa: F401
import mixes_quorum  # noqa: F401
import mixes_short  # noqa: F401
import quorum
import rows
from archive import Archivist
from cluster import REGIONS, Cluster, Record
from judge_deadlines import most_objects
from load import Load
from mixes import MIXES, SIZES
from objects import listed

MENDED = 70  # the compactor looks for lost files once a minute
OPTIONS = {
    "queries": "adds an index, and queries of it",
    "quorum": "makes three buckets a quorum",
    "conditions": "adds conditional writes",
    "apps": "adds the real clients",
    "snapshots": "adds snapshots and restores",
}
ROLES = ("store", "compactor", "replica")


class Run:
    def __init__(self, args, folder):
        binary, name, seed, seconds = args.binary, args.mix, args.seed, args.seconds
        self.name, self.seed, self.seconds, self.folder = name, seed, seconds, folder
        mix = MIXES[name]
        self.mix = dataclasses.replace(
            mix,
            places=3 if args.quorum or mix.quorum else max(mix.places, args.places),
            **{it: getattr(mix, it) or getattr(args, it) for it in OPTIONS},
        )
        self.dice, self.record = random.Random(f"{seed}/{name}"), Record(folder + "/record.jsonl")
        flags = {role: getattr(args, f"{role}_flags").split() for role in ROLES}
        self.cluster = Cluster(binary, folder, self.record, seed, flags)
        self.groups = 4000 + 30 * seconds
        self.settings = self.mix.settings[(seed - 1) % len(self.mix.settings)]
        self.latency = self.mix.latencies[
            (seed - 1) // len(self.mix.settings) % len(self.mix.latencies)
        ]
        self.load = Load(self.cluster, self.mix, seed, self.groups, self.settings["remember"])
        self.loaded, self.dumps, self.binary = 0, 0, binary
        if mix.old:
            self.cluster.binary = os.environ["TIDEMARK_OLD_BIN"]

    async def set_up(self):
        c, mix = self.cluster, self.mix
        vouched = [f"r{n}" for n in range(0, len(mix.sizes), 2) if mix.vouches]
        self.record.add(
            "run",
            mix=self.name,
            seed=self.seed,
            wall=self.record.wall,
            groups=self.groups,
            settings=self.settings,
            latency=self.latency,
            expire=mix.expire,
            places=mix.places,
            quorum=mix.quorum,
            vouched=vouched,
            history=mix.history,
            flags=c.flags,
            gives_up=mix.gives_up,
            sizes={f"r{n}": size for n, size in enumerate(mix.sizes)},
        )
        c.latency = ["--latency", self.latency]
        c.store.command += c.latency
        c.fake_clocks = mix.clocks
        c.start(c.store)
        assert await c.until_ok(c.store, "/_store/healthz", 10), "the store did not start"
        with open(self.folder + "/import.jsonl", "w") as file:
            file.writelines(json.dumps(row) + "\n" for row in rows.imported(self.groups))
        if mix.places == 3:
            await asyncio.gather(*(mirrors.create(c, region) for region in REGIONS[1:]))
        init = ["init", *(f"--{k}={v}s" for k, v in self.settings.items())]
        init += [f"--history={mix.history}s"] * bool(mix.history)
        if mix.quorum:
            await quorum.init(c, init)
        else:
            await c.must(*init)
        await c.must("import", file.name)
        if mix.places == 3 and not mix.quorum:
            assert await mirrors.set_places(c, dict.fromkeys(c.mirrors, "db")), "places set failed"
        if mix.partition:
            await c.stop(c.store)
            c.store.command += ["--partition", mix.partition]
            c.start(c.store)
            await c.until_ok(c.store, "/_store/healthz", 10)
        if mix.front:
            c.front = c.add("front", "front", None)
            c.start(c.front)
            await c.until_ok(c.front, "/_store/healthz", 10)
        if mix.quorum and mix.snapshots and not mix.front:
            c.start(vault := c.add("vault", "store", None))
            await c.until_ok(vault, "/_store/healthz", 10)
            c.vault = vault
        c.compactors += [
            c.add(f"c{n}", "compactor", REGIONS[n * mix.quorum], *["--expire"] * mix.expire)
            for n in range(2)
        ]
        c.replicas += [
            c.add(f"r{n}", "replica", REGIONS[n % 3], *SIZES[size])
            for n, size in enumerate(mix.sizes)
        ]
        for node, size in zip(c.replicas, mix.sizes, strict=True):
            node.command += [rows.INDEX_FLAG] * (mix.queries and size == "all")
            if node.name in vouched:
                node.command += [f"--allow-silent-mirror={it}" for it in c.mirrors]
        for node in c.compactors + c.replicas:
            c.start(node)
        self.load.spawn(c.supervise())
        assert all(await asyncio.gather(*(c.until_ok(node, "/readyz") for node in c.replicas))), (
            "a replica never became ready"
        )
        await self.load.start()
        if mix.conditions:
            conditions.Bookings(self.load).start()
        if mix.apps:
            from apps import Apps  # only this mix needs the Python client, and its httptools

            Apps(self.load).start()

    async def stop_writes(self):
        if not self.load.writing:
            return
        self.load.writing = False
        self.record.add("writing", t0=self.round_began, t1=self.record.now())
        self.loaded += self.record.now() - self.round_began
        while self.load.writes_in_hand:
            await asyncio.sleep(0.02)

    async def converge(self, again=False):
        """Waits while the probes time each replica, and takes every digest once 10 s have
        passed."""
        if self.converged and not again:
            return
        self.converged, began, replicas = True, self.record.now(), self.cluster.replicas
        await asyncio.sleep(10)
        while self.record.now() - began < 40 and not all(
            self.load.shows_all(n) for n in replicas if not n.process_fault
        ):
            await asyncio.sleep(0.2)
        await asyncio.gather(
            *(
                self.load.read(n, None, "digest", None, "recent", wait=32)
                for n in replicas
                if not n.process_fault
            )
        )
        self.record.add("quiet", t0=began, t1=self.record.now())

    async def operator(self):
        while True:
            await asyncio.sleep(self.dice.uniform(4, 10))
            await self.export("export")
            await asyncio.sleep(self.dice.uniform(4, 10))
            await self.verify()

    async def verify(self, *flags):
        t0 = self.record.now()
        status, said = await self.cluster.cli("verify", *flags, who="us-east.admin")
        self.record.add("verify", t0=t0, t1=self.record.now(), status=status, said=said[-3000:])
        return status == 0

    @contextlib.contextmanager
    def dump(self, source, final):
        """A file for every row of the database. It is recorded with the `status` that the caller
        sets."""
        self.dumps += 1
        entry = dict(
            source=source, final=final, file=f"dump-{self.dumps}.jsonl", t0=self.record.now()
        )
        with open(f"{self.folder}/{entry['file']}", "w") as file:
            yield file, entry
        self.record.add("dump", **{"t1": self.record.now()} | entry)

    async def export(self, source, final=False, needed=False):
        with self.dump(source, final) as (file, entry):
            entry["needed"] = needed
            entry["status"], entry["said"] = await self.cluster.cli(
                "export", "--temp", self.folder, who="us-east.admin", stdout=file
            )

    async def scan(self, node):
        with self.dump(f"a scan of {node.name}", True) as (file, entry):
            entry["status"], end = 0, time.monotonic() + 90
            for table in ("apps", "ballast", "flood", "leases", "loads", "mirror", "notes", "t"):
                query = {"limit": 1000, "pull": "strong", "timeout_ms": 20000}
                while True:
                    got = await node.call(
                        "GET", f"/v1/tables/{table}/rows?{urllib.parse.urlencode(query)}", wait=22
                    )
                    if got.status != 200 and time.monotonic() > end:
                        entry.update(status=1, said=got.body.decode())
                        return
                    if got.status != 200:
                        await asyncio.sleep(0.3)
                        continue
                    page = got.json()
                    file.writelines(json.dumps(row) + "\n" for row in page["rows"])
                    if page["next"] is None:
                        break
                    query.update(after=page["next"], pull="recent")

    async def wind_down(self):
        """With no fault left: due rows go, the bucket shrinks, and everything is read out, also
        with every process dead."""
        c, began = self.cluster, self.record.now()
        while self.mix.expire and self.record.now() - began < 65 + self.settings["retire-after"]:
            _, page = await self.load.call(
                "leases", c.replicas[0], None, "GET", "/v1/tables/leases/rows?limit=1000"
            )
            if "rows" in page and not any("_expires" in row["registers"] for row in page["rows"]):
                break
            await asyncio.sleep(1)
        began = self.record.now()
        while self.settings["keep"] <= 5 and not self.mix.history:
            objects = max([len(await listed(*place)) for place in mirrors.in_use(c)])
            self.record.add("bucket", t=self.record.now(), objects=objects)
            if objects <= most_objects(self.settings) or self.record.now() - began > 45:
                break
            await asyncio.sleep(1)
        if c.mirrors and self.settings["keep"] <= 5:
            await mirrors.until_filled(c)
        while c.lost and not await self.verify() and self.record.now() - began < MENDED:
            await asyncio.sleep(5)
        await asyncio.gather(
            self.scan(c.replicas[0]), self.scan(c.replicas[4]), self.verify(), asyncio.sleep(6)
        )

        async def digest(node):
            for _ in range(5):
                if (
                    await self.load.read(node, None, "digest", None, "strong", wait=32, final=True)
                )[0] == 200:
                    break
                await asyncio.sleep(1)

        await asyncio.gather(*map(digest, c.replicas))
        for task in (tasks := list(self.load.tasks)):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for node in c.compactors + c.replicas:
            await c.stop(node)
        await self.export("an export with every process dead", final=True)
        for node in c.compactors + c.replicas:
            with open(f"{self.folder}/{node.name}.log", errors="replace") as log:
                for line in log:
                    if "panicked" in line:
                        self.record.add("crash", node=node.name, t=self.record.now(), why=line)
                    if " ERROR " in line:
                        self.record.add("alarm", node=node.name, said=line[:20000])

    async def main(self):
        c = self.cluster
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        self.load.spawn(self.record.note_stalls())
        try:
            async with (
                asyncio.timeout(self.seconds * 4 + 900),
                contextlib.AsyncExitStack() as lasting,
            ):
                if self.mix.partition:
                    await lasting.enter_async_context(c.throttled())
                await self.set_up()
                operator = self.load.spawn(
                    self.operator() if not self.mix.partition else asyncio.sleep(0)
                )
                archivist = Archivist(self)
                archiving = self.load.spawn(archivist.work(self.mix.snapshots))
                while self.loaded < self.seconds and not (self.loaded and self.mix.gives_up):
                    self.load.writing, self.converged, self.round_began = (
                        True,
                        False,
                        self.record.now(),
                    )
                    if not self.loaded:
                        await asyncio.sleep(2)
                        for node in c.replicas:
                            async with c.frozen(node):
                                await c.save_disk(node)
                    await self.mix.round(self, c, self.dice)
                    await self.stop_writes()
                    await self.converge()
                operator.cancel()
                await lasting.aclose()
                await archivist.finish(archiving)
                await self.wind_down()
            if self.load.failures:
                raise self.load.failures[0]
        finally:
            for task in (tasks := list(self.load.tasks)):
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            c.close()
            self.record.file.close()


def one(args):
    folder = args.out or tempfile.mkdtemp(prefix=f"promises-{args.mix}-{args.seed}-")
    os.makedirs(folder, exist_ok=True)
    assert not os.listdir(folder), f"{folder} is not empty"
    if args.mix == "contract":
        broken = asyncio.run(contract.main(args.binary, folder))
    else:
        gc.freeze()
        gc.set_threshold(50000, 50, 1000)  # collections would stall the recorder
        asyncio.run(Run(args, folder).main())
        broken = judge.report(folder)
    if not broken and not args.out:
        shutil.rmtree(folder)
        return 0
    for entry in os.scandir(folder):
        if entry.is_dir():
            shutil.rmtree(entry.path)
    print("The record and the logs are in", folder)
    return int(bool(broken))


def every(args):
    worst = 0
    apart = ("ten-minutes", "site-ten-minutes", "sampler", "upgrade")
    for name in [n for n in MIXES if n not in apart] + ["contract"]:
        out = ["--out", f"{args.out}/{name}-{args.seed}"] if args.out else []
        worst = max(
            worst,
            subprocess.call(
                [
                    sys.executable,
                    __file__,
                    "--binary",
                    args.binary,
                    "--mix",
                    name,
                    "--seed",
                    str(args.seed),
                    "--seconds",
                    str(args.seconds),
                    f"--places={args.places}",
                    *(f"--{it}" for it in OPTIONS if getattr(args, it)),
                    *(f"--{role}-flags={getattr(args, f'{role}_flags')}" for role in ROLES),
                    *out,
                ]
            ),
        )
    return worst


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="mixes:\n"
        + "".join(f"  {n:24}{' '.join(m.round.__doc__.split())}\n" for n, m in MIXES.items())
        + f"  {'contract':24}{contract.__doc__.splitlines()[0]}\n  {'all':24}Each in turn.",
    )
    parser.add_argument(
        "--binary",
        default=os.environ.get("TIDEMARK_BIN", "target/release/tidemark"),
        type=os.path.abspath,
    )
    parser.add_argument(
        "--mix", default="storm", choices=[*MIXES, "contract", "all"], metavar="MIX"
    )
    parser.add_argument(
        "--seed",
        type=int,
        default=1,
        help="picks the faults and the traffic; 1 to 6 go through the settings and latencies",
    )
    parser.add_argument(
        "--seconds", type=int, default=50, help="of load, at least; whole rounds are run"
    )
    parser.add_argument(
        "--out", help="keep the record and the logs here (otherwise only if a promise breaks)"
    )
    parser.add_argument("--places", type=int, default=1, choices=[1, 3], help="how many buckets")
    for option, text in OPTIONS.items():
        parser.add_argument(f"--{option}", action="store_true", help=text)
    for role in ROLES:
        parser.add_argument(f"--{role}-flags", default="", help=f"further flags of each {role}")
    args = parser.parse_args()
    try:
        sys.exit(every(args) if args.mix == "all" else one(args))
    except (Exception, asyncio.CancelledError):
        traceback.print_exc()
        print("The run could not be made.")
        sys.exit(2)
