//! One try at reading from a view of the layers, and what to do when the try fails.
//!
//! Readers pin no file in the bucket, so the sweeper may delete one during a read. The read then
//! waits for a newer snapshot and tries again (rule R7 in `docs/protocol.md`).

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::Backoff;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::TideId;
use tidemark_log::restore_slot;
use tokio::time::{Instant, timeout_at};

use crate::Error;
use crate::admission::context::ReadContext;
use crate::cache::View;
use crate::shared::Shared;
use crate::state::State;

/// A replica that cannot reach the bucket waits this long for its own disk, and then reports the
/// row as unavailable.
const CUT_OFF_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// After a file was swept during a read, the read is retried this often until a newer snapshot is
/// installed.
const RETRY_BACKOFF: Backoff = Backoff::from_millis(250);

/// Runs `read`, which reads from `view`. `None` means that the caller should retry with a new view.
///
/// Each try that needs the bucket must be admitted, so retries stay within the limits too.
pub(crate) async fn read_view<T>(
    shared: &Shared,
    view: &View,
    deadline: Instant,
    read: impl Future<Output = tidemark_bucket::Result<T>>,
) -> Result<Option<T>, Error> {
    let is_cut_off = !view.snapshot.on_disk && shared.is_cut_off(&mut shared.lock());
    let limit =
        if is_cut_off { deadline.min(Instant::now() + CUT_OFF_READ_TIMEOUT) } else { deadline };
    let result = timeout_at(limit, read).await;
    let was_refused = ReadContext::end_try();
    let error = match result {
        Ok(Ok(value)) => return Ok(Some(value)),
        Ok(Err(_)) if was_refused => return Err(Error::Overloaded),
        Ok(Err(error)) => error,
        Err(_) if !view.snapshot.on_disk && shared.is_cut_off(&mut shared.lock()) => {
            return Err(Error::Unavailable("the bucket cannot be reached".into()));
        }
        Err(_) => return Err(Error::Timeout),
    };
    match error {
        tidemark_bucket::Error::Gone(key) => {
            shared.request_snapshot_check();
            if let (ObjectKey::Tide(term, tide), None) = (key, shared.places.quorum()) {
                // Tide readers that have passed the tide would never notice its loss.
                let restore = restore_slot(&shared.bucket, TideId { term, tide }, true);
                timeout_at(limit, Box::pin(restore)).await.ok();
            }
        }
        tidemark_bucket::Error::Corrupt { .. } => {
            return Err(Error::Corrupt(error.to_string()));
        }
        _ => {}
    }
    let replaced =
        |state: &mut State| (!Arc::ptr_eq(state.layers().snapshot(), &view.snapshot)).then_some(());
    let retry_at = Instant::now() + RETRY_BACKOFF.next_pause(shared.bucket.env());
    shared.wait_until(limit.min(retry_at), replaced).await;
    if Instant::now() >= limit {
        return Err(Error::Unavailable(error.to_string()));
    }
    Ok(None)
}
