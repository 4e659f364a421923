//! A rate-limited scan of one snapshot file for rows that may have expired.
//!
//! A file is read on its own, without the other layers. Whichever write holds a row's deadline is
//! in some file, so no due row is missed. A row whose deadline was extended is read again once, and
//! not deleted.
//!
//! A delete is decided only by a tide, a few hundred milliseconds later. So the scan continues
//! meanwhile, and several batches of deletes are in flight.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::try_join;
use futures::{SinkExt, StreamExt, TryStreamExt};
use tidemark_bucket::sst::{Block, Source, Value, possible_deadlines_ms};
use tidemark_crdt::RowKey;
use tokio::time::{Instant, sleep_until};

use super::purge::purge;
use crate::Error;
use crate::cache::CachedSst;
use crate::shared::Shared;

/// The scan's rate, in stored bytes per second. The reaper shares its machine and the bucket with
/// the gatherer.
const SCAN_RATE: f64 = (8 << 20) as f64;
/// Blocks in one request.
const READ_BLOCKS: usize = 256;
/// Rows that are read again, and deleted, at once.
const PURGE_BATCH: usize = 512;
/// Batches begin this far apart for each of their rows, so that no tide is much larger than usual.
const PURGE_INTERVAL_PER_ROW: Duration = Duration::from_micros(70);
/// Batches in flight.
const PURGE_CONCURRENCY: usize = 24;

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
) -> Result<u64, Error> {
    let (sender, batches) = mpsc::channel(0);
    let (scan, purge) =
        (find_due(shared, file, due_by_ms, sender), purge_all(shared, batches, due_by_ms));
    try_join(scan, purge).await.map(|(not_due_ms, not_purged_ms)| not_due_ms.min(not_purged_ms))
}

/// Deletes the due rows among `batches`, and returns the earliest deadline that is left.
async fn purge_all(
    shared: &Shared,
    batches: mpsc::Receiver<Vec<RowKey>>,
    due_by_ms: u64,
) -> Result<u64, Error> {
    let mut next_start = Instant::now();
    let purges = batches.map(|rows| {
        let start = next_start.max(Instant::now());
        next_start = start + PURGE_INTERVAL_PER_ROW * rows.len() as u32;
        async move {
            sleep_until(start).await;
            purge(shared, rows, due_by_ms).await
        }
    });
    let (mut purges, mut earliest_ms) = (purges.buffer_unordered(PURGE_CONCURRENCY), u64::MAX);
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
) -> Result<u64, Error> {
    let unavailable = |error: tidemark_bucket::Error| Error::Unavailable(error.to_string());
    let (began, index) = (Instant::now(), file.index().await.map_err(unavailable)?);
    let mut found = Candidates { due: Vec::new(), large: Vec::new(), next_ms: u64::MAX };
    for first in (0..index.blocks()).step_by(READ_BLOCKS) {
        let blocks = first..index.blocks().min(first + READ_BLOCKS);
        let (file, index, is_last) = (file.clone(), index.clone(), blocks.end == index.blocks());
        let stored = file.sst().blocks_range(&index, 0..blocks.end);
        let search = async move {
            let blocks = file.blocks(&index, blocks).await?;
            blocks.iter().for_each(|block| found.search(block, due_by_ms));
            Ok(found)
        };
        found = shared.bucket.env().spawn_background(search).await.map_err(unavailable)?;

        for batch in found.take_batches(is_last) {
            batches.send(batch).await.expect("the receiver lives as long as the scan");
        }
        let seconds = (stored.end - stored.start) as f64 / SCAN_RATE;
        sleep_until(began + Duration::from_secs_f64(seconds)).await;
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
