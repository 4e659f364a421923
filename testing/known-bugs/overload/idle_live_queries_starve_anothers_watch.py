"""One read-only token's live queries, none of which matches any row, delay another token's watch by
over 10 s, or end it.

Promises: S7 (tokens take turns at the CPU, so clients with different tokens do not harm each
other), W11 and I20 (idle watches cost almost no CPU; live queries cost one lookup for each changed
row, however many there are), and B10 (changes show within seconds).

There is no fault. The index is `status,at`. The visitors of acme's page have 4,000 live queries for
`held`, and acme writes nothing. Another customer, bolt, updates about 15,000 held rows a second at
another replica, and watches one of its own rows.

Cause, in two parts:
- A live query sleeps on its range of the index, which has the token's prefix only if `equals` fixes
every field (`Selection::of`, crates/index/src/selection.rs). So each of bolt's tides wakes every
one of acme's live queries, and each steps through all of bolt's entries (`Selection::rows_in`). The
work is live queries times changed rows. 500 of them take over half of a core.
- Every step of a watch waits in one queue, in order of arrival: `enter_background`
(crates/replica/src/admission/cpu/queues.rs) gives all tokens `Requester::default()`. So each step
of bolt's watch waits behind 4,000 of acme's.

It fails if a change of bolt's row takes over 10 s to reach bolt's watch, or the replica ends that.

Control: CONTROL=1 opens as many plain watches of acme's prefix, beside bolt's updates. Each change
then takes 0.2 s."""

import contextlib
import random
import resource
import socket
import time

from _customers import CONTROL, Customer, repeat, summary, token_flag
from rig import Rig, op, premise, until, verdict

COUNT, SECONDS = 4000, 30
_, most = resource.getrlimit(resource.RLIMIT_NOFILE)
premise(most > 12_000 or most < 0, "enough files may be open")
resource.setrlimit(resource.RLIMIT_NOFILE, (12_000, most))

rig = Rig("none", limit=170)
rig.init()
rig.compactor("compactor")
tokens = token_flag(rig)
# With spare cores, further threads can hide the bug.
watched = rig.replica(
    "watched", "us-east", tokens, "--threads=1", "--hold=all", "--index=t.by_status=status,at"
).ready(60)
other = rig.replica("other", "us-east", tokens).ready(60)
bolt = Customer(other, "bolt")
query = {"table": "t", "index": "by_status"}
premise(
    until(lambda: Customer(watched, "viewer").call("/v1/query", query)[0] == 200, 30),
    "the index is ready",
)


def watch(token, parameters):
    stream = socket.create_connection(("127.0.0.1", watched.port), timeout=15)
    head = f"Host: localhost\r\nAuthorization: Bearer {token}\r\n\r\n"
    stream.sendall(f"GET /v1/tables/t/watch?{parameters} HTTP/1.1\r\n{head}".encode())
    return stream, stream.recv(12).endswith(b"200")


def update():
    keys = [f"bolt/{it}" for it in random.sample(range(100_000), 500)]
    fields = [("status", "held"), ("at", random.randrange(10**9))]
    return bolt.write(
        [op("set", key, field, value=value) for key in keys for field, value in fields]
    )


own, is_open = watch("bolt", "prefix=bolt/probe")
premise(is_open, "bolt's watch begins")
parameters = "prefix=acme/" if CONTROL else "index=by_status&equals=[%22held%22]"
streams = [watch("viewer", parameters)[0] for _ in range(COUNT)]
end = time.time() + SECONDS
updates = repeat(update, end, threads=4)

delays, has_ended = [], False
while time.time() < end and not has_ended and max(delays, default=0) <= 10:
    mark, text = f"mark-{len(delays)}-", b""
    bolt.save([op("set", "bolt/probe", "v", value=mark)])
    began = time.time()
    with contextlib.suppress(TimeoutError):
        while mark.encode() not in text and not has_ended and time.time() < began + 25:
            part = own.recv(1 << 16)
            text, has_ended = text + part, not part or part.endswith(b"0\r\n\r\n")
    delays.append(time.time() - began)
    time.sleep(0.2)
print("updates:", summary(updates()))
ending = ", and the replica ended it" if has_ended else ""
verdict(
    has_ended or max(delays) > 10,
    f"the slowest of {len(delays)} changes took {max(delays):.1f} s to reach bolt's watch{ending}",
)
