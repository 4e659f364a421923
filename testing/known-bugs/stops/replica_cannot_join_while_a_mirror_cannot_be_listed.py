"""While a mirror answers everything but LIST, no replica starts. The mirror has shown its manifest,
so it is known not to be promoted, and yet the replica says that it "has not answered, and may have
been promoted". Joining is promised to work while LIST fails, and does so with one bucket. [L4, L2,
M2]

Cause: `Baseline::compare` (crates/places/src/find/order.rs) also lists the mirror's tides, in
`counted_tides`. `Baseline::survey` (find/survey.rs) takes the failure of that for a silent mirror.

Variants: by default only the mirror's LIST fails, with a 500. With `ONLY_HOME=1` only the home's
does, and the script passes. Control: CONTROL=1 sends the same requests through the same proxy,
which fails none."""

import os
from types import SimpleNamespace

from _places import HOME, SYDNEY, Places, is_ready, keys_at, save
from _three import CONTROL
from launcher import DATABASE_URL
from losing import BUSY
from proxy import Proxy
from rig import premise, verdict

p = Places("none", limit=120)
p.init()
p.must("places", "set", "--bucket", DATABASE_URL, HOME, SYDNEY)
p.compactor("c")
saved = save(p.replica("w").ready(30), "k", 10)

is_home = bool(os.environ.get("ONLY_HOME"))
store = p.stores["us-east" if is_home else "sydney"]


def rule(request, forward):
    return BUSY if request.is_list and not CONTROL else forward()


url = Proxy(SimpleNamespace(store_port=store.port), rule).env["AWS_ENDPOINT_URL"]
new = p.replica(
    "new", env={("" if is_home else "TIDEMARK_PLACE_SYDNEY_") + "AWS_ENDPOINT_URL": url}
)
has_started = is_ready(new, 25)
if has_started:
    premise(keys_at(new) == saved, "the new replica has the rows")
else:
    print("its log:", new.log.read_text().splitlines()[-1][:330])
verdict(not has_started, f"a new replica is {'ready' if has_started else 'not ready after 25 s'}")
