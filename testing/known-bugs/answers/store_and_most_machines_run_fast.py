"""The store's `Date`, the compactor and most replicas run fast together, timers included, and rows are deleted early although one replica is right.

Rows expire by the median of the replicas' wall clocks (`gatherer/src/agreed_time.rs`). The one correct replica sees and reports the same as
one replica that runs slow in a correct fleet. If it had a veto, any one such replica of 300 would delay expiry without limit.
With `most_are_right` as an argument only the store and the compactor run fast, and no row may be deleted early. Needs libfaketime."""
from rig import *
from proxy import *
import email.utils, glob
RATE = 1.5
rig = Rig(17290, limit=150); rig.init("--retire-after", "12s"); began = time.time()
def shift_date(request, forward):
    answer = forward(); answer.headers["date"] = email.utils.formatdate(began + (time.time() - began) * RATE, usegmt=True); return answer
via = Proxy(rig, shift_date)
libraries = [it for root in ("", os.getcwd() + "/target/known-bugs/debian") for it in glob.glob(root + "/usr/lib/*/faketime/libfaketime.so.1")]
premise(libraries, "libfaketime is installed")
fast = {"LD_PRELOAD": libraries[0], "FAKETIME": f"+0 x{RATE}"} | via.env
rig.spawn("c", "us-east.c", ["compactor", "--bucket", rig.bucket, "--name", "c", "--expire"], env=fast)
good, other = rig.replica("good", env=via.env), rig.replica("other", env=via.env if "most_are_right" in sys.argv else fast)
good.ready(); other.ready()
def rows_left(): return len(good.api("GET", "/v1/tables/t/rows?prefix=S")[1].get("rows", [None] * 20))
deadline = int(began) + 110
premise(good.write(*[op("set", f"S{i}", "_expires", value=deadline) for i in range(20)])[0] == 200, "the rows are saved")
while time.time() < deadline - 3 and rows_left() == 20: time.sleep(1)
left = rows_left()
verdict(left != 20, f"{left} of 20 rows are left, {deadline - time.time():.0f} s before their deadline")
