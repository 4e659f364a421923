"""A read-only, limited token takes a replica's memory without a limit, by opening live queries for
a long value.

Promises: I20 (live queries take at most a sixteenth of `--memory`), L11 (the limits bound what they
name, with 429 beyond) and S20 (no request makes a process exceed its memory limits). docs/access.md
lets a web page show such a token to its visitors.

There is no fault, and all settings are the defaults. Each live query has an `equals` of 60 kB,
which is within the limits of a value and of a head. It keeps up to 1.4 MiB for as long as it is
open, where operating.md allows 64 KiB for a connection. The script stops at 1,000, when the replica
has passed the 1 GiB at which the shipped Kubernetes file kills it. `--max-connections` lets the
token open about six times as many.

Cause: `Selection::of` (crates/index/src/selection.rs) encodes the values into both ends of a range,
and `Sleepers::add` (crates/replica/src/watch/sleepers.rs) keeps three more copies.
`LiveQuery::memory` (watch/live.rs) counts none of them, and the permit for the request's head is
given back once the stream has begun.

Variants:
- VARIANT=numbers (default): a list of numbers such as `1e101`, whose encoding is four times as
long.
- VARIANT=text: a plain string. Each keeps 0.4 MiB, and the script opens 3,000. The promise holds if
the queries are refused, or the memory stays within what operating.md allows.

Control: CONTROL=1 opens as many for a short value.
"""

import resource
import socket
import time

from _customers import CONTROL, VARIANT, Customer, memory_mib, token_flag
from rig import Rig, premise, until, verdict

COUNT = 3000 if VARIANT == "text" else 1000
value = (
    "%22" + "x" * 60_000 + "%22" if VARIANT == "text" else "[" + ",".join(["1e101"] * 10_000) + "]"
)
value = "1" if CONTROL else value
_, most = resource.getrlimit(resource.RLIMIT_NOFILE)
premise(most > 12_000 or most < 0, "enough files may be open")
resource.setrlimit(resource.RLIMIT_NOFILE, (12_000, most))

rig = Rig("none", limit=150)
rig.init()
rig.compactor("compactor")
flags = "--hold=all", "--index=t.by_status=status", token_flag(rig)
replica = rig.replica("replica", "us-east", *flags).ready(60)
viewer = Customer(replica, "viewer")
premise(
    until(lambda: viewer.call("/v1/query", {"table": "t", "index": "by_status"})[0] == 200, 30),
    "the index is ready",
)

request = f"GET /v1/tables/t/watch?index=by_status&equals=[{value}] HTTP/1.1\r\n"
request += "Host: localhost\r\nAuthorization: Bearer viewer\r\n\r\n"
streams = []
for _ in range(COUNT):
    stream = socket.create_connection(("127.0.0.1", replica.port), timeout=10)
    stream.sendall(request.encode())
    if stream.recv(12).endswith(b"200"):
        streams.append(stream)
time.sleep(2)

used = memory_mib(replica)
allowed = 256 * 3 // 2 + 2 * 64 + COUNT * 64 // 1024
verdict(
    used > allowed,
    f"with {len(streams)} live queries the replica takes {used} MiB, and may take {allowed}",
)
