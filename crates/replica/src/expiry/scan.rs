//! Finding the rows of one snapshot file that may be due.
//!
//! A file is read on its own, without the other layers. Whichever write holds a row's deadline lies
//! in some file, so no due row is missed. One that was extended is read again once, and left alone.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::table::{Block, Source, Value, possible_deadlines_ms};
use tidemark_crdt::RowKey;
use tokio::time::{Instant, sleep_until};

use crate::Error;
use crate::layers::Handle;
use crate::state::Shared;

/// Stored bytes a second. The reaper shares its machine and the bucket with the gatherer.
const SCAN_RATE: f64 = (8 << 20) as f64;
/// Blocks in one request.
const READ_BLOCKS: usize = 256;
/// Rows that are read again, and deleted, at once.
const PURGE_BATCH: usize = 512;

/// What a scan has found so far.
struct Found {
    due: Vec<RowKey>,
    /// Rows that are stored in parts. The scan does not read those, so they may be due.
    large: Vec<RowKey>,
    /// The earliest deadline of a row that is not deleted.
    next_ms: u64,
}

/// Deletes the rows that have a deadline up to `due_by_ms` in `file`, and still have. Returns the
/// earliest deadline that is left, which is `due_by_ms` if some row could not be deleted.
pub(super) async fn reap_file(
    shared: &Shared,
    file: &Arc<Handle>,
    due_by_ms: u64,
) -> Result<u64, Error> {
    let unavailable = |error: tidemark_bucket::Error| Error::Unavailable(error.to_string());
    let (began, index) = (Instant::now(), file.index().await.map_err(unavailable)?);
    let mut found = Found { due: Vec::new(), large: Vec::new(), next_ms: u64::MAX };
    for first in (0..index.blocks()).step_by(READ_BLOCKS) {
        let blocks = first..index.blocks().min(first + READ_BLOCKS);
        let (file, index, is_last) = (file.clone(), index.clone(), blocks.end == index.blocks());
        let stored = file.table().blocks_range(&index, 0..blocks.end);
        let search = async move {
            let blocks = file.blocks(&index, blocks).await?;
            blocks.iter().for_each(|block| found.search(block, due_by_ms));
            Ok(found)
        };
        found = shared.bucket.env().spawn_bulk(search).await.map_err(unavailable)?;

        while found.due.len() >= PURGE_BATCH || is_last && !found.due.is_empty() {
            let batch = found.due.split_off(found.due.len().saturating_sub(PURGE_BATCH));
            found.next_ms = found.next_ms.min(shared.purge(batch, due_by_ms).await?);
        }
        for row in std::mem::take(&mut found.large) {
            found.next_ms = found.next_ms.min(shared.purge(vec![row], due_by_ms).await?);
        }
        let seconds = (stored.end - stored.start) as f64 / SCAN_RATE;
        sleep_until(began + Duration::from_secs_f64(seconds)).await;
    }
    Ok(found.next_ms)
}

impl Found {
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
