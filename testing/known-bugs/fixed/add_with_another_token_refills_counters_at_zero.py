"""`load --add` leaves out what a plain `load` of the same file has written, although the counters
are back at zero, and one run has a limited token and the other an unlimited one (O19).

REVERSE=1 swaps the tokens. CONTROL=1 gives both runs the same. LEFT=1 leaves one in stock.
"""

import os
import time

from rig import Rig, op, premise, verdict

LIMITED, UNLIMITED, LEFT = "1" * 32, "2" * 32, int(os.environ.get("LEFT", "0"))
rig = Rig("none", limit=90)
rig.init()
rig.compactor("c")
(tokens := rig.folder / "tokens").write_text(f"write {LIMITED} table=t\nwrite {UNLIMITED}\n")
(file := rig.folder / "stock.csv").write_text("id,n\nk,5\n")
early, late = (UNLIMITED, LIMITED) if os.environ.get("REVERSE") else (LIMITED, UNLIMITED)
late = early if os.environ.get("CONTROL") else late
replica = rig.replica("a", "us-east", f"--token-file={tokens}").ready()
shop = rig.replica("shop").ready()
load = "load", "--format=csv", "--table=t", "--key=id", "--counter=n", f"--url={replica.url}", file
rig.execute(*load, f"--token={early}", check=True)
premise(shop.write(op("incr", "k", "n", by=LEFT - 5))[0] == 200, "the stock is sold")
premise(shop.count("k", query="pull=strong") == LEFT, "the sale shows")
rig.execute(*load, f"--token={late}", f"--add={int(time.time())}", check=True)
count = shop.count("k", query="pull=strong")
verdict(count != LEFT, f"the counter is {count}, and should be {LEFT}")
