"""Runs several fault rounds and the single claims side by side, and gives one verdict."""

import argparse
import json
import shutil
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .checker import DEADLINES, Verdict
from .claims_api import check_api
from .claims_commands import check_command_line
from .claims_faults import check_retirement, check_single_faults
from .claims_keys import check_attempts_in_sealed_log, check_keyed_writes, check_wrong_clocks
from .claims_limits import check_edges, check_large_rows
from .claims_losses import (
    check_lost_manifest,
    check_lost_segment,
    check_lost_tide,
    check_reinit,
    check_rollback,
)
from .expiry import ExpiryRound
from .fault_round import FaultRound
from .keyed_rounds import ClockRound, KeyedRound, LossRound, ThrottledRound
from .runs import judge, run_claims, run_fault_round

FAULT_ROUNDS = {
    "plain": FaultRound,
    "keyed": KeyedRound,
    "throttled": ThrottledRound,
    "clocks": ClockRound,
    "losses": LossRound,
    "expiry": ExpiryRound,
}
CLAIMS = {
    "api": check_api,
    "commands": check_command_line,
    "faults": check_single_faults,
    "retirement": check_retirement,
    "keys": check_keyed_writes,
    "sealed-copies": check_attempts_in_sealed_log,
    "wrong-clocks": check_wrong_clocks,
    "lost-segment": check_lost_segment,
    "lost-tide": check_lost_tide,
    "lost-manifest": check_lost_manifest,
    "rollback": check_rollback,
    "reinit": check_reinit,
    "large-rows": check_large_rows,
    "edges": check_edges,
}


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
            kind = "DEADLINE" if promise in DEADLINES else "BROKEN"
            print(f"\n{kind} {name}: {promise}: failed {count} times")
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
    parser = argparse.ArgumentParser(prog="python3 -m testing.audit", description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/tidemark")
    parser.add_argument("--seed", type=int, default=1, help="the first fault round's seed")
    parser.add_argument("--storms", type=int, default=3, help="how many plain fault rounds")
    parser.add_argument("--each", type=int, default=1, help="how many of each other kind")
    parser.add_argument(
        "--only", nargs="+", choices=[*FAULT_ROUNDS, *CLAIMS], help="run only these"
    )
    parser.add_argument("--jobs", type=int, default=7, help="how many clusters run at once")
    parser.add_argument("--seconds", type=int, default=60, help="of load and faults; 30 or more")
    parser.add_argument("--far-rate", type=int, default=0, help="writes a second, per far replica")
    # Saves time, which was not measured. Off because it skips checks. Turn it on to repeat a fault
    # round. See journal/audit.md.
    parser.add_argument("--no-claims", action="store_true", help="run only the fault rounds")
    # Allows `--recheck`; there is no gain to measure. Off to spare the disk. Turn it on to work on
    # the checker. See journal/audit.md.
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
    chosen = options.only or [*FAULT_ROUNDS, *([] if options.no_claims else CLAIMS)]
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
        jobs = {}
        for kind, fault_round in FAULT_ROUNDS.items():
            count = options.storms if kind == "plain" else options.each
            for seed in range(options.seed, options.seed + (count if kind in chosen else 0)):
                name = f"{kind}-{seed}"
                jobs[name] = pool.submit(
                    run_fault_round, fault_round, binary, folder / name, seed, options
                )
        for name, claims in CLAIMS.items():
            if name in chosen:
                jobs[name] = pool.submit(run_claims, claims, binary, folder / name)
        passed = report({name: outcome(job) for name, job in jobs.items()})
    if passed and not options.keep:
        shutil.rmtree(folder)
    print("\nPASS: every check held." if passed else f"\nFAIL: records and logs are in {folder}")
    return passed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
