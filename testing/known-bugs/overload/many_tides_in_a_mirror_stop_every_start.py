"""With a healthy mirror 300 ms away, no server can start and no command can change the database,
once the mirror holds about 30,000 tides. A fleet that is written to makes 20 a second. So that is a
`--keep` of 25 minutes or more, or the default `keep` and 25 minutes without a compactor. Each start
says that the mirror "has not answered, and may have been promoted". The compactor that would sweep
it cannot start either, so this does not end by itself. Well before that, each 1,000 tides add 0.3 s
to every start. [L2, L7, L12, M2]

Cause: `Baseline::counted_tides` (crates/places/src/find/order.rs) lists every tide of the mirror,
one page of 1,000 after another, to find the last of each term. `Baseline::survey` (find/survey.rs)
gives the whole of that `REQUIRED_ANSWER_TIMEOUT`, 10 s, and then takes the mirror for silent. Each
attempt begins anew.

To fit in three minutes, the tides are made with a short `--tide-gap`, and the mirror gets the
brief's 300 ms only once it is filled. With the default gap and `--latency standard`, both variants
show after 26 minutes. Variants: by default `keep` is 1 h, and a compactor runs. `NO_COMPACTOR=1`
has the default settings. No compactor runs, and a compactor is the process that must start.
Control: CONTROL=1 makes only the 7,000 tides of the default `keep`."""

import os
import time

from _places import HOME, SYDNEY, Places, is_ready
from _three import CONTROL, counting
from launcher import DATABASE_URL
from rig import call, premise, until, verdict

NO_COMPACTOR = bool(os.environ.get("NO_COMPACTOR"))
TIDES = 7_000 if CONTROL else 36_000

p = Places("none", limit=178)
p.init(*([] if NO_COMPACTOR else ["--keep=1h"]))
p.must("places", "set", "--bucket", DATABASE_URL, HOME, SYDNEY)
quick = "--tide-gap=2ms"
if not NO_COMPACTOR:
    compactor = p.compactor("c", "us-east", quick)
    premise(until(compactor.gathers, 30), "the compactor gathers")
writer = p.replica("w", "us-east", quick).ready(30)
writes = counting(writer, "k", gap=0.02)


def tide():
    return writer.get("k", "pull=none")[1].get("version", {}).get("tide", 0)


premise(until(lambda: tide() >= TIDES, 125, 0.5), f"{TIDES} tides are made, and not only {tide()}")
writes.stop()
time.sleep(2)

mirror = p.stores["sydney"].port
premise(
    call(mirror, "PUT", "/_store/faults/all", '{"delay_ms": 300}')[0] in (200, 204), "a distance"
)
began = time.time()
new = p.compactor("new") if NO_COMPACTOR else p.replica("new")
has_started = is_ready(new, 25)
took = time.time() - began
if not has_started:
    print("its log:", new.log.read_text()[-420:].strip())
    p.say("configure", "--bucket", DATABASE_URL, "--remember=2h")
verdict(
    not has_started,
    f"after {tide()} tides, a new process is {'' if has_started else 'not '}ready after "
    f"{took:.0f} s",
)
