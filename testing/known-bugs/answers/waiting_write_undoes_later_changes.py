"""A strong write undoes changes that were sent after it had arrived, and that its pull has brought. Breaks D11, D9.

  remove    Its `remove` takes out a later `add`.
  register  Its `set` beats a later one.
Only the clocks put those later (`Check::order` in replica/src/state/arrival.rs), as in `keyed_strong_write_revives_row`. DELAY=0.7 sends them after the drain.
CONTROL=1 asks for no strong pull, so the write does not wait."""
from rig import *
import threading
rig = Rig(27750, limit=110); rig.init(); rig.compactor("c")
far, near = rig.replica("far", "sydney"), rig.replica("near"); far.ready(); near.ready(); time.sleep(3)

def case(name):
    older, newer = {"remove": (op("remove", name, "tags", member="x"), op("add", name, "tags", member="x")),
                    "register": (op("set", name, "r", value="older"), op("set", name, "r", value="newer"))}[name]
    path, answers = "/v1/write" if os.environ.get("CONTROL") else "/v1/write?pull=strong", []
    writer = threading.Thread(target=lambda: answers.append(far.api("POST", path, {"ops": [older]}, 8)))
    writer.start(); time.sleep(float(os.environ.get("DELAY", 0.1)))
    answers.append(near.write(newer)); writer.join()
    premise(all(status == 200 for status, _ in answers), f"the writes are saved: {answers}")
    row = near.get(name, "pull=strong")[1]["row"]
    return not row or name == "register" and row["registers"]["r"] != "newer"

undone = [name for name in os.environ.get("CASES", "remove,register").split(",") if case(name)]
verdict(undone, f"later changes that were undone: {undone}")
