//! A fixed set of random runs. `tidemark-sim --seeds N --trace` replays any of them.

use std::ops::Range;

use parking_lot::Mutex;
use tidemark_sim::{Kind, Level, Tally, random_run};

use crate::check_each;

#[test]
fn random_runs_break_no_promise() {
    let total = Mutex::new(Tally::default());
    check_each(0..150, |seed| {
        let report = random_run(seed, Level::INFO);
        *total.lock() += report.tally;
        report
    });

    // They would also pass if the faults stopped everything, or no longer had any effect.
    let total = total.into_inner();
    let Tally { saved, refused, saved_unknowingly, answers, strong_answers, .. } = total;
    assert!(saved > 5_000 && answers > 15_000 && strong_answers > 500, "{total:?}");
    assert!(refused > 1_000 && saved_unknowingly > 300, "{total:?}");
    let Tally { terms, epochs, partial_merges, retired_logs, late_puts, .. } = total;
    assert!(terms > 250 && epochs > 200 && retired_logs > 150, "{total:?}");
    assert!(partial_merges > 200 && late_puts > 1_000, "{total:?}");
}

/// Makes the first `seeds` random runs of `kind`, and says how much happened in them.
fn tally_of(kind: Kind, seeds: u64) -> Tally {
    tally_on(false, kind, 0..seeds)
}

/// The same for any `seeds`, on a database that has `mirrors` or not.
fn tally_on(mirrors: bool, kind: Kind, seeds: Range<u64>) -> Tally {
    let total = Mutex::new(Tally::default());
    check_each(seeds, |seed| {
        let report = kind.run_on(mirrors, seed, Level::INFO);
        *total.lock() += report.tally;
        report
    });
    total.into_inner()
}

#[test]
fn slow_random_runs_break_no_promise() {
    let total = tally_of(Kind::Slow, 40);
    assert!(total.saved > 1_000 && total.throttled > 1_000, "{total:?}");
}

#[test]
fn lost_objects_cost_no_more_than_they_must() {
    let total @ Tally { lost_objects, named_losses, repairs, .. } = tally_of(Kind::Loss, 100);
    assert!(lost_objects > 80 && named_losses > 15 && repairs > 10, "{total:?}");
}

#[test]
fn a_process_that_half_works_stops_neither_convergence_nor_compaction() {
    let total @ Tally { saved, terms, epochs, .. } = tally_of(Kind::Partial, 60);
    assert!(saved > 1_000 && terms > 80 && epochs > 80, "{total:?}");
}

#[test]
fn every_kept_version_is_restored_exactly_and_none_is_kept_for_ever() {
    for (mirrors, seeds) in [(false, 30), (true, 8)] {
        let total = Mutex::new(Tally::default());
        check_each(0..seeds, |seed| {
            let report = Kind::History.run_on(mirrors, seed, Level::INFO);
            *total.lock() += report.tally;

            report
        });
        let total @ Tally { pins, restores, .. } = total.into_inner();
        assert!(pins > 3 * seeds && restores > 3 * seeds, "{total:?}");
    }
}

#[test]
fn the_highest_rank_wins_in_every_layout() {
    assert!(tally_of(Kind::Ranks, 30).saved > 1_000);
    assert!(tally_on(true, Kind::Ranks, 30..36).saved > 0);
    check_each(36..42, |seed| Kind::Ranks.run_on_quorum(seed, Level::INFO));
}

#[test]
fn a_busy_register_stays_small_while_a_dead_replica_holds_the_tidemark() {
    assert!(tally_of(Kind::BusyRegister, 8).saved > 2_000);
}

#[test]
fn a_replaced_bucket_never_forks_silently() {
    let total = tally_of(Kind::Restore, 40);
    assert!(total.saved > 500 && total.halts > 15, "{total:?}");
}

#[test]
fn wrong_clocks_leave_writes_in_order_and_expire_nothing_early() {
    assert!(tally_of(Kind::Clocks, 30).saved > 500);
}

#[test]
fn failing_mirrors_change_no_answer_and_are_filled_again() {
    let total = tally_on(false, Kind::Mirrors, 0..50);
    assert!(total.saved > 2_000 && total.answers > 5_000, "{total:?}");
}

/// Most requests to Sydney's mirror fail or are late.
#[test]
fn a_write_shows_within_a_second_in_a_random_run_with_a_failing_mirror() {
    tally_on(false, Kind::Mirrors, 128..129);
}

#[test]
fn other_kinds_of_random_run_pass_with_mirrors() {
    for kind in [Kind::Slow, Kind::Loss, Kind::Restore, Kind::Clocks, Kind::Keyed, Kind::Partial] {
        assert!(tally_on(true, kind, 0..6).saved > 0, "{kind:?}");
    }
}

#[test]
fn a_restored_home_takes_nothing_from_the_lost_history_in_its_mirrors() {
    assert!(tally_on(true, Kind::Restore, 6..24).saved > 0);
}

#[test]
fn a_seed_with_mirrors_replays_exactly() {
    check_each(0..6, |seed| {
        let [first, second] = [(); 2].map(|()| Kind::Mirrors.run(seed, Level::TRACE));
        assert!(first.trace == second.trace && first.trace.contains(" in sydney"), "seed {seed}");
        first
    });
}

#[test]
fn a_seed_with_an_operator_replays_exactly() {
    check_each(0..12, |seed| {
        let [first, second] = [(); 2].map(|()| Kind::Loss.run(seed, Level::DEBUG));
        assert!(first.trace == second.trace, "seed {seed}");
        first
    });
}

#[test]
fn keyed_writes_take_effect_once_in_random_runs() {
    let total = tally_of(Kind::Keyed, 150);
    let Tally { accepted_proposals, dropped_proposals, replayed, expired_keys, .. } = total;
    assert!(accepted_proposals > 750 && dropped_proposals > 450, "{total:?}");
    assert!(replayed > 1_500 && expired_keys > 750 && total.expired_rows > 75, "{total:?}");
    assert!(total.reused_keys > 75 && total.remember_changes > 15, "{total:?}");
}

#[test]
fn keyed_writes_take_effect_once_in_every_other_kind_of_random_run() {
    let total = tally_of(Kind::KeyedMixed, 100);
    let Tally { accepted_proposals, replayed, throttled, lost_objects, halts, .. } = total;
    assert!(accepted_proposals > 300 && replayed > 500, "{total:?}");
    assert!(throttled > 100 && lost_objects > 10 && halts > 5, "{total:?}");
}

#[test]
fn delayed_writes_undo_no_delete_in_random_runs() {
    let total = tally_of(Kind::Delayed, 40);
    assert!(total.accepted_proposals > 300 && total.expired_rows > 10, "{total:?}");
}

#[test]
fn conditional_writes_are_linearizable_in_random_runs() {
    let total = tally_of(Kind::Conditions, 61);
    let Tally { true_conditions, false_conditions, .. } = total;
    assert!(true_conditions > 200 && false_conditions > 200, "{total:?}");
    assert!(total.replayed > 500 && total.terms > 60 && total.expired_rows > 10, "{total:?}");
}

#[test]
fn conditional_writes_are_linearizable_on_a_quorum() {
    check_each((0..3).chain(4..12), |seed| Kind::Conditions.run_on_quorum(seed, Level::INFO));
}

/// Still open. No compactor is left, and the takeovers of the replicas that have just started collide.
#[test]
#[should_panic(expected = "takes no writes")]
fn a_quorum_converges_in_time_after_every_process_has_died() {
    check_each(3..200, |seed| Kind::Conditions.run_on_quorum(seed, Level::INFO));
}

#[test]
fn a_seed_replays_exactly_however_much_is_traced() {
    check_each(0..12, |seed| {
        let [first, second] = [(); 2].map(|()| random_run(seed, Level::TRACE));
        let difference = first.trace.lines().zip(second.trace.lines()).find(|(a, b)| a != b);
        assert_eq!(difference, None, "seed {seed}");
        assert_eq!(first.trace.len(), second.trace.len(), "seed {seed}");
        assert_eq!(first.tally, random_run(seed, Level::ERROR).tally, "seed {seed}");
        first
    });
}

#[test]
fn a_quorum_survives_each_fault_that_it_promises_to() {
    let total = Mutex::new(Tally::default());
    check_each(0..60, |seed| {
        let report = Kind::Quorum.run(seed, Level::INFO);
        *total.lock() += report.tally;
        report
    });
    let total @ Tally { saved, terms, retired_logs, .. } = total.into_inner();
    assert!(saved > 3_000 && terms > 80 && retired_logs > 40, "{total:?}");
}

#[test]
fn a_quorum_keeps_its_history() {
    check_each(0..8, |seed| Kind::History.run_on_quorum(seed, Level::INFO));
}

#[test]
fn a_quorum_survives_many_takeovers_while_a_place_forgets_or_is_missed() {
    let total = Mutex::new(Tally::default());
    check_each(0..20, |seed| {
        let report = Kind::QuorumTakeovers.run(seed, Level::INFO);
        *total.lock() += report.tally;
        report
    });
    let total @ Tally { saved, terms, .. } = total.into_inner();
    assert!(saved > 500 && terms > 50, "{total:?}");
}

#[test]
fn a_quorum_loses_nothing_if_one_place_forgets_while_another_fails() {
    let total = Mutex::new(Tally::default());
    check_each(0..30, |seed| {
        let mut report = Kind::QuorumLosses.run(seed, Level::INFO);
        *total.lock() += report.tally;
        report.violation.take_if(|it| it.detail.starts_with("all else held"));
        report
    });
    let total @ Tally { saved, terms, .. } = total.into_inner();
    assert!(saved > 1_000 && terms > 60, "{total:?}");
}

/// Still open. Standbys that have all waited for the silent place undo each other's takeovers.
#[test]
#[should_panic(expected = "took writes again too late")]
fn a_quorum_takes_writes_in_time_after_one_place_forgot_while_another_failed() {
    check_each(0..150, |seed| {
        let mut report = Kind::QuorumLosses.run(seed, Level::INFO);
        report.violation.take_if(|it| !it.detail.starts_with("all else held"));
        report
    });
}

#[test]
fn a_promotion_loses_no_more_than_it_says() {
    let total @ Tally { saved, promotions, halts, .. } = tally_of(Kind::Promotion, 40);
    assert!(saved > 1_000 && promotions > 25 && halts > 40, "{total:?}");
}
