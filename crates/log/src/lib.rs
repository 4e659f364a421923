//! The sealed log: a single-writer log in an object store, with fencing by seals. It carries both a
//! replica's segments and a gatherer's tides.
//!
//! A log has one owner, which fills slots 1, 2, 3… with create-if-absent, several at a time
//! ([`put_slot`]). A slot counts only when all before it do (rules L1 to L3 in `docs/protocol.md`).
//! Anyone who has read up to a slot may end the log with a seal in the next slot. `seal` has the
//! rules for that. A replica's log takes two seals, because its segments `overlap`.
//!
//! A 404 for a slot can mean three things. The slot may not be filled yet. It may have been swept,
//! which only a manifest read after the 404 can tell. Or the bucket may have lost the object, which
//! `holes` (for tides) and `log_end` (for segments) rule out before anyone seals the slot.
//!
//! A [`Tail`] reads one log in order. A [`TideReader`] reads the tides, from term to term, and
//! a [`TideWriter`] stores those of one term.

mod burst;
mod chain;
mod copies;
mod delay;
mod evidence;
mod holes;
mod log_end;
mod log_places;
mod lost_tides;
mod old_seals;
mod overlap;
mod passed_tides;
mod prefetch;
mod quorum_segments;
mod rebuild;
mod rollback;
mod saved_mark;
mod schedule;
mod seal;
mod seal_log;
mod segment_reader;
mod segment_writer;
mod send_clock;
mod source;
mod stranded;
mod tail;
mod tide_reader;
mod tide_source;
mod tide_writer;
mod trouble;
mod withdraw;

use bytes::Bytes;
use tidemark_bucket::format::Seal;
use tidemark_bucket::{Backoff, Bucket, ObjectKey};

pub use self::chain::{slots_from, tides_after, tides_after_within};
pub use self::copies::{claim_copy, claim_slot, read_tide_copy, store_from_copies};
pub use self::evidence::{Witness, last_stored};
pub use self::holes::{examine_busy_slot, examine_free_slot, restore_next_tide};
pub use self::log_end::{LogEnd, NoSegment, Search, examine_log_end};
pub use self::log_places::LogPlaces;
pub use self::lost_tides::{confirm_loss, last_acknowledged_after};
pub use self::old_seals::restore_old_seals;
pub use self::overlap::{
    Carried, carried_by, or_carried, read_carried, read_segment, read_segment_in,
};
pub use self::passed_tides::{passed_tides, read_passed_tide};
pub use self::prefetch::PrefetchBudget;
pub use self::rebuild::KnownCuts;
pub use self::rollback::check_reachable;
pub use self::saved_mark::{mark_saved, read_saved_mark, store_saved_mark};
pub use self::seal::{is_exactly_seal, seal_term, seal_watched_term};
pub use self::seal_log::seal_log_at;
pub use self::segment_reader::SegmentReader;
pub use self::segment_writer::SegmentWriter;
pub use self::send_clock::SendClock;
pub use self::stranded::{Stranded, WasSaved, may_be_saved};
pub use self::tail::{Found, Log, Tail, read_slot};
pub use self::tide_reader::{CatchUp, Progress, Rechecks, Step, TideReader};
pub use self::tide_writer::TideWriter;
pub use self::trouble::{Trouble, TroubleReport};
pub use self::withdraw::{WITHDRAWN_JOIN, withdraw_joins};
pub use tidemark_places::{FreeSlot, read_copy, restore_slot};

const PUT_BACKOFF: Backoff = Backoff::from_millis(200);

/// What a slot holds after [`put_slot`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PutOutcome {
    /// The caller's bytes.
    Ours,
    /// Someone else's seal, which may be false.
    Sealed(Seal),
    /// Neither of these. A sealer has lost the slot to the owner's entry. An owner has found
    /// damaged bytes.
    Other,
}

/// Tries to put `bytes` in the slot `key`, and retries until it knows what the slot holds.
///
/// The caller must always try a slot with the same bytes, which makes retries idempotent.
pub async fn put_slot(bucket: &Bucket, key: ObjectKey, bytes: Bytes) -> PutOutcome {
    put_slot_reporting(bucket, key, bytes, || ()).await
}

/// As [`put_slot`], and calls `on_failure` before each retry.
async fn put_slot_reporting(
    bucket: &Bucket,
    key: ObjectKey,
    bytes: Bytes,
    on_failure: impl Fn(),
) -> PutOutcome {
    let mut has_reread = false;
    loop {
        match bucket.create_or_get(key, &bytes).await {
            Ok(stored) if stored == bytes => return PutOutcome::Ours,
            Ok(stored) => match Seal::decode(key, &stored) {
                Ok(seal) => return PutOutcome::Sealed(seal),
                // These may be the caller's own bytes, damaged in transit, so they are read once
                // more.
                Err(_) if !has_reread && !is_exactly_seal(bytes.len() as u64) => has_reread = true,
                Err(_) => return PutOutcome::Other,
            },
            Err(error) => {
                tracing::debug!(%key, %error, "retrying the PUT of a slot");
                on_failure();
                PUT_BACKOFF.wait(bucket.env()).await;
            }
        }
    }
}
