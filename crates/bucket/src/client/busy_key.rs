//! Stores that allow one change a second to each key, as Google's and R2 do.
//!
//! They answer any further write with 429, before they look at its condition. Hedges, races and a
//! quorum's votes all cause that on a healthy store, so it must not count as throttling. But Google
//! gives the same answer when the whole bucket is at its limit. A read of the key tells these apart:
//!
//! | The key | The 429 counts as |
//! |---|---|
//! | Has no object | Throttling |
//! | Has an object that fails the PUT's condition | That failure |
//! | Has another object | A *busy key*, for which the PUT waits |
//!
//! A delete that gets 429 waits too.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use object_store::{GetOptions, PutMode};
use tokio::time::{Instant, sleep};

use super::download::Fetched;
use super::hedge::REQUEST_TIMEOUT;
use crate::{Bucket, Error, ObjectKey, Result};

/// The time that such a store leaves between two changes of a key.
const KEY_INTERVAL: Duration = Duration::from_secs(1);
/// It has no jitter, so that the requests of a race in `init` stay together.
pub(super) const PUT_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Nothing waits for a delete, and each attempt repeats all of its keys.
pub(super) const DELETE_RETRY_INTERVAL: Duration = KEY_INTERVAL;
/// For a client that keeps retrying while it is throttled.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(120);

/// The store has changed nothing, and has given this error, because a key has just been changed.
pub(super) struct BusyKey(pub Error);

/// Whether the bucket `url` is in a store that documents the limit. A standby may never write a busy
/// key, and must still give the gatherer time for its own.
pub(super) fn is_known_to_limit(url: &str, s3_endpoint: Option<String>) -> bool {
    let hosts = [".r2.cloudflarestorage.com", "storage.googleapis.com"];
    let endpoint = s3_endpoint.filter(|_| url.starts_with("s3://")).unwrap_or_default();
    url.starts_with("gs://") || hosts.iter().any(|host| endpoint.contains(host))
}

impl Bucket {
    /// How long a PUT may have to wait for its key. It is zero unless the store is known for such a
    /// limit, or this client has met one.
    pub fn key_wait(&self) -> Duration {
        (KEY_INTERVAL + PUT_RETRY_INTERVAL) * self.shared.limits_keys.load(Relaxed).into()
    }

    /// Reads `key` after a PUT in this `mode` was refused with the 429 `error`. Returns `Ok(Ok(()))` if
    /// the PUT's condition is false.
    pub(super) async fn explain_429(
        &self,
        key: ObjectKey,
        mode: &PutMode,
        error: Error,
    ) -> Result<Result<(), BusyKey>> {
        let first_byte = GetOptions { range: Some((0..1).into()), ..GetOptions::default() };
        let Ok(Fetched::Found(found)) = self.fetch(key, first_byte).await else {
            return Err(error);
        };
        self.shared.limits_keys.store(true, Relaxed);
        Ok(match mode {
            PutMode::Create => Ok(()),
            PutMode::Update(old) if *old != found.revision.0 => Ok(()),
            _ => Err(BusyKey(error)),
        })
    }

    /// Repeats `request` at this `interval` while its key is busy, for a limited time.
    pub(super) async fn while_key_is_busy<T, F: Future<Output = Result<Result<T, BusyKey>>>>(
        &self,
        interval: Duration,
        request: impl Fn() -> F,
    ) -> Result<T> {
        let is_command = self.shared.sender.retries_while_throttled();
        let deadline = Instant::now() + if is_command { COMMAND_TIMEOUT } else { REQUEST_TIMEOUT };
        loop {
            match request().await? {
                Ok(done) => return Ok(done),
                Err(BusyKey(error)) if Instant::now() >= deadline => return Err(error),
                Err(_) => sleep(interval).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn googles_store_and_r2_are_known_by_their_addresses() {
        let r2 = || Some("https://account.r2.cloudflarestorage.com".into());
        assert!(is_known_to_limit("gs://a/db", None) && is_known_to_limit("s3://a/db", r2()));
        assert!(!is_known_to_limit("s3://a/db", None) && !is_known_to_limit("az://a/db", r2()));
    }
}
