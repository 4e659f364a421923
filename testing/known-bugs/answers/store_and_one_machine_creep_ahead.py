"""The store's `Date` and one replica go ahead together in steps of 10 s, and rows are deleted minutes early. Breaks E1 for two wrong clocks.

The compactor, its reaper and the other replica are right. A step of up to 12 s needs only the store and one machine
(`DatabaseClock::advance`), and after two such steps the correct machines count as "known to be behind", so nothing objects any more.
Fix to try: give small steps a budget of 12 s that the gatherer's timer refills, and ask the replicas for the rest. It must not let
one gatherer with a slow timer hold the clock back. With `control` as an argument the store is right. Needs libfaketime."""
from rig import *
from proxy import *
import email.utils, glob
rig = Rig(17280, limit=119); rig.init("--retire-after", "12s"); error = 0
def set_offset(seconds):
    with open(rig.dir + "/offset.new", "w") as file: file.write(f"+{seconds}")
    os.rename(rig.dir + "/offset.new", rig.dir + "/offset")
def shift_date(request, forward):
    answer = forward(); answer.headers["date"] = email.utils.formatdate(time.time() + error, usegmt=True); return answer
via = Proxy(rig, shift_date); set_offset(0)
fake = {"LD_PRELOAD": glob.glob(os.getcwd() + "/target/known-bugs/debian/usr/lib/*/faketime/libfaketime.so.1")[0], "FAKETIME_TIMESTAMP_FILE": rig.dir + "/offset",
        "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
rig.spawn("c", "us-east.c", ["compactor", "--bucket", rig.bucket, "--name", "c", "--expire"], env=via.env)
good, wrong = rig.replica("good", env=via.env).ready(), rig.replica("wrong", env=fake | via.env).ready()
def rows_left(): return len(good.api("GET", "/v1/tables/t/rows?prefix=S")[1].get("rows", [None]))
deadline = int(time.time()) + 150
premise(good.write(*[op("set", f"S{i}", "_expires", value=deadline) for i in range(20)])[0] == 200, "the rows are saved")
for offset in range(10, 150, 10):
    set_offset(offset); error = 0 if "control" in sys.argv else offset
    for _ in range(6): wrong.write(op("incr", "other", "n", by=1)); time.sleep(1)
    if rows_left() < 20: break
left = rows_left()
verdict(left != 20, f"{left} of 20 rows are left, {deadline - time.time():.0f} s before their deadline")
