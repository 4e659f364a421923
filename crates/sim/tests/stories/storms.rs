//! Random storms. `tidemark-sim --seeds N --trace` replays any of them.

use parking_lot::Mutex;
use tidemark_sim::{Level, Tally, storm};

use crate::check_each;

#[test]
fn storms_break_no_promise() {
    let total = Mutex::new(Tally::default());
    check_each(0..150, |seed| {
        let report = storm(seed, Level::INFO);
        *total.lock() += report.tally;
        report
    });

    // They would also pass if the faults stopped everything, or had ceased to bite.
    let total = total.into_inner();
    let Tally { saved, refused, saved_unknowingly, answers, strong_answers, .. } = total;
    assert!(saved > 5_000 && answers > 15_000 && strong_answers > 500, "{total:?}");
    assert!(refused > 1_000 && saved_unknowingly > 300, "{total:?}");
    let Tally { terms, epochs, partial_merges, retired_logs, ghosts, .. } = total;
    assert!(terms > 250 && epochs > 200 && retired_logs > 150, "{total:?}");
    assert!(partial_merges > 200 && ghosts > 1_000, "{total:?}");
}

#[test]
fn a_seed_replays_exactly_however_much_is_traced() {
    check_each(0..12, |seed| {
        let [first, second] = [(); 2].map(|()| storm(seed, Level::TRACE));
        let difference = first.trace.lines().zip(second.trace.lines()).find(|(a, b)| a != b);
        assert_eq!(difference, None, "seed {seed}");
        assert_eq!(first.trace.len(), second.trace.len(), "seed {seed}");
        assert_eq!(first.tally, storm(seed, Level::ERROR).tally, "seed {seed}");
        first
    });
}
