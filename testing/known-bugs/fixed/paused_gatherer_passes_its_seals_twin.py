"""In a quorum, two callers both win one claim, and a write that was answered as saved is gone. No
two buckets are faulty at the same time, and the bucket that still has the seal answers promptly
throughout. Only one object is lost, and its twin stays intact.

1. The machine with the gatherer and a replica stands still. Ann's claim waits at that replica.
2. London's bucket is down for some seconds, in which another compactor takes over. It seals the
   old term in US-East and Sydney. The row is created meanwhile, so it drops Ann's claim. Bob claims
   the row, and wins.
3. London is back. Before the next snapshot, US-East loses one object: that seal.
4. The machine goes on, and the replica's first reads of the manifest take 2 s. The old gatherer
   stores its next tides in US-East and London, and the replica takes the two holders for a proof.
   It applies that second history, and tells Ann that she won.

Promises: X1 and X3 (one winner), B2, D3 (one tide, two contents), U1, and the new row of
docs/quorum.md: "One object is lost or damaged, whichever other bucket is slow or down".
Cause: the seal's twin stops only the gatherer. `Quorum::fill_slot` (places/src/quorum/slots.rs)
sends both PUTs at once, so its tide still lands in US-East's free slot, and in London's.
`Sightings::is_stored` (log/src/tide_source/sightings.rs) takes those two slots for a proof, and
does not look at the twins.

CONTROL=1 leaves the seal in place.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _quorum import REGIONS, Quorum, say
from proxy import Proxy
from rig import op, premise, until, verdict


def claim(replica, driver, **tested):
    body = {
        "if": [{"table": "t", "key": "load", "exists": False, **tested}],
        "ops": [op("set", "load", "driver", value=driver), op("incr", driver, "loads", by=1)],
    }
    path, headers = "/v1/write?pull=none&timeout_ms=90000", {"Idempotency-Key": driver}
    return replica.api("POST", path, body, 100, headers)


def delay_manifests(request, forward):
    if is_manifest_slow.is_set() and "manifest" in request.path:
        time.sleep(2)
    return forward()


is_manifest_slow = threading.Event()
rig = Quorum("--snapshot-every=30s", limit=150)
old = rig.start("compactor", "old", "us-east")
via = {}
for place, store in rig.stores.items():
    proxy = Proxy(rig, delay_manifests)
    proxy.store_port = store.port
    name = f"TIDEMARK_PLACE_{place.upper().replace('-', '_')}_AWS_ENDPOINT_URL"
    via[name] = proxy.env["AWS_ENDPOINT_URL"]
near = rig.start("replica", "near", "us-east", env=via).ready(60)
far = rig.start("replica", "far", "sydney").ready(60)
premise(until(old.gathers, 40), "the first compactor gathers")
new = rig.start("compactor", "new", "sydney").ready(60)
premise(near.write(op("set", "first", "v", value=1))[0] == 200, "a first write is saved")
time.sleep(2)
premise(old.gathers(), "the first compactor still gathers")
before = rig.objects("sydney", "tides/")

premise(near.get("load")[0] == 200, "the row is cached")
rig.fault_at("london", cut="reset")
time.sleep(2)
# The machine's requests for tides fail in its last second, so that the gatherer has the claim in
# hand.
premise(near.write(op("set", "first", "v", value=2))[0] == 200, "a second write is saved")
for place in ("us-east", "sydney"):
    rig.fault_at(place, "near", cut="reset", folder="tides")
time.sleep(0.6)
for place in ("us-east", "sydney"):
    rig.fault_at(place, "old", cut="reset", only="writes")
ann = ThreadPoolExecutor().submit(claim, near, "ann")
time.sleep(0.7)
old.freeze(), near.freeze()
# The successor gathers this before it judges any old proposal. It would accept Ann's otherwise.
premise(far.write(op("set", "load", "kg", value=1))[0] == 200, "the row is created")
time.sleep(0.5)
for place in ("us-east", "sydney"):
    rig.fault_at(place, "old"), rig.fault_at(place, "near")
premise(not ann.done(), "Ann's claim waits")
premise(until(lambda: new.gathers() or far.gathers(), 30), "another process takes over")
bob = until(lambda: (it := claim(far, "bob", register="driver"))[0] in (200, 409) and it, 20)
premise(bob and bob[0] == 200, f"Bob wins: {bob}")
say("Bob's answer:", bob[0], bob[1]["saved"])
time.sleep(6)
rig.fault_at("london")
time.sleep(2)

sizes = rig.objects("sydney", "tides/")
seals = [key for key in sizes if sizes[key] == min(sizes.values()) and key not in before]
seals = [key for key in seals if rig.object("sydney", "GET", key)[1].startswith(b"TDMKX")]
premise(seals, "Sydney has the term's seal")
seal = min(seals)


def holders():
    return [it for it in REGIONS if rig.object(it, "GET", seal)[1].startswith(b"TDMKX")]


say("the seal is in", holders())
premise(len(holders()) == 2, "London has missed the seal")
if not os.environ.get("CONTROL"):
    rig.object("us-east", "DELETE", seal)
time.sleep(1)
say("then it is in", holders())

old.thaw()
time.sleep(2)
# The replica's first look at the manifest races with its reads of the tides. This settles the race.
is_manifest_slow.set()
near.thaw()
status, answer = ann.result()
say("Ann's answer:", status, answer.get("saved") or answer)
term, number = seal.split("/")[-2:]
twins = [it for it in rig.objects("us-east", "copies/") if it.endswith(f"/tide-{number}-{term}")]
for key in seal, *twins:
    say(key, "is a seal:", {it: rig.object(it, "GET", key)[1][:5] == b"TDMKX" for it in REGIONS})
say("her replica shows", near.get("load", "pull=none")[1])
read = until(lambda: (it := far.get("load", "pull=strong"))[0] == 200 and it[1], 30)
say("a strong read elsewhere shows", premise(read, "a strong read works")["row"])
time.sleep(3)
say("exits:", {it.name: it.process.poll() for it in (old, new, near, far)})
verdict(status == 200, f"winners of one claim: {1 + (status == 200)}")
