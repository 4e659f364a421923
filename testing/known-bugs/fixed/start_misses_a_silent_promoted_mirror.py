"""London is promoted by force while the home is down, and the home returns. However London then
fails to answer, no server starts on the old database and no command changes it (rule M12).
A replica that has been running all along stops."""

from concurrent.futures import ThreadPoolExecutor

from _places import HOME, LONDON, Places, is_ready, save
from proxy import Answer, Proxy
from rig import call, premise, until, verdict

ENDPOINT = "TIDEMARK_PLACE_LONDON_AWS_ENDPOINT_URL"
rig = Places()
rig.init()
rig.must("places", "set", HOME, LONDON)
running = rig.replica("running").ready(60)
save(running, "before", 3)
rig.store.freeze()
rig.must("places", "promote", LONDON, "--accept-loss")
has_stopped = until(lambda: running.process.poll() is not None, 15)
rig.store.thaw()

london = rig.stores["london"].port
for name, fault in ("denied", '{"denied": 1}'), ("busy", '{"unavailable": 1}'):
    premise(call(london, "PUT", f"/_store/faults/{name}", fault)[0] in (200, 204), "a fault")
page = Proxy(rig, lambda request, forward: Answer(200, {}, b"<html>Sign in</html>"))
servers = {
    "denied": rig.replica("denied"),
    "busy": rig.compactor("busy"),
    "page": rig.replica("page", env={ENDPOINT: page.env["AWS_ENDPOINT_URL"]}),
    "astray": rig.replica("astray", env={ENDPOINT: rig.store.url}),
}
with ThreadPoolExecutor(len(servers)) as pool:
    are_ready = list(pool.map(lambda it: is_ready(it, 12), servers.values()))
went_on = [name for name, is_up in zip(servers, are_ready, strict=True) if is_up]

rig.stores["london"].freeze()
with ThreadPoolExecutor() as pool:
    commands = ("configure", "--history=1h"), ("snapshot", "create"), ("repair", "--accept-loss")
    runs = list(pool.map(lambda it: rig.say(*it, "--bucket", HOME), commands))
went_on += [it.args[1] for it in runs if "--allow-silent-mirror london" not in it.stderr]
rig.must("status", "--bucket", HOME)
rig.must("configure", "--history=1h", "--bucket", HOME, "--allow-silent-mirror=london")
verdict(went_on or not has_stopped, f"went on: {went_on}; the old replica stopped: {has_stopped}")
