//! A rate-limited scan of one snapshot file for rows that may have expired.
//!
//! A file is read on its own, without the other layers. Whichever write holds a row's deadline is
//! in some file, so no due row is missed. A row whose deadline was extended is read again once, and
//! not deleted.
//!
//! A delete is decided only by a tide, a few hundred milliseconds later. So the scan continues
//! meanwhile, also into the next file, and several batches of deletes are in flight.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::try_join;
use futures::{FutureExt, SinkExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tidemark_bucket::sst::{Block, Source, Value, possible_deadlines_ms};
use tidemark_crdt::RowKey;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use super::purge::purge;
use crate::Error;
use crate::cache::CachedSst;
use crate::shared::Shared;

/// The scan's rate, in stored bytes per second. The reaper shares its machine and the bucket with
/// the gatherer.
const SCAN_RATE: f64 = (8 << 20) as f64;
/// Files that are scanned at once, so that small ones do not wait for each other's round trips.
const SCAN_CONCURRENCY: usize = 8;
/// Blocks in one request.
const READ_BLOCKS: usize = 256;
/// Rows that are read again, and deleted, at once.
const PURGE_BATCH: usize = 512;
/// Batches begin this far apart for each of their rows, so that no tide is much larger than usual.
const PURGE_INTERVAL_PER_ROW: Duration = Duration::from_micros(70);
/// Batches in flight.
const PURGE_CONCURRENCY: usize = 24;

/// The limits that the files of one visit share.
pub(super) struct Pace {
    /// A permit for each file that is being scanned.
    scans: Semaphore,
    /// A permit for each batch in flight.
    batches: Semaphore,
    /// When the next read of blocks may begin.
    next_read: Mutex<Instant>,
    /// When the next batch may begin.
    next_batch: Mutex<Instant>,
}

impl Pace {
    pub fn new() -> Self {
        Self {
            scans: Semaphore::new(SCAN_CONCURRENCY),
            batches: Semaphore::new(PURGE_CONCURRENCY),
            next_read: Instant::now().into(),
            next_batch: Instant::now().into(),
        }
    }

    /// Waits until the rate allows another read, also one of a later visit.
    pub async fn finish(self) {
        sleep_until(self.next_read.into_inner()).await;
    }
}

/// Waits until `next`, and has the following caller wait for `interval` more.
async fn wait_turn(next: &Mutex<Instant>, interval: Duration) {
    let start = {
        let mut next = next.lock();
        let start = Instant::now().max(*next);
        *next = start + interval;
        start
    };
    sleep_until(start).await;
}

/// What a scan has found so far.
struct Candidates {
    due: Vec<RowKey>,
    /// Rows that are stored in parts. The scan does not read those, so they may be due.
    large: Vec<RowKey>,
    /// The earliest deadline of a row that is not deleted.
    next_ms: u64,
}

/// Deletes the rows whose deadline is up to `due_by_ms`, both in `file` and in their current state.
/// Returns the earliest deadline that is left, which is `due_by_ms` if some row could not be
/// deleted.
pub(super) async fn reap_file(
    shared: &Shared,
    file: &Arc<CachedSst>,
    due_by_ms: u64,
    pace: &Pace,
) -> Result<u64, Error> {
    let (sender, batches) = mpsc::channel(0);
    let scan = async {
        let _permit = pace.scans.acquire().await;
        find_due(shared, file, due_by_ms, sender, pace).await
    };
    let purge = purge_all(shared, batches, due_by_ms, pace);
    try_join(scan, purge).await.map(|(not_due_ms, not_purged_ms)| not_due_ms.min(not_purged_ms))
}

/// Deletes the due rows among `batches`, and returns the earliest deadline that is left.
async fn purge_all(
    shared: &Shared,
    batches: mpsc::Receiver<Vec<RowKey>>,
    due_by_ms: u64,
    pace: &Pace,
) -> Result<u64, Error> {
    // A file that waits for a permit takes no further batch, so its scan waits too.
    let admitted = batches.then(|rows| pace.batches.acquire().map(|permit| (rows, permit))).boxed();
    let purges = admitted.map(|(rows, permit)| async move {
        wait_turn(&pace.next_batch, PURGE_INTERVAL_PER_ROW * rows.len() as u32).await;
        let left_ms = purge(shared, rows, due_by_ms).await;
        drop(permit);
        left_ms
    });
    let (mut purges, mut earliest_ms) =
        (purges.buffer_unordered(PURGE_CONCURRENCY).boxed(), u64::MAX);
    while let Some(left_ms) = purges.try_next().await? {
        earliest_ms = earliest_ms.min(left_ms);
    }
    Ok(earliest_ms)
}

/// Sends the rows of `file` that may be due to `batches`. Returns the earliest later deadline.
async fn find_due(
    shared: &Shared,
    file: &Arc<CachedSst>,
    due_by_ms: u64,
    mut batches: mpsc::Sender<Vec<RowKey>>,
    pace: &Pace,
) -> Result<u64, Error> {
    let unavailable = |error: tidemark_bucket::Error| Error::Unavailable(error.to_string());
    let index = file.index().await.map_err(unavailable)?;
    let mut found = Candidates { due: Vec::new(), large: Vec::new(), next_ms: u64::MAX };
    for first in (0..index.blocks()).step_by(READ_BLOCKS) {
        let blocks = first..index.blocks().min(first + READ_BLOCKS);
        let (file, index, is_last) = (file.clone(), index.clone(), blocks.end == index.blocks());
        let stored = file.sst().blocks_range(&index, blocks.clone());
        let seconds = (stored.end - stored.start) as f64 / SCAN_RATE;
        wait_turn(&pace.next_read, Duration::from_secs_f64(seconds)).await;
        let search = async move {
            let blocks = file.blocks(&index, blocks).await?;
            blocks.iter().for_each(|block| found.search(block, due_by_ms));
            Ok(found)
        };
        found = shared.bucket.env().spawn_background(search).await.map_err(unavailable)?;

        for batch in found.take_batches(is_last) {
            batches.send(batch).await.expect("the receiver lives as long as the scan");
        }
    }
    Ok(found.next_ms)
}

impl Candidates {
    /// Takes one batch for each large row, and the full batches of due rows. At the end of the file
    /// it also takes the last, partial batch.
    fn take_batches(&mut self, is_end: bool) -> Vec<Vec<RowKey>> {
        let mut batches = Vec::from_iter(self.large.drain(..).map(|row| vec![row]));
        while self.due.len() >= PURGE_BATCH || is_end && !self.due.is_empty() {
            batches.push(self.due.drain(..self.due.len().min(PURGE_BATCH)).collect());
        }
        batches
    }

    fn search(&mut self, block: &Block, due_by_ms: u64) {
        for (key, value) in block.entries() {
            let mut is_due = false;
            for deadline_ms in possible_deadlines_ms(&value) {
                match deadline_ms <= due_by_ms {
                    true => is_due = true,
                    false => self.next_ms = self.next_ms.min(deadline_ms),
                }
            }
            if is_due {
                self.due.extend(RowKey::from_bytes(key));
            } else if Value::is_split(&value) {
                self.large.extend(RowKey::from_bytes(key));
            }
        }
    }
}
