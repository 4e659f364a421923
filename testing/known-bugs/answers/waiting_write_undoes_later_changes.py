"""A write that waits undoes changes that were sent after it had arrived. Breaks D11, D9.

  remove    A strong write's `remove` takes out a later `add`.
  register  Its `set` beats a later one.
Only the clocks put those later (`Check::order` in replica/src/state/arrival.rs), as in `keyed_strong_write_revives_row`. DELAY=0.7 sends them after the drain.

  partial   A `remove` waits for its session's add, and takes out a later add from a replica that had not seen that one.
A stored remove takes out every add up to one tide, so it cannot spare some (`is_added_again` in the same file).
CONTROL=1 asks for no strong pull and sends no token, so the write does not wait."""
from rig import *
import threading
rig = Rig(27750, limit=110); rig.init(); compactor = rig.compactor("c")
far, near = rig.replica("far", "sydney"), rig.replica("near"); other = rig.replica("other")
far.ready(); near.ready(); other.ready(); time.sleep(3)

def partial():
    compactor.freeze()
    status, answer = near.write(op("add", "partial", "tags", member="x")); premise(status == 200, "the session's add is saved")
    headers, answers = {} if os.environ.get("CONTROL") else {"Tidemark-Session": answer["session"]}, []
    remove = {"ops": [op("remove", "partial", "tags", member="x")]}
    writer = threading.Thread(target=lambda: answers.append(far.api("POST", "/v1/write", remove, 8, headers)))
    writer.start(); time.sleep(0.3)
    answers.append(other.write(op("add", "partial", "tags", member="x")))
    compactor.thaw(); writer.join()
    premise(all(status == 200 for status, _ in answers), f"the writes are saved: {answers}")
    status, answer = near.get("partial", "pull=strong"); premise(status == 200, "the row can be read")
    return not answer["row"]

def case(name):
    if name == "partial": return partial()
    older, newer = {"remove": (op("remove", name, "tags", member="x"), op("add", name, "tags", member="x")),
                    "register": (op("set", name, "r", value="older"), op("set", name, "r", value="newer"))}[name]
    path, answers = "/v1/write" if os.environ.get("CONTROL") else "/v1/write?pull=strong", []
    writer = threading.Thread(target=lambda: answers.append(far.api("POST", path, {"ops": [older]}, 8)))
    writer.start(); time.sleep(float(os.environ.get("DELAY", 0.1)))
    answers.append(near.write(newer)); writer.join()
    premise(all(status == 200 for status, _ in answers), f"the writes are saved: {answers}")
    row = near.get(name, "pull=strong")[1]["row"]
    return not row or name == "register" and row["registers"]["r"] != "newer"

undone = [name for name in os.environ.get("CASES", "remove,register,partial").split(",") if case(name)]
verdict(undone, f"later changes that were undone: {undone}")
