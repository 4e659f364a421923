//! Ruling out a suspend before a tide is applied (rule W7c in `docs/protocol.md`).
//!
//! The first answer after a suspend may bring a delete. If that were applied before the suspend is
//! known, the writes that have waited in the sockets would see it, and bring its row back.

use tidemark_bucket::ObjectKey;
use tidemark_bucket::timing::SLOW_READ;
use tokio::time::timeout;

use crate::shared::Shared;

/// Records any suspend that the answers so far have shown. If one `Date` suggests one, this asks
/// for another. Without an answer, the first is believed.
pub(super) async fn settle_suspend(shared: &Shared) {
    for place in Vec::from_iter(shared.places.deciding_places()) {
        if !place.suspects_missed_time() {
            continue;
        }
        let second_date = Box::pin(timeout(SLOW_READ, place.head_expected(ObjectKey::Manifest)));
        if !matches!(second_date.await, Ok(Ok(_))) {
            place.believe_suspected_time();
        }
    }
    drop(shared.lock_after_suspend_check());
}
