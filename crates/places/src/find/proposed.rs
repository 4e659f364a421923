//! Recognising a quorum's new place before its move has been published (rule M7 in `docs/protocol.md`).
//!
//! Every manifest then has the old list, even that of the new place. Only the votes tell it from a copy.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_bucket::format::{Manifest, PlaceInfo, Vote};
use tidemark_bucket::{Address, Bucket, ObjectKey, Result};
use tokio::time::timeout;

use super::survey::SURVEY_TIMEOUT;

/// Whether any place of the quorum of `manifest` has accepted a move to the bucket at `address`.
///
/// The move need not be chosen, since a process uses only the places of a published list.
pub(super) async fn is_proposed(
    address: &Address,
    manifest: &Manifest,
    connect: impl Fn(&Address) -> Result<Bucket>,
) -> bool {
    let key = ObjectKey::Vote(manifest.places.version);
    let client = |place: &PlaceInfo| {
        place.check().ok()?;
        Some(connect(&place.into()).ok()?.for_database(manifest.database))
    };
    let read = |bucket: Bucket, at| async move {
        Vote::decode(key, &bucket.get(at).await.ok()??).ok()?.accepted
    };
    let mut reads = FuturesUnordered::new();
    for bucket in manifest.places.quorum.iter().filter_map(client) {
        reads.extend(key.with_twin().map(|at| timeout(SURVEY_TIMEOUT, read(bucket.clone(), at))));
    }
    while let Some(read) = reads.next().await {
        if let Ok(Some((_, accepted))) = read
            && accepted.places.quorum.iter().any(|it| address.is_at(it))
        {
            return true;
        }
    }
    false
}
