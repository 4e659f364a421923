//! Withdrawing join requests (rule W1 in `docs/protocol.md`).
//!
//! A dead replica's request that stayed in the bucket would get a new log after each retirement,
//! and each such log holds the tidemark back. So a request that cannot be deleted is replaced with
//! a marker, and counts as absent. As after a delete, a replica that still waits stores it again.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tidemark_bucket::{Bucket, ObjectKey};
use tokio::time::timeout;

/// What takes the place of a withdrawn request. It is shorter than any request, so that a listing
/// shows it, and is no prefix of one, so that `verify` can tell it from a truncation.
pub const WITHDRAWN_JOIN: &[u8] = b"-";
/// A DELETE is not hedged, so the wait for it is limited.
const DELETE_TIMEOUT: Duration = Duration::from_secs(1);
/// One call replaces no more requests than this, since the DELETE may have failed for throttling.
const MAX_REPLACED: usize = 16;

/// Tries to delete the join requests `keys`, or else to replace the first few of them.
pub async fn withdraw_joins(bucket: &Bucket, keys: &[ObjectKey]) {
    if !matches!(timeout(DELETE_TIMEOUT, bucket.delete(keys)).await, Ok(Ok(()))) {
        let keys = &keys[..keys.len().min(MAX_REPLACED)];
        join_all(keys.iter().map(|&key| bucket.put(key, Bytes::from_static(WITHDRAWN_JOIN)))).await;
    }
}
