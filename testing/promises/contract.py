"""Fixed probes with no load: limits, tokens, origins, exit statuses, backup and restore."""

import asyncio
import signal
import time

from cluster import Cluster, Record


def op(kind="incr", **fields):
    return {
        "op": kind,
        "table": "t",
        "key": "k",
        "field": "n",
        **({"by": 1} if kind == "incr" else {}),
        **fields,
    }


def bearer(role):
    return {"Authorization": f"Bearer {role}-{'0123456789abcdef' * 2}"}


WITHIN_LIMITS = [
    [op(table="a" * 64, field="Z_-9" * 16)],
    [op(key="é" * 512)],
    [op(by=-(2**63))],
    [op(by=2**63 - 1)],
    [op()] * 1000,
    [op("set", value="v" * 65534)],
    [op("set", value=None)],
    [op("add", member="m" * 1024)],
    [op("add", member="")],
    [op("set", field="_expires", value=99_999_999_999)],
]
BEYOND_LIMITS = [
    [],
    [op()] * 1001,
    [op(table="a" * 65)],
    [op(field="a b")],
    [op(key="")],
    [op(key="é" * 513)],
    [op(by=2**63)],
    [op(by=1.5)],
    [op("set", value="v" * 65535)],
    [op("add", member="m" * 1025)],
    [op(other=1)],
    [op(), {"op": "delete", "table": "t", "key": "k"}],
    [op("set", field="_expires", value=0)],
    [op("set", field="_expires", value=time.time() * 1000)],
    [op("set", value="v" * 65000)] * 70,
]


async def probes(c, expect):
    async def run(promise, what, wanted, *args):
        status, said = await c.cli(*args, wait=20)
        expect(promise, f"{what}: exit status {status}, {said[-200:]}", status in wanted)

    async def digest(node):
        return (
            (await node.call("GET", "/v1/digest?pull=strong", headers=bearer("admin")))
            .json()
            .get("digest")
        )

    async def up(node):
        c.start(node)
        assert await c.until_ok(node, "/readyz" if node.role == "replica" else "/healthz")
        return node

    fails = range(1, 100)

    c.start(c.store)
    await c.until_ok(c.store, "/_store/healthz", 10)
    await run("O6", "init", [0], "init")
    await run("O6", "a second init", fails, "init")
    with open(tokens := c.folder + "/tokens", "w") as file:
        file.writelines(
            f"{role} {bearer(role)['Authorization'][7:]}\n" for role in ("read", "write", "admin")
        )
    compactor, a, guarded = await asyncio.gather(
        up(c.add("c", "compactor", "us-east")),
        up(c.add("a", "replica", "us-east")),
        up(c.add("g", "replica", "london", "--token-file", tokens)),
    )

    for ops in WITHIN_LIMITS:
        got = await a.call("POST", "/v1/write", {"ops": ops})
        expect("D17", f"{str(ops)[:80]} got {got.status}", got.status == 200)
    before = await digest(a)
    for ops in BEYOND_LIMITS:
        got = await a.call("POST", "/v1/write", {"ops": ops})
        expect(
            "D17",
            f"{str(ops)[:80]} got {got.status}",
            (got.status in (400, 413) and got.json().get("outcome") == "refused")
            or (got.status == 0 and len(ops) == 70),
        )
    expect(
        "D17",
        "a session token that is made up",
        (await a.call("GET", "/v1/tables/t/rows/k", headers={"Tidemark-Session": "A" * 30})).status
        == 400,
    )

    write, calls = (
        ("POST", "/v1/write", {"ops": [op()]}),
        [
            ("GET", "/v1/" + path, b"")
            for path in ("tables/t/rows/k", "tables/t/rows", "tables/t/fields?key=k", "status")
        ],
    )
    calls.append(("POST", "/v1/read", {"rows": [{"table": "t", "key": "k"}]}))
    for call in [*calls, write, ("GET", "/v1/digest", b""), ("GET", "/v1/tables/t/watch", b"")]:
        for headers in ({}, bearer("nobody"), {"Authorization": "Bearer "}):
            expect(
                "S2",
                f"{call[1]} with {headers}",
                (await guarded.call(*call, headers)).status == 401,
            )
    for call, role, status in [(call, "read", 200) for call in calls] + [
        (write, "read", 403),
        (("GET", "/v1/digest", b""), "write", 403),
    ]:
        expect(
            "S2", f"{call[1]} as {role}", (await guarded.call(*call, bearer(role))).status == status
        )
    for headers in (
        {"Origin": "http://evil.example"},
        {"Origin": "null"},
        {"Sec-Fetch-Site": "cross-site"},
        {"Host": "evil.example:80"},
    ):
        for node, call in (
            (a, write),
            (a, calls[0]),
            (compactor, calls[3]),
            (c.store, ("PUT", "/b/other", b"x")),
        ):
            expect(
                "S3",
                f"{call[1]} on {node.name} with {headers}",
                (await node.call(*call, headers)).status == 403,
            )
    expect("D17", "refused writes changed the digest", await digest(a) == before)

    url = f"--url=http://127.0.0.1:{a.port}"
    await run("C6", "incr", [0], "incr", "t", "k", "n", url)
    await run("C6", "incr --if-exists of no row", [1], "incr", "t", "none", "n", "--if-exists", url)
    await run(
        "C6", "get with no replica", [1], "get", "t", "k", f"--url=http://127.0.0.1:{next(c.ports)}"
    )
    await run("C6", "bad usage", [2], "incr", "t", url)
    await run(
        "O8",
        "a second replica on one --data",
        fails,
        "replica",
        "--name=b",
        "--region=london",
        "--data",
        a.data,
        f"--listen=127.0.0.1:{next(c.ports)}",
    )

    def keyed(text):
        return {"Idempotency-Key": text}

    for text, status in (
        ("k" * 255, 200),
        ("k" * 256, 400),
        ('""', 400),
        ("tidemark:x", 400),
        ("tidemark:7.x", 410),
        (f"tidemark:{int(time.time()) + 7200}.x", 400),
    ):
        got = await a.call(*write, keyed(text))
        expect("K9", f"the key {text[:40]} got {got.status}", got.status == status)
    now, old_uuid = int(time.time()), "017f22e2-79b0-7cc3-98c4-dc0c0c07398f"
    for text in (
        "7.x",
        "07.x",
        "10.0.0.7-req-1",
        f"{now}.x",
        f"tidemark:{now}.x",
        f"{now + 7200}.x",
        old_uuid,
        old_uuid.upper(),
    ):
        first, again = [(await a.call(*write, keyed(text))).json() for _ in range(2)]
        expect(
            "K9",
            f"the key {text} got {first}, and then {again}",
            "saved" in first and not first.get("replayed") and again.get("replayed"),
        )
    ahead, plain = keyed(f"tidemark:{int(time.time()) + 600}.once"), keyed("a plain key")
    for each in (ahead, plain):
        expect("K9", f"the first use of {each}", (await a.call(*write, each)).status == 200)
    expect(
        "K9",
        "a key in quotes",
        (await a.call(*write, keyed('"a plain key"'))).json().get("replayed"),
    )
    await run("K10", "configure", [0], "configure", "--remember=2s")
    await asyncio.sleep(12)
    expect(
        "K10",
        "a plain key after `remember` was shortened",
        (await a.call(*write, plain)).json().get("replayed"),
    )
    await run("K10", "configure", [0], "configure", "--remember=1h")
    await asyncio.sleep(12)
    key = keyed(f"tidemark:{int(time.time())}.once")
    token = (await a.call(*write, key)).json()["session"]
    before, backup = await digest(a), c.folder + "/backup"
    await run("O2", "export", [0], "export", "--to", backup)
    await run("O2", "import into a database in use", fails, "import", backup)
    with open(backup) as file:
        lines = file.readlines()
    c.bucket = "s3://b/restored"
    await run("O6", "init", [0], "init")
    for what, text in (
        ("an empty file", []),
        ("a backup cut short", lines[:-1]),
        ("a backup without a row", lines[:1] + lines[2:]),
        ("a changed backup", [line.replace('"key":"k"', '"key":"j"') for line in lines]),
    ):
        with open(backup + ".bad", "w") as file:
            file.writelines(text)
        await run("O2", f"import of {what}", fails, "import", backup + ".bad")
    await run("O2", "import", [0], "import", backup)
    await run("O3", "verify", [0], "verify")
    restored = await up(c.add("n", "replica", "us-east"))
    expect(
        "O2",
        "an old token in the restored database",
        (await restored.call(*calls[0], {"Tidemark-Session": token})).status == 400,
    )
    expect(
        "O2",
        "an old key in the restored database",
        (await restored.call(*write, key)).status == 410,
    )
    for each in (ahead, plain):
        expect(
            "O10",
            f"{each} in the restored database",
            (await restored.call(*write, each)).json().get("replayed"),
        )
    expect("O2", "the restored digest", before and await digest(restored) == before)
    for node in (a, compactor):
        await c.stop(node, signal.SIGTERM)
        expect(
            "L8",
            f"{node.name} exited with {node.process.returncode} on SIGTERM",
            node.process.returncode == 0,
        )


async def main(binary, folder):
    c, results = Cluster(binary, folder, Record(folder + "/record.jsonl"), 0), []
    try:
        await asyncio.wait_for(probes(c, lambda *result: results.append(result)), 200)
    finally:
        c.close()
    broken = [(promise, what) for promise, what, held in results if not held]
    print(f"== contract: {len(results)} probes of {sorted({r[0] for r in results})}")
    print(
        "\n".join(f"BROKEN {promise}: {what}" for promise, what in broken)
        or "Every promise that was checked held."
    )
    return broken
