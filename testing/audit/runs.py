"""Runs and judges one fault round or one group of claims, on a cluster of its own."""

import gc
import json
import os
import traceback
from collections import Counter

from .checker import DEADLINES, Verdict, check
from .cluster import Cluster
from .expiry import judge_expiry
from .forgeries import try_forgeries
from .history import History


def run_fault_round(fault_round, binary, folder, seed, options):
    # A garbage collection over a long record stops every client for over half a second, which would
    # distort the times that the clients record.
    gc.disable()
    with Cluster(binary, folder, fault_round.latency(seed)) as cluster:
        record = fault_round(cluster, seed, options.seconds, options.far_rate).run()
    with (folder / "record.jsonl").open("w") as file:
        file.writelines(json.dumps(entry) + "\n" for entry in record)
    return judge(record)


def judge(record):
    if any(entry["kind"] == "leases" for entry in record):
        return judge_expiry(record)
    verdict, history = check(record), History(record)
    enough = len(history.saved) >= 100 and len(history.reads) >= 100
    verdict.expect("the fault round did enough work to judge", enough)
    if verdict.failed.keys() <= DEADLINES:
        try_forgeries(record, verdict)
    return verdict, describe(history)


def describe(history):
    refused = sum(write.refused for write in history.writes.values())
    unknown = [w for w in history.writes.values() if not w.saved and not w.refused]
    landed = sum(write.mark in history.final_marks for write in unknown)
    cold = sum(read["cache"] == "miss" for read in history.reads)
    faults = Counter(fault["fault"] for fault in history.of_kind["fault"])
    status = history.of_kind["status"][0]["status_of_replica"] or {}
    attempts = [attempt for attempt in history.attempts.values() if attempt.entry.get("key")]
    keyed = [write for write in history.saved if write.entry.get("key")]
    exports = [entry["exit"] for entry in history.of_kind["quick-export"]]
    stall = history.of_kind["stall"][0]
    return (
        f"{len(history.saved)} writes saved, {refused} refused, {len(unknown)} unknown "
        f"({landed} appeared); {len(history.reads)} reads ({cold} cold), "
        f"{len(history.of_kind['change'])} watch events, {len(history.of_kind['export'])} exports; "
        f"the audit itself stalled for at most {stall['seconds']:.2f} s, "
        f"at a load average of {stall['load']:.0f}\n"
        f"  keyed: {len(keyed)} saved ({sum(write.log == 0 for write in keyed)} in log 0), "
        f"{len(attempts)} attempts sent, {sum(attempt.replayed for attempt in attempts)} replayed, "
        f"{sum(attempt.entry['status'] == 410 for attempt in attempts)} too old; "
        f"{exports.count(0)} of {len(exports)} quick exports succeeded; "
        f"{len(history.of_kind['loss'])} objects lost\n"
        f"  faults: {', '.join(f'{count} {kind}' for kind, count in sorted(faults.items()))}\n"
        f"  in the end: tide {status.get('tide')}, tidemark {status.get('tidemark')}"
    )


def run_claims(claims, binary, folder):
    verdict = Verdict()
    with Cluster(binary, folder) as cluster:
        try:
            claims(cluster, verdict)
        except Exception:
            verdict.expect("the audit ran to its end", False, None, traceback.format_exc())
    return (
        verdict,
        f"{verdict.tested.total()} checks, at a load average of {os.getloadavg()[0]:.0f}",
    )
