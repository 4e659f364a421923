//! Congestion control for a store that throttles. No I/O.
//!
//! A store limits the requests of all its clients together. As in TCP, each process finds its share
//! from its own 503s: each one sets a limit below the rate at which the process was being served,
//! and the limit rises between them. It rises without bound within [`SHORTAGE_TIMEOUT`], so it
//! never has to be switched off. Fetches for cold reads get what the other reads leave of it.
//!
//! One process sees too few 503s to tell a slight shortage from requests that fail at random. So it
//! starts to act only in two cases:
//!
//! - A large share of its own requests is being throttled. That is a *transient* at first, whose
//!   limit ends within [`TRANSIENT_TIMEOUT`]. After [`MAX_TRANSIENT`], it is a *shortage*.
//! - The tides say that most replicas have reported a shortage.
//!
//! A fleet that has adapted gets as few 503s as random failures cause. Only more load tells the two
//! apart. So 503s count only for a while after *proof*: a large share or a dense run of them, or
//! the first tide that reports the shortage. The limit ends with it, and a real shortage gives new proof.
//! Later tides prove nothing, since the reports would then keep each other alive.

use std::time::Duration;

use tokio::time::Instant;

use super::class::RequestClass;
use super::decaying_count::{DECAY_TIME, DecayingCount};

/// A store sends an occasional 503 at any load. Below this share they are ignored.
const THROTTLED_SHARE: f64 = 0.01;
/// The store is overloaded if it throttles this share of requests.
const OVERLOADED_SHARE: f64 = 0.1;
/// No store fails this share of requests at random, so one process can confirm such a shortage.
const SEVERE_SHARE: f64 = 0.25;
/// With fewer 503s than this, their share is not statistically significant.
const MIN_THROTTLED_COUNT: f64 = 3.5;

/// Each 503 adds one to a *run* of them, and each served request takes this much off.
const RUN_DECREASE: f64 = 0.125;
/// A run of this length is proof in a process that was lately served up to this many requests.
const PROOF_RUN: f64 = 3.0;
const FEW_REQUESTS: f64 = 20.0;
/// Proof lasts this long for each replica of a throttled fleet. The more of them share the store, the
/// more rarely each has proof, and the more 503s they cause together to get it.
const PROOF_TIME_PER_REPLICA: Duration = Duration::from_millis(200);
const MAX_PROOF_TIME: Duration = Duration::from_secs(60);

/// An episode is a transient until it has lasted this long.
const MAX_TRANSIENT: Duration = Duration::from_millis(1050);
/// An episode has no effect once there has been no 503 for this long.
const TRANSIENT_TIMEOUT: Duration = Duration::from_millis(500);
pub(super) const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(9);
/// A 503 resumes an episode until this many of its timeouts have passed since the previous 503.
const TIMEOUTS_REMEMBERED: f64 = 2.5;

/// Multiplicative decrease: a 503 sets the limit to this share of the rate of served reads.
const DECREASE_FACTOR: f64 = 0.41;
/// The limit is then divided by the share of the timeout that is left, to this power.
const GROWTH_EXPONENT: f64 = 1.2;
/// Fetches get at least this share of the limit.
const MIN_FETCH_SHARE: f64 = 0.25;
/// The lowest limit, in reads a second.
const MIN_LIMIT: f64 = 4.0;

/// The evidence that fewer tides and segments would relieve the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    /// There is none.
    None,
    /// They have been throttled for over a second. A replica reports this in its segments.
    Lasting,
    /// That is so certain that the gatherer need not wait for the replicas' reports.
    Confirmed,
}

/// A series of 503s that have followed each other closely.
#[derive(Clone, Copy)]
struct Episode {
    /// When its first and its latest 503 arrived.
    began: Instant,
    last: Instant,
    /// For how long after that it still had proof.
    proof_left: Duration,
    is_shortage: bool,
    /// Whether the shortage has been severe, or the tides have reported it too.
    is_confirmed: bool,
    /// Whether tides or segments were throttled. A store may limit only the prefix of the snapshot.
    affects_logs: bool,
    /// The limit that the latest 503 has set, in requests a second.
    limit: f64,
}

impl Episode {
    fn timeout(&self) -> Duration {
        if self.is_shortage { SHORTAGE_TIMEOUT } else { TRANSIENT_TIMEOUT }
    }

    /// The time since the latest 503, as a multiple of the time for which that has an effect.
    fn silence(&self, now: Instant) -> f64 {
        (now - self.last).div_duration_f64(self.timeout().min(self.proof_left))
    }
}

/// The throttling of one process's reads, or of its writes. A store limits them separately.
#[derive(Clone, Copy)]
pub(super) struct Throttling {
    served: DecayingCount,
    /// The served requests that were fetches.
    fetches: DecayingCount,
    throttled: DecayingCount,
    /// See [`RUN_DECREASE`].
    run: f64,
    episode: Option<Episode>,
    last_proof: Option<Instant>,
    /// The number of replicas, if the latest tide said that the store is throttling most of them.
    throttled_fleet: Option<usize>,
}

impl Throttling {
    pub fn new(now: Instant) -> Self {
        let zero = DecayingCount::zero(now);
        Self {
            served: zero,
            fetches: zero,
            throttled: zero,
            run: 0.0,
            episode: None,
            last_proof: None,
            throttled_fleet: None,
        }
    }

    /// Notes the number of `replicas`, if the latest tide says that most of them are throttled.
    pub fn on_tide(&mut self, replicas: Option<usize>, now: Instant) {
        if std::mem::replace(&mut self.throttled_fleet, replicas).is_none() && replicas.is_some() {
            self.last_proof = Some(now);
        }
    }

    /// About how many requests were served in the last [`DECAY_TIME`].
    pub fn recently_served(&self) -> f64 {
        self.served.count
    }

    /// The requests a second that were served lately.
    pub fn served_rate(&self, now: Instant) -> f64 {
        self.served.rate(now)
    }

    pub fn on_served(&mut self, class: RequestClass, now: Instant) {
        self.served.add(now);
        self.run = (self.run - RUN_DECREASE).max(0.0);
        if class == RequestClass::RangeRead {
            self.fetches.add(now);
        }
    }

    /// Records a 503 for an attempt that was sent at `sent`.
    pub fn on_throttled(&mut self, class: RequestClass, sent: Instant, now: Instant) {
        self.throttled.add(now);
        self.episode.take_if(|it| now - it.last > it.timeout().mul_f64(TIMEOUTS_REMEMBERED));
        // The longest run that chance makes grows with the logarithm of the number of requests.
        let proof_run = PROOF_RUN + (self.served.get(now) / FEW_REQUESTS).max(1.0).ln() / 2.0;
        self.run = proof_run.min(self.run + 1.0);
        if self.run >= proof_run || self.is_overloaded(now) {
            self.last_proof = Some(now);
        }
        let Some(proof_left) = self.proof_left(now) else { return };
        let is_confirmed = self.throttled_fleet.is_some() && self.share(now) >= THROTTLED_SHARE;
        let goes_on = self.episode.is_some() && self.is_throttling(now);
        if !(is_confirmed || goes_on || self.is_overloaded(now)) {
            return;
        }
        let limit = MIN_LIMIT.max(DECREASE_FACTOR * self.served.rate(now));
        let is_severe = self.is_severe(now);
        let episode = self.episode.get_or_insert(Episode {
            began: now,
            last: now,
            proof_left,
            is_shortage: false,
            is_confirmed: false,
            affects_logs: false,
            limit,
        });
        (episode.last, episode.proof_left, episode.limit) = (now, proof_left, limit);
        // Measured from the first 503's arrival to this attempt's sending, so that latency cannot
        // make a transient look longer.
        // A store that serves nothing has an outage, which says nothing about its capacity.
        let has_lasted =
            sent > episode.began + MAX_TRANSIENT && now - self.served.at < TRANSIENT_TIMEOUT;
        episode.is_shortage |= is_confirmed || has_lasted;
        episode.is_confirmed |= is_confirmed || has_lasted && is_severe;
        episode.affects_logs |= class.delays_writes();
    }

    fn proof_left(&self, now: Instant) -> Option<Duration> {
        let lasts = PROOF_TIME_PER_REPLICA * self.throttled_fleet.unwrap_or(0) as u32;
        let end = self.last_proof? + lasts.clamp(SHORTAGE_TIMEOUT, MAX_PROOF_TIME);
        (now < end).then(|| end - now)
    }

    fn share(&self, now: Instant) -> f64 {
        self.throttled.get(now) / (self.throttled.get(now) + self.served.get(now))
    }

    /// Whether any request has just been throttled.
    pub fn has_recent_503(&self, now: Instant) -> bool {
        self.throttled.count > 0.0 && now - self.throttled.at < DECAY_TIME
    }

    /// Whether more of the recent requests were throttled than any store fails at random.
    pub fn is_severe(&self, now: Instant) -> bool {
        self.has_recent_503(now) && self.share(now) >= SEVERE_SHARE
    }

    /// Whether more than an occasional request is being throttled.
    pub fn is_throttling(&self, now: Instant) -> bool {
        now - self.throttled.at < TRANSIENT_TIMEOUT
            && self.throttled.count >= MIN_THROTTLED_COUNT
            && self.share(now) >= THROTTLED_SHARE
    }

    /// Whether so many requests are being throttled that retrying them would add much to the load.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.is_throttling(now) && self.share(now) >= OVERLOADED_SHARE
    }

    /// Whether the store has been short of capacity for a while, and lately.
    pub fn is_shortage(&self, now: Instant) -> bool {
        self.episode.is_some_and(|it| it.is_shortage && it.silence(now) < 1.0)
    }

    pub fn pressure(&self, now: Instant) -> Pressure {
        match self.episode.filter(|it| it.affects_logs && self.is_shortage(now)) {
            None => Pressure::None,
            Some(Episode { is_confirmed: false, .. }) => Pressure::Lasting,
            Some(Episode { is_confirmed: true, .. }) => Pressure::Confirmed,
        }
    }

    pub fn has_limit(&self, now: Instant) -> bool {
        self.episode.is_some_and(|it| it.silence(now) < 1.0)
    }

    /// The average time to leave between fetches. It falls to zero with the time since the last
    /// 503.
    pub fn fetch_interval(&self, now: Instant) -> Option<Duration> {
        let episode = self.episode.as_ref()?;
        let time_left = Some(1.0 - episode.silence(now)).filter(|&left| left > 0.0)?;
        let limit = episode.limit / time_left.powf(GROWTH_EXPONENT);
        let other_reads = self.served.rate(now) - self.fetches.rate(now);
        Some(Duration::from_secs_f64((limit - other_reads).max(MIN_FETCH_SHARE * limit).recip()))
    }
}

#[cfg(test)]
mod tests;
