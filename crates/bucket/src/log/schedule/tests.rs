//! A reader and a log on a millisecond grid, with clocks that have nothing in common.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

const GAP: u64 = 50;
/// The reader's clock when the owner's says 0.
const SKEW: u64 = 70_000;

/// How long a PUT takes to land, and the jitter that its owner reports.
#[derive(Clone, Copy)]
struct Path {
    draw: fn(&mut SmallRng) -> u64,
    spread_ms: u16,
}

const EVEN: Path = Path { draw: |rng| 40 + rng.random_range(0..8), spread_ms: 4 };
/// Exponential, with a mean of 20 ms.
const UNEVEN: Path =
    Path { draw: |rng| 40 + (-20.0 * rng.random::<f64>().ln()) as u64, spread_ms: 78 };

struct Run {
    path: Path,
    one_way: u64,
    beats: Vec<u64>,
    /// The first entries, which are not measured.
    warm_up: usize,
    /// From the middle entry on, the owner's path is this much longer.
    detour: i64,
    /// No entry lands before this beat.
    outage_until: u64,
    sends_backups: bool,
}

struct Outcome {
    /// From each entry's landing in the store to its arrival at the reader, beyond the way back.
    waits: Vec<u64>,
    requests: usize,
    /// GETs that found an entry, in the warm-up too.
    downloads: usize,
}

impl Outcome {
    fn wait(&self, quantile: f64) -> u64 {
        let mut waits = self.waits.clone();
        waits.sort_unstable();
        waits[((waits.len() - 1) as f64 * quantile) as usize]
    }
}

impl Run {
    fn steady(one_way: u64, entries: u64, warm_up: usize) -> Self {
        let beats = (0..entries).collect();
        Self {
            path: EVEN,
            one_way,
            beats,
            warm_up,
            detour: 0,
            outage_until: 0,
            sends_backups: false,
        }
    }

    /// When each entry lands, by the reader's clock, and its pulse.
    fn entries(&self) -> Vec<(u64, Pulse)> {
        let mut rng = SmallRng::seed_from_u64(1);
        let entry = |(at, &beat): (usize, &u64)| {
            let (steady, spread_ms) =
                (self.beats.get(at + 1) == Some(&(beat + 1)), self.path.spread_ms);
            let pulse =
                Pulse { at_ms: beat * GAP, gap_ms: GAP as u16, steady, spread_ms, pressure: 0 };
            let is_longer = (at > self.beats.len() / 2) == (self.detour > 0);
            let detour = u64::from(is_longer) * self.detour.unsigned_abs();
            (SKEW + beat.max(self.outage_until) * GAP + (self.path.draw)(&mut rng) + detour, pulse)
        };
        self.beats.iter().enumerate().map(entry).collect()
    }

    fn read(self) -> Outcome {
        let (entries, one_way) = (self.entries(), self.one_way);
        let mut schedule = Schedule { sends_backups: self.sends_backups, ..Schedule::new(0, 32) };
        let mut outcome = Outcome { waits: Vec::new(), requests: 0, downloads: 0 };
        let mut in_flight = std::collections::VecDeque::new();
        let mut fetched = vec![false; entries.len()];
        for now in SKEW + 3000.. {
            while let Some((sent, probe)) =
                in_flight.pop_front_if(|(sent, _)| *sent + 2 * one_way <= now)
            {
                let (Probe::Fetch(slot) | Probe::Calibrate(slot)) = probe;
                let entry = entries.get(slot as usize);
                let is_present = entry.is_some_and(|entry| entry.0 <= sent + one_way);
                schedule.answered(probe, sent as Ms, is_present);
                if is_present && probe == Probe::Fetch(slot) {
                    fetched[slot as usize] = true;
                    outcome.downloads += 1;
                }
            }
            while fetched.get(schedule.head() as usize) == Some(&true) {
                let (landed, pulse) = entries[schedule.head() as usize];
                schedule.advance(pulse);
                let is_measured = schedule.head() as usize > self.warm_up;
                outcome.waits.extend(is_measured.then(|| now - landed - one_way));
            }
            if schedule.head() as usize == entries.len() {
                break;
            }
            let is_measured = schedule.head() as usize >= self.warm_up;
            schedule.poll(now as Ms, |probe| {
                outcome.requests += usize::from(is_measured);
                in_flight.push_back((now, probe));
            });
        }
        outcome
    }
}

#[test]
fn no_reader_misses_a_steady_log() {
    for one_way in [1, 40, 150] {
        let outcome = Run::steady(one_way, 4000, 200).read();
        assert!(outcome.wait(1.0) <= 20, "{one_way}: {}", outcome.wait(1.0));
        // One GET for each entry, and a HEAD for one in eight.
        assert!(outcome.requests < 3800 * 113 / 100, "{one_way}: {}", outcome.requests);
    }
}

#[test]
fn a_reader_that_starts_behind_fetches_each_entry_about_once() {
    let outcome = Run::steady(150, 120, 100).read();
    assert!(outcome.downloads <= 125, "{}", outcome.downloads);
    assert!(outcome.wait(1.0) <= 2 * GAP, "{}", outcome.wait(1.0));
}

#[test]
fn with_backups_an_uneven_log_rarely_costs_a_round_trip() {
    let run = |sends_backups| Run { path: UNEVEN, sends_backups, ..Run::steady(150, 8000, 200) };
    let (single, double) = (run(false).read(), run(true).read());
    assert!(single.wait(0.9) <= 110 && single.wait(0.99) >= 200, "{}", single.wait(0.9));
    assert!(double.wait(0.99) <= 130, "{}", double.wait(0.99));
}

#[test]
fn an_entry_after_a_long_silence_waits_no_more_than_a_gap() {
    let beats = (0..200).map(|n| n * 37).collect();
    let outcome = Run { beats, ..Run::steady(150, 0, 10) }.read();
    assert!(outcome.wait(1.0) <= GAP + 25, "{}", outcome.wait(1.0));
}

#[test]
fn a_reader_learns_that_the_path_has_grown_longer() {
    for one_way in [40, 150] {
        for detour in [30, 400, 5000] {
            let outcome = Run { detour, ..Run::steady(one_way, 2000, 1200) }.read();
            assert!(outcome.wait(0.9) <= 25, "{one_way} {detour}: {}", outcome.wait(0.9));
        }
    }
}

#[test]
fn a_reader_learns_that_the_path_has_grown_shorter() {
    for one_way in [40, 150] {
        for detour in [-30, -400, -5000] {
            let outcome = Run { detour, ..Run::steady(one_way, 2000, 1300) }.read();
            assert!(outcome.wait(0.9) <= 25, "{one_way} {detour}: {}", outcome.wait(0.9));
        }
    }
}

#[test]
fn a_first_entry_that_lands_very_late_does_not_delay_the_next_ones() {
    let beats = [0].into_iter().chain(800..1000).collect();
    let outcome = Run { beats, outage_until: 800, ..Run::steady(40, 0, 0) }.read();
    assert!(outcome.wait(1.0) <= 500, "{}", outcome.wait(1.0));
}

#[test]
fn a_reader_whose_clock_has_stood_still_goes_on_at_once_after_a_leap() {
    let (mut schedule, mut now) = (Schedule::new(0, 1), 0.0);
    let mut read = |schedule: &mut Schedule, at_ms| {
        let (head, began) = (schedule.head(), now);
        for is_present in [false, true] {
            let mut is_sent = false;
            while !is_sent {
                now += 1.0;
                schedule.poll(now, |probe| is_sent |= probe == Probe::Fetch(head));
            }
            schedule.answered(Probe::Fetch(head), now, is_present);
        }
        schedule.advance(Pulse { at_ms, gap_ms: GAP as u16, steady: true, ..Pulse::default() });
        now - began
    };
    for beat in 0..20 {
        read(&mut schedule, beat * GAP);
    }
    schedule.skip_to(10_000);
    for beat in 10_000..10_020 {
        let waited = read(&mut schedule, beat * GAP);
        assert!(waited <= 500.0, "{waited}");
    }
}

#[test]
fn old_misses_do_not_keep_a_reader_from_catching_up_with_a_log_that_is_not_steady() {
    let mut schedule = Schedule { window: 16, ..Schedule::new(0, 16) };
    // Answers all the GETs that are due at `now`, and counts them.
    let round = |schedule: &mut Schedule, now: Ms, is_present| {
        let mut probes = Vec::new();
        schedule.poll(now, |probe| probes.push(probe));
        probes.iter().for_each(|&probe| schedule.answered(probe, now, is_present));
        probes.len()
    };
    assert_eq!(round(&mut schedule, 0.0, false), 16);
    schedule.delay.record(Some(40.0), 60.0);
    // The first entry is held up for 5 s, and the others wait behind it.
    round(&mut schedule, 4_900.0, false);
    let mut rounds = 0;
    while schedule.head() < 16 {
        for _ in 0..round(&mut schedule, 5_000.0 + 300.0 * Ms::from(rounds), true) {
            let at_ms = 200 * schedule.head();
            schedule.advance(Pulse { at_ms, gap_ms: 200, ..Pulse::default() });
        }
        rounds += 1;
    }
    assert!(rounds <= 7, "{rounds}");
}

#[test]
fn a_probe_that_was_held_up_on_its_way_does_not_make_the_reader_early() {
    let read = |schedule: &mut Schedule, answers: &[(Ms, bool)]| {
        let slot = schedule.head();
        schedule.slots.entry(slot).or_default().in_flight = answers.len();
        for &(sent, is_present) in answers {
            schedule.answered(Probe::Fetch(slot), sent, is_present);
        }
        let at_ms = slot * GAP;
        schedule.advance(Pulse { at_ms, gap_ms: GAP as u16, steady: true, ..Pulse::default() });
    };
    for earlier_entries in [1, 2] {
        let mut schedule = Schedule::new(0, 32);
        for at in (0..earlier_entries).map(|slot| (1000 + slot * GAP) as Ms) {
            read(&mut schedule, &[(at - 10.0, false), (at, true)]);
        }
        let due = schedule.due(schedule.head()).expect("a miss and a hit bracket the delay");

        // It went out 300 ms before the entry was due, and spent them on a handshake.
        read(&mut schedule, &[(due - 300.0, true)]);
        let next = schedule.due(schedule.head());
        assert!(next >= Some(due + GAP as Ms - 4.0), "{due} {next:?}");
    }
}

#[test]
fn old_misses_far_ahead_do_not_make_a_reader_fetch_one_entry_at_a_time() {
    let mut schedule = Schedule { window: 32, ..Schedule::new(0, 32) };
    let round = |schedule: &mut Schedule, now: Ms, is_present: bool| {
        let mut probes = Vec::new();
        schedule.poll(now, |probe| probes.push(probe));
        probes.iter().for_each(|&probe| schedule.answered(probe, now, is_present));
    };
    // The reader looks a whole window ahead, and is then cut off while the log grows.
    round(&mut schedule, 0.0, false);
    for now in [5_000.0, 5_300.0, 5_600.0] {
        round(&mut schedule, now, true);
        while schedule.slots.get(&schedule.head).is_some_and(|head| head.is_fetched) {
            let at_ms = schedule.head() * GAP;
            schedule.advance(Pulse { at_ms, gap_ms: GAP as u16, steady: true, ..Pulse::default() });
        }
    }
    assert!(schedule.head() >= 32, "{}", schedule.head());
}
