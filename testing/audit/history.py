"""The record, indexed: which writes there were, and what each certainly had or had not seen."""

import math
from bisect import bisect_left
from collections import defaultdict
from urllib.parse import unquote

from .workload import IMPORTED, KEYS

READS = ("get", "batch", "scan", "digest")
MAX_REPAIR_SECONDS = 10  # Seconds for a live replica to store a lost segment again.
SORTED_KEYS = {table: sorted(keys, key=str.encode) for table, keys in KEYS.items()}


def reach(version, log):
    """The last segment of a log that a version includes, by the rule in docs/api.md."""
    return version["logs"].get(str(log), math.inf) if log < version["next_log"] else -1


def marks(row):
    return {name for name in row["counters"] if name != "n"} if row else set()


class Attempt:
    """One attempt at a write. A write with no key has only one."""

    def __init__(self, entry):
        self.start, self.end = entry["start"], entry["end"]
        self.entry, self.session = entry, entry["session"]
        self.body = entry["body"] if isinstance(entry["body"], dict) else {}
        self.saved = entry["status"] == 200
        self.refused = not entry["connected"] or self.body.get("outcome") == "refused"
        self.replayed = self.body.get("replayed", False)
        self.seen_at_least = []  # Versions.
        self.seen_at_most = None

    def surely_saw(self, other):
        own = (c for c in other.answers if self.session and c.session == self.session)
        if any(attempt.end <= self.start for attempt in own):
            return True
        return any(other.is_in(version) for version in self.seen_at_least)

    def surely_missed(self, other):
        bounded = self.saved and self.seen_at_most
        return bool(bounded) and other.saved and not other.is_in(self.seen_at_most)


class Write:
    """One write. It saw something only if each of its attempts that may count did."""

    def __init__(self, attempts):
        self.attempts = attempts
        self.answers = sorted(
            (attempt for attempt in attempts if attempt.saved), key=lambda attempt: attempt.end
        )
        first = (self.answers or attempts)[0]
        self.start, self.end = min(attempt.start for attempt in attempts), first.end
        self.entry, self.mark = first.entry, mark_of(first.entry)
        self.ops = defaultdict(list)
        for op in self.entry["sent"]["ops"]:
            self.ops[op["table"], op["key"]].append(op)
        self.saved = bool(self.answers)
        self.refused = all(attempt.refused for attempt in attempts)
        place = first.body["saved"] if self.saved else {}
        self.log, self.seq = place.get("log"), place.get("seq")
        self.originals = [
            attempt
            for attempt in attempts
            if not (
                attempt.refused or attempt.replayed or (self.saved and attempt.start > self.end)
            )
        ]

    def is_in(self, version):
        return self.saved and self.seq <= reach(version, self.log)

    def surely_saw(self, other):
        if other is IMPORT:
            return self is not IMPORT
        return bool(self.originals) and all(attempt.surely_saw(other) for attempt in self.originals)

    def surely_missed(self, other):
        if other is IMPORT or not self.saved:
            return False
        if other.start > self.end:
            return True
        return bool(self.originals) and all(
            attempt.surely_missed(other) for attempt in self.originals
        )


def mark_of(entry):
    return entry["sent"]["ops"][-1]["field"]


class Import(Write):
    """The imported rows, as one write that came before all others."""

    def __init__(self):
        self.mark, self.saved, self.refused = "w0", True, False
        self.start = self.end = -math.inf
        self.originals = []
        ops = [{"op": "set", "field": f, "value": v} for f, v in IMPORTED["registers"].items()]
        ops += [{"op": "incr", "field": f, "by": by} for f, by in IMPORTED["counters"].items()]
        ops += [{"op": "add", "field": "s", "member": m} for m in IMPORTED["sets"]["s"]]
        self.ops = defaultdict(lambda: ops)

    def is_in(self, version):
        return True


IMPORT = Import()


class Frontier:
    """For any moment, the last segment of each log for which something was true by then."""

    def __init__(self, facts):
        self.logs = defaultdict(lambda: ([], []))
        for moment, log, seq in sorted(facts):
            moments, seqs = self.logs[log]
            if not seqs or seq > seqs[-1]:
                moments.append(moment)
                seqs.append(seq)

    def at(self, moment):
        counts = {log: bisect_left(moments, moment) for log, (moments, _) in self.logs.items()}
        return {log: self.logs[log][1][count - 1] for log, count in counts.items() if count}


class History:
    def __init__(self, record):
        self.of_kind = defaultdict(list)
        for entry in record:
            self.of_kind[entry["kind"]].append(entry)
        self.calls = [entry for entry in record if "path" in entry]
        self.calls.sort(key=lambda entry: entry["start"])
        self.reads = [e for e in self.calls if e["kind"] in READS and e["status"] == 200]
        self.attempts = {id(entry): Attempt(entry) for entry in self.of_kind["write"]}
        by_mark = defaultdict(list)
        for attempt in self.attempts.values():
            by_mark[mark_of(attempt.entry)].append(attempt)
        self.writes = {mark: Write(attempts) for mark, attempts in by_mark.items()}
        self.saved = [write for write in self.writes.values() if write.saved]
        self.saved_by = Frontier((write.end, write.log, write.seq) for write in self.saved)
        self.last_saved = self.saved_by.at(math.inf)
        self.spread_by = Frontier(self._shown_by_other_replicas())
        finals = [e for e in self.of_kind["export"] if e["final"] and e["exit"] == 0]
        self.final_rows = finals[0]["rows"] if finals else []
        self.final_marks = receipts(self.final_rows)
        self.changers, self.deleters = defaultdict(list), defaultdict(list)
        for write in self.writes.values():
            for row, ops in write.ops.items():
                (self.deleters if ops[0]["op"] == "delete" else self.changers)[row].append(write)
        self._bound_by_sessions()
        self._bound_by_replicas()

    def extent(self, version):
        """A version as the last saved segment that it includes of each log."""
        return {log: min(last, reach(version, log)) for log, last in self.last_saved.items()}

    def _shown_by_other_replicas(self):
        """A write that another replica has shown is in a tide."""
        firsts = (
            attempt for attempt in self.attempts.values() if attempt.saved and not attempt.replayed
        )
        owners = {attempt.body["saved"]["log"]: attempt.entry["replica"] for attempt in firsts}
        owners[0] = "the gatherer"
        for read in self.reads:
            for log, seq in self.extent(read["body"]["version"]).items():
                if log in owners and owners[log] != read["replica"] and seq > 0:
                    yield read["end"], log, seq

    def _bound_by_sessions(self):
        latest = {}
        for entry in self.calls:
            if entry["kind"] == "write" and entry["session"] in latest:
                self.attempt_of(entry).seen_at_least.append(latest[entry["session"]])
            elif entry["kind"] in READS and entry["session"] and entry["status"] == 200:
                latest[entry["session"]] = entry["body"]["version"]

    def _bound_by_replicas(self):
        """A write saw what its replica showed before it, and no more than it showed after it."""
        incarnations = defaultdict(list)
        for read in self.reads:
            if read["born"]:
                incarnations[read["replica"], read["born"]].append(read)
        for write in self.attempts.values():
            reads = incarnations[write.entry["replica"], write.entry["born"]]
            index = bisect_left(reads, write.start, key=lambda read: read["start"])
            earlier = [r for r in reads[max(0, index - 8) : index] if r["end"] < write.start]
            if earlier:
                write.seen_at_least.append(earlier[-1]["body"]["version"])
            index = bisect_left(reads, write.end, key=lambda read: read["start"])
            if index < len(reads):
                write.seen_at_most = reads[index]["body"]["version"]

    def write_of(self, entry):
        return self.writes[mark_of(entry)]

    def attempt_of(self, entry):
        return self.attempts[id(entry)]

    def before_losses(self, extent, entry):
        """Cuts an extent short at each segment that was lost during a call, or shortly before."""
        extent = dict(extent)
        for loss in self.of_kind["loss"]:
            if (
                loss["log"] in extent
                and entry["start"] - MAX_REPAIR_SECONDS < loss["start"] < entry["end"]
            ):
                extent[loss["log"]] = min(extent[loss["log"]], loss["seq"] - 1)
        return extent


def receipts(rows):
    return {mark for row in rows if row["table"] == "receipts" for mark in marks(row)}


def rows_shown(entry):
    """What an answer says of each row, as ((table, key), row or None). Absence is a claim too."""
    kind, body = entry["kind"], entry.get("body")
    if kind == "change":
        return [((body["table"], body["key"]), body["row"])]
    if kind == "batch":
        asked = [(row["table"], row["key"]) for row in entry["sent"]["rows"]]
        return list(zip(asked, body["rows"], strict=True))
    if kind == "export":
        found = {(row["table"], row["key"]): row for row in entry["rows"]}
        return list(({(t, key): None for t in KEYS for key in KEYS[t]} | found).items())
    if kind == "digest":
        return []
    table = entry["path"].split("/")[3]
    if kind == "get":
        return [((table, unquote(entry["path"].split("/")[5])), body["row"])]
    found = {row["key"]: row for row in body["rows"]}
    return [((table, key), found.get(key)) for key in keys_scanned(entry)]


def keys_scanned(entry):
    query, last = entry["query"], entry["body"]["next"]
    keys = SORTED_KEYS[entry["path"].split("/")[3]]
    after, prefix = query.get("after", ""), query.get("prefix", "")
    # Python orders strings by code point, which is the order of their UTF-8 bytes.
    return [k for k in keys if k > after and k.startswith(prefix) and (last is None or k <= last)]
