"""A store whose listings show nothing is refused by `init`, and gives no backup that lacks a write.

A proxy lists another folder, as an endpoint does that stores the objects under other names. A store
that refuses only the listing of the top folder must still work. CONTROL=1 leaves the listings
alone."""

from _faults import CONTROL
from proxy import Answer, Proxy
from rig import Rig, op, premise, verdict


def is_listing(request):
    return "list-type=2" in request.path


def list_elsewhere(request, forward):
    if is_listing(request) and not CONTROL:
        request.path = request.path.replace("prefix=", "prefix=elsewhere%2F")
        answer = forward()
        return Answer(answer.status, answer.headers, answer.body.replace(b"elsewhere/", b""))
    return forward()


def deny_the_top(request, forward):
    return Answer(403) if is_listing(request) and "delimiter=" in request.path else forward()


rig = Rig("none", limit=120)
rig.init()
compactor, a = rig.compactor("c"), rig.replica("a").ready(60)
premise(a.write(op("incr", "k", "n", by=1))[0] == 200, "a write is saved")
compactor.kill()
premise(a.write(op("incr", "k", "n", by=1))[0] == 200, "a write is saved in no tide")
a.kill()

blind = Proxy(rig, list_elsewhere).env
made = rig.execute("init", "--bucket=s3://test/other", variables=blind)
exported = rig.cli("export", variables=blind)
denied = rig.cli("export", variables=Proxy(rig, deny_the_top).env)
wrong = {
    "init accepts the store": not CONTROL and "does not list" not in made.stderr,
    "the backup is not refused": not CONTROL and "does not list" not in exported.stderr,
    "the backup lacks a write": exported.returncode == 0 and '"n":2' not in exported.stdout,
    "a refused listing stops the backup": '"n":2' not in denied.stdout,
}
verdict(any(wrong.values()), f"{[name for name, it in wrong.items() if it]}: {exported.stderr}")
