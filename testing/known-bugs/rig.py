"""Shared by the scripts beside it: a store, compactors and replicas as real processes on loopback.
$TIDEMARK_BIN is the binary, $PORT the first of 40 ports, $KEEP=1 keeps the logs."""

import atexit
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.parse

BIN = os.environ.get("TIDEMARK_BIN", "target/known-bugs/release/tidemark")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
signal.signal(signal.SIGALRM, lambda *_: premise(False, "the script ends in time"))


def call(port, method, path, body=None, headers=None, timeout=8):
    """(status, bytes); status 0 if there was no answer."""
    c = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        c.request(method, path, body, headers or {})
        r = c.getresponse()
        return r.status, r.read()
    except (OSError, http.client.HTTPException) as e:
        return 0, json.dumps({"code": repr(e)}).encode()
    finally:
        c.close()


def until(check, seconds, every=0.2):
    end = time.time() + seconds
    while time.time() < end:
        if got := check():
            return got
        time.sleep(every)


def op(kind, key, field=None, **more):
    return {"op": kind, "table": "t", "key": key, **({"field": field} if field else {}), **more}


class Node:
    def __init__(self, name, port, proc, log):
        self.name, self.port, self.proc, self.logfile = name, port, proc, log

    def api(self, method, path, body=None, timeout=8, headers=None):
        status, text = call(self.port, method, path, body and json.dumps(body), headers, timeout)
        return status, json.loads(text)

    def write(self, *ops):
        return self.api("POST", "/v1/write", {"ops": list(ops)})

    def get(self, key, query="", **kw):
        return self.api("GET", f"/v1/tables/t/rows/{key}?{query}", **kw)

    def count(self, key, field="n", query=""):
        status, a = self.get(key, query)
        return ((a["row"] or {}).get("counters", {}).get(field, 0)) if status == 200 else a["code"]

    def ready(self, seconds=30):
        assert until(lambda: call(self.port, "GET", "/readyz")[0] == 200, seconds), (
            f"{self.name} never ready"
        )
        return self

    def metric(self, name):
        text = call(self.port, "GET", "/metrics")[1].decode()
        return sum(
            float(line.split()[-1]) for line in text.splitlines() if re.match(name + r"[ {]", line)
        )

    def log(self):
        return open(self.logfile).read()

    def freeze(self):
        self.proc.send_signal(signal.SIGSTOP)

    def thaw(self):
        self.proc.send_signal(signal.SIGCONT)

    def stop(self):
        self.proc.terminate()
        self.proc.wait(20)

    def kill(self):
        self.proc.kill()
        self.proc.wait()


class Rig:
    def __init__(self, port, latency="standard", limit=600):
        signal.alarm(limit)
        self.port = self.next = int(os.environ.get("PORT", port))
        self.dir, self.nodes, self.bucket = tempfile.mkdtemp(prefix="repro-"), [], "s3://b/db"
        atexit.register(self.close)
        self.spawn("store", "store", ["store", "--data", self.dir + "/store", "--latency", latency])
        assert until(lambda: call(self.port, "GET", "/_store/healthz")[0] == 200, 10)

    def close(self):
        for n in self.nodes:
            n.kill()
        # Keeps the logs; no gain to measure. Off to spare the disk. Set it to trace a failure. It
        # has no journal entry.
        if os.environ.get("KEEP"):
            print("kept", self.dir, file=sys.stderr)
        else:
            shutil.rmtree(self.dir)

    def env(self, who):
        return dict(
            os.environ,
            AWS_ACCESS_KEY_ID=who,
            AWS_SECRET_ACCESS_KEY="x",
            AWS_REGION="us-east-1",
            AWS_ALLOW_HTTP="true",
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{self.port}",
            NO_COLOR="1",
        )

    def spawn(self, name, who, args, env=None, binary=None):
        port, log = self.next, f"{self.dir}/{name}-{self.next}.log"
        self.next += 1
        with open(log, "w") as output:
            proc = subprocess.Popen(
                [binary or BIN, *args, "--listen", f"127.0.0.1:{port}"],
                env=self.env(who) | (env or {}),
                stdout=output,
                stderr=subprocess.STDOUT,
            )
        self.nodes.append(Node(name, port, proc, log))
        return self.nodes[-1]

    def cli(self, verb, *args, **kw):
        kw = {"stdout": subprocess.PIPE, **kw}
        return subprocess.run(
            [BIN, verb, "--bucket", self.bucket, *args],
            env=self.env("admin"),
            text=True,
            stderr=subprocess.PIPE,
            **kw,
        )

    def init(self, *args):
        r = self.cli("init", *args)
        assert r.returncode == 0, r.stderr

    def compactor(self, name, region="us-east", **kw):
        return self.spawn(
            name, f"{region}.{name}", ["compactor", "--bucket", self.bucket, "--name", name], **kw
        )

    def replica(self, name, region="us-east", *args, **kw):
        return self.spawn(
            name,
            f"{region}.{name}",
            [
                "replica",
                "--bucket",
                self.bucket,
                "--name",
                name,
                "--region",
                region,
                "--data",
                f"{self.dir}/{name}",
                *args,
            ],
            **kw,
        )

    def fault(self, target, **faults):
        call(
            self.port,
            "PUT" if faults else "DELETE",
            f"/_store/faults/{target}",
            json.dumps(faults) if faults else None,
        )

    def status(self):
        return json.loads(self.cli("status", "--json").stdout)

    def s3(self, method, key, body=None):
        return call(self.port, method, "/b/db/" + key, body)

    def list(self, folder=""):
        found, more = {}, ""
        while True:
            text = call(self.port, "GET", f"/b?list-type=2&prefix=db/{folder}{more}")[1].decode()
            for item in re.findall("<Contents>(.*?)</Contents>", text):
                found[re.search("<Key>db/(.*?)</Key>", item)[1]] = int(
                    re.search(r"<Size>(\d+)", item)[1]
                )
            token = re.search("<NextContinuationToken>(.*?)<", text)
            if not token:
                return found
            more = "&continuation-token=" + urllib.parse.quote(token[1])


def verdict(bug, figure):
    print(figure, flush=True)
    sys.exit(1 if bug else 0)


def premise(holds, what):
    """Exits with 2 if the script could not set up its case: that is neither a pass nor the
    defect."""
    if not holds:
        print("could not set up:", what, flush=True)
        sys.exit(2)
    return holds
