//! What a gatherer does with a replica's log, wherever that is stored.
//!
//! Each segment is carried by the next (see `overlap`). In a quorum, both are in two places.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::Segment;
use tidemark_bucket::timing::LATE_MARGIN;
use tidemark_bucket::{Bucket, Nonce, Result};
use tidemark_crdt::{LogId, Position, Seq};
use tidemark_places::Places;

use super::quorum_segments::QuorumSegments;
use super::seal_log::seal_log_at;
use super::{Carried, Log, LogEnd, NoSegment, PrefetchBudget, Search, Tail};
use super::{examine_log_end, read_carried};

/// Short enough for replicas to converge in time, and long enough to add few requests.
const CARRIER_CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// The next segment of a log is overdue no sooner than this.
const MIN_QUORUM_CHECK_DELAY: Duration = Duration::from_millis(400);
/// A write to an idle log shows within 3 s, even if it cannot reach the gatherer's place.
const QUORUM_CHECK_INTERVAL: Duration = Duration::from_millis(1500);

/// One reader's access to one replica's log. Clones share what it has learned.
#[derive(Clone)]
pub struct SegmentReader {
    bucket: Bucket,
    owner: Nonce,
    quorum: Option<Arc<QuorumSegments>>,
}

impl SegmentReader {
    /// For the log that was given to `owner`.
    pub fn new(places: &Places, owner: Nonce) -> Self {
        let quorum = places.quorum().map(|it| Arc::new(QuorumSegments::new(it.clone(), owner)));
        Self { bucket: places.home().clone(), owner, quorum }
    }

    /// The place nearest to this process. Its distance and its throttling set the pace.
    pub fn home(&self) -> &Bucket {
        &self.bucket
    }

    /// As [`Tail::new`], from the slot `head`.
    pub fn tail(
        &self,
        head: Position,
        max_window: u64,
        budget: Arc<PrefetchBudget>,
    ) -> Tail<Segment> {
        let log = Log::Replica(head.log);
        match self.quorum.clone() {
            Some(source) => Tail::of_source(source, log, head.seq, max_window, budget),
            None => Tail::new(self.bucket.clone(), log, head.seq, max_window, budget),
        }
    }

    /// Whether the log is in one place. Only then do two of the tail's 404s show the end
    /// of the log, and does a strong read need a listing (rule X2 in `docs/protocol.md`).
    pub fn has_one_place(&self) -> bool {
        self.quorum.is_none()
    }

    /// How often to look for a second copy of a quiet log's next segment.
    pub fn quiet_check_interval(&self) -> Duration {
        if self.has_one_place() { CARRIER_CHECK_INTERVAL } else { QUORUM_CHECK_INTERVAL }
    }

    /// How long after a segment that has announced this `gap` the first such look is due. In a shortage most
    /// segments are late, and an early look would only add to that.
    pub fn first_quiet_check(&self, gap: Duration) -> Duration {
        let interval = self.quiet_check_interval();
        match self.quorum.as_ref().is_some_and(|quorum| quorum.has_room()) {
            true => (gap + LATE_MARGIN).clamp(MIN_QUORUM_CHECK_DELAY, interval),
            false => interval,
        }
    }

    /// Examines `slot`, in which the tail has found no segment for this `reason`.
    pub async fn examine(
        &self,
        slot: Position,
        reason: NoSegment,
        search: Search,
    ) -> Result<LogEnd> {
        match &self.quorum {
            Some(quorum) => quorum.examine(slot, search).await,
            None => examine_log_end(&self.bucket, slot, self.owner, reason, search).await,
        }
    }

    /// Looks further for the segment of `slot`, while the log is quiet. This decides no end.
    pub async fn check_quiet(&self, slot: Position) -> Result<LogEnd> {
        match &self.quorum {
            Some(quorum) => quorum.check_quiet(slot).await,
            None => self.examine(slot, NoSegment::Free, Search::NextSlot).await,
        }
    }

    /// In a quorum, a slot soon after `head` from which on no segment was saved before this call.
    pub async fn first_absent_after(&self, head: Position) -> Option<Seq> {
        self.quorum.as_ref()?.first_absent_after(head).await
    }

    /// As [`Self::examine`], and seals the log if it may end there. After [`LogEnd::Open`], read the
    /// slot again, and repeat this.
    pub async fn seal(&self, slot: Position, reason: NoSegment) -> Result<LogEnd> {
        match &self.quorum {
            Some(quorum) => quorum.seal(slot).await,
            None => seal_log_at(&self.bucket, slot, self.owner, reason).await,
        }
    }

    /// Begins whatever [`Self::seal`] would wait for. This may already stop the owner of `log`.
    pub fn prepare_seal(&self, log: LogId) {
        self.quorum.iter().for_each(|quorum| quorum.prepare_seal(log));
    }

    /// Whether the seal that the tail has met in `slot` keeps the owner from saving there. In a quorum, a seal
    /// in one place leaves it the other two.
    pub fn stops_owner(&self, slot: Position) -> bool {
        self.quorum.as_ref().is_none_or(|quorum| quorum.was_found_sealed(slot))
    }

    /// Whether [`Self::seal`] may have stopped the owner at a slot that the tail has read on from.
    pub fn has_begun_to_seal(&self) -> bool {
        self.quorum.as_ref().is_some_and(|quorum| quorum.has_begun_to_seal())
    }

    /// The segment of the damaged `slot`, if the next slot carries it.
    pub async fn read_carried(&self, slot: Position) -> Result<Option<Carried>> {
        match &self.quorum {
            Some(quorum) => quorum.read_carried(slot).await,
            None => read_carried(&self.bucket, slot).await,
        }
    }
}
