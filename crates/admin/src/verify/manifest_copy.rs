//! Checking that `repair` could put the manifest back if it were lost.
//!
//! A manifest gets its copy only after it is published, and its publisher may die in between. The
//! sweeper then keeps all that the copy before needs. So a manifest without a copy of its own is a
//! problem only if the newest copy cannot be used.

use std::collections::BTreeSet;

use tidemark_bucket::format::{Manifest, Slot, Tide, TideId};
use tidemark_bucket::{Error as BucketError, Listed, ObjectKey, Prefix};

use super::{Content, Damage, History, Problem, read_all};
use crate::Result;
use crate::Store;

/// The problem with the manifest's own copy, if no other copy can take its place.
pub(crate) async fn check_manifest_copy(
    store: &Store,
    history: &History,
) -> Result<Option<Problem>> {
    let manifest = &history.walk.manifest;
    let key = ObjectKey::ManifestCopy(manifest.generation);
    if store.quorum().is_some() || matches!(history.copies.get(&key), Some(Content::Manifest(_))) {
        return Ok(None);
    }
    let listed = store.list(Prefix::Copies).await?.into_iter().map(|it| it.key);
    let is_sound = match listed.filter(|it| matches!(it, ObjectKey::ManifestCopy(_))).max() {
        // The manifest has changed meanwhile, or is an old one, which is another problem.
        Some(newest) if newest > key => true,
        Some(newest) => match read(store, newest).await? {
            Some(Content::Manifest(copy)) => {
                let misses_import = !copy.opened && !copy.files().eq(manifest.files());
                !misses_import
                    && copy.settings == manifest.settings
                    && (copy.header.tide >= manifest.header.tide
                        || has_next_tide(store, &copy).await?)
                    && store.has_all_files(&copy).await?
            }
            _ => false,
        },
        // The first manifest may have no copy yet, unless the pointer shows that one was stored.
        None => manifest.generation == 0 && store.head(ObjectKey::NewestCopy).await?.is_none(),
    };
    if is_sound {
        return Ok(None);
    }
    // In this order, the two reads show whether a newer copy has let the sweeper act meanwhile.
    let damage = match read(store, key).await? {
        None => Damage::Missing,
        Some(Content::Damaged(damage)) => damage,
        Some(_) => return Ok(None),
    };
    let is_current = store.manifest().await?.generation == manifest.generation;
    Ok(is_current.then(|| Problem { needed: false, ..Problem::new(key, damage) }))
}

/// Whether the tide after `manifest` can be read. A seal in its slot is not enough, since seals are
/// never swept.
async fn has_next_tide(store: &Store, manifest: &Manifest) -> Result<bool> {
    let mut slot = TideId { term: manifest.header.term, tide: manifest.header.tide + 1 };
    let mut terms = BTreeSet::new();
    while terms.insert(slot.term) {
        match store.read_slot::<Tide>(slot.key()).await {
            Ok(Some(Slot::Filled(_))) => return Ok(true),
            Ok(Some(Slot::Sealed(seal))) => slot.term = seal.successor,
            Ok(None) | Err(BucketError::Corrupt { .. }) => break,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(false)
}

async fn read(store: &Store, key: ObjectKey) -> Result<Option<Content>> {
    Ok(read_all(store, vec![Listed { key, size: 0 }], 1, &()).await?.remove(&key))
}
