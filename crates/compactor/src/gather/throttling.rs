//! Congestion control for the whole fleet, while the store throttles. No I/O.
//!
//! A store limits the requests of all its clients together. One replica sees too few 503s to steer
//! by, so the gatherer adds up the counts in all segments and its own, and decides for everyone:
//!
//! 1. Nothing is done about throttling that ends by itself within two seconds.
//! 2. Then the gaps between tides and between pushes are stretched, which refuses nothing.
//! 3. If that does not save enough reads, each replica gets a limit on its fetches for cold reads.
//!
//! The steps are undone in reverse order. As in TCP's CUBIC, the decrease is multiplicative, and the
//! increase speeds up with the time since the last throttling. So a limit of the store that lasts is
//! exceeded only slightly, and one that has ended is forgotten within seconds.

mod round;

use std::collections::BTreeMap;
use std::iter::successors;
use std::ops::RangeInclusive;
use std::time::Duration;

use tidemark_bucket::format::{RequestCounts, StoreReport};
use tidemark_crdt::LogId;
use tokio::time::Instant;

use self::round::Round;

/// The gap is not stretched beyond this.
pub(super) const MAX_STRETCHED_GAP: Duration = Duration::from_millis(320);

/// The counts are added up over this time.
const ROUND: Duration = Duration::from_millis(300);
/// An episode of throttling ends after this long without a throttled round.
const EPISODE_TIMEOUT: Duration = Duration::from_secs(1);
/// The time until a decision has reached the replicas, and shows in their reports.
const FEEDBACK_DELAY: Duration = Duration::from_millis(1800);
/// An episode must last this long before anything is done. A blip of 1 s may be reported over 2 s.
const MIN_EPISODE: Duration = Duration::from_millis(2200);

/// An idle replica's report may cover many seconds. It has no more weight than one of this period.
const MAX_REPORT_PERIOD: Duration = Duration::from_millis(500);

/// A decision saves this share of the reads that the store was serving.
const SAVING: f64 = 0.1;
/// It multiplies a limit on fetches by a factor in this range, whatever the reports say.
const CUT: RangeInclusive<f64> = 0.6..=0.9;
/// Fetches a second.
const MIN_FETCH_LIMIT: f64 = 2.0;
/// After `t` seconds without throttling, rates grow by `t` times this share a second.
const ACCELERATION: f64 = 1.0 / 32.0;
/// The limit on fetches ends after this long without throttled reads. It has grown 2.7 times by
/// then, so a shortage that lasts has usually been met again while the limit still applied.
const FETCH_LIMIT_TIMEOUT: Duration = Duration::from_secs(8);

pub(super) struct Throttling {
    /// The least gap, while there is a shortage.
    min_gap: Option<Duration>,
    /// The fetches a second that each replica may make.
    fetch_limit: Option<f64>,
    round_began: Instant,
    round: Round,
    usage: Usage,
    /// The first of the throttled rounds that have followed each other closely.
    episode_began: Option<Instant>,
    last_throttled: Instant,
    last_throttled_reads: Instant,
    next_decision: Instant,
}

/// The reads of this episode, since the last decision.
#[derive(Default)]
struct Usage {
    /// Those that were served.
    reads: f64,
    /// The served reads that were fetches.
    fetches: f64,
    /// For each replica, the fetches that it wanted to make, and the seconds that its reports cover.
    demand: BTreeMap<LogId, (f64, f64)>,
}

impl Throttling {
    /// Goes on from a gatherer whose last tide had these values. Throttled PUTs can make a gatherer
    /// seem dead, so one shortage may outlast several gatherers.
    pub fn new(now: Instant, throttled_for: Duration, fetch_interval: Duration) -> Self {
        let fetch_limit = (!fetch_interval.is_zero()).then(|| fetch_interval.as_secs_f64().recip());
        Self {
            min_gap: (throttled_for >= MIN_EPISODE).then_some(MAX_STRETCHED_GAP),
            fetch_limit,
            round_began: now,
            round: Round::default(),
            usage: Usage::default(),
            episode_began: now.checked_sub(throttled_for).filter(|&began| began < now),
            last_throttled: now,
            last_throttled_reads: now,
            next_decision: now,
        }
    }

    /// The least gap between tides, and between a replica's pushes.
    pub fn min_gap(&self) -> Duration {
        self.min_gap.unwrap_or_default()
    }

    /// How long the throttling has lasted. It is [`MIN_EPISODE`] for as long as the gap is stretched.
    pub fn throttled_for(&self) -> Duration {
        match self.min_gap {
            Some(_) => MIN_EPISODE,
            None => self.episode_began.map_or(Duration::ZERO, |began| self.last_throttled - began),
        }
    }

    /// The average time that a replica must leave between fetches.
    pub fn fetch_interval(&self) -> Duration {
        self.fetch_limit.map_or(Duration::ZERO, |limit| Duration::from_secs_f64(limit.recip()))
    }

    /// Notes the report in a segment of `log`.
    pub fn record(&mut self, log: LogId, report: StoreReport) {
        let period = Duration::from_millis(report.period_ms.max(1).into());
        let weight = MAX_REPORT_PERIOD.div_duration_f64(period).min(1.0);
        self.round.add_report(log, report.requests, weight);
        self.usage.reads += f64::from(report.requests.reads.served) * weight;
        self.usage.fetches += f64::from(report.fetches) * weight;
        let (wanted, seconds) = self.usage.demand.entry(log).or_default();
        *wanted += (f64::from(report.fetches) + f64::from(report.refused_reads)) * weight;
        *seconds += period.as_secs_f64() * weight;
    }

    /// Notes the gatherer's `own` requests since the last call, and decides.
    pub fn update(
        &mut self,
        now: Instant,
        own: RequestCounts,
        usual_gap: Duration,
        live_logs: usize,
    ) {
        self.round.add_own(own);
        self.usage.reads += f64::from(own.reads.served);
        let elapsed = now - self.round_began;
        if elapsed < ROUND {
            return;
        }
        self.round_began = now;
        let [reads, writes] = self.round.finish(live_logs);
        if reads || writes {
            self.on_throttled(now, reads, usual_gap);
        } else if now - self.last_throttled > EPISODE_TIMEOUT {
            (self.episode_began, self.usage) = Default::default();
        }
        self.relax(now, elapsed, usual_gap);
    }

    fn on_throttled(&mut self, now: Instant, has_reads: bool, usual_gap: Duration) {
        self.last_throttled = now;
        let episode = now - *self.episode_began.get_or_insert(now);
        if self.min_gap.is_none() && episode < MIN_EPISODE {
            return;
        }
        let old_gap = self.min_gap.replace(MAX_STRETCHED_GAP).unwrap_or(usual_gap);
        if has_reads {
            self.last_throttled_reads = now;
            if now >= self.next_decision {
                self.cut_fetch_limit(old_gap.div_duration_f64(MAX_STRETCHED_GAP).min(1.0));
                self.next_decision = now + FEEDBACK_DELAY;
                // Longer gaps should be enough. Only throttling that lasts can show that they are
                // not, since the reads that are served during a blip say nothing of the capacity.
                if self.fetch_limit.is_none() {
                    self.next_decision += MIN_EPISODE;
                }
            }
        }
    }

    /// Takes from the fetches what the longer gaps do not save. Those leave `others_left` of the
    /// other reads. The replicas that fetch most give way, which is max-min fairness.
    fn cut_fetch_limit(&mut self, others_left: f64) {
        let Usage { reads, fetches, demand } = std::mem::take(&mut self.usage);
        let allowed = (1.0 - SAVING) * reads - others_left * (reads - fetches);
        let fetches_under = |limit: f64| -> f64 {
            demand.values().map(|(wanted, seconds)| wanted.min(limit * seconds)).sum()
        };
        let most_wanted =
            demand.values().map(|(wanted, seconds)| wanted / seconds).fold(0.0, f64::max);
        let (lowest, highest) = match self.fetch_limit {
            Some(limit) => (limit * CUT.start(), limit * CUT.end()),
            // A limit cannot relieve a store that serves no fetch, and is not needed if all fit.
            None if fetches == 0.0 || fetches_under(f64::INFINITY) <= allowed => return,
            None => (MIN_FETCH_LIMIT, most_wanted),
        };
        let mut limits = successors(Some(highest), |limit| Some(limit * 0.95));
        let limit = limits.find(|&limit| limit <= lowest || fetches_under(limit) <= allowed);
        self.fetch_limit = limit.map(|limit| limit.max(MIN_FETCH_LIMIT));
    }

    fn relax(&mut self, now: Instant, elapsed: Duration, usual_gap: Duration) {
        let growth =
            |quiet: Duration| 1.0 + ACCELERATION * quiet.as_secs_f64() * elapsed.as_secs_f64();
        if let Some(limit) = self.fetch_limit {
            let quiet = now - self.last_throttled_reads;
            self.fetch_limit = (quiet < FETCH_LIMIT_TIMEOUT).then(|| limit * growth(quiet));
        } else if let quiet = now - self.last_throttled
            && quiet > EPISODE_TIMEOUT
        {
            // Twice as fast, since the gap has further to go.
            let shorter = self.min_gap.map(|gap| gap.div_f64(growth(2 * quiet)));
            self.min_gap = shorter.filter(|&gap| gap > usual_gap);
        }
    }
}

#[cfg(test)]
mod tests;
