//! Checking that `repair` could put the manifest back if it were lost.
//!
//! A manifest gets its copy only after it is published, and its publisher may die in between. The
//! sweeper then keeps all that the copy before needs. So a manifest without a copy of its own is a
//! problem only if the newest copy cannot be used.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use tidemark_bucket::format::{Manifest, Slot, Tide, TideId};
use tidemark_bucket::{Bucket, Error as BucketError, Listed, ObjectKey, Prefix};
use tidemark_log::read_slot;

use super::{Content, Damage, History, Problem, read_all};
use crate::Result;

const MAX_CONCURRENT_READS: usize = 64;

/// The problem with the manifest's own copy, if no other copy can take its place.
pub(crate) async fn check_manifest_copy(
    bucket: &Bucket,
    history: &History,
) -> Result<Option<Problem>> {
    let manifest = &history.walk.manifest;
    let key = ObjectKey::ManifestCopy(manifest.generation);
    if matches!(history.copies.get(&key), Some(Content::Manifest(_))) {
        return Ok(None);
    }
    let listed = bucket.list(Prefix::Copies, usize::MAX).await?.into_iter().map(|it| it.key);
    let is_sound = match listed.filter(|it| matches!(it, ObjectKey::ManifestCopy(_))).max() {
        // The manifest has changed meanwhile, or is an old one, which is another problem.
        Some(newest) if newest > key => true,
        Some(newest) => match read(bucket, newest).await? {
            Some(Content::Manifest(copy)) => {
                let misses_import = !copy.opened && !copy.files().eq(manifest.files());
                !misses_import
                    && copy.settings == manifest.settings
                    && (copy.header.tide >= manifest.header.tide
                        || has_next_tide(bucket, &copy).await?)
                    && has_all_files(bucket, &copy).await?
            }
            _ => false,
        },
        // Only the pointer shows that a copy was stored.
        None => bucket.head(ObjectKey::NewestCopy).await?.is_none(),
    };
    if is_sound {
        return Ok(None);
    }
    // In this order, the two reads show whether a newer copy has let the sweeper act meanwhile.
    let damage = match read(bucket, key).await? {
        None => Damage::Missing,
        Some(Content::Damaged(damage)) => damage,
        Some(_) => return Ok(None),
    };
    let is_current = bucket.manifest().await?.value.generation == manifest.generation;
    Ok(is_current.then(|| Problem { needed: false, ..Problem::new(key, damage) }))
}

/// Whether the tide after `manifest` can be read. A seal in its slot is not enough, since seals are
/// never swept.
async fn has_next_tide(bucket: &Bucket, manifest: &Manifest) -> Result<bool> {
    let mut slot = TideId { term: manifest.header.term, tide: manifest.header.tide + 1 };
    let mut terms = BTreeSet::new();
    while terms.insert(slot.term) {
        match read_slot::<Tide>(bucket, slot.key()).await {
            Ok(Some(Slot::Filled(_))) => return Ok(true),
            Ok(Some(Slot::Sealed(seal))) => slot.term = seal.successor,
            Ok(None) | Err(BucketError::Corrupt { .. }) => break,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(false)
}

async fn read(bucket: &Bucket, key: ObjectKey) -> Result<Option<Content>> {
    Ok(read_all(bucket, vec![Listed { key, size: 0 }], 1, &()).await?.remove(&key))
}

/// Whether each file of `manifest` exists, or its twin does.
pub(crate) async fn has_all_files(bucket: &Bucket, manifest: &Manifest) -> Result<bool> {
    let keys: Vec<_> = manifest.files().flat_map(|file| file.name.keys()).collect();
    let sizes = futures::stream::iter(keys).map(|key| bucket.head(key));
    let sizes: Vec<_> = sizes.buffered(MAX_CONCURRENT_READS).try_collect().await?;
    Ok(sizes.chunks(2).all(|twins| twins.iter().any(Option::is_some)))
}
