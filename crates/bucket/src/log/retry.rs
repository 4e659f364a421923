//! Retries for the checks that need the answers to many requests.
//!
//! A check of a free slot sends up to about 80 requests. If one 503 failed the check, it would
//! almost never succeed on a throttled store, and each new attempt would send them all again. Every
//! process runs that check while no tide comes, so those attempts alone could keep the store
//! throttled. A check therefore keeps its answers, and repeats only the throttled requests.

use std::time::Duration;

use tokio::time::Instant;

use crate::{Backoff, Bucket, ObjectKey, Result};

const THROTTLED_BACKOFF: Backoff = Backoff::from_millis(200);
/// A tide reader runs one check at a time, so a check must end even if a key is never served.
const MAX_RETRY_TIME: Duration = Duration::from_secs(10);

/// Repeats `read` while the store throttles it, for up to [`MAX_RETRY_TIME`].
pub(super) async fn retry_throttled<T, F: Future<Output = Result<T>>>(
    bucket: &Bucket,
    read: impl Fn() -> F,
) -> Result<T> {
    let began = Instant::now();
    loop {
        match read().await {
            Err(error) if error.is_throttled() && began.elapsed() < MAX_RETRY_TIME => {
                THROTTLED_BACKOFF.wait(bucket.env()).await;
            }
            result => return result,
        }
    }
}

/// The size of the object at `key`. The HEAD is [repeated](retry_throttled) while it is throttled.
pub(super) async fn probe_size(bucket: &Bucket, key: ObjectKey) -> Result<Option<u64>> {
    retry_throttled(bucket, || bucket.head(key)).await
}
