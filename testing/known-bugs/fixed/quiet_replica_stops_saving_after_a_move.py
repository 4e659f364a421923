"""After a quorum's bucket has been replaced, a replica that was quiet meanwhile saves about 16
writes, and then none for a minute. Each gets 504 `unknown`, strong reads time out, and `/readyz`
stays 200. All three buckets are healthy by then, and all settings are the defaults. [Q8, Q5, Q1,
L2, L10]

Cause: `SegmentWriter::put` (crates/log/src/segment_writer.rs) must store a log's first segment in
the new list also in the old one, as the carrier. But `Manifest::covers_move` lets the move end once
the segment before it is in the snapshot, and the sweeper then deletes the old list's marks. A quiet
log sends its next segment up to 10 s later. No place gives it a lease in the old list any more, so
`Quorum::fill_slot` retries for ever. `Pusher::run` takes answers in order, so it stops at 32
segments in flight. Only `retire-after` ends that. Until then the tides answer the writes, at twice
the usual time.

Variants: by default London's bucket is emptied, and the compactor replaces it. About a third of the
quiet replicas are hit: those whose empty segment comes just before the snapshot. With
`--snapshot-every` of 4 s or less, all can be. `MOVE=command` has no fault: with
`--snapshot-every=2s`, `tidemark places set` replaces that bucket by a new one. Control: CONTROL=1
replaces nothing."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

from _quorum import URLS, Quorum, say
from _three import CONTROL, counting
from launcher import REGIONS
from rig import call, op, premise, until, verdict

IS_COMMAND = os.environ.get("MOVE") == "command"

q = Quorum(*(["--snapshot-every=2s"] if IS_COMMAND else []), limit=175)
compactor = q.start("compactor", "c", "us-east")
premise(until(compactor.gathers, 60), "the compactor gathers")
replicas = [q.start("replica", f"r{number}", REGIONS[number % 2]) for number in range(12)]
for replica in replicas:
    replica.ready(60)
# As in any fleet, the replicas have had their last writes at different times.
for replica in replicas:
    premise(replica.write(op("incr", replica.name, "n", by=1))[0] == 200, "a write is saved")
    time.sleep(0.67)

if CONTROL:
    time.sleep(25)
elif IS_COMMAND:
    places = "us-east=s3://test/db", "london=s3://london-2/db", "sydney=s3://sydney/db"
    done = q.execute("places", "set", "--bucket", URLS, *places)
    premise(done.returncode == 0, f"places set: {done.stderr}")
else:
    q.store_call("london", "DELETE", "objects")
    time.sleep(8)

    def is_whole():
        return "survives the loss of any one place" in q.cli("status").stdout

    premise(until(is_whole, 70, 1), "the bucket is replaced")
say("all three buckets are in use")
time.sleep(12)

loops = [counting(replica, replica.name, gap=0.05) for replica in replicas]
began = time.time()
time.sleep(25)
ready = [call(replica.port, "GET", "/readyz")[0] for replica in replicas]
with ThreadPoolExecutor(len(replicas)) as pool:
    strong = list(pool.map(lambda replica: replica.get("r0", "pull=strong")[0], replicas))
ended, stuck, gaps = time.time(), [], []
for loop in loops:
    loop.is_over = True
for replica, loop, is_ready, read in zip(replicas, loops, ready, strong, strict=False):
    calls = loop.stop()
    saves = [began, *(at for _, at, (status, _) in calls if status == 200 and at < ended), ended]
    gap = max(later - earlier for earlier, later in itertools.pairwise(saves))
    failed = [answer.get("code") for _, _, (status, answer) in calls if status != 200]
    say(
        f"{replica.name}: {len(saves) - 2} saved, {len(failed)} failed {set(failed) or ''},",
        f"none saved for {gap:.1f} s, /readyz {is_ready}, strong read {read}",
    )
    gaps.append(gap)
    if gap > 10:
        stuck.append(replica.name)
premise(not any(3 < gap <= 10 for gap in gaps), "the machine is not overloaded")
verdict(
    stuck,
    f"{len(stuck)} of {len(replicas)} healthy replicas saved nothing for over 10 s {stuck or ''}",
)
