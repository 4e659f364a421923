"""An operator who takes snapshots, and looks into the past, under load. Like `load.py`, it only
records. What it reads out is a dump, whose `t0` and `t1` bound the moment that it should show."""

import asyncio
import datetime
import json
import tempfile

from history import DEADLINE

CLOCK = 1.3  # seconds by which the store's time may be off
WHO = "us-east.archivist"


def rfc_3339(record, t):
    return datetime.datetime.fromtimestamp(record.wall + t, datetime.UTC).isoformat()


class Archivist:
    def __init__(self, run):
        self.run, self.c, self.record, self.dice = run, run.cluster, run.record, run.dice
        self.points, self.taken, self.began = {}, 0, run.record.now()

    async def command(self, *args, **options):
        t0 = self.record.now()
        status, said = await self.c.cli(*args, who=WHO, **options)
        self.record.add(
            "archive", args=args, t0=t0, t1=self.record.now(), status=status, said=said[-1000:]
        )
        return status, said

    async def read_out(self, at):
        """Exports that point, or restores it and exports the new database."""
        restores, flags = self.dice.random() < 0.4, [f"--at={at}"]
        with self.run.dump(f"{'a restore' if restores else 'an export'} of {at}", False) as pair:
            file, entry = pair
            entry.update(self.points[at], point=at, status=0)
            if restores:
                url = f"s3://b/restored/{self.run.dumps}"
                entry["status"], entry["said"] = await self.command(
                    "restore", *flags, "--into", url
                )
                flags = [f"--bucket={url}"]
            if entry["status"] == 0:
                entry["status"], entry["said"] = await self.command("export", *flags, stdout=file)

    async def snapshot(self):
        self.taken += 1
        name, t0 = f"point-{self.taken}", self.record.now()
        if (await self.command("snapshot", "create", name))[0] == 0:
            self.points[name] = dict(t0=t0, t1=self.record.now())
            await self.read_out(name)

    async def moment(self):
        """A write is in the history once it is gathered, which a takeover can delay."""
        t = self.dice.uniform(self.began, max(self.began, self.record.now() - DEADLINE))
        self.points[at := rfc_3339(self.record, t)] = dict(t0=t - DEADLINE, t1=t + CLOCK)
        await self.read_out(at)

    async def tide(self):
        """A tide that some replica has just reported."""
        _, version = self.dice.choice(list(self.run.load.last_version.values()))
        at = f"tide:{version['tide']}"
        self.points[at] = dict(t0=0, t1=self.record.now(), tide=version["tide"])
        await self.read_out(at)

    async def changes(self):
        """Between two snapshots, in a table whose rows are only marked."""
        first, last = sorted(self.dice.sample(self.names(), 2), key=self.names().index)
        with tempfile.TemporaryFile("w+") as file:
            flags = [f"--from={first}", f"--to={last}", "--table=mirror"]
            if (await self.command("changes", *flags, stdout=file))[0] == 0:
                file.seek(0)
                self.record.add("changes", first=first, last=last, lines=[*map(json.loads, file)])

    async def drop(self, name):
        del self.points[name]
        await self.command("snapshot", "drop", name)

    def names(self):
        return [it for it in self.points if it.startswith("point-")]

    async def work(self, is_wanted):
        self.is_working = is_wanted
        while self.is_working:
            await asyncio.sleep(self.dice.uniform(2, 5))
            await self.snapshot()
            if self.run.mix.history:
                await self.dice.choice([self.moment, self.tide])()
            if self.run.mix.history and len(self.names()) > 1:
                await self.changes()
            if len(self.names()) > 3:
                await self.drop(self.dice.choice(self.names()[1:]))

    async def finish(self, work):
        """Long after the sweeper has had its chance, each point must still be the same. Then the
        snapshots are dropped, and must free their space."""
        self.is_working = False
        await work
        for at in self.names() + list(self.points)[-2:]:
            await self.read_out(at)
        for name in self.names():
            await self.drop(name)
