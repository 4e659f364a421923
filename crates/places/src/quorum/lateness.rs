//! When the last place to answer a request is *late* (rule Q2 in `docs/protocol.md`).
//!
//! The place that has an object needs longer than those that lack it, and it may be the only one that
//! has not forgotten. So the time for a body is never held against a place.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use tidemark_bucket::timing::LATE_MARGIN;
use tidemark_bucket::{AttemptWatch, DownloadWatch};
use tokio::time::{Instant, sleep};

use super::{Kind, Place};

/// A place that is known to be silent gets this long in all, besides its round trip.
const SILENT_MARGIN: Duration = Duration::from_millis(150);
/// The most that the others' time adds. More is probably a pause of this process.
const MAX_COUNTED_TIME: Duration = Duration::from_secs(2);
/// A place that has begun to answer is late only once it sends less than so many bytes in this time.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(2500);
pub(super) const MIN_PROGRESS_BYTES: u64 = 32 << 10;
/// An upload gets a round trip for each doubling of TCP's first window, and a second for a megabyte.
const FIRST_WINDOW_BYTES: u64 = 14 << 10;

/// The progress of one request to one place. That may be several requests to its bucket.
pub(super) struct Transfer {
    pub sent: Instant,
    pub upload_size: AtomicU64,
    pub has_begun_to_answer: AtomicBool,
    pub downloads: DownloadWatch,
    pub attempts: AttemptWatch,
}

impl Transfer {
    pub fn new() -> Self {
        let (upload_size, has_begun_to_answer, downloads, attempts) = Default::default();
        Self { sent: Instant::now(), upload_size, has_begun_to_answer, downloads, attempts }
    }
}

/// Returns when `last` is late with its `transfer`. The other places have just answered, which `took`
/// them this long. It gets that time again, its own round trip and [`LATE_MARGIN`].
pub(super) fn until_late(
    last: &Place,
    kind: Kind,
    took: Duration,
    transfer: Arc<Transfer>,
) -> impl Future<Output = ()> + use<> {
    let (distance, size) = (last.distance(), transfer.upload_size.load(Relaxed));
    let upload = Duration::from_micros(size) + distance * (size / FIRST_WINDOW_BYTES + 1).ilog2();
    let (margin, counted) = (LATE_MARGIN / 2, took.min(MAX_COUNTED_TIME));
    // A pause of this process can use up only one of the two.
    let waits = match kind.is_final() {
        true if last.is_silent(kind) => [(distance + SILENT_MARGIN).saturating_sub(took) / 2; 2],
        // This leaves time for a new connection, a conflict or a large vote.
        true if !last.is_silent(Kind::Read) => [margin + 2 * counted, margin + 3 * distance],
        _ => [margin + counted + upload, margin + distance],
    };
    async move {
        for wait in waits {
            sleep(wait).await;
        }
        let received = || transfer.downloads.take_received();
        let mut is_answering = received() > 0 || transfer.has_begun_to_answer.load(Relaxed);
        while is_answering {
            sleep(PROGRESS_INTERVAL).await;
            is_answering = received() >= MIN_PROGRESS_BYTES;
        }
    }
}
