"""Which switches must pass under which faults, and which must fail. Each removes one rule."""

import argparse
import time
from functools import partial
from multiprocessing import Pool
from typing import NamedTuple

from . import ballots, leases, marks, outages, register, segments, tides, twins
from .faults import Faults
from .search import Outcome
from .whole import schedule

SMALL_MODELS = {"segments": segments.check, "tides": tides.check, "register": register.check}
TWIN_MODELS = {"twin slot": twins.check_slot, "twin votes": twins.check_votes}
LEASE_MODELS = {"lease": leases.check_seal, "drain": leases.check_drain}
OTHER_MODELS = {"ballots": ballots.check, "marks": marks.check, "outage": outages.check}
EXHAUSTIVE_MODELS = SMALL_MODELS | TWIN_MODELS | LEASE_MODELS | OTHER_MODELS
SURVIVED = ("silent", "forgets 0", "two 0")
QUICK_SEEDS, ALL_SEEDS, MAX_FAILING_SEEDS = 60, 5_000, 20_000

# The model, the faults, the switches that pass, and the switches that fail.
TABLE = [
    *((model, faults, "design", "") for model in SMALL_MODELS for faults in SURVIVED),
    *((model, "pair 0", "", "design") for model in (*SMALL_MODELS, "whole")),
    *(
        row
        for model in ("segments", "tides")
        for row in [
            (model, "silent", "two_are_all", "one_is_all sweep_by_one_listing"),
            (model, "forgets 0", "", "two_are_all third_only_read seals_outvote"),
            (model, "damages 0", "design", "damage_is_seal"),
            (model, "healed 0", "design", "no_heal heal_only_free pause_outlives_heal"),
        ]
    ),
    *((it, "loses", "design", "saved_without_twin sealed_without_twin") for it in TWIN_MODELS),
    ("twin slot", "loses", "", "three_objects_prove"),
    ("twin votes", "loses", "", "any_vote_follows_its_twin"),
    *((it, faults, "design", "") for it in LEASE_MODELS for faults in ("emptied", "emptied loses")),
    ("lease", "emptied", "", "no_check refill timed_from_answer no_fence unconfirmed"),
    ("lease", "emptied", "", "wait_one_lease timer_only no_dates"),
    ("lease", "later", "design", "fence_only_ends_leases"),
    ("drain", "emptied", "", "unconfirmed lease_confirms refill"),
    # The limits, and that each needs a place to be left out.
    *(("lease", faults, "all_heard", "design") for faults in ("many", "rollback")),
    ("lease", "emptied", "short_freeze,all_heard", "short_freeze"),
    ("lease", "emptied emptied", "", "design"),
    ("ballots", "emptied", "design", "proposes_early promise_unchecked acceptance_unchecked"),
    ("marks", "rollback", "design", "all_or_none two_raise_counters"),
    ("marks", "paused", "design", "two_raise_counters raises_what_has_gone_back"),
    ("outage", "slow", "design", "one_failure whole_operation from_the_first_request"),
    ("outage", "slow", "design", "connection_wait_counts"),
    ("outage", "dead", "design", "retried_for_ever"),
    ("outage", "long-dead", "design", "counted_for_each_decision"),
    ("segments", "silent", "drain_by_two", "stored_in_one drain_by_one"),
    ("segments", "forgets 0", "", "drain_by_two"),
    ("tides", "silent", "", "unconfirmed head_takes_seal no_fence no_snapshot_check"),
    ("tides", "silent", "", "adopt_over_seal no_adoption"),
    ("tides", "silent", "", "ahead_acknowledges ahead_keeps_its_id"),
    ("register", "silent", "", "stored_in_one one_is_all no_promise newest_by_generation"),
    ("register", "forgets 0", "", "two_are_all"),
    *(
        ("whole", faults, "design", "")
        for faults in (*SURVIVED, "forgets 1", "forgets 2", "outage 0", "scattered")
    ),
    ("whole", "silent", "", "stored_in_one one_is_all silent_only_if_all_fail"),
    ("whole", "silent", "", "drain_by_one seal_is_evidence"),
    ("whole", "silent", "", "unconfirmed any_later_tide keep_unapplied"),
    ("whole", "silent", "", "any_manifest_for_404 seal_is_absence absence_in_any_term"),
    ("whole", "silent", "", "no_fence no_adoption no_term_check no_snapshot_check"),
    ("whole", "silent", "", "no_promise readers_use_votes publish_backwards"),
    ("whole", "silent", "", "sweep_before_publish sweep_by_one_listing heal_any_seal file_in_one"),
    ("whole", "silent", "", "old_set_goes_on leave_before_snapshot move_not_announced"),
    ("whole", "silent", "", "log_moves_at_once log_read_with_term"),
    ("whole", "silent", "", "old_seals_not_copied old_votes_not_closed"),
    ("whole", "forgets 0", "", "two_are_all drain_by_two seals_outvote"),
]
# These switches rarely show, so the search begins at a seed that is known to fail.
FIRST_SEEDS = {
    "seal_is_evidence": 1691,
    "keep_unapplied": 1147,
    "any_manifest_for_404": 5234,
    "no_adoption": 1163,
    "sweep_by_one_listing": 3777,
    "move_not_announced": 644,
    "old_seals_not_copied": 145,
    "old_votes_not_closed": 428,
}


class Case(NamedTuple):
    model: str
    faults: str
    switch: str
    must_fail: bool

    def __str__(self) -> str:
        return f"{self.model}, {self.faults}, {self.switch}"


def judge(seeds: int, case: Case) -> tuple[Outcome, float]:
    began, faults = time.process_time(), Faults(case.faults)
    if case.model == "whole":
        first = FIRST_SEEDS.get(case.switch, 0)
        tried = range(first, first + (MAX_FAILING_SEEDS if case.must_fail else seeds))
        outcome = schedule.check(case.switch, faults, tried)
    else:
        outcome = EXHAUSTIVE_MODELS[case.model](case.switch, faults)
    return outcome, time.process_time() - began


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m quorum")
    parser.add_argument("--all", action="store_true", help="run the slow cases, and more schedules")
    parser.add_argument("-v", action="store_true", help="show the shortest way to each failure")
    parser.add_argument("words", nargs="*", help="run only the cases that contain these")
    options = parser.parse_args()
    cases = [
        Case(model, faults, switch, must_fail)
        for model, faults, passing, failing in TABLE
        for must_fail, switches in ((False, passing), (True, failing))
        for switch in switches.split()
    ]
    # Each of the others has hundreds of thousands of states.
    is_quick = [it.model not in ("segments", "marks") or it.faults == "two 0" for it in cases]
    cases = [it for it, quick in zip(cases, is_quick, strict=True) if options.all or quick]
    cases = [it for it in cases if all(word in str(it) for word in options.words)]
    surprises, seeds = 0, ALL_SEEDS if options.all else QUICK_SEEDS
    with Pool(4) as pool:
        outcomes = pool.imap(partial(judge, seeds), cases)
        for case, (outcome, seconds) in zip(cases, outcomes, strict=True):
            is_surprise = outcome.is_broken != case.must_fail
            surprises += is_surprise
            verdict = ("FAILS" if outcome.is_broken else "passes") + ", UNEXPECTED" * is_surprise
            print(f"{case}: {verdict}: {outcome.text} ({seconds:.1f} s)", flush=True)
            if options.v and outcome.trace:
                print(f"    {outcome.trace}")
    return surprises
