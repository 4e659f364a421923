//! Simulates a reader and a log in steps of one millisecond. Their clocks have a large offset.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

const GAP: u64 = 50;
/// The reader's clock when the owner's clock shows 0.
const CLOCK_OFFSET: u64 = 70_000;

/// The latency of the owner's PUTs, and the jitter that the owner reports.
#[derive(Clone, Copy)]
struct PutLatency {
    draw: fn(&mut SmallRng) -> u64,
    jitter_ms: u16,
}

const EVEN: PutLatency = PutLatency { draw: |rng| 40 + rng.random_range(0..8), jitter_ms: 4 };
/// Exponential, with a mean of 20 ms.
const UNEVEN: PutLatency =
    PutLatency { draw: |rng| 40 + (-20.0 * rng.random::<f64>().ln()) as u64, jitter_ms: 78 };

struct Run {
    put_latency: PutLatency,
    one_way: u64,
    /// The ticks at which the owner sends an entry.
    ticks: Vec<u64>,
    /// The first entries, which are not measured.
    warm_up: usize,
    /// From the middle entry on, the owner's PUTs take this much longer.
    latency_change: i64,
    /// No entry is stored before this tick.
    outage_until: u64,
    hedges: bool,
    max_burst: usize,
}

struct Outcome {
    /// For each entry, the time from being stored until the reader has it, minus the one-way
    /// latency.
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
        let ticks = (0..entries).collect();
        Self {
            put_latency: EVEN,
            one_way,
            ticks,
            warm_up,
            latency_change: 0,
            outage_until: 0,
            hedges: false,
            max_burst: 0,
        }
    }

    /// When each entry is stored, by the reader's clock, and its send timing.
    fn entries(&self) -> Vec<(u64, SendTiming)> {
        let mut rng = SmallRng::seed_from_u64(1);
        let entry = |(at, &tick): (usize, &u64)| {
            let (steady, jitter_ms) =
                (self.ticks.get(at + 1) == Some(&(tick + 1)), self.put_latency.jitter_ms);
            let timing = SendTiming {
                at_ms: tick * GAP,
                gap_ms: GAP as u16,
                steady,
                jitter_ms,
                pressure: 0,
            };
            let is_longer = (at > self.ticks.len() / 2) == (self.latency_change > 0);
            let latency_change = u64::from(is_longer) * self.latency_change.unsigned_abs();
            (
                CLOCK_OFFSET
                    + tick.max(self.outage_until) * GAP
                    + (self.put_latency.draw)(&mut rng)
                    + latency_change,
                timing,
            )
        };
        self.ticks.iter().enumerate().map(entry).collect()
    }

    fn read(self) -> Outcome {
        let (entries, one_way) = (self.entries(), self.one_way);
        let (extra_requests, max_burst) = (self.hedges.into(), self.max_burst);
        let mut schedule = Schedule { extra_requests, max_burst, ..Schedule::new(0, 32) };
        let mut outcome = Outcome { waits: Vec::new(), requests: 0, downloads: 0 };
        let mut in_flight = std::collections::VecDeque::new();
        let mut fetched = vec![false; entries.len()];
        for now in CLOCK_OFFSET + 3000.. {
            while let Some((sent, probe)) =
                in_flight.pop_front_if(|(sent, _)| *sent + 2 * one_way <= now)
            {
                let slot = Probe::slot(probe);
                let entry = entries.get(slot as usize);
                let is_present = entry.is_some_and(|entry| entry.0 <= sent + one_way);
                schedule.on_answer(probe, sent as Ms, is_present);
                if is_present && probe == Probe::Fetch(slot) {
                    fetched[slot as usize] = true;
                    outcome.downloads += 1;
                }
            }
            while fetched.get(schedule.head() as usize) == Some(&true) {
                let (stored_at, timing) = entries[schedule.head() as usize];
                schedule.advance(timing);
                let is_measured = schedule.head() as usize > self.warm_up;
                outcome.waits.extend(is_measured.then(|| now - stored_at - one_way));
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
fn with_hedging_an_uneven_log_rarely_costs_a_round_trip() {
    let run = |hedges| Run { put_latency: UNEVEN, hedges, ..Run::steady(150, 8000, 200) };
    let (single, double) = (run(false).read(), run(true).read());
    assert!(single.wait(0.9) <= 110 && single.wait(0.99) >= 200, "{}", single.wait(0.9));
    assert!(double.wait(0.99) <= 130, "{}", double.wait(0.99));
}

#[test]
fn a_burst_finds_an_uneven_log_sooner() {
    let run = |max_burst| Run { put_latency: UNEVEN, max_burst, ..Run::steady(10, 4000, 200) };
    let (single, burst) = (run(0).read(), run(10).read());
    assert!(burst.wait(0.9) + 40 <= single.wait(0.9), "{} ms", burst.wait(0.9));
    assert!(burst.requests <= 5 * 4000, "{} requests", burst.requests);
}

#[test]
fn early_probes_find_a_log_sooner_and_download_no_entry_twice() {
    // A PUT takes effect at any time in 60 ms, and its owner announces little of that.
    let put_latency = PutLatency { draw: |rng| 40 + rng.random_range(0..60), jitter_ms: 10 };
    let run = |max_burst| Run { put_latency, max_burst, ..Run::steady(5, 4000, 200) }.read();
    let (late, early) = (run(0), run(1));
    let waits = [&late, &early].map(|it| it.wait(0.5));
    assert!(waits[1] + 8 <= waits[0], "{waits:?} ms");
    assert!(early.requests <= late.requests + 4000 / 2, "{} requests", early.requests);
    assert!(early.downloads <= late.downloads, "{} downloads", early.downloads);
}

#[test]
fn a_slot_that_stays_free_gets_one_burst_and_then_one_get_in_each_gap() {
    let gets = |max_burst| {
        let mut schedule = Schedule { max_burst, ..Schedule::new(0, 32) };
        let mut sent = 0;
        for now in (0..20_000).map(f64::from) {
            let mut probes = Vec::new();
            schedule.poll(now, |probe| probes.push(probe));
            for probe in probes {
                let at_ms = probe.slot() * GAP;
                let is_present = probe.slot() < 200 && now >= at_ms as Ms + 40.0;
                schedule.on_answer(probe, now, is_present);
                sent += usize::from(now > 10_000.0);
            }
            while schedule.slots.get(&schedule.head).is_some_and(|it| it.is_fetched) {
                let (at_ms, gap_ms) = (schedule.head * GAP, GAP as u16);
                schedule.advance(SendTiming { at_ms, gap_ms, steady: true, ..Default::default() });
            }
        }
        sent
    };
    for early in [1, 10].map(gets) {
        assert!((190..=gets(0) + 20).contains(&early), "{} and {early}", gets(0));
    }
}

#[test]
fn an_entry_after_a_long_silence_waits_no_more_than_a_gap() {
    let ticks = (0..200).map(|n| n * 37).collect();
    let outcome = Run { ticks, ..Run::steady(150, 0, 10) }.read();
    assert!(outcome.wait(1.0) <= GAP + 25, "{}", outcome.wait(1.0));
}

#[test]
fn a_reader_learns_that_the_path_has_grown_longer() {
    for one_way in [40, 150] {
        for latency_change in [30, 400, 5000] {
            let outcome = Run { latency_change, ..Run::steady(one_way, 2000, 1200) }.read();
            assert!(outcome.wait(0.9) <= 25, "{one_way} {latency_change}: {}", outcome.wait(0.9));
        }
    }
}

#[test]
fn a_reader_learns_that_the_path_has_grown_shorter() {
    for one_way in [40, 150] {
        for latency_change in [-30, -400, -5000] {
            let outcome = Run { latency_change, ..Run::steady(one_way, 2000, 1300) }.read();
            assert!(outcome.wait(0.9) <= 25, "{one_way} {latency_change}: {}", outcome.wait(0.9));
        }
    }
}

#[test]
fn a_first_entry_that_is_stored_very_late_does_not_delay_the_next_ones() {
    let ticks = [0].into_iter().chain(800..1000).collect();
    let outcome = Run { ticks, outage_until: 800, ..Run::steady(40, 0, 0) }.read();
    assert!(outcome.wait(1.0) <= 500, "{}", outcome.wait(1.0));
}

#[test]
fn a_reader_whose_clock_has_stopped_continues_at_once_after_a_resync() {
    let (mut schedule, mut now) = (Schedule::new(0, 1), 0.0);
    let mut read = |schedule: &mut Schedule, at_ms| {
        let (head, began) = (schedule.head(), now);
        for is_present in [false, true] {
            let mut is_sent = false;
            while !is_sent {
                now += 1.0;
                schedule.poll(now, |probe| is_sent |= probe == Probe::Fetch(head));
            }
            schedule.on_answer(Probe::Fetch(head), now, is_present);
        }
        schedule.advance(SendTiming {
            at_ms,
            gap_ms: GAP as u16,
            steady: true,
            ..SendTiming::default()
        });
        now - began
    };
    for tick in 0..20 {
        read(&mut schedule, tick * GAP);
    }
    schedule.skip_to(10_000);
    for tick in 10_000..10_020 {
        let waited = read(&mut schedule, tick * GAP);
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
        probes.iter().for_each(|&probe| schedule.on_answer(probe, now, is_present));
        probes.len()
    };
    assert_eq!(round(&mut schedule, 0.0, false), 16);
    schedule.delay.record(Some(40.0), 60.0);
    // The first entry is delayed for 5 s, and the others wait behind it.
    round(&mut schedule, 4_900.0, false);
    let mut rounds = 0;
    while schedule.head() < 16 {
        for _ in 0..round(&mut schedule, 5_000.0 + 300.0 * Ms::from(rounds), true) {
            let at_ms = 200 * schedule.head();
            schedule.advance(SendTiming { at_ms, gap_ms: 200, ..SendTiming::default() });
        }
        rounds += 1;
    }
    assert!(rounds <= 7, "{rounds}");
}

#[test]
fn a_probe_that_was_delayed_in_transit_does_not_make_the_reader_early() {
    let read = |schedule: &mut Schedule, answers: &[(Ms, bool)]| {
        let slot = schedule.head();
        schedule.slots.entry(slot).or_default().in_flight = answers.len();
        for &(sent, is_present) in answers {
            schedule.on_answer(Probe::Fetch(slot), sent, is_present);
        }
        let at_ms = slot * GAP;
        schedule.advance(SendTiming {
            at_ms,
            gap_ms: GAP as u16,
            steady: true,
            ..SendTiming::default()
        });
    };
    for earlier_entries in [1, 2] {
        let mut schedule = Schedule::new(0, 32);
        for at in (0..earlier_entries).map(|slot| (1000 + slot * GAP) as Ms) {
            read(&mut schedule, &[(at - 10.0, false), (at, true)]);
        }
        let due = schedule.due(schedule.head()).expect("a miss and a hit bracket the delay");

        // This probe was sent 300 ms before the entry was due, and spent that time on a handshake.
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
        probes.iter().for_each(|&probe| schedule.on_answer(probe, now, is_present));
    };
    // The reader probes a whole window ahead, and is then cut off while the log grows.
    round(&mut schedule, 0.0, false);
    for now in [5_000.0, 5_300.0, 5_600.0] {
        round(&mut schedule, now, true);
        while schedule.slots.get(&schedule.head).is_some_and(|head| head.is_fetched) {
            let at_ms = schedule.head() * GAP;
            schedule.advance(SendTiming {
                at_ms,
                gap_ms: GAP as u16,
                steady: true,
                ..SendTiming::default()
            });
        }
    }
    assert!(schedule.head() >= 32, "{}", schedule.head());
}

#[test]
fn slots_that_were_fetched_do_not_fill_the_window_after_failures() {
    let mut schedule = Schedule { window: 16, ..Schedule::new(0, 16) };
    schedule.poll(0.0, drop);
    for slot in 0..16 {
        match slot % 4 {
            0 => schedule.on_failure(slot, 100.0),
            _ => schedule.on_answer(Probe::Fetch(slot), 0.0, true),
        }
    }
    let mut probes = Vec::new();
    schedule.poll(100.0, |probe| probes.push(probe));
    assert_eq!(probes, [0, 4].map(Probe::Fetch));
}

#[test]
fn free_slots_behind_a_seal_do_not_make_a_reader_believe_that_it_is_current() {
    let timing = |slot: u64| SendTiming {
        at_ms: 50 * slot,
        gap_ms: 50,
        steady: true,
        ..SendTiming::default()
    };
    // Slots 1 and 2 have entries from a minute ago. Slot 3 has a seal, or is the end of the log.
    for (last_filled, is_current) in [(3, false), (2, true)] {
        let (mut schedule, now) = (Schedule::new(1, 8).with_window(8), 60_000.0);
        schedule.poll(now, drop);
        (1..=8).for_each(|slot| schedule.on_answer(Probe::Fetch(slot), now, slot <= last_filled));
        for slot in [1, 2] {
            schedule.advance(timing(slot));
        }
        assert_eq!(schedule.head_absent_until().is_some(), is_current);
    }
}

const STRETCHED_GAP: u16 = 320;

fn stretched_timing(slot: u64) -> SendTiming {
    let at_ms = slot * u64::from(STRETCHED_GAP);
    SendTiming { at_ms, gap_ms: STRETCHED_GAP, steady: true, ..SendTiming::default() }
}

/// A reader that read ahead in vain, and whose only entry was stored 2 s late. At 2,000 ms it has
/// probed ahead and found slot 2, which it does not expect until 2,640 ms.
fn reader_that_overestimates_the_delay() -> Schedule {
    let mut schedule = Schedule::new(0, 8).with_window(8);
    schedule.poll(1_990.0, drop);
    (0..8).for_each(|slot| schedule.on_answer(Probe::Fetch(slot), 1_990.0, false));
    schedule.on_answer(Probe::Calibrate(0), 2_000.0, true);
    schedule.advance(stretched_timing(0));
    schedule.on_answer(Probe::Ahead(2), 2_000.0, true);
    schedule
}

#[test]
fn entries_that_a_probe_ahead_has_found_are_fetched_at_once_even_after_readahead() {
    let (mut schedule, mut probes) = (reader_that_overestimates_the_delay(), Vec::new());
    for now in [2_100.0, 2_101.0] {
        schedule.poll(now, |probe| probes.push(probe));
    }
    probes.retain(|probe| matches!(probe, Probe::Fetch(_)));
    assert_eq!(probes, [1, 2].map(Probe::Fetch));
}

#[test]
fn an_estimate_that_a_probe_ahead_has_disproved_is_dropped() {
    let mut schedule = reader_that_overestimates_the_delay();
    schedule.on_answer(Probe::Nearer(1), 2_000.0, true);
    schedule.advance(stretched_timing(1));
    assert_eq!((schedule.delay.fetch_delay(), schedule.hits_ahead), (Some(1_680.0), 0));
}
