//! What a [`TideReader`](super::TideReader) tells its process.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::Nonce;
use tidemark_bucket::format::{Cuts, Manifest, SendTiming, Tide, TideHeader};
use tidemark_crdt::LogId;
use tokio::time::Instant;

/// What a reader returns.
pub enum Step {
    /// The next tide.
    Tide(Tide),
    /// The next tides were swept, or are too many to be worth reading. This snapshot is ahead, and
    /// *replaces* all older state, because the tombstones that a join with it would need may be
    /// gone (rule R3).
    Resync(Arc<Manifest>),
    /// There is no new tide, as of [`Progress::current_at`].
    Current,
}

/// The position and freshness of a reader.
#[derive(Clone, Debug)]
pub struct Progress {
    /// The header of the last tide.
    pub header: Arc<TideHeader>,
    /// The term in which the next tide is expected.
    pub term: Nonce,
    /// The send timing of the last tide. It is not steady once that tide's term is sealed.
    pub send_timing: SendTiming,
    /// When the reader got the last tide, until its term is sealed.
    pub received_at: Option<Instant>,
    /// The latest time at which the last tide is known to have been the newest.
    pub current_at: Option<Instant>,
    /// Present if the reader has pulled without a break since before the last tide was cut, so that
    /// it would have read a later tide that a rollback has undone. This is its latest pull.
    pub watched_until: Option<Instant>,
    /// The send times of the first and the latest in an unbroken series of probes that found the
    /// next slot free. A standby's failure detector measures this.
    pub silence: Option<(Instant, Instant)>,
    /// Whether some place of a quorum had shown a seal in that slot, by the latest of those probes.
    pub is_partly_sealed: bool,
    /// The last tide's [offer](tidemark_bucket::format::Announcements::offer), until its term is sealed.
    pub offer: Option<Vec<LogId>>,
    /// The [distance](tidemark_bucket::format::Announcements::distance_ms) of the last tide's gatherer.
    pub distance: Duration,
    /// Its [link's delay](tidemark_bucket::format::Announcements::link_delay_ms).
    pub link_delay: Duration,
    /// The cuts that the last tide holds. The next term takes them over.
    pub cuts: Cuts,
    /// The term whose seal led to `term`, until `term` has a tide.
    pub sealed_term: Option<Nonce>,
    /// About when that seal was found in its copy, if its slot was still free then.
    pub seal_begun_at: Option<Instant>,
}

impl Progress {
    /// Just after the tide with `header` and `send_timing`.
    pub fn after(header: Arc<TideHeader>, send_timing: SendTiming) -> Self {
        Self {
            term: header.term,
            header,
            send_timing,
            received_at: None,
            current_at: None,
            watched_until: None,
            silence: None,
            is_partly_sealed: false,
            offer: None,
            distance: Duration::ZERO,
            link_delay: Duration::ZERO,
            cuts: Cuts::default(),
            sealed_term: None,
            seal_begun_at: None,
        }
    }
}
