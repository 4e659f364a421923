"""The TypeScript client as one of the applications of `apps.py`, through `apps.mjs`."""

import asyncio
import itertools
import json
import os
import subprocess

from cluster import die_with_parent

HERE = os.path.dirname(os.path.abspath(__file__))
ENTRY = os.environ.get("TYPESCRIPT_CLIENT") or HERE + "/../../clients/typescript/dist/node.js"


class TypeScript:
    def __init__(self, apps, kind, urls, retry_for, **options):
        self.record, self.numbers, self.waiting = apps.record, itertools.count(), {}
        self.requests = asyncio.Queue()
        apps.load.spawn(self.serve(json.dumps(options | {"retryForMs": retry_for * 1000}), *urls))

    async def serve(self, *args):
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, preexec_fn=die_with_parent)
        node = await asyncio.create_subprocess_exec(
            "node", HERE + "/apps.mjs", ENTRY, *args, **pipes
        )

        async def send():
            while True:
                node.stdin.write(json.dumps(await self.requests.get()).encode() + b"\n")

        sender = asyncio.create_task(send())
        try:
            async for line in node.stdout:
                number, result = json.loads(line)
                if not (caller := self.waiting.pop(number)).cancelled():
                    caller.set_result(result)
            self.record.add("crash", node="apps.mjs", t=self.record.now(), why="it ended")
        finally:
            sender.cancel()
            node.stdin.close()
            await node.wait()

    async def call(self, call, **given):
        self.waiting[number := next(self.numbers)] = answer = asyncio.Future()
        self.requests.put_nowait(dict(number=number, call=call, **given))
        return await answer

    def write(self, row, mark, key, if_exists):
        return self.call("write", row=row, mark=mark, key=key, if_exists=if_exists)

    def read(self, row):
        return self.call("read", row=row)

    async def watch(self, dice):
        """Leaves its watch now and then, also before the first event."""
        has_begun = False
        while True:
            await asyncio.sleep(0.2)
            if "said" in await self.call("watch"):
                continue
            for n in range(-(not has_begun), dice.choice([0, 3, 100, 1000])):
                t0, has_begun = self.record.now(), True
                event = {"type": "start"} if n < 0 else await self.call("next")
                if "said" in event:
                    break
                self.record.add("app-event", t0=t0, t1=self.record.now(), **self.about, **event)
