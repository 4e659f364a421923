//! When a place is *down*, so that a decision may do without it (rule Q2d in `docs/protocol.md`).
//!
//! A place is down for a kind of request once it has given no usable answer for [`DOWN_AFTER`], while the
//! others answer. Either one request has waited for that long, or several have failed that far apart.
//! All requests of a process add to one record, so an outage is waited for only once.

use std::time::Duration;

use tokio::time::Instant;

use super::Kind;
use super::monitor::Monitor;

/// A place that answers each request within this time is only slow, and every decision waits for it.
pub(super) const DOWN_AFTER: Duration = Duration::from_millis(2500);
/// An outage is forgotten if no request has met it for this long, since the place may have returned.
const OUTAGE_TTL: Duration = Duration::from_secs(3);
/// The pause before the first retry. Each later one is as long as the outage has been.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A time for which a place is known to have given no usable answer.
#[derive(Clone, Copy)]
pub(super) struct Outage {
    from: Instant,
    to: Instant,
}

impl Outage {
    /// One that ends now, after this `duration`.
    pub fn of_last(duration: Duration) -> Self {
        let to = Instant::now();
        Self { from: to.checked_sub(duration).unwrap_or(to), to }
    }

    pub fn joined(self, later: Self) -> Self {
        Self { from: self.from.min(later.from), to: later.to }
    }

    /// Whether it makes its place down.
    pub fn has_lasted(self) -> bool {
        self.to - self.from >= DOWN_AFTER
    }

    /// When to ask again. The last retry is sent just when its failure would make the place down.
    pub fn next_retry(self) -> Instant {
        (self.to + MIN_RETRY_DELAY.max(self.to - self.from)).min(self.from + DOWN_AFTER)
    }

    fn is_recent(&self) -> bool {
        self.to.elapsed() < OUTAGE_TTL
    }
}

/// One place's outages, for each kind of request.
#[derive(Default)]
pub(super) struct Outages(Monitor<[Record; Kind::COUNT]>);

#[derive(Default)]
struct Record {
    /// When the last usable answer came.
    heard: Option<Instant>,
    /// What has been met since.
    outage: Option<Outage>,
}

impl Outages {
    /// Notes a usable answer, which may have been slow.
    pub fn note_answer(&self, kind: Kind) {
        self.0.lock()[kind as usize] = Record { heard: Some(Instant::now()), outage: None };
    }

    pub fn note(&self, kind: Kind, mut new: Outage) {
        self.0.update(|records| {
            let Record { heard, outage } = &mut records[kind as usize];
            new.from = heard.map_or(new.from, |heard| heard.max(new.from));
            *outage = Some(outage.filter(Outage::is_recent).map_or(new, |old| old.joined(new)));
        });
    }

    /// Returns once the place is down for this `kind` of request.
    pub async fn until_down(&self, kind: Kind) {
        self.0.until(|records| is_down(records, kind).then_some(())).await;
    }
}

/// A place that answers no GET is down for every kind.
fn is_down(records: &[Record], kind: Kind) -> bool {
    let lasting =
        |kind: Kind| records[kind as usize].outage.filter(|it| it.has_lasted() && it.is_recent());
    let last_get = Kind::GETS.into_iter().filter_map(|it| records[it as usize].heard).max();
    let mut of_gets = Kind::GETS.into_iter().filter_map(lasting);
    lasting(kind).is_some() || of_gets.any(|it| last_get <= Some(it.to - DOWN_AFTER))
}
