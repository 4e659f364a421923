"""Silent connections from a token holder's own address close its new connections, although their requests have already arrived.

One process opens connections as fast as it can, and sends nothing. Each of the token holder's requests comes on a new connection, at once.
Cause: the listener accepts faster than provisional connections get their first step, which has a quarter of the thread. One address's
newest connection goes first, so the token holder's is never read, and is evicted once about 8,400 more have come (`http/provisional.rs`).
CONTROL=1 floods from another address.
"""
import collections, os, resource, socket, struct, time
from rig import *

files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
premise(files >= 12000, "12,000 descriptors"); resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
rig = Rig(17940, limit=100); rig.init(); rig.compactor("c")
open(rig.dir + "/tokens", "w").write("write hands")
node = rig.replica("r", "us-east", "--token-file", rig.dir + "/tokens").ready()
end = time.time() + 8
if not (flood := os.fork()):
    held = collections.deque()
    while time.time() < end:
        held.append(client := socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        if os.environ.get("CONTROL"): client.setsockopt(socket.IPPROTO_IP, 24, 1); client.bind(("127.0.0.2", 0))  # IP_BIND_ADDRESS_NO_PORT
        client.connect_ex(("127.0.0.1", node.port))
        if len(held) > 9000: held.popleft().close()
    os._exit(0)
time.sleep(2)
outcomes = collections.Counter()
while time.time() < end:
    status, answer = node.api("GET", "/v1/status", headers={"Authorization": "Bearer hands"})
    outcomes[status or answer["code"].partition("(")[0]] += 1
    time.sleep(0.05)
os.waitpid(flood, 0)
evicted = premise(node.metric("tidemark_http_evicted_connections_total"), "the flood causes evictions")
verdict(set(outcomes) != {200}, f"beside {evicted:.0f} evictions, requests with a token: {dict(outcomes)}")
