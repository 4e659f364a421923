//! Ruling out a suspend before a tide is applied (rule W7c in `docs/protocol.md`).
//!
//! The first answer after a suspend may bring a delete. If that were applied before the suspend is
//! known, the writes that have waited in the sockets would see it, and bring its row back.

use tidemark_bucket::timing::SLOW_READ;
use tidemark_bucket::{Bucket, ObjectKey};
use tokio::time::{Instant, timeout};

use crate::shared::Shared;

/// Records any suspend that the answers so far have shown. If one `Date` suggests one, this asks
/// for another. Without an answer, the first is believed.
pub(super) async fn settle_suspend(shared: &Shared) {
    // A mirror can bring a tide before the home has answered. Its clock may be wrong, so the home decides.
    let mirror = shared.places.local_mirror();
    if let Some(missed) = mirror.and_then(|it| it.bucket().ok()?.take_suspected_time())
        && !gives_date(shared.places.home()).await
    {
        shared.lock().record_suspend(Instant::now(), missed);
    }
    for place in Vec::from_iter(shared.places.deciding_places()) {
        if place.suspects_missed_time() && !gives_date(place).await {
            place.believe_suspected_time();
        }
    }
    shared.check_for_suspend();
}

async fn gives_date(place: &Bucket) -> bool {
    let answer = Box::pin(timeout(SLOW_READ, place.head_expected(ObjectKey::Manifest)));
    matches!(answer.await, Ok(Ok(_)))
}
