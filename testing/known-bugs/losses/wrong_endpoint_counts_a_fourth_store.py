"""A wrong endpoint lets an empty bucket in a fourth store count as a quorum's place (Q1, B2).

The compactor takes that bucket for an emptied London, and fills it (rule Q29). With London and
Sydney down, a write is then saved that only US-East has. CONTROL=1 has the right endpoint."""

from _faults import CONTROL, save
from _quorum import Quorum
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
verdict(is_saved, f"fourth store filled: {bool(is_filled)}; saved with two places down: {is_saved}")
