"""A wrong endpoint does not let an empty bucket in a fourth store count as a place (Q1, B2).

With London and Sydney down, no write is saved. Only `places set` makes that bucket London (rule
Q29b). CONTROL=1 has the right endpoint."""

from _faults import CONTROL, save
from _quorum import URLS, Quorum
from losing import create
from rig import Node, premise, until, verdict

q = Quorum(latency="none")
fourth = Node(q, "store", "fourth", "london", q.ports.claim(), "--latency=none")
q.nodes.append(fourth.start())
fourth.ready(60)
if not CONTROL:
    q.variables["TIDEMARK_PLACE_LONDON_AWS_ENDPOINT_URL"] = fourth.url
london, q.stores["london"] = q.stores["london"], fourth
premise(until(q.start("compactor", "c", "us-east").gathers, 60), "the compactor gathers")
is_filled = until(lambda: any("continuity" in key for key in q.objects("london")), 30)
writer = q.start("replica", "w", "us-east").ready(60)
save(writer, "before")

london.kill()
q.stores["sydney"].kill()
is_saved = bool(until(lambda: create(writer, "k") == "saved", 25))
if is_saved or CONTROL:
    verdict(is_saved, f"fourth store filled: {bool(is_filled)}; saved without two: {is_saved}")

q.stores["sydney"].start().ready(60)
changed = q.execute("places", "set", "--bucket", URLS, *URLS.split(","))
q.stores["sydney"].kill()
counts = changed.returncode == 0 and until(lambda: create(writer, "later") == "saved", 25)
verdict(not counts, f"it counts after `places set`: {bool(counts)} {changed.stderr[-300:]}")
