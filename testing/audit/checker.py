"""Judges a record against the promises. The contents of rows are judged in `check_rows`."""

import json
from collections import Counter, defaultdict

from .check_keys import check_keys
from .check_rows import check_rows
from .history import READS, History, keys_scanned, reach, receipts

CODES = {
    409: ["no_such_row"],
    410: ["key_expired"],
    422: ["key_reused", "row_deleted"],
    429: ["overloaded"],
    503: ["bucket_unreachable", "not_ready", "behind_session", "unavailable"],
    504: ["timeout"],
}
# A busy machine can fail these by itself. They fail the audit too, but are reported as deadlines.
DEADLINES = {
    "cut off: writes are refused within 5 s", "cut off: /readyz fails within 5 s",
    "cut off: held rows are answered", "it saves again within 10 s",
    "replicas converge within 10 s", "a standby gathers within 3 s",
    "expiry: a row is gone within a minute", "a watch that is cut off ends",
    "the fault round did enough work to judge",
}  # fmt: skip


class Verdict:
    """How often each promise was tested, and the evidence where it failed."""

    def __init__(self):
        self.tested, self.failed, self.evidence = Counter(), Counter(), defaultdict(list)

    def expect(self, promise, holds, entry=None, *details):
        self.tested[promise] += 1
        if not holds:
            self.failed[promise] += 1
            if len(self.evidence[promise]) < 3:
                self.evidence[promise].append(f"{details} {json.dumps(entry, default=str)[:900]}")


def check(record):
    history, verdict = History(record), Verdict()
    for part in (
        check_rows, check_sessions, check_freshness, check_shapes, check_cuts, check_recovery,
        check_commands, check_keys, check_final_state,
    ):  # fmt: skip
        part(history, verdict)
    return verdict


def lacking(version, extent):
    return {log: seq for log, seq in extent.items() if reach(version, log) < seq}


def check_sessions(history, verdict):
    written, read = defaultdict(dict), defaultdict(dict)
    for entry in history.calls:
        session = entry["session"]
        if not session or entry["status"] != 200:
            continue
        if entry["kind"] == "write":
            log, seq = map(entry["body"]["saved"].get, ["log", "seq"])
            written[session][log] = max(seq, written[session].get(log, 0))
            continue
        version = entry["body"]["version"]
        own, earlier = lacking(version, written[session]), lacking(version, read[session])
        verdict.expect("a session reads its own writes", not own, entry, own)
        verdict.expect("a session never goes backward", not earlier, entry, earlier)
        read[session] = {log: seq for log, seq in history.extent(version).items() if seq > 0}


def check_freshness(history, verdict):
    for read in history.reads:
        body, pull = read["body"], read["query"]["pull"]
        if pull == "strong":
            due = history.before_losses(history.saved_by.at(read["start"]), read)
            gap = lacking(body["version"], due)
            verdict.expect("a strong read sees all that was saved", not gap, read, gap)
        if pull == "recent" and not body["stale"]:
            fresh = body["age_ms"] <= 1000 + 1000 * (read["end"] - read["start"])
            verdict.expect("a recent read is fresh or says stale", fresh, read)
        if read["born"]:
            gap = lacking(body["version"], history.spread_by.at(read["born"]))
            verdict.expect("a restarted replica catches up first", not gap, read, gap)


def check_shapes(history, verdict):
    for entry in history.calls:
        status, body = entry["status"], entry["body"]
        if entry["kind"] == "ready" or status == 0:
            continue
        if status in (410, 422) or (isinstance(body, dict) and body.get("replayed")):
            verdict.expect("only a keyed write is answered as one", entry.get("key"), entry)
        if status != 200:
            known = entry["type"] == "application/problem+json" and body.get("detail")
            known = known and body["code"] in CODES.get(status, [])
            if history.of_kind["loss"] and status == 503:
                known = known or body["code"] == "corrupt"
            known = known and not (status == 409 and entry["kind"] in READS)
            if known and entry["kind"] == "write":
                known = body.get("outcome") in ("refused", "unknown")
            verdict.expect("errors are as documented", known, entry)
        elif entry["kind"] in READS:
            verdict.expect("reads say hit or miss", entry["cache"] in ("hit", "miss"), entry)
        if status == 200 and entry["kind"] == "scan":
            keys, scanned = [row["key"] for row in body["rows"]], keys_scanned(entry)
            orderly = keys == sorted(set(keys) & set(scanned))
            orderly &= len(keys) <= entry["query"].get("limit", 100)
            verdict.expect("scans keep order, prefix and limit", orderly, entry)
        if status == 409 and entry["kind"] == "write":
            write = history.write_of(entry)
            deletes = [delete for row in write.ops for delete in history.deleters[row]]
            cause = any(d.start < entry["end"] and not d.refused for d in deletes)
            refused = history.attempt_of(entry).refused
            verdict.expect("no_such_row has a cause", cause and refused, entry)


def store_outages(history):
    """When the store was down. Restarting it also makes it forget the faults it was given."""
    return [(f["start"], f["end"] + 1) for f in history.of_kind["fault"] if f["node"] == "store"]


def cuts(history):
    faults = history.of_kind["fault"]
    return [f for f in faults if f["fault"] in ("cut", "reset") and "replica" in f["node"]]


def check_cuts(history, verdict):
    for cut in cuts(history):
        outages = [start for start, end in store_outages(history) if end > cut["start"]]
        until = min([cut["end"], *outages])
        for entry in history.calls:
            since = entry["start"] - cut["start"]
            if entry["replica"] != cut["node"] or since < 0 or entry["end"] > until:
                continue
            # Up to a second is left for answers that were on their way when the cut came.
            if entry["kind"] in READS and entry["status"] == 200 and since > 2:
                body, pull = entry["body"], entry["query"]["pull"]
                honest = pull != "strong" and (body["stale"] or pull == "none")
                honest &= body["age_ms"] >= (since - 1) * 1000
                verdict.expect("cut off: stale and age_ms are honest", honest, entry, since)
            if since > 5:
                check_call_while_cut_off(history, verdict, entry, since)


def check_call_while_cut_off(history, verdict, entry, since):
    # A replica that was cut off before it had ever caught up has no rows to answer from.
    incarnation = entry["replica"], entry["born"]
    if entry["kind"] == "write":
        # A keyed write may also get the answer that it had before, or be too old.
        attempt = history.attempt_of(entry)
        prompt = attempt.refused or attempt.replayed or entry["status"] == 410
        prompt = prompt and entry["end"] - entry["start"] < 1
        verdict.expect("cut off: writes are refused within 5 s", prompt, entry, since)
    elif entry["kind"] == "ready":
        verdict.expect("cut off: /readyz fails within 5 s", entry["status"] == 503, entry, since)
    elif entry["kind"] in READS and entry["hold"] == "all" and not entry["session"]:
        if entry["query"]["pull"] == "strong":
            return
        if any((read["replica"], read["born"]) == incarnation for read in history.reads):
            verdict.expect("cut off: held rows are answered", entry["status"] == 200, entry, since)


def check_recovery(history, verdict):
    load_ends = max(write.start for write in history.writes.values())
    for cut in cuts(history):
        healed, deadline = cut["end"], cut["end"] + 10
        saves = (
            attempt
            for attempt in history.attempts.values()
            if attempt.saved and not attempt.replayed
        )
        saves = (attempt for attempt in saves if attempt.entry["replica"] == cut["node"])
        recovered = any(healed < write.end <= deadline for write in saves)
        disturbed = any(start < deadline and end > healed for start, end in store_outages(history))
        if recovered or (deadline < load_ends and not disturbed):
            verdict.expect("it saves again within 10 s", recovered, cut)
    for fault in history.of_kind["fault"]:
        if "exit" in fault and not overlaps(fault, store_outages(history)):
            verdict.expect("SIGTERM ends it cleanly", fault["exit"] == 0, fault)
    verdict.expect(
        "no process dies by itself", not history.of_kind["died"], history.of_kind["died"]
    )


def overlaps(entry, spans):
    return any(start < entry["end"] and end > entry["start"] for start, end in spans)


def check_commands(history, verdict):
    for entry in history.of_kind["export"] + history.of_kind["verify"]:
        excused = history.of_kind["loss"] and not entry["final"]
        if entry["exit"] == 0 or not (excused or overlaps(entry, store_outages(history))):
            verdict.expect(f"{entry['kind']} works under load", entry["exit"] == 0, entry)
        if "rows" in entry:
            floor, included = history.spread_by.at(entry["start"]), receipts(entry["rows"])
            due = [write.mark for write in history.saved if write.seq <= floor.get(write.log, -1)]
            gap = sorted(set(due) - included)
            verdict.expect("an export has the newest tide", not gap, entry["start"], gap[:9])
            check_export_is_complete(history, verdict, entry, included)
    for entry in history.of_kind["quick-export"]:
        if entry["exit"] == 0:
            check_export_is_complete(history, verdict, entry, set(entry["marks"]))


def check_export_is_complete(history, verdict, entry, included):
    floor = history.before_losses(history.saved_by.at(entry["start"]), entry)
    due = (write for write in history.saved if write.seq <= floor.get(write.log, -1))
    gap = [(write.mark, write.log, write.seq) for write in due if write.mark not in included]
    when = {name: entry[name] for name in ("start", "end", "said")}
    verdict.expect("an export has all that was saved before it", not gap, when, len(gap), gap[:9])
    extra = included - history.final_marks
    verdict.expect("an export has nothing that later vanishes", not extra, when, sorted(extra)[:9])


def check_final_state(history, verdict):
    for write in history.writes.values():
        there = write.mark in history.final_marks
        if write.saved:
            verdict.expect("no saved write is lost", there, write.entry)
        elif write.refused:
            verdict.expect("a refused write never appears", not there, write.entry)

    digests = [entry for entry in history.of_kind["digest"] if entry.get("final")]
    for entry in digests:
        same = entry["status"] == 200 == digests[0]["status"]
        same = same and entry["body"]["digest"] == digests[0]["body"]["digest"]
        same = same and entry["body"]["rows"] == len(history.final_rows)
        same = same and not lacking(entry["body"]["version"], history.last_saved)
        verdict.expect("replicas converge within 10 s", same, entry)

    def by_name(rows):
        return {(row["table"], row["key"]): row for row in rows}

    final = by_name(history.final_rows)
    pages = [entry for entry in history.reads if entry["kind"] == "scan" and entry.get("final")]
    reread = by_name(row for page in pages for row in page["body"]["rows"])
    verdict.expect("the bucket alone has everything", final and reread == final)
    for board in history.of_kind["board"]:
        shown = by_name(board["rows"])
        names = [name for name in final | shown if name[0] == board["table"]]
        wrong = [name for name in names if shown.get(name) != final.get(name)]
        verdict.expect("a watch misses no change", not wrong, board["table"], wrong)
