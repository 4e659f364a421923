//! The *final* manifest of a home that moves (rules M9 and M13 in `docs/protocol.md`).
//!
//! This is the decision record of a two-phase commit. While it is *frozen*, the new home has no
//! manifest and so has saved nothing, and one swap undoes the move. Another swap *commits* it, before
//! the new home gets its manifest. Only one of the two can succeed.

use futures::future::join_all;
use tidemark_bucket::format::{Manifest, MirrorManifest, PlaceInfo, PlaceList};
use tidemark_bucket::{Bucket, Error as BucketError, Nonce, ObjectKey, Versioned};
use tidemark_places::{ANSWER_TIMEOUT, Places, Root};
use tokio::time::timeout;

use super::{MAX_ATTEMPTS, Promoted, TOO_SLOW, Target};
use crate::places::examine::unfit;
use crate::{Error, Result};

/// Fails unless the database of `manifest` can move to `target`.
pub(super) fn check_is_mirror(manifest: &Manifest, target: &Target<'_>) -> Result<()> {
    manifest.features.require_present_format()?;
    match &manifest.places {
        list if list.is_quorum() => Err(unfit(target.place, "the places have become a quorum")),
        list if list.mirrors.contains(target.place) => Ok(()),
        _ => Err(unfit(target.place, "it is no longer a mirror")),
    }
}

/// Fails if an earlier version has begun the move to `next`. Its processes could not read what this
/// one stores.
fn check_may_go_on(next: &Manifest) -> Result<()> {
    next.features.earlier_format().map_or(Ok(()), |_| Err(Error::NeedsOldMove))
}

/// Stops the database at `old`, unless that has been done. Returns the new home's first manifest.
pub(super) async fn freeze(
    old: &PlaceInfo,
    home: &Bucket,
    target: &Target<'_>,
) -> Result<Manifest> {
    for _ in 0..MAX_ATTEMPTS {
        if let Root::Mirror(last) = Root::read_or_final(home).await? {
            let is_ours = |it: &&Manifest| it.places.home.as_ref() == Some(target.place);
            let next = last.value.snapshot.as_ref().filter(is_ours);
            let next = next.ok_or_else(|| unfit(old, last.value.not_the_home()))?;
            check_may_go_on(next)?;
            return Ok(Manifest { compactor: String::new(), ..next.clone() });
        }
        let found =
            home.get_versioned(ObjectKey::Manifest).await?.ok_or(BucketError::NoDatabase)?;
        if MirrorManifest::is_kind_of(&found.value) {
            continue;
        }
        let last = Manifest::decode_valid(&found.value)?;
        check_is_mirror(&last, target)?;
        let frozen = MirrorManifest::freezing(old, &last, target.place, Nonce(home.env().random()));
        home.swap(ObjectKey::Manifest, frozen.encode(), &found.revision).await?;
    }
    Err(TOO_SLOW)
}

/// Makes the move to `next` one that cannot be undone. The copy keeps `repair` from putting an earlier
/// manifest back.
pub(super) async fn commit(old: &PlaceInfo, home: &Bucket, next: &Manifest) -> Result<()> {
    let committed = MirrorManifest::naming(old, next.clone());
    for _ in 0..MAX_ATTEMPTS {
        match Root::read_or_final(home).await? {
            Root::Mirror(it) if it.value == committed => {
                let copy = ObjectKey::ManifestCopy(next.generation);
                return Ok(home.put(copy, committed.encode()).await?);
            }
            Root::Mirror(it) if it.value.frozen().is_some_and(|it| it.claim == next.claim) => {
                home.swap(ObjectKey::Manifest, committed.encode(), &it.revision).await?;
            }
            _ => return Err(Error::Refused("another command has undone the promotion".into())),
        }
    }
    Err(TOO_SLOW)
}

/// What it comes to if the move to `abandoned`, with the frozen `next`, is undone. A forced promotion
/// and an earlier release's both leave the final manifest frozen, so only the mirrors show them.
pub(super) async fn check_undo(
    places: &Places,
    abandoned: PlaceInfo,
    next: &Manifest,
    accept_loss: bool,
) -> Result<Promoted> {
    check_may_go_on(next)?;
    let read = async |place: &PlaceInfo| {
        let bucket = places.connect(place).ok()?;
        let root = async {
            Root::read_or_final(&bucket).await?.or_foreign_copy(&bucket, next.database).await
        };
        timeout(ANSWER_TIMEOUT, root).await.ok()?.ok()
    };
    let mirrors = Vec::from_iter([&abandoned].into_iter().chain(&next.places.mirrors));
    let roots = join_all(Vec::from_iter(mirrors.iter().map(|it| read(it)))).await;
    let mut is_proven = matches!(roots[0], Some(Root::Mirror(_)));
    let is_ours = |root: &Root| root.database() == Some(next.database);
    let is_later = |list: &PlaceList| list.version >= next.places.version;
    for (place, root) in mirrors.into_iter().zip(&roots) {
        let doubt = match root {
            None | Some(Root::Unreadable(..)) => {
                "its manifest cannot be read, so it may have been promoted. Run this again when it \
                 answers, or add --accept-loss to go on without any writes that it has saved"
            }
            Some(root) if is_ours(root) && root.places().is_some_and(is_later) => {
                let why = "it shows that the move has been finished, so that cannot be undone";
                return Err(unfit(place, why));
            }
            Some(root) if root.database().is_none() => continue,
            Some(root @ Root::Mirror(_)) if is_ours(root) => continue,
            Some(_) => {
                "it holds another database, as after a forced promotion. Go on there, or add \
                 --accept-loss to go on without the writes that it has saved"
            }
        };
        if !accept_loss {
            return Err(unfit(place, doubt));
        }
        is_proven = false;
    }
    Ok(if is_proven { Promoted::Undone(abandoned) } else { Promoted::UndoneInDoubt(abandoned) })
}

/// Makes `target`, whose final manifest `last` holds the frozen `next`, the home again. The place to
/// which it was moving has been given seals, and may be gone, so it is left out.
pub(super) async fn undo(
    target: &Target<'_>,
    last: &Versioned<MirrorManifest>,
    next: &Manifest,
) -> Result<()> {
    let manifest = next.moved_to(target.place, next.places.mirrors.clone());
    match target.publish(&manifest, &last.revision).await? {
        true => Ok(()),
        false => Err(unfit(target.place, "another command has gone on with the promotion")),
    }
}
