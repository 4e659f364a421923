//! What a reader does in the background because its one home may lose objects or be rolled back
//! (rules R2 and X4 in `docs/protocol.md`). A reader of a quorum needs none of it.
//!
//! A lost tide leaves a free slot too, while the log grows behind it. So a 404 for an overdue tide
//! counts only once a search has found no later object and no snapshot that shows the slot to have
//! been filled. If it finds a later object, it puts the copy back.

use std::future::pending;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_bucket::format::{Seal, TideId};
use tidemark_bucket::{Bucket, Priority, Task};
use tokio::time::Instant;

use super::Progress;
use crate::holes::restore_if_attested;
use crate::seal::{check_not_fenced, check_seal_unchanged};

/// While no tide comes, the search for a seal from after a rollback starts again this often.
const FENCE_CHECK_INTERVAL: Duration = Duration::from_secs(4);

pub(super) struct LossWatch {
    bucket: Bucket,
    /// The search that is running, and its slot. It gives the time of its 404, if that counts.
    search: Option<(TideId, BoxFuture<'static, Option<Instant>>)>,
    /// The latest search for a seal that the reader's tides have passed, and when it began.
    fence_check: Option<(Instant, Task<()>)>,
    /// The latest free slot that had a copy, and when it was first found so.
    only_copy: Option<(TideId, Instant)>,
}

impl LossWatch {
    pub fn start(bucket: &Bucket) -> Self {
        Self { bucket: bucket.clone(), search: None, fence_check: None, only_copy: None }
    }

    /// Whether an overdue tide is searched for. A throttled reader leaves that to its periodic
    /// check, because waiting must cost less than working.
    pub fn may_search(&self) -> bool {
        !self.bucket.limits(Priority::Background)
    }

    /// Starts a search for the overdue tide of `slot`, which was free at `free_at`.
    pub fn search(&mut self, slot: TideId, free_at: Instant) {
        self.search.get_or_insert_with(|| {
            let bucket = self.bucket.periodic();
            let search = async move {
                // A lost tide may have no copy either, once a snapshot covers it.
                let found =
                    futures::try_join!(restore_if_attested(&bucket, slot), bucket.manifest());
                matches!(found, Ok((None, manifest)) if manifest.value.header.tide < slot.tide)
                    .then_some(free_at)
            };
            (slot, search.boxed())
        });
    }

    /// Ends the search, because its slot has been filled or passed.
    pub fn cancel_search(&mut self) {
        self.search = None;
    }

    /// Waits until a search lets a 404 count, and returns its slot and time. Safe to cancel.
    pub async fn cleared(&mut self) -> (TideId, Instant) {
        if let Some((slot, search)) = &mut self.search {
            let (slot, free_at) = (*slot, search.await);
            self.search = None;
            if let Some(free_at) = free_at {
                return (slot, free_at);
            }
        }
        pending().await
    }

    /// Starts a search for a seal that a rollback has undone or let in, unless one began recently.
    pub fn check_fences(&mut self, at: Progress) {
        self.fence_check.take_if(|(began, _)| began.elapsed() > FENCE_CHECK_INTERVAL);
        let bucket = self.bucket.periodic();
        let Progress { header: last, term, sealed_term, .. } = at;
        let check = async move {
            if let Some(sealed) = sealed_term {
                let slot = TideId { term: sealed, tide: last.tide + 1 };
                check_seal_unchanged(&bucket, slot, Seal { successor: term }).await.ok();
            }
            check_not_fenced(&bucket, &last).await.unwrap_or_else(|it| bucket.halt_if_fatal(&it));
        };
        self.fence_check.get_or_insert_with(|| (Instant::now(), self.bucket.env().spawn(check)));
    }

    /// Notes that `slot` was free at `free_at`, and had a copy.
    pub fn on_only_copy(&mut self, slot: TideId, free_at: Instant) {
        self.only_copy = self.only_copy.filter(|it| it.0 == slot).or(Some((slot, free_at)));
    }

    /// When `slot` was first found free although it had a copy.
    pub fn had_only_copy_at(&self, slot: TideId) -> Option<Instant> {
        self.only_copy.filter(|it| it.0 == slot).map(|it| it.1)
    }
}
