"""`load --add` leaves out what a second run has written within `remember`, although the first run
was longer ago (O19). A receipt lasts for `remember` and a minute."""

import time

from rig import Rig, op, premise, verdict

rig = Rig("none", limit=240)
rig.init("--remember=60s")
rig.compactor("c")
replica = rig.replica("a").ready()
(file := rig.folder / "stock.csv").write_text("id,n\nk,5\n")
load = "load", "--format=csv", "--table=t", "--key=id", "--counter=n", f"--url={replica.url}", file
rig.execute(*load, check=True)
time.sleep(85)
premise(replica.write(op("delete", "k"))[0] == 200, "the row is deleted")
rig.execute(*load, check=True)
time.sleep(55)
rig.execute(*load, f"--add={int(time.time())}", check=True)
count = replica.count("k", query="pull=strong")
verdict(count != 5, f"the counter is {count}, and should be 5")
