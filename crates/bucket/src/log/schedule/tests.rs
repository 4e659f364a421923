//! A reader and a log on a millisecond grid, with clocks that have nothing in common.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

const GAP: u64 = 50;
const JITTER: u64 = 8;
/// The reader's clock when the owner's says 0.
const SKEW: u64 = 70_000;

struct Outcome {
    /// From each entry's landing in the store to its arrival at the reader, beyond the way back.
    waits: Vec<u64>,
    requests: usize,
}

impl Outcome {
    fn wait(&self, quantile: f64) -> u64 {
        let mut waits = self.waits.clone();
        waits.sort_unstable();
        waits[((waits.len() - 1) as f64 * quantile) as usize]
    }
}

/// Reads entries that are sent at `beats`, and measures all but the first `warm_up`. From the
/// middle entry on, the owner's path is `detour` longer, or shorter if that is negative.
fn read(probing: Probing, one_way: u64, beats: &[u64], warm_up: usize, detour: i64) -> Outcome {
    let mut rng = SmallRng::seed_from_u64(1);
    let entry = |(at, &beat): (usize, &u64)| {
        let steady = beats.get(at + 1) == Some(&(beat + 1));
        let pulse = Pulse { at_ms: beat * GAP, gap_ms: GAP as u16, steady, spread_ms: 4 };
        let is_longer = (at > beats.len() / 2) == (detour > 0);
        let path = 40 + rng.random_range(0..JITTER) + u64::from(is_longer) * detour.unsigned_abs();
        (SKEW + pulse.at_ms + path, pulse)
    };
    let entries: Vec<_> = beats.iter().enumerate().map(entry).collect();

    let mut schedule = Schedule::new(0, probing, 32);
    let mut outcome = Outcome { waits: Vec::new(), requests: 0 };
    let (mut in_flight, mut found) = (std::collections::VecDeque::new(), vec![false; beats.len()]);
    for now in SKEW + 3000.. {
        while let Some((sent, ask)) = in_flight.pop_front_if(|(sent, _)| *sent + 2 * one_way <= now)
        {
            let (Ask::Probe(slot) | Ask::Scout(slot) | Ask::Lookout(slot)) = ask;
            let present = entries.get(slot as usize).is_some_and(|entry| entry.0 <= sent + one_way);
            match ask {
                Ask::Scout(_) => schedule.scouted(slot, present),
                Ask::Lookout(_) if present => schedule.overtaken(),
                Ask::Lookout(_) => {}
                Ask::Probe(_) if !present => schedule.missed(slot, sent as Ms),
                Ask::Probe(_) => {
                    found[slot as usize] = true;
                    schedule.found(slot, sent as Ms, 0.0);
                }
            }
        }
        while found.get(schedule.head() as usize) == Some(&true) {
            let (landed, pulse) = entries[schedule.head() as usize];
            schedule.advance(pulse);
            outcome
                .waits
                .extend((schedule.head() as usize > warm_up).then(|| now - landed - one_way));
        }
        if schedule.head() as usize == beats.len() {
            break;
        }
        let measured = schedule.head() as usize >= warm_up;
        schedule.poll(now as Ms, |ask| {
            outcome.requests += usize::from(measured);
            in_flight.push_back((now, ask));
        });
    }
    outcome
}

#[test]
fn a_distant_reader_never_misses_a_steady_log() {
    let outcome = read(Probing::Scouted, 150, &Vec::from_iter(0..4000), 200, 0);
    assert!(outcome.wait(1.0) <= 25, "{}", outcome.wait(1.0));
    assert!(outcome.requests < 3800 * 12 / 10, "{}", outcome.requests);
}

#[test]
fn a_near_reader_rarely_misses_and_needs_no_scouts() {
    let outcome = read(Probing::Creeping, 40, &Vec::from_iter(0..4000), 200, 0);
    assert!(outcome.wait(0.97) <= 20, "{}", outcome.wait(0.97));
    assert!(outcome.requests < 3800 * 103 / 100, "{}", outcome.requests);
}

#[test]
fn an_entry_after_a_long_silence_waits_no_more_than_a_gap() {
    for probing in [Probing::Scouted, Probing::Creeping] {
        let outcome = read(probing, 150, &Vec::from_iter((0..200).map(|n| n * 37)), 10, 0);
        assert!(outcome.wait(1.0) <= GAP + 25, "{probing:?}: {}", outcome.wait(1.0));
    }
}

#[test]
fn a_reader_learns_that_the_path_has_grown_longer() {
    for (probing, one_way) in [(Probing::Scouted, 150), (Probing::Creeping, 40)] {
        for detour in [30, 400, 5000] {
            let outcome = read(probing, one_way, &Vec::from_iter(0..2000), 1200, detour);
            assert!(outcome.wait(0.9) <= 25, "{probing:?} {detour}: {}", outcome.wait(0.9));
        }
    }
}

#[test]
fn a_reader_learns_that_the_path_has_grown_shorter() {
    for (probing, one_way) in [(Probing::Scouted, 150), (Probing::Creeping, 40)] {
        for detour in [-400, -5000] {
            let outcome = read(probing, one_way, &Vec::from_iter(0..2000), 1300, detour);
            assert!(outcome.wait(0.9) <= 25, "{probing:?} {detour}: {}", outcome.wait(0.9));
        }
    }
}

#[test]
fn a_probe_that_was_held_up_on_its_way_does_not_make_the_reader_early() {
    let pulse = |slot| Pulse { at_ms: slot * GAP, gap_ms: GAP as u16, steady: true, spread_ms: 0 };
    let mut schedule = Schedule::new(0, Probing::Scouted, 32);
    schedule.poll(1000.0, drop);
    schedule.missed(0, 990.0);
    schedule.found(0, 1000.0, 0.0);
    schedule.advance(pulse(0));
    let due = schedule.head_due().expect("a miss and a find bracket the offset");

    // It went out 300 ms before the entry was due, and spent them on a handshake.
    schedule.found(1, due - 300.0, 300.0);
    schedule.advance(pulse(1));
    assert!(schedule.head_due() >= Some(due + GAP as Ms - 2.0 * TOLERANCE));
}
