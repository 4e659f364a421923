"""Runs several storms and the single claims side by side, and gives one verdict."""

import argparse
import gc
import json
import shutil
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .checker import Verdict, check
from .claims_api import check_api
from .claims_commands import check_command_line
from .claims_faults import check_retirement, check_single_faults
from .cluster import Cluster
from .forgeries import try_forgeries
from .history import History
from .storm import Storm

CLAIMS = {
    "api": check_api,
    "commands": check_command_line,
    "faults": check_single_faults,
    "retirement": check_retirement,
}


def run_storm(binary, folder, seed, options):
    # A collection over a long record stops every client for over half a second, and they keep time.
    gc.disable()
    with Cluster(binary, folder, "tail" if seed % 3 == 2 else "standard") as cluster:
        record = Storm(cluster, seed, options.seconds, options.far_rate).run()
    with (folder / "record.jsonl").open("w") as file:
        file.writelines(json.dumps(entry) + "\n" for entry in record)
    return judge(record)


def judge(record):
    verdict, history = check(record), History(record)
    enough = len(history.saved) >= 100 and len(history.reads) >= 100
    verdict.expect("the storm did enough work to judge", enough)
    if not verdict.failed:
        try_forgeries(record, verdict)
    return verdict, describe(history)


def describe(history):
    refused = sum(write.refused for write in history.writes.values())
    unknown = [w for w in history.writes.values() if not w.saved and not w.refused]
    landed = sum(write.mark in history.in_the_end for write in unknown)
    cold = sum(read["cache"] == "miss" for read in history.reads)
    faults = Counter(fault["fault"] for fault in history.of_kind["fault"])
    status = history.of_kind["status"][0]["status_of_replica"] or {}
    return (
        f"{len(history.saved)} writes saved, {refused} refused, {len(unknown)} unknown "
        f"({landed} appeared); {len(history.reads)} reads ({cold} cold), "
        f"{len(history.of_kind['change'])} watch events, {len(history.of_kind['export'])} exports; "
        f"the audit itself stalled for at most {history.of_kind['stall'][0]['seconds']:.2f} s\n"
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
    return verdict, f"{verdict.tested.total()} checks"


def report(results):
    tested, failed = Counter(), Counter()
    for name, (verdict, summary) in results.items():
        print(f"{name}: {summary}")
        tested += verdict.tested
        failed += verdict.failed
    print()
    for promise, count in tested.items():
        print(f"{'FAILED' if failed[promise] else 'ok':6} {count:8}  {promise}")
    for name, (verdict, _) in results.items():
        for promise, count in verdict.failed.items():
            print(f"\n{name}: {promise}: failed {count} times")
            print(*(f"  {evidence}" for evidence in verdict.evidence[promise]), sep="\n")
    return not failed


def outcome(job):
    try:
        return job.result()
    except Exception:
        verdict = Verdict()
        verdict.expect("the audit ran to its end", False)
        return verdict, traceback.format_exc()


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/tidemark")
    parser.add_argument("--seed", type=int, default=1, help="the first storm's seed")
    parser.add_argument("--storms", type=int, default=3, help="how many, at once")
    parser.add_argument("--seconds", type=int, default=60, help="of load and faults; 30 or more")
    parser.add_argument("--far-rate", type=int, default=0, help="writes a second, per far replica")
    parser.add_argument("--no-claims", action="store_true", help="run only the storms")
    parser.add_argument("--keep", action="store_true", help="keep the records even if all is well")
    parser.add_argument("--recheck", type=Path, metavar="RECORD", help="judge a kept record again")
    return parser.parse_args()


def main():
    options = parse_options()
    if options.recheck:
        with options.recheck.open() as lines:
            return report({"record": judge([json.loads(line) for line in lines])})

    binary, folder = options.binary.resolve(), Path(tempfile.mkdtemp(prefix="tidemark-audit-"))
    print(f"Auditing {binary}, in {folder}", flush=True)
    with ProcessPoolExecutor(options.storms + len(CLAIMS)) as pool:
        jobs = {}
        for seed in range(options.seed, options.seed + options.storms):
            name = f"seed-{seed}"
            jobs[name] = pool.submit(run_storm, binary, folder / name, seed, options)
        if not options.no_claims:
            for name, claims in CLAIMS.items():
                jobs[name] = pool.submit(run_claims, claims, binary, folder / name)
        passed = report({name: outcome(job) for name, job in jobs.items()})
    if passed and not options.keep:
        shutil.rmtree(folder)
    print("\nPASS: every check held." if passed else f"\nFAIL: records and logs are in {folder}")
    return passed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
