//! The checks of a reader's position against the manifest. They run beside the reading, one at a
//! time, and end in a [`Finding`].

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_bucket::format::{Manifest, TideId};
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Priority, Result};
use tidemark_crdt::TideNo;
use tidemark_places::Places;
use tokio::time::Instant;

use super::cursor::Miss;
use super::{Progress, home_checks, quorum_checks};

/// A check does not start sooner than this after the start of the previous one.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The same for a slot of a quorum that has just been explained. While it is in doubt, no check verifies
/// its 404, and each only shows that the reader is pulling.
const MIN_RECHECK_INTERVAL: Duration = Duration::from_millis(650);

/// The result of a check.
pub(super) enum Finding {
    /// The 404 is verified: this slot had never been filled at this time, and has no copy.
    NotYet(TideId, Instant),
    /// As `NotYet`, but `slot` has been filled since, so it may have been lost and put back. The
    /// slot `free_later` was still free after that.
    Filled { slot: TideId, free_at: Instant, free_later: Option<TideId> },
    /// As `NotYet`, but this slot has a copy.
    OnlyCopy(TideId, Instant),
    /// No tide counted in this slot at this time. The slot may be ahead of the reader.
    Absent(TideId, Instant),
    /// At this time the reader had every tide that it could prove, and its term had not ended. It may
    /// also be known that no tide counted in some slot, as with `Absent`.
    Pulled(Instant, Option<TideId>),
    /// The next slot has been filled, and the snapshot already covers this many tides from it on.
    /// That leaves the 404 unverified, since the slot may have been filled at any time.
    Overtaken(u64),
    /// The bucket has lost the tide in this slot.
    Lost(ObjectKey),
    /// The reader should resync from this snapshot.
    Resync(Arc<Manifest>),
    /// This manifest has just been read.
    Read(Arc<Manifest>),
    /// The check failed, or showed nothing that the reader must act on.
    Inconclusive,
}

pub(super) struct Checks {
    places: Places,
    running: Option<BoxFuture<'static, Finding>>,
    /// If that check examines a free slot of the home, the slot and when it was found free.
    examined: Option<(TideId, Instant)>,
    may_start_at: Instant,
    /// In a quorum, the last miss for which a check has begun, unless that was inconclusive.
    explained: Option<Miss>,
}

impl Checks {
    pub fn new(places: Places) -> Self {
        Self {
            places,
            running: None,
            examined: None,
            may_start_at: Instant::now(),
            explained: None,
        }
    }

    /// When the next check may start, unless one is running.
    pub fn may_start_at(&self) -> Option<Instant> {
        self.running.is_none().then_some(self.may_start_at)
    }

    /// Waits for the running check. Safe to cancel.
    pub async fn next(&mut self) -> Finding {
        let Some(running) = &mut self.running else { return pending().await };
        let finding = running.await;
        self.explained.take_if(|_| !matches!(finding, Finding::Pulled(..)));
        self.cancel();
        finding
    }

    pub fn cancel(&mut self) {
        (self.running, self.examined) = (None, None);
    }

    /// Finds out why a reader that is `at` some tide has had a `miss`.
    pub fn explain_miss(&mut self, at: Progress, miss: Miss) {
        let slot = TideId { term: at.term, tide: at.header.tide + 1 };
        if let Some(quorum) = self.places.quorum().cloned() {
            let is_repeated = self.explained.is_some_and(|last| {
                (last.slot, last.is_absent) == (miss.slot, miss.is_absent)
                    && miss.sent_at < last.sent_at + MIN_RECHECK_INTERVAL
            });
            if !is_repeated && self.start(quorum_checks::explain_miss(quorum, slot, miss)) {
                self.explained = Some(miss);
            }
        } else if self.start(home_checks::explain_free(self.home(), at, miss.sent_at)) {
            self.examined = Some((slot, miss.sent_at));
        }
    }

    /// On a throttled store, the examination of a free slot is slow. Once the slot has been filled,
    /// a shorter check is enough. The tides from that slot on are of `term`, about every `gap_ms`.
    pub fn on_filled(&mut self, term: Nonce, gap_ms: u16) {
        if let Some((slot, free_at)) =
            self.examined.take_if(|_| self.places.home().limits(Priority::Check))
        {
            (self.running, self.may_start_at) = (None, Instant::now());
            self.start(home_checks::explain_filled(self.home(), slot, free_at, term, gap_ms));
        }
    }

    /// Restores the damaged `slot`, or else asks for a resync if the snapshot covers it.
    pub fn explain_corrupt(&mut self, slot: TideId) {
        self.start(home_checks::explain_corrupt(self.home(), slot));
    }

    /// Finds out whether `slot`, which is ahead of the reader, is still free.
    pub fn probe_ahead(&mut self, slot: TideId) {
        match self.places.quorum().cloned() {
            Some(quorum) => self.start(quorum_checks::probe_ahead(quorum, slot)),
            None => self.start(home_checks::probe_ahead(self.home(), slot)),
        };
    }

    /// Asks for a resync if the snapshot has passed the tide `beyond`.
    pub fn resync_if_beyond(&mut self, beyond: TideNo) {
        let bucket = self.home();
        self.start(async move {
            let manifest = bucket.manifest().await?.value;
            let is_beyond = manifest.header.tide > beyond;
            Ok(if is_beyond { Finding::Resync(manifest) } else { Finding::Inconclusive })
        });
    }

    pub fn read_manifest(&mut self) {
        let places = self.places.clone();
        self.start(async move {
            Ok(Finding::Read(match places.quorum() {
                Some(quorum) => quorum.nearby_manifest().await?,
                None => places.home().persistent().manifest().await?.value,
            }))
        });
    }

    fn home(&self) -> Bucket {
        self.places.home().clone()
    }

    /// Starts `check`, unless another is running or began too recently. Returns whether it did.
    fn start(&mut self, check: impl Future<Output = Result<Finding>> + Send + 'static) -> bool {
        let may_start = self.may_start_at().is_some_and(|at| Instant::now() >= at);
        if may_start {
            self.may_start_at = Instant::now() + MIN_CHECK_INTERVAL;
            self.running = Some(check.map(|it| it.unwrap_or(Finding::Inconclusive)).boxed());
        }
        may_start
    }
}
