//! Changing a part of the manifest that belongs to the operator, while a compactor publishes.

use std::sync::Arc;

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Manifest, Signal};
use tidemark_places::Places;

use crate::{Error, Result};

/// Each attempt can lose the swap to the compactor's next manifest.
pub(crate) const MAX_ATTEMPTS: usize = 20;
pub(crate) const TOO_SLOW: Error =
    Error::TooSlow("the manifest changes faster than it can be swapped; run this near the bucket");

/// The manifest that a command begins with.
///
/// An interrupted command's swap may be delayed, or chosen by a quorum and not published. Any later swap
/// ends that doubt, but a command makes none if the manifest `is_as_wanted`. So this makes one then,
/// which changes nothing and ends no epoch.
pub(crate) async fn read_before_change(
    places: &Places,
    is_as_wanted: impl Fn(&Manifest) -> bool,
) -> Result<Arc<Manifest>> {
    let mut is_settled = false;
    for _ in 0..MAX_ATTEMPTS {
        let manifest = places.home().manifest().await?.value;
        if is_settled || !is_as_wanted(&manifest) {
            return Ok(manifest);
        }
        is_settled = match places.quorum() {
            Some(quorum) => Box::pin(quorum.amend(|_| None)).await?.is_some(),
            None => places.home().cancel_swaps().await?,
        };
    }
    Err(TOO_SLOW)
}

/// Publishes the manifest as `change` leaves it, unless that is as it was. Returns the result.
/// A command whose change another can undo must begin with [`read_before_change`].
pub(crate) async fn change_manifest(
    places: &Places,
    change: impl Fn(&mut Manifest),
) -> Result<Arc<Manifest>> {
    let bucket = places.home();
    for _ in 0..MAX_ATTEMPTS {
        let old = bucket.manifest().await?;
        let mut new = Manifest::clone(&old.value);
        change(&mut new);
        // A swap that reported no success may have taken effect.
        let published = if new == *old.value {
            Some(old)
        } else {
            // The compactor's next swap fails, which ends its epoch. With the manifest vacant, it or
            // a standby claims the next one without waiting.
            bucket.swap_manifest(&old, Manifest { compactor: String::new(), ..new }).await?
        };
        if let Some(published) = published {
            bucket.store_manifest_copy(&published.value).await?;
            return Ok(published.value);
        }
        request_turn(places).await?;
    }
    Err(TOO_SLOW)
}

/// Asks the compactor to publish less often for a few seconds. Otherwise a command loses every swap if
/// its round trips take longer than the time between two manifests. The sweeper deletes the request.
pub(crate) async fn request_turn(places: &Places) -> Result<()> {
    let key = ObjectKey::TurnRequest;
    Ok(places.put_signal(key, Signal(0).encode(key)).await?)
}
