"""A fault round for expiry: rows are booked, extended in time, left to expire, and booked again."""

import json
import time
from collections import defaultdict

from .checker import Verdict
from .cluster import BUCKET
from .history import reach
from .keyed_rounds import KeyedRound
from .keyed_workload import KeyedSession, is_final
from .wire import call, eventually

TABLE = "leases"
PLANS = ["extend", "cancel", "lapse", "rebook"]


class LeaseHolder(KeyedSession):
    def change(self, key, step, *ops):
        """Sends one keyed write until it is answered, and records the answer."""
        ops = [*ops, {"op": "incr", "field": step, "by": 1}]
        body = {"ops": [{"table": TABLE, "key": key, **op} for op in ops]}
        node = self.random.choice(self.fault_round.replicas)
        write_key = self.new_key(node)
        while not is_final(entry := self.send(node, body, write_key)):
            if self.fault_round.stop_load.wait(0.02):
                break
            node = self.random.choice(self.fault_round.replicas)
        answer = entry["body"]["saved"] if entry["status"] == 200 else None
        fact = {"kind": "step", "step": step, "row": key, "saved": answer, "wall": entry["wall"]}
        self.fault_round.record.append(fact | {"deadline": ops[0].get("value")})
        return answer

    def is_gone(self, key):
        node = self.random.choice(self.fault_round.replicas)
        entry = self.ask(node, "lease", "GET", f"/v1/tables/{TABLE}/rows/{key}", pull="none")
        return entry["status"] == 200 and entry["body"]["row"] is None

    def keep_leasing(self):
        while not self.fault_round.stop_load.wait(self.random.uniform(0, 2)):
            key, plan = f"l{next(self.fault_round.write_numbers)}", self.random.choice(PLANS)
            deadline = int(time.time()) + self.random.randint(4, 9)
            register = {"op": "set", "field": "_expires", "value": deadline}
            if not self.change(key, "book", register):
                continue
            self.fault_round.leases.append(key)
            if plan in ("extend", "cancel"):
                self.fault_round.stop_load.wait(deadline - self.random.uniform(0, 3) - time.time())
                extend = register | {"value": deadline + 3600}
                cancel = {"op": "unset", "field": "_expires"}
                self.change(key, "keep", extend if plan == "extend" else cancel)
            while plan == "rebook" and not self.fault_round.stop_load.wait(0.3):
                if self.is_gone(key):
                    self.change(key, "rebook")
                    break

    def keep_reading_leases(self):
        while not self.fault_round.stop_load.wait(0.05):
            if self.fault_round.leases:
                self.is_gone(self.random.choice(self.fault_round.leases[-150:]))


class ExpiryRound(KeyedRound):
    compactor_flags = ("--expire",)
    watched = (TABLE,)

    def clients(self):
        self.leases = []
        for index in range(70):
            yield (LeaseHolder(self, f"tenant-{index}", f"{self.seed} {index}").keep_leasing,)
        for index in range(8):
            yield (LeaseHolder(self, None, f"{self.seed} reader {index}").keep_reading_leases,)

    def converge(self):
        """Waits until no row is due, for up to the minute that a small database may take."""
        self.record_crashes()
        time.sleep(10)  # The last deadline.

        def none_is_due():
            path = f"/v1/tables/{TABLE}/rows?limit=1000&pull=strong"
            page = call(self.replicas[0].port, "GET", path)
            return page.status == 200 and not any(map(is_due, page.body["rows"]))

        self.record.append({"kind": "purge", "done": eventually(none_is_due, 60)})
        time.sleep(3)
        lines = self.cluster.run("export", "--bucket", BUCKET, check=True).stdout.split("\n")
        rows = [json.loads(line) for line in lines if f'"{TABLE}"' in line]
        self.record.append({"kind": "leases", "rows": rows, "wall": time.time()})

    def read_from_empty_disk(self):
        pass


def is_due(row):
    return row["registers"].get("_expires", float("inf")) <= time.time()


def check_expiry(record):
    verdict, of_kind, steps = Verdict(), defaultdict(list), defaultdict(dict)
    for entry in record:
        of_kind[entry["kind"]].append(entry)
    for step in of_kind["step"]:
        steps[step["row"]][step["step"]] = step
    by_version = {}
    for read in (entry for entry in of_kind["lease"] if entry["status"] == 200):
        key, row, version = read["path"].split("/")[-1], *map(read["body"].get, ["row", "version"])
        shown = {name for name, step in steps[key].items() if is_in(step["saved"], version)}
        check_lease(verdict, steps[key], shown, row, read["wall"])
        name = key, json.dumps(version, sort_keys=True)
        if name in by_version:
            verdict.expect("expiry: one version, one answer", by_version[name] == row, read)
        by_version[name] = row

    (end,), (board,) = of_kind["leases"], of_kind["board"]
    final = {row["key"]: row for row in end["rows"]}
    for key, lease in steps.items():
        shown = {name for name, step in lease.items() if step["saved"]}
        check_lease(verdict, lease, shown, final.get(key), end["wall"])
    verdict.expect("expiry: a row is gone within a minute", of_kind["purge"][0]["done"])
    heard = {row["key"]: row for row in board["rows"]}
    wrong = [key for key in heard | final if heard.get(key) != final.get(key)]
    verdict.expect("expiry: watchers hear of it", not wrong, wrong)
    verdict.expect("no process dies by itself", not of_kind["died"], of_kind["died"])
    return verdict


def is_in(place, version):
    return bool(place) and place["seq"] <= reach(version, place["log"])


def is_timely(lease):
    keep = lease.get("keep")
    return bool(keep and keep["saved"]) and keep["wall"] < lease["book"]["deadline"]


def check_lease(verdict, lease, shown, row, wall):
    """Judges one read of a row, at a version that includes the steps in `shown`."""
    counters = row["counters"] if row else {}
    verdict.expect("a write counts once", set(counters.values()) <= {1}, lease, row)
    if "book" not in shown:
        return
    if wall < lease["book"]["deadline"]:
        verdict.expect("expiry: no row goes before its deadline", "book" in counters, lease, row)
    elif is_timely(lease):
        holds = {"book", *shown} <= set(counters)
        verdict.expect("expiry: an extension before the deadline holds", holds, lease, row)
    if "rebook" in shown:
        is_new = counters == {"rebook": 1} and not row["registers"]
        verdict.expect("expiry: a row booked anew stays, and is new", is_new, lease, row)


def forged_leases(record):
    """Yields forged records, each with the promise that it breaks."""
    steps = defaultdict(dict)
    for step in (entry for entry in record if entry["kind"] == "step"):
        steps[step["row"]][step["step"]] = step
    end = next(entry for entry in record if entry["kind"] == "leases")
    rest = [entry for entry in record if entry is not end]

    def without(wanted):
        key = next(key for key, lease in steps.items() if wanted(lease))
        return [*rest, end | {"rows": [row for row in end["rows"] if row["key"] != key]}]

    yield "expiry: an extension before the deadline holds", without(is_timely)
    yield "expiry: watchers hear of it", without(is_timely)
    rebooked = without(lambda lease: lease.get("rebook", {}).get("saved"))
    yield "expiry: a row booked anew stays, and is new", rebooked
    yield "expiry: no row goes before its deadline", [*rest, end | {"wall": 0}]


def judge_expiry(record):
    verdict = check_expiry(record)
    steps = [entry["step"] for entry in record if entry["kind"] == "step" and entry["saved"]]
    counts = {step: steps.count(step) for step in ("book", "keep", "rebook")}
    verdict.expect("the fault round did enough work to judge", min(counts.values()) >= 5, counts)
    if not verdict.failed:
        for promise, forged in forged_leases(record):
            noticed = check_expiry(forged).failed[promise]
            verdict.expect("the checker notices a forged record", noticed, promise)
    stall = next(entry for entry in record if entry["kind"] == "stall")
    return verdict, f"saved steps {counts}; load average {stall['load']:.0f}"
