//! Noticing the files of a `snapshot create` that was interrupted (rule H1 in `docs/protocol.md`).
//! No I/O.
//!
//! They have the next epoch, so this one's sweeper may never delete them, and an epoch can last for
//! months. The compactor therefore begins the next one. A command that was only slow then starts again.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::{Listed, ObjectKey};
use tokio::time::Instant;

/// A command swaps the manifest a few round trips after it has stored its files.
const SWAP_TIMEOUT: Duration = Duration::from_secs(20);

/// When a file of the next epoch was first listed.
#[derive(Default)]
pub(super) struct Orphans(Mutex<Option<Instant>>);

impl Orphans {
    pub fn note(&self, listing: &[Listed], epoch: u64) {
        let is_of_next = |object: &Listed| matches!(object.key, ObjectKey::File(it) | ObjectKey::FileTwin(it) if it.epoch == epoch + 1);
        if listing.iter().any(is_of_next) {
            self.0.lock().get_or_insert_with(Instant::now);
        }
    }

    pub fn are_abandoned(&self) -> bool {
        self.0.lock().is_some_and(|listed| listed.elapsed() >= SWAP_TIMEOUT)
    }
}
