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

    /// A failure, which shows only its own instant.
    pub fn at(instant: Instant) -> Self {
        Self { from: instant, to: instant }
    }

    pub fn joined(self, other: Self) -> Self {
        Self { from: self.from.min(other.from), to: self.to.max(other.to) }
    }

    /// Whether it makes its place down.
    pub fn has_lasted(self) -> bool {
        self.to - self.from >= DOWN_AFTER
    }

    /// When to ask again. The last retry is sent just when its failure would make the place down.
    fn next_retry(self) -> Instant {
        (self.to + MIN_RETRY_DELAY.max(self.to - self.from)).min(self.from + DOWN_AFTER)
    }

    fn is_recent(&self) -> bool {
        self.to.elapsed() < OUTAGE_TTL
    }
}

/// One place's outages.
#[derive(Default)]
pub(super) struct Outages(Monitor<Records>);

#[derive(Default)]
struct Records {
    by_kind: [Record; Kind::COUNT],
    /// That of all [`Kind::GETS`] together. A place that answers no GET is down for every kind.
    of_gets: Record,
}

#[derive(Default)]
struct Record {
    /// When the last usable answer came.
    heard: Option<Instant>,
    /// What has been met since.
    outage: Option<Outage>,
}

impl Records {
    /// The records that a request of this `kind` adds to.
    fn of(&mut self, kind: Kind) -> impl Iterator<Item = &mut Record> {
        let of_gets = Kind::GETS.contains(&kind).then_some(&mut self.of_gets);
        [&mut self.by_kind[kind as usize]].into_iter().chain(of_gets)
    }

    /// The outages that can make the place down for this `kind` of request.
    fn recent(&self, kind: Kind) -> impl Iterator<Item = Outage> {
        let outages = [self.by_kind[kind as usize].outage, self.of_gets.outage];
        outages.into_iter().flatten().filter(Outage::is_recent)
    }
}

impl Outages {
    /// Notes a usable answer, which may have been slow.
    pub fn note_answer(&self, kind: Kind) {
        let heard = Some(Instant::now());
        self.0.lock().of(kind).for_each(|it| *it = Record { heard, outage: None });
    }

    pub fn note(&self, kind: Kind, new: Outage) {
        self.0.update(|records| {
            for Record { heard, outage } in records.of(kind).filter(|it| it.heard <= Some(new.to)) {
                let new = Outage { from: heard.map_or(new.from, |it| it.max(new.from)), ..new };
                *outage = Some(outage.filter(Outage::is_recent).map_or(new, |old| old.joined(new)));
            }
        });
    }

    /// When to repeat a request of this `kind` that has met the `own` outage. That is no later than when
    /// its failure would make the place down, together with those of other requests.
    pub fn next_retry(&self, kind: Kind, own: Outage) -> Instant {
        let records = self.0.lock();
        let down_at = records.recent(kind).map(|it| it.from + DOWN_AFTER).filter(|&at| at > own.to);
        down_at.fold(own.next_retry(), Instant::min)
    }

    /// Returns once the place is down for this `kind` of request.
    pub async fn until_down(&self, kind: Kind) {
        self.0.until(|records| records.recent(kind).any(Outage::has_lasted).then_some(())).await;
    }
}
