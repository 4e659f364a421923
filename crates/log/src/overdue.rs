//! Decides whether a 404 for a tide that is overdue shows that a reader is current (rule R2 in
//! `docs/protocol.md`).
//!
//! A lost tide leaves a free slot too, while the log grows behind it. So a 404 counts by itself only
//! for a short time after the reader was last at the end of the log. After that, a search must first
//! find no later object and no snapshot that shows the slot to have been filled. If it finds a later
//! object, it puts the copy back.

use std::future::pending;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_bucket::Bucket;
use tidemark_bucket::format::{SendTiming, TideId};
use tidemark_bucket::timing::VERIFY_404_AFTER;
use tokio::time::Instant;

use super::holes::restore_if_attested;

/// A steady log's tide is overdue after this and two gaps.
const OVERDUE_AFTER: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct OverdueCheck {
    /// The search that is running, and its slot. It gives the time of its 404, if that counts.
    search: Option<(TideId, BoxFuture<'static, Option<Instant>>)>,
    /// The time of the last 404 that a search has let count.
    cleared_at: Option<Instant>,
    /// The time of the last 404 that needed a search.
    pub doubted_at: Option<Instant>,
}

impl OverdueCheck {
    /// Whether a 404 for `slot`, whose request was sent at `sent_at`, counts without a search.
    /// Otherwise one is started. The reader was at the end of the log at `verified_at`, and its
    /// last tide had `timing`.
    pub fn counts(
        &mut self,
        bucket: &Bucket,
        slot: TideId,
        sent_at: Instant,
        verified_at: Option<Instant>,
        timing: SendTiming,
    ) -> bool {
        if self.is_on_time(sent_at, verified_at, timing) {
            return true;
        }
        self.doubted_at = self.doubted_at.max(Some(sent_at));
        self.search.get_or_insert_with(|| {
            let bucket = bucket.in_background();
            let search = async move {
                // A lost tide has no copy either, once a snapshot covers it.
                let found =
                    futures::try_join!(restore_if_attested(&bucket, slot), bucket.manifest());
                matches!(found, Ok((None, manifest)) if manifest.value.header.tide < slot.tide)
                    .then_some(sent_at)
            };
            (slot, search.boxed())
        });
        false
    }

    /// As [`Self::counts`], but starts no search.
    pub fn is_on_time(
        &self,
        sent_at: Instant,
        verified_at: Option<Instant>,
        timing: SendTiming,
    ) -> bool {
        let gap = Duration::from_millis(timing.gap_ms.into());
        let limit = if timing.steady { OVERDUE_AFTER + 2 * gap } else { VERIFY_404_AFTER };
        verified_at.max(self.cleared_at).is_some_and(|at| sent_at - at <= limit)
    }

    /// Ends the search, because its slot has been filled or passed.
    pub fn cancel(&mut self) {
        self.search = None;
    }

    /// Waits until a search lets a 404 count, and returns its slot and time. Safe to cancel.
    pub async fn cleared(&mut self) -> (TideId, Instant) {
        if let Some((slot, search)) = &mut self.search {
            let (slot, free_at) = (*slot, search.await);
            self.search = None;
            if let Some(free_at) = free_at {
                self.cleared_at = Some(free_at);
                return (slot, free_at);
            }
        }
        pending().await
    }
}
