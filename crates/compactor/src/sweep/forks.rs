//! Keeping the tides that show that the history has forked (rule S3 in `docs/protocol.md`).
//!
//! Any takeover can leave tides behind its seal, but none whose gatherer had stored the seal's
//! slot. If one says so, that slot was lost and then sealed, and the tide may be all that is left
//! of some saved writes.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_bucket::format::{Slot, Tide, TideHeader, TideId};
use tidemark_bucket::{Bucket, Error, ObjectKey, Result, read_confirmed};

/// The tides that have been found to show a fork, so that each is read only once.
#[derive(Clone, Default)]
pub(super) struct ForkedTides(Arc<Mutex<BTreeSet<ObjectKey>>>);

impl ForkedTides {
    /// Those of `keys` that show no fork from the chain of `snapshot`. Raises an alarm if any does.
    pub async fn exclude(
        &self,
        bucket: &Bucket,
        snapshot: &TideHeader,
        mut keys: Vec<ObjectKey>,
    ) -> Result<Vec<ObjectKey>> {
        for &key in &keys {
            let ObjectKey::Tide(term, tide) = key else { continue };
            if !snapshot.conflicts_with(TideId { term, tide }) || self.0.lock().contains(&key) {
                continue;
            }
            match read_confirmed(bucket, key, |bytes| Slot::<Tide>::decode(key, bytes)).await {
                Ok(Some((Slot::Filled(it), _))) if it.header.shows_fork_from(snapshot) => {
                    self.0.lock().insert(key);
                }
                Ok(_) | Err(Error::Corrupt { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        let forked = self.0.lock();
        if let Some(&key) = keys.iter().find(|key| forked.contains(key)) {
            Error::corrupt(key, "it follows a tide that was stored, lost, and then sealed over")
                .raise_alarm();
        }
        keys.retain(|key| !forked.contains(key));
        Ok(keys)
    }
}
