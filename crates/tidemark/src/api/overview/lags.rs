//! How far each replica is behind, in time. No I/O.
//!
//! Each segment reports its replica's *floor*, the last tide that it had applied. An idle replica
//! reports only every 10 s, so the age of its floor says nothing about its health. The lag is therefore
//! taken when a report arrives: it is the age of the first tide that the replica did not have yet.
//!
//! The times are this process's own, and count only while it has followed the tides without a break.
//! For the time before that, a header says how long each replica has been silent, and no lag is known.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::Serialize;
use tidemark_bucket::format::{Owner, TideHeader};
use tidemark_bucket::timing::{HEARTBEAT_TIDE_INTERVAL, MAX_TIMER_DRIFT};
use tidemark_crdt::{LogId, TideNo};
use tokio::time::Instant;
use utoipa::ToSchema;

/// More than come before a silent log is retired, with the usual settings.
const MAX_TIDES: usize = 4096;
/// A longer time without tides is a break: an outage, or this replica's own delay.
const MAX_GAP: Duration = Duration::from_secs(3);
/// The uptime stops once a silent log has held it back for a little longer than this (rule T4).
const MAX_SILENCE_BY_UPTIME: Duration = Duration::from_secs(115);

/// One replica's lag.
#[derive(Serialize, ToSchema)]
pub(super) struct LogLag {
    log: u32,
    /// How far it was behind this replica at its last report, with the time that the report took.
    /// It is null while this replica gets no tides, and until it has timed a report.
    lag_ms: Option<u64>,
    /// Whether it lacked tides from before the timing began, so that `lag_ms` is a lower bound.
    lag_may_be_more: bool,
    /// For how long tides have come without a report from it.
    silent_ms: u64,
}

#[derive(Default)]
pub(super) struct Lags {
    /// When this replica had applied each of these tides, oldest first.
    applied: VecDeque<(TideNo, Instant)>,
    logs: BTreeMap<LogId, LastReport>,
}

#[derive(Clone, Copy)]
struct LastReport {
    floor: TideNo,
    lag: Option<Lag>,
    silence: Duration,
}

#[derive(Clone, Copy)]
struct Lag {
    time: Duration,
    may_be_more: bool,
}

impl Lags {
    /// Notes that the tide of `header` is applied `now`. `age` is the time since this replica last
    /// had the newest tide.
    pub fn record(&mut self, header: &TideHeader, age: Duration, now: Instant) {
        let gap = self.gap(now);
        if gap.max(age) > MAX_GAP {
            *self = Self::default();
        }
        if self.applied.len() == MAX_TIDES {
            self.applied.pop_front();
        }
        self.applied.push_back((header.tide, now));
        let update = |(&log, owner): (&LogId, &Owner)| {
            let floor = owner.floor;
            let (lag, silence) = match self.logs.get(&log) {
                None => (None, silence_in(header, owner)),
                Some(last) if last.floor == floor => (last.lag, last.silence + gap),
                Some(_) => (self.lag(floor, now), Duration::ZERO),
            };
            (log, LastReport { floor, lag, silence })
        };
        self.logs = header.owners.iter().map(update).collect();
    }

    /// The time since the last tide.
    fn gap(&self, now: Instant) -> Duration {
        self.applied.back().map_or(Duration::ZERO, |it| now - it.1)
    }

    /// The age of the first tide after `floor`. A small lower bound says nothing, and is left out.
    fn lag(&self, floor: TideNo, now: Instant) -> Option<Lag> {
        let first_missing = self.applied.partition_point(|it| it.0 <= floor);
        let (time, may_be_more) = (now - self.applied.get(first_missing)?.1, first_missing == 0);
        (!may_be_more || time >= MAX_GAP).then_some(Lag { time, may_be_more })
    }

    pub fn report(&self, now: Instant) -> Vec<LogLag> {
        let ms = |time: Duration| time.as_millis() as u64;
        let describe = |(&log, last): (&LogId, &LastReport)| {
            let lag = last.lag.filter(|_| self.gap(now) <= MAX_GAP);
            LogLag {
                log,
                lag_ms: lag.map(|it| ms(it.time)),
                lag_may_be_more: lag.is_some_and(|it| it.may_be_more),
                silent_ms: ms(last.silence),
            }
        };
        self.logs.iter().map(describe).collect()
    }
}

/// How long `owner` has sent nothing, to about a second, by `header` alone.
///
/// This is the uptime since its last reading, which leaves out outages, and does not depend on what
/// time its clock shows.
fn silence_in(header: &TideHeader, owner: &Owner) -> Duration {
    let uptime = header.keys.uptime;
    let uncounted = uptime.saturating_sub(Duration::from_secs(owner.clock.uptime_s));
    let mut silence = uncounted.div_f64(1.0 - MAX_TIMER_DRIFT);
    if uptime.saturating_sub(header.keys.confirmed_uptime) > MAX_SILENCE_BY_UPTIME {
        let by_clock_s = header.clocks.store.time_s.saturating_sub(owner.clock.time_s);
        silence = silence.max(Duration::from_secs(by_clock_s));
    }
    // A clock that has stopped counts no uptime, although its replica goes on reporting.
    let tides = header.tide.saturating_sub(owner.floor);
    let longest_gap = 2 * HEARTBEAT_TIDE_INTERVAL;
    silence.min(longest_gap.saturating_mul(tides.try_into().unwrap_or(u32::MAX)))
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::Nonce;
    use tidemark_bucket::format::{JoinRequest, Reading};

    use super::*;

    const TIDE_GAP: Duration = Duration::from_millis(50);

    fn time_of(tide: TideNo) -> Duration {
        TIDE_GAP * tide as u32
    }

    /// Each log has a floor, and the tide at which it last reported.
    fn header(tide: TideNo, logs: &[(TideNo, TideNo)]) -> TideHeader {
        let uptime = |tide| time_of(tide).mul_f64(1.0 - MAX_TIMER_DRIFT);
        let reading =
            |tide| Reading { time_s: time_of(tide).as_secs(), uptime_s: uptime(tide).as_secs() };
        let mut header = TideHeader { tide, ..TideHeader::first(Nonce(0)) };
        header.clocks.store = reading(tide);
        header.keys.confirmed_uptime = logs.iter().map(|it| uptime(it.1)).min().unwrap();
        header.keys.uptime = uptime(tide).min(header.keys.confirmed_uptime + secs(120));
        for (log, &(floor, reported)) in (1..).zip(logs) {
            let owner = Owner::new(floor, Nonce(0), JoinRequest::default());
            header.owners.insert(log, Owner { clock: reading(reported), ..owner });
        }
        header
    }

    fn secs(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    /// A busy, an idle, a slow and a dead replica.
    fn fleet(tide: TideNo) -> TideHeader {
        let idle = tide / 200 * 200;
        header(tide, &[(tide - 7, tide), (idle - 7, idle), (tide - 101, tide), (900, 900)])
    }

    /// Each log's lag, and its silence in seconds.
    fn report(lags: &Lags, now: Instant) -> Vec<(Option<u64>, u64)> {
        lags.report(now).iter().map(|it| (it.lag_ms, it.silent_ms / 1000)).collect()
    }

    fn follow(tides: std::ops::Range<TideNo>, start: Instant) -> Lags {
        let mut lags = Lags::default();
        tides.for_each(|tide| lags.record(&fleet(tide), Duration::ZERO, start + time_of(tide)));
        lags
    }

    #[test]
    fn an_idle_replica_has_no_more_lag_than_a_busy_one_and_an_outage_silences_nobody() {
        let start = Instant::now();
        let mut lags = follow(1000..1350, start);
        let expected = [(Some(300), 0), (Some(300), 7), (Some(5000), 0), (None, 23)];
        assert_eq!(report(&lags, start + time_of(1350)), expected);

        let later = start + secs(600);
        assert_eq!(report(&lags, later), [(None, 0), (None, 7), (None, 0), (None, 23)]);
        lags.record(&fleet(1350), Duration::ZERO, later);
        assert_eq!(report(&lags, later), [(None, 0), (None, 7), (None, 0), (None, 23)]);
    }

    #[test]
    fn the_first_header_says_how_long_a_replica_has_been_dead() {
        let now = Instant::now();
        for seconds in [35, 600] {
            let (mut lags, tide) = (Lags::default(), 1_000 + seconds * 20);
            let mut header = header(tide, &[(tide - 7, tide), (1_000, 1_000)]);
            // The live replica's clock is behind.
            header.owners.get_mut(&1).unwrap().clock.time_s -= 60;
            lags.record(&header, Duration::ZERO, now);
            let [(_, live), (_, dead)] = report(&lags, now)[..] else { panic!("there are two") };
            assert!(live < 15 && dead.abs_diff(seconds) <= 1, "{live} s and {dead} s");
        }
    }

    #[test]
    fn tides_that_were_not_timed_give_no_lag_or_a_lower_bound() {
        let start = Instant::now();
        let slow = |last| {
            let report = follow(1000..last + 1, start).report(start + time_of(last));
            (report[2].lag_ms, report[2].lag_may_be_more)
        };
        assert_eq!(slow(1010), (None, false));
        assert_eq!(slow(1080), (Some(4000), true));
        assert_eq!(slow(1110), (Some(5000), false));
    }

    #[test]
    fn a_replica_that_is_catching_up_times_nobody() {
        let (mut lags, now) = (Lags::default(), Instant::now());
        (1000..1350).for_each(|tide| lags.record(&fleet(tide), secs(20), now));
        assert_eq!(report(&lags, now), [(None, 0), (None, 7), (None, 0), (None, 23)]);
    }
}
