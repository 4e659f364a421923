//! Skipping tombstones: one background task finds where a long sequence of deleted rows ends.
//!
//! If each scan that met the sequence did this itself, each would fetch all of it, and together
//! they would all time out. So they wait for this task, and then skip the [`EmptyRanges`] that it
//! has recorded.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::sst::Joined;
use tidemark_crdt::{RowKey, TideNo};

use super::walk::{LONG_READAHEAD, Visitor, may_exist, walk};
use crate::RequestOptions;
use crate::shared::Shared;
use crate::state::EmptyRanges;

const TOMBSTONE_SCAN_TIMEOUT: Duration = Duration::from_secs(60);
/// An empty range is not recorded if new tides arrive during this many checks in a row.
const MAX_RECORD_ATTEMPTS: usize = 8;

/// Runs the tombstone scans that walks ask for, one at a time.
pub(crate) async fn run_tombstone_scans(shared: Arc<Shared>) {
    loop {
        let keys = shared.wait(|state| state.tombstone_scan().cloned()).await;
        let options =
            RequestOptions { timeout: TOMBSTONE_SCAN_TIMEOUT, ..RequestOptions::default() };
        // If this fails, the waiting scans continue by themselves and get the same error.
        walk(&shared, &keys, LONG_READAHEAD, None, &options, || UntilLiveRow).await.ok();
        shared.lock().finish_tombstone_scan();
    }
}

/// Stops at the first row that may exist.
struct UntilLiveRow;

impl Visitor for UntilLiveRow {
    async fn visit(&mut self, _: &RowKey, row: Joined) -> tidemark_bucket::Result<bool> {
        Ok(!may_exist(&row))
    }
}

/// Records a range that had no row at the end of `tide`, without the keys that later tides have
/// touched. Returns `None` if it gives up, which only costs a later scan some time.
pub(super) fn record_empty_range(
    shared: &Shared,
    from: &[u8],
    until: &[u8],
    mut tide: TideNo,
) -> Option<()> {
    let mut empty = EmptyRanges::of(from.to_vec(), until.to_vec());
    for _ in 0..MAX_RECORD_ATTEMPTS {
        let mut state = shared.lock();
        let later: Vec<_> = state.layers().tides_after(tide)?.map(|(_, sst)| sst.clone()).collect();
        if later.is_empty() {
            state.add_empty_ranges(empty);
            return Some(());
        }
        tide = state.header().tide;
        // The blocks are decompressed without the lock, so another tide may arrive meanwhile.
        drop(state);
        for sst in later {
            sst.resident_blocks(from, until)?.iter().for_each(|block| empty.exclude_keys_of(block));
        }
    }
    None
}
