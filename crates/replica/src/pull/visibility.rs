//! `tidemark_visible_seconds`: how long writes took to show at this replica.

use std::time::Duration;

use tidemark_bucket::format::WriteTimes;
use tidemark_crdt::Timestamp;

/// Records that the writes which arrived at `times` have become visible `now`.
pub(super) fn record(times: &WriteTimes, now: Timestamp) {
    // The reaper's log has no region, and no client waits for its writes.
    for (region, bins) in times.by_region().filter(|(region, _)| !region.is_empty()) {
        let histogram =
            metrics::histogram!("tidemark_visible_seconds", "from_region" => region.to_owned());
        for (arrived, count) in bins {
            histogram
                .record_many(Duration::from_millis(now.saturating_sub(arrived)), count as usize);
        }
    }
}
