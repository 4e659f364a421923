//! Where a [`Tail`](super::Tail) sends its probes.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_bucket::format::{Entry, Slot};
use tidemark_bucket::{Bucket, ObjectKey, Result};

use super::read_slot;
use super::schedule::Timed;

/// Answers the probes of one log. A [`Bucket`] does so alone, and other sources ask several places.
pub(crate) trait SlotSource<T>: Send + Sync {
    /// The place that a probe waits for longest. Its distance and its throttling set the pace.
    fn pacing_place(&self) -> Bucket;

    /// The place from which a backlog is prefetched.
    fn backlog_place(&self) -> Bucket {
        self.pacing_place()
    }

    /// Whether a seal in that one place ends the log.
    fn ends_at_any_seal(&self) -> bool {
        true
    }

    /// What the slot `key` holds. `None` means that the reader should ask again later.
    fn fetch(self: Arc<Self>, key: ObjectKey) -> BoxFuture<'static, Result<Option<Slot<T>>>>;

    /// As [`Self::fetch`], for the first probe of a slot that a steady log is about to fill, or has.
    fn fetch_on_time(
        self: Arc<Self>,
        key: ObjectKey,
        _: Timed,
    ) -> BoxFuture<'static, Result<Option<Slot<T>>>> {
        self.fetch(key)
    }

    /// As [`Self::fetch_on_time`], for a probe that is `late_by` so much that the next slots are due too.
    fn fetch_overdue(
        self: Arc<Self>,
        key: ObjectKey,
        _late_by: Duration,
    ) -> BoxFuture<'static, Result<Option<Slot<T>>>> {
        self.fetch(key)
    }

    /// Whether [`Self::fetch_on_time`] sends the extra requests itself, so that no probe is repeated whole.
    fn bursts(&self) -> bool {
        false
    }

    /// The size of `entry` and the number of its readers, if those earn extra requests.
    fn load(&self, _entry: &T) -> Option<(usize, usize)> {
        None
    }

    /// The size of what the slot `key` holds.
    fn size_of(self: Arc<Self>, key: ObjectKey) -> BoxFuture<'static, Result<Option<u64>>> {
        let place = self.pacing_place();
        async move { place.head(key).await }.boxed()
    }

    /// As [`Self::size_of`], for a probe that only has to show when the slot is filled.
    fn calibrate(self: Arc<Self>, key: ObjectKey) -> BoxFuture<'static, Result<Option<u64>>> {
        self.size_of(key)
    }
}

impl<T: Entry> SlotSource<T> for Bucket {
    fn pacing_place(&self) -> Bucket {
        self.clone()
    }

    fn fetch(self: Arc<Self>, key: ObjectKey) -> BoxFuture<'static, Result<Option<Slot<T>>>> {
        async move { read_slot(&self, key).await }.boxed()
    }
}
