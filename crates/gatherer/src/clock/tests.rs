use tidemark_bucket::Nonce;
use tidemark_bucket::format::{Clocks, GathererInfo, JoinRequest, Role, Segment, Settings};
use tidemark_crdt::LogId;

use super::*;
use crate::Config;
use crate::header_builder::HeaderBuilder;

const START_S: u64 = 1_800_000_000;

/// Gatherers that each cut one tide a second, by clocks and timers that agree with the store.
struct Gatherers {
    builder: HeaderBuilder,
    last: TideHeader,
}

impl Gatherers {
    fn new() -> Self {
        let clocks = Clocks::at(Reading { time_s: START_S, uptime_s: 0 });
        Self::after(TideHeader { clocks, ..TideHeader::first(Nonce(0)) })
    }

    fn after(last: TideHeader) -> Self {
        let gatherer = GathererInfo::new(Role::Compactor, "c");
        let config = Config { gatherer, settings: Settings::default(), tide_gap: None };
        Self { builder: HeaderBuilder::new(&last, Nonce(last.tide), &config), last }
    }

    fn admit(&mut self, time_s: u64) -> LogId {
        self.builder.admit(Nonce(time_s), JoinRequest::default(), time_s * 1000).unwrap()
    }

    fn report(&mut self, log: LogId, time_s: u64) {
        let segment = Segment { wall_clock_ms: time_s * 1000, ..Segment::empty(self.last.id()) };
        self.builder.include(log, &segment);
    }

    fn run_for(&mut self, seconds: u64) {
        for _ in 0..seconds {
            let now_ms = (self.last.clocks.store.time_s + 1) * 1000;
            self.builder.count_uptime(Duration::from_secs(1), now_ms / 1000);
            let now = OwnClocks { wall_ms: now_ms, store_ms: now_ms };
            *self = Self::after(self.builder.cut(now, false));
        }
    }
}

#[test]
fn a_log_holds_expiry_at_its_last_reading_until_twenty_seconds_after_its_end() {
    let mut fleet = Gatherers::new();
    let log = fleet.admit(START_S);
    fleet.run_for(30);
    assert_eq!(fleet.last.clocks.slowest_s, START_S);
    fleet.report(log, START_S + 30);
    // A segment that `repair` has made has no time.
    fleet.report(log, 0);
    fleet.builder.retire(log);
    fleet.run_for(19);
    assert_eq!(fleet.last.clocks.slowest_s, START_S + 30);
    assert_eq!(fleet.last.keys.confirmed_uptime.as_secs(), 29);
    fleet.run_for(1);
    // The store may have rounded its date up.
    assert_eq!(fleet.last.clocks.slowest_s, START_S + 49);
    assert_eq!(fleet.last.keys.confirmed_uptime.as_secs(), 31);
}

#[test]
fn the_only_right_clock_limits_the_uptime_although_it_is_not_the_slowest_and_restarts() {
    let mut fleet = Gatherers::new();
    let (mut right, behind) = (fleet.admit(START_S), fleet.admit(START_S - 100_000));
    for second in 1..1000 {
        fleet.run_for(2);
        fleet.report(behind, START_S - 100_000 + 2 * second);
        if second % 100 == 0 {
            fleet.builder.retire(right);
            right = fleet.admit(START_S + second);
        }
        fleet.report(right, START_S + second);
        let keys = fleet.last.keys;
        // Its ended log counts for 20 s of the fast timer.
        assert!((second.saturating_sub(11)..=second).contains(&keys.confirmed_uptime.as_secs()));
        assert!(keys.uptime <= keys.confirmed_uptime + MAX_UNCONFIRMED);
    }
}

#[test]
fn a_replica_that_keeps_dying_delays_the_uptime_but_does_not_slow_it() {
    let mut fleet = Gatherers::new();
    for minute in 0..60 {
        let log = fleet.admit(START_S + 60 * minute);
        fleet.run_for(60);
        fleet.builder.retire(log);
    }
    assert!(fleet.last.keys.confirmed_uptime.as_secs() >= 3600 * 99 / 100 - 80);
}

#[test]
fn a_continued_clock_keeps_the_pace_of_the_timer() {
    let clocks = Clocks::at(Reading { time_s: START_S + 7200, uptime_s: 0 });
    let mut header = TideHeader { clocks, ..TideHeader::first(Nonce(0)) };
    header.clocks.ended.insert(Reading { time_s: START_S, uptime_s: 0 }, CONTINUED_TTL);
    for _ in 0..200 {
        tide_stored(&mut header, Duration::from_millis(500), START_S);
    }
    let (reading, &left) = header.clocks.ended.first_key_value().unwrap();
    assert_eq!((reading.time_s, CONTINUED_TTL - left), (START_S + 100, Duration::from_secs(100)));
}

#[test]
fn an_outage_after_a_wrong_clock_is_no_jump() {
    let at = |time_s| Reading { time_s, uptime_s: 9 };
    let mut last = Clocks { gatherer: at(START_S + 7200), ..Clocks::at(at(START_S)) };
    last.set_note(TimeNote::Steady, Some(START_S));
    let (wall_ms, timer) = ((START_S + 80) * 1000, tokio::time::Instant::now());
    for jump_of_store_ms in [0, 7_200_000] {
        let now = OwnClocks { wall_ms, store_ms: wall_ms + jump_of_store_ms };
        let mut steady = SteadyTime::new(now, timer);
        steady.inherit(&last, now, timer);
        assert_eq!(steady.advance(now, START_S * 1000, timer), START_S + 80);
    }
}
