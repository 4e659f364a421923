//! Fencing a gatherer whose tides lie in one bucket. The steps are numbered as in
//! `docs/protocol/takeover.md`:
//!
//! 2. Check that the free slot is the end of the log, and not a tide that the bucket has lost.
//! 3. Put a seal in the slot's copy and then in the slot, with create-if-absent. The seal names a
//!    new, random term.
//! 4. Check that the seal is true: a manifest that is read afterwards must not cover its slot.
//!    Swap that manifest for itself, so that no swap from before a rollback can still succeed.
//!    A standby that would have noticed the rollback does not wait long for that.
//!
//! ```text
//! slot        6      7      8      9
//! term A    tide   tide   SEAL   tide     A's tide 9 was in flight, and never counts
//!                           |
//! term B                  tide   tide     B continues from the header of tide 7
//! ```
//!
//! # Why this is safe
//!
//! The old gatherer may be alive, and several standbys may take over at once. Yet:
//!
//! - **There is one history.** They all compete for one key in step 3, and the store picks one
//!   winner. If a tide wins, the old term continues. If a seal wins, every reader follows that
//!   seal to the term that it names. Terms are random, so no two standbys write the same seal.
//! - **No write is lost or counted twice.** The header of tide 7 says exactly which segments are in
//!   the tides up to 7. The new term reads every log from there. That includes the segments in the
//!   old term's discarded tides, which are still in the bucket because no snapshot covers them.
//! - **A paused standby cannot rewrite the past.** If it pauses before step 3, the slot may be
//!   filled, folded and swept meanwhile. Its seal then succeeds on the deleted key. But a slot is
//!   swept only after a manifest covers it, so step 4 fails, and its term never stores a tide.

use std::time::Duration;

use tidemark_bucket::format::{Manifest, Role, Seal, Slot, Tide, TideId, invariants};
use tidemark_bucket::timing::{
    HEARTBEAT_TIDE_INTERVAL, MAX_PROBE_INTERVAL, MIN_REPLICA_SILENCE, MIN_TIDE_GAP, SLOW_READ,
};
use tidemark_bucket::{Nonce, ObjectKey, Priority, Task};
use tidemark_log::{
    FreeSlot, Progress, examine_busy_slot, examine_free_slot, seal_watched_term, store_from_copies,
};
use tokio::time::{Instant, sleep, timeout};

use super::wait::REPLICA_POLL_INTERVAL;
use super::{Standby, Takeover};
use crate::detector::stops_at_once;

/// A term that has begun without the manifest's swap tries it again this often.
const MARK_INTERVAL: Duration = Duration::from_secs(5);

impl Standby {
    /// Steps 3 and 4. Returns what [`Self::begin`] does.
    pub(super) async fn begin_in_bucket(
        &self,
        takeover: &mut Takeover,
        term: Nonce,
    ) -> Option<Option<Task<()>>> {
        let begun = self.seal(&takeover.end.after, term).await;
        if begun.is_some() || !takeover.follows_long_silence {
            return begun;
        }
        // A slow gatherer's copies may have come since step 2. They would otherwise beat every
        // seal, and restart the silence each time.
        let end = self.find_end_beyond(takeover.end.after.clone()).await?;
        (takeover.end.after, takeover.readers) = (end, None);
        self.seal(&takeover.end.after, term).await
    }

    /// One attempt at those steps. If `term` begins without the manifest's swap, a task keeps trying.
    async fn seal(&self, at: &Progress, term: Nonce) -> Option<Option<Task<()>>> {
        let (first, mut is_unmarked) = (TideId { term, tide: at.header.tide + 1 }, false);
        let rules_out_rollback = async {
            sleep(SLOW_READ).await;
            is_unmarked = self.has_watched_until(first).await;
            is_unmarked
        };
        let may_begin = seal_watched_term(&self.bucket, at, term, rules_out_rollback).await;
        let bucket = self.bucket.clone();
        let mark = async move {
            while let Err(error) = bucket.mark_takeover(first).await {
                tracing::warn!(%error, "gathering, but cannot store the manifest");
                sleep(MARK_INTERVAL).await;
            }
        };
        may_begin.then(|| is_unmarked.then(|| self.bucket.env().spawn(mark)))
    }

    /// Whether this process has followed the tides without a break, up to the seal that leads to the
    /// slot `first`. No tide in that slot can then have been rolled back (rule X6d).
    async fn has_watched_until(&self, first: TideId) -> bool {
        let mut progress = self.progress.clone();
        let sealed = timeout(SLOW_READ, progress.wait_for(|now| now.term == first.term));
        let is_recent = |at: Instant| at.elapsed() <= MAX_PROBE_INTERVAL;
        let is_open = |it: &Manifest| it.header.tide < first.tide && !it.places.is_quorum();
        matches!(sealed.await, Ok(Ok(now)) if now.watched_until.is_some_and(is_recent))
            && self.bucket.known_manifest().is_some_and(|(manifest, _)| is_open(&manifest))
            && self.bucket.check_not_halted().is_ok()
    }

    /// A standby that died between its seal's two PUTs has left the seal in the copy. The term that
    /// it names can be sealed only once the seal is in its slot.
    pub(super) async fn finish_abandoned_seal(&self, at: &Progress) {
        let is_long = at.silence.is_some_and(|(first, last)| last - first >= MIN_REPLICA_SILENCE);
        let size = self.bucket.head(ObjectKey::TideCopy(at.header.tide + 1, at.term));
        if is_long
            && self.places.quorum().is_none()
            && !self.bucket.limits(Priority::Check)
            && matches!(timeout(REPLICA_POLL_INTERVAL, size).await, Ok(Ok(Some(Seal::SIZE))))
        {
            self.find_end_in_bucket(at.clone()).await;
        }
    }

    /// Step 2: returns where the silent term ends, or `None` if it must not be sealed now.
    ///
    /// A tide that the bucket has lost also leaves a free slot. A seal there would discard tides
    /// that readers have applied (rule X2).
    pub(super) async fn find_end_in_bucket(&self, mut at: Progress) -> Option<Progress> {
        loop {
            // Many standbys may be at this work. Once one has sealed the term, the others stop.
            let mut progress = self.progress.clone();
            // A compactor has little time to prepare, and is one of few.
            let hurries = self.is_compactor()
                && (at.send_timing.steady || at.header.acknowledged + 1 < at.header.tide)
                && !self.bucket.limits(Priority::Check);
            let examine = async {
                match hurries {
                    true => examine_busy_slot(&self.bucket, &at.header, at.term).await,
                    false => examine_free_slot(&self.bucket, &at.header, at.term).await,
                }
            };
            let found = tokio::select! {
                biased;
                found = examine => found.ok()?,
                _ = progress.wait_for(|now| now.term != at.term) => return None,
            };
            match found {
                FreeSlot::End => return Some(at),
                // These slots have copies, so nothing else may be put in them.
                FreeSlot::Unconfirmed(slots) => {
                    let store = store_from_copies(&self.bucket, &slots);
                    let (held, free_for) = futures::join!(store, self.still_free_after(&at));
                    let first = at.header.tide + 1;
                    at = self.pass_tides(at, slots.iter().zip(held.ok()?), free_for)?;
                    // Later copies may show that the bucket has lost the slot between.
                    let passed = (at.header.tide + 1 - first) as usize;
                    if passed == 0 || passed == slots.len() {
                        return Some(at);
                    }
                }
                // The term has continued, or this process is behind. Its tide reader will go on.
                FreeSlot::Filled | FreeSlot::Restored | FreeSlot::Covered(_) => return None,
                // The log must wait for `repair`.
                FreeSlot::Lost => return None,
            }
        }
    }

    /// Step 2 again, after a tide has won the slot that follows `at`.
    async fn find_end_beyond(&self, at: Progress) -> Option<Progress> {
        let slots = [TideId { term: at.term, tide: at.header.tide + 1 }];
        let held = store_from_copies(&self.bucket, &slots).await.ok()?;
        let at = self.pass_tides(at, slots.iter().zip(held), Duration::ZERO)?;
        if at.header.id() == slots[0] { self.find_end_in_bucket(at).await } else { None }
    }

    /// The length of an idle gatherer's silence, if the slot after `at` is still free. Otherwise zero.
    async fn still_free_after(&self, at: &Progress) -> Duration {
        let key = ObjectKey::Tide(at.term, at.header.tide + 1);
        let is_free = self.rank() == Role::Compactor
            && !at.send_timing.steady
            && matches!(self.bucket.head(key).await, Ok(None));
        at.silence.filter(|_| is_free).map_or(Duration::ZERO, |(first, last)| last - first)
    }

    /// Moves `at` over the tides that follow it without a gap in these `slots`, the first of which
    /// has been `free_for` so long. Returns `None` if the term is sealed there, or its gatherer is
    /// alive.
    fn pass_tides<'a>(
        &self,
        mut at: Progress,
        slots: impl Iterator<Item = (&'a TideId, Option<Slot<Tide>>)>,
        free_for: Duration,
    ) -> Option<Progress> {
        let silent_after = at.header.tide;
        for (id, held) in slots {
            let Some(held) = held.filter(|_| id.tide == at.header.tide + 1) else { break };
            let Slot::Filled(Tide { header, announcements, .. }) = held else { return None };
            invariants::check_monotonic(&at.header, &header).ok()?;
            let send_timing = announcements.send_timing;
            // A compactor prepares so early that it can meet the next tide of an idle gatherer
            // between its two PUTs. But if the second is overdue, the gatherer has died there.
            let pause =
                Duration::from_millis(send_timing.at_ms.saturating_sub(at.send_timing.at_ms));
            let was_idle = self.rank() == Role::Compactor
                && !stops_at_once(&at, self.standing().wants_handover(&at))
                && !at.send_timing.steady
                && pause > HEARTBEAT_TIDE_INTERVAL / 2
                && pause + MIN_TIDE_GAP > free_for;
            // A tide that was cut after the free slot was filled also shows that it is alive.
            if was_idle || header.acknowledged > silent_after {
                return None;
            }
            let cuts = announcements.cuts;
            at = Progress { header, send_timing, cuts, sealed_term: None, ..at };
        }
        Some(at)
    }
}
