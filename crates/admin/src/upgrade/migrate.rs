//! Taking a database from format 3 or 4 to the present format.
//!
//! This version reads all objects of those formats, so only the manifest is rewritten. Its first swap
//! is the one step that cannot be undone: an old process stops when it next reads the manifest, or any
//! segment or tide of a new one, and can neither publish a snapshot nor begin a term. A paused
//! process reads nothing first, so it is then [fenced](super::fence).
//!
//! In a quorum, new processes could miss what an old one saves until then. So there the first swap
//! only locks the old ones out, and a second one, after the fence, lets the new ones in.

use std::sync::Arc;

use tidemark_bucket::format::{Features, Manifest, RecentDeletes};
use tidemark_bucket::{Bucket, Error as BucketError, ObjectKey, Prefix};
use tidemark_places::Places;

use super::features::{MAX_ATTEMPTS, TOO_SLOW};
use super::fence::{End, examine_end, fence_old_processes};
use super::old_twins::{copy_old_twins, mend_from_old_twins, spread_old_segments};
use crate::store::Store;
use crate::walk::Walk;
use crate::{Error, Result};

/// How often the check of the tides follows a log that has grown meanwhile.
const MAX_CHASES: usize = 2;
/// Stands for the compactor in a manifest that neither old nor new processes accept. No `--name`
/// can have a NUL.
pub(crate) const UPGRADER: &str = "\0upgrade";

/// The database's format, if that is an earlier one. From now on `places` are read even so.
pub async fn earlier_format(places: &Places) -> Result<Option<u8>> {
    Ok(manifest_of_any_format(places).await?.features.earlier_format())
}

async fn manifest_of_any_format(places: &Places) -> Result<Arc<Manifest>> {
    places.home().accept_earlier_formats();
    Ok(match places.quorum() {
        // The usual read does without a place only if the others have marks, and these have none yet.
        Some(quorum) => quorum.read_manifests(|_| true).await?,
        None => places.home().manifest().await?.value,
    })
}

/// Gives the database the present format, unless it has that, and fences every older process.
#[crate::boxed(?Send)]
pub async fn migrate(places: &Places) -> Result<()> {
    let (store, manifest) = (Store::from(places), manifest_of_any_format(places).await?);
    if is_old(manifest.features) {
        if manifest.places.is_moving() {
            return Err(Error::NeedsOldMove);
        }
        // No place counts without its mark, so this comes first. Old processes ignore those objects.
        if let Some(quorum) = store.quorum() {
            quorum.upgrade_marks().await?;
        }
        if manifest.compactor != UPGRADER {
            let walk = check_tides(&store).await?;
            // These steps can fail, and the old program can still help.
            copy_old_twins(&store).await?;
            mend_from_old_twins(&store, walk.decided()).await?;
            spread_old_segments(&store, walk.decided()).await?;
        }
        if store.quorum().is_some() && lock_out_old_processes(&store).await?.opened {
            match fence_old_processes(&store).await {
                Ok(()) => return switch_format(&store).await.map(drop),
                // Only the new `repair` can help now, and that needs the new format.
                Err(Error::Bucket(BucketError::Corrupt { .. })) => {}
                Err(error) => return Err(Error::HalfUpgraded(Box::new(error))),
            }
        }
    }
    // No process has run on a database that is not opened, and a seal would keep an import out.
    if !switch_format(&store).await?.opened {
        return Ok(());
    }
    fence_old_processes(&store).await.map_err(|error| Error::NotFenced(Box::new(error)))
}

/// Lets `bucket` read a manifest of an earlier format that was put over an upgraded one, so that
/// `repair` can put the newer one back.
pub async fn accept_manifest_from_before_upgrade(bucket: &Bucket) -> Result<()> {
    let stored = bucket.get(ObjectKey::Manifest).await?;
    let decode = |bytes: Option<bytes::Bytes>| Manifest::decode(&bytes?).ok();
    let Some(old) = decode(stored).filter(|it| is_old(it.features)) else { return Ok(()) };
    let database = bucket.for_database(old.database);
    for copy in database.list(Prefix::Copies, usize::MAX).await? {
        if matches!(copy.key, ObjectKey::ManifestCopy(_))
            && decode(database.get(copy.key).await?).is_some_and(|it| !is_old(it.features))
        {
            bucket.accept_earlier_formats();
        }
    }
    Ok(())
}

pub(super) fn is_old(features: Features) -> bool {
    features.earlier_format().is_some()
}

/// Fails if a tide is lost or damaged. Only the old program can rebuild every tide of its format,
/// and the swap of the manifest would lock it out.
async fn check_tides(store: &Store) -> Result<Walk> {
    let mut walk = Walk::to_end(store, &mut ()).await?;
    let mut grown = 0;
    // An old gatherer that still runs may keep ahead of this for ever.
    while grown < MAX_CHASES {
        if let Some(problem) = walk.problem() {
            return Err(Error::NeedsOldRepair(BucketError::from(&problem)));
        }
        match examine_end(store, &walk).await? {
            End::Free | End::Unconfirmed(_) => break,
            End::Grown => grown += 1,
            End::Restored => {}
            End::Lost => return Err(Error::NeedsOldRepair(BucketError::lost(walk.end()))),
        }
        walk.resume(store, &mut ()).await?;
    }
    Ok(walk)
}

/// Stores the manifest in this version's envelope, which no old process can read. Its features stay
/// those of the old format, so no new process starts either.
async fn lock_out_old_processes(store: &Store) -> Result<Arc<Manifest>> {
    swap_old_manifest(store, |new| new.compactor = UPGRADER.into()).await
}

async fn switch_format(store: &Store) -> Result<Arc<Manifest>> {
    // With the manifest vacant, a new compactor claims the next epoch without waiting.
    let switch = |new: &mut Manifest| {
        (new.features, new.compactor) = (new.features.union(Features::usual()), String::new());
        // Format 4 listed no deletes, so the empty list must not pass for a complete one.
        if new.opened {
            new.recent_deletes = RecentDeletes::unknown_up_to(&new.header);
        }
    };
    swap_old_manifest(store, switch).await
}

/// Publishes the manifest as `change` leaves it, unless it has the present format.
async fn swap_old_manifest(store: &Store, change: fn(&mut Manifest)) -> Result<Arc<Manifest>> {
    let bucket = store.home();
    for _ in 0..MAX_ATTEMPTS {
        let old = bucket.manifest().await?;
        let mut new = Manifest::clone(&old.value);
        change(&mut new);
        if !is_old(old.value.features) || new == *old.value {
            // An interrupted run may have left the swap without its last step.
            match store.quorum() {
                Some(quorum) => quorum.publish(&old.value).await?,
                None => bucket.store_manifest_copy(&old.value).await?,
            }
            return Ok(old.value);
        }
        bucket.swap_manifest(&old, new).await?;
    }
    Err(TOO_SLOW)
}
