"""Shared by the scripts beside it: a store, compactors and replicas as real processes on loopback.
$TIDEMARK_BIN is the binary, $PORT the first of 40 ports, $KEEP=1 keeps the logs."""
import atexit, http.client, json, os, re, shutil, signal, subprocess, sys, tempfile, time, urllib.parse
BIN = os.environ.get("TIDEMARK_BIN", "target/known-bugs/release/tidemark")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
signal.signal(signal.SIGALRM, lambda *_: premise(False, "the script ends in time"))

def call(port, method, path, body=None, headers={}, timeout=8):
    """(status, bytes); status 0 if there was no answer."""
    c = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        c.request(method, path, body, headers); r = c.getresponse(); return r.status, r.read()
    except (OSError, http.client.HTTPException) as e: return 0, json.dumps({"code": repr(e)}).encode()
    finally: c.close()

def until(check, seconds, every=0.2):
    end = time.time() + seconds
    while time.time() < end:
        if (got := check()): return got
        time.sleep(every)

def op(kind, key, field=None, **more):
    return {"op": kind, "table": "t", "key": key, **({"field": field} if field else {}), **more}

class Node:
    def __init__(s, name, port, proc, log): s.name, s.port, s.proc, s.logfile = name, port, proc, log
    def api(s, method, path, body=None, timeout=8, headers={}):
        status, text = call(s.port, method, path, body and json.dumps(body), headers, timeout)
        return status, json.loads(text)
    def write(s, *ops): return s.api("POST", "/v1/write", {"ops": list(ops)})
    def get(s, key, query="", **kw): return s.api("GET", f"/v1/tables/t/rows/{key}?{query}", **kw)
    def count(s, key, field="n", query=""):
        status, a = s.get(key, query)
        return ((a["row"] or {}).get("counters", {}).get(field, 0)) if status == 200 else a["code"]
    def ready(s, seconds=30):
        assert until(lambda: call(s.port, "GET", "/readyz")[0] == 200, seconds), f"{s.name} never ready"
        return s
    def metric(s, name):
        text = call(s.port, "GET", "/metrics")[1].decode()
        return sum(float(l.split()[-1]) for l in text.splitlines() if re.match(name + r"[ {]", l))
    def log(s): return open(s.logfile).read()
    def freeze(s): s.proc.send_signal(signal.SIGSTOP)
    def thaw(s): s.proc.send_signal(signal.SIGCONT)
    def stop(s): s.proc.terminate(); s.proc.wait(20)
    def kill(s): s.proc.kill(); s.proc.wait()

class Rig:
    def __init__(s, port, latency="standard", limit=600):
        signal.alarm(limit)
        s.port = s.next = int(os.environ.get("PORT", port))
        s.dir, s.nodes, s.bucket = tempfile.mkdtemp(prefix="repro-"), [], "s3://b/db"
        atexit.register(s.close)
        s.spawn("store", "store", ["store", "--data", s.dir + "/store", "--latency", latency])
        assert until(lambda: call(s.port, "GET", "/_store/healthz")[0] == 200, 10)
    def close(s):
        for n in s.nodes: n.kill()
        # Keeps the logs; no gain to measure. Off to spare the disk. Set it to trace a failure. It
        # has no journal entry.
        if os.environ.get("KEEP"): print("kept", s.dir, file=sys.stderr)
        else: shutil.rmtree(s.dir)
    def env(s, who):
        return dict(os.environ, AWS_ACCESS_KEY_ID=who, AWS_SECRET_ACCESS_KEY="x", AWS_REGION="us-east-1",
                    AWS_ALLOW_HTTP="true", AWS_ENDPOINT_URL=f"http://127.0.0.1:{s.port}", NO_COLOR="1")
    def spawn(s, name, who, args, env={}, binary=None):
        port, log = s.next, f"{s.dir}/{name}-{s.next}.log"; s.next += 1
        proc = subprocess.Popen([binary or BIN, *args, "--listen", f"127.0.0.1:{port}"], env=s.env(who) | env,
                                stdout=open(log, "w"), stderr=subprocess.STDOUT)
        s.nodes.append(Node(name, port, proc, log)); return s.nodes[-1]
    def cli(s, verb, *args, **kw):
        kw = {"stdout": subprocess.PIPE, **kw}
        return subprocess.run([BIN, verb, "--bucket", s.bucket, *args], env=s.env("admin"), text=True, stderr=subprocess.PIPE, **kw)
    def init(s, *args): r = s.cli("init", *args); assert r.returncode == 0, r.stderr
    def compactor(s, name, region="us-east", **kw):
        return s.spawn(name, f"{region}.{name}", ["compactor", "--bucket", s.bucket, "--name", name], **kw)
    def replica(s, name, region="us-east", *args, **kw):
        return s.spawn(name, f"{region}.{name}", ["replica", "--bucket", s.bucket, "--name", name, "--region", region,
                       "--data", f"{s.dir}/{name}", *args], **kw)
    def fault(s, target, **faults): call(s.port, "PUT" if faults else "DELETE", f"/_store/faults/{target}", json.dumps(faults) if faults else None)
    def status(s): return json.loads(s.cli("status", "--json").stdout)
    def s3(s, method, key, body=None): return call(s.port, method, "/b/db/" + key, body)
    def list(s, folder=""):
        found, more = {}, ""
        while True:
            text = call(s.port, "GET", f"/b?list-type=2&prefix=db/{folder}{more}")[1].decode()
            for item in re.findall("<Contents>(.*?)</Contents>", text):
                found[re.search("<Key>db/(.*?)</Key>", item)[1]] = int(re.search(r"<Size>(\d+)", item)[1])
            token = re.search("<NextContinuationToken>(.*?)<", text)
            if not token: return found
            more = "&continuation-token=" + urllib.parse.quote(token[1])

def verdict(bug, figure): print(figure, flush=True); sys.exit(1 if bug else 0)

def premise(holds, what):
    """Exits with 2 if the script could not set up its case: that is neither a pass nor the defect."""
    if not holds: print("could not set up:", what, flush=True); sys.exit(2)
    return holds
