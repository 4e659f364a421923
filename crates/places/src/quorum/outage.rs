//! When a place is *down*, so that a decision may do without it (rule Q2d in `docs/protocol.md`).
//!
//! A place is down for a kind of request once it has given no usable answer to any for [`DOWN_AFTER`], while
//! the others answer. That takes two attempts, each of which has failed or has had that long. All requests
//! of a process add to one record, so an outage is waited for only once.

use std::time::Duration;

use tidemark_bucket::timing::DOWN_AFTER;
use tidemark_bucket::{Bucket, Misses};
use tokio::time::Instant;

use super::Kind;
use super::monitor::Monitor;

/// A place that answers other requests of the kind is left out of one that it has failed for this long. It
/// may fail only for that key.
pub(super) const STUCK_AFTER: Duration = Duration::from_secs(10);
/// An outage is forgotten if no request has met it for this long, since the place may have returned.
const OUTAGE_TTL: Duration = Duration::from_secs(3);
/// The pause before the first retry. Each later one is as long as the outage has been.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What is left of an `outage` if the place was `heard` at that time.
fn after(outage: Misses, heard: Option<Instant>) -> Option<Misses> {
    let from = heard.map_or(outage.from, |it| it.max(outage.from));
    (heard <= Some(outage.noticed)).then_some(Misses { from, ..outage })
}

/// Whether `outage` makes its place down.
fn has_lasted(outage: Misses) -> bool {
    outage.count > 1 && outage.to - outage.from >= DOWN_AFTER
}

/// One place's outages.
#[derive(Default)]
pub(super) struct Outages(Monitor<Records>);

/// Which requests add to a record.
#[derive(Clone, Copy)]
enum Scope {
    Kind(Kind),
    /// All [`Kind::GETS`] together. A place that answers no GET is down for every kind.
    Gets,
}

impl Scope {
    fn of(kind: Kind) -> impl Iterator<Item = Self> {
        [Self::Kind(kind)].into_iter().chain(Kind::GETS.contains(&kind).then_some(Self::Gets))
    }

    fn index(self) -> usize {
        match self {
            Self::Kind(kind) => kind as usize,
            Self::Gets => Kind::COUNT,
        }
    }
}

#[derive(Default)]
struct Records([Record; Kind::COUNT + 1]);

#[derive(Default)]
struct Record {
    /// When the last usable answer came.
    heard: Option<Instant>,
    /// What has been met since.
    outage: Option<Misses>,
}

impl Records {
    /// The part of `outage` that follows the last usable answer. The place's `client` knows of answers to
    /// unfinished operations too, and to requests that went to this place alone.
    fn unheard(&self, client: &Bucket, scope: Scope, outage: Misses) -> Option<Misses> {
        let by_client = match scope {
            Scope::Kind(_) => outage.similar.and_then(|it| client.last_timely_answer(it)),
            Scope::Gets => client.last_timely_get(),
        };
        after(outage, self.0[scope.index()].heard.max(by_client))
    }

    fn current(&self, client: &Bucket, scope: Scope) -> Option<Misses> {
        let outage = self.0[scope.index()].outage.filter(|it| it.noticed.elapsed() < OUTAGE_TTL)?;
        self.unheard(client, scope, outage)
    }

    /// The outages that can make the place down for this `kind` of request.
    fn recent(&self, client: &Bucket, kind: Kind) -> impl Iterator<Item = Misses> {
        [Scope::Kind(kind), Scope::Gets].map(|it| self.current(client, it)).into_iter().flatten()
    }
}

impl Outages {
    /// Notes a usable answer, which may have been slow.
    pub fn note_answer(&self, kind: Kind) {
        let (heard, mut records) = (Some(Instant::now()), self.0.lock());
        Scope::of(kind).for_each(|it| records.0[it.index()] = Record { heard, outage: None });
    }

    pub fn note(&self, client: &Bucket, kind: Kind, new: Misses) {
        self.0.update(|records| {
            for scope in Scope::of(kind) {
                let both = [records.current(client, scope), records.unheard(client, scope, new)];
                records.0[scope.index()].outage = both.into_iter().flatten().reduce(Misses::joined);
            }
        });
    }

    /// What is left of the `own` outage of one request, given the answers to others of its `kind`.
    pub fn unheard(&self, client: &Bucket, kind: Kind, own: Misses) -> Option<Misses> {
        self.0.lock().unheard(client, Scope::Kind(kind), own)
    }

    /// Whether that makes the place down.
    pub fn is_shown_by(&self, client: &Bucket, kind: Kind, own: Misses) -> bool {
        self.unheard(client, kind, own).is_some_and(has_lasted)
    }

    /// When to repeat a request of this `kind` that has met the `own` outage. It was last `sent` then, and had
    /// first `failed` then. That is no later than when its failure would make the place down, together with
    /// those of other requests.
    pub fn next_retry(
        &self,
        client: &Bucket,
        kind: Kind,
        own: Misses,
        [failed, sent]: [Instant; 2],
    ) -> Instant {
        let records = self.0.lock();
        let outages =
            records.recent(client, kind).chain(records.unheard(client, Scope::Kind(kind), own));
        let down_at = outages.map(|it| it.from + DOWN_AFTER).filter(|&at| at > own.to);
        let backoff = (own.noticed + MIN_RETRY_DELAY).max(sent + (sent - failed).min(DOWN_AFTER));
        down_at.fold(backoff, Instant::min)
    }

    /// Returns once the place is down for this `kind` of request.
    pub async fn until_down(&self, client: &Bucket, kind: Kind) {
        self.0.until(|records| records.recent(client, kind).any(has_lasted).then_some(())).await;
    }
}
