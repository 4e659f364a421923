//! Tells the end of a quorum's term from a tide that both its holders have lost (rule X2 in
//! `docs/protocol.md`). A takeover there would begin a second history.

use tidemark_bucket::format::{TideId, may_be_seal};
use tidemark_bucket::{Error, Result};
use tidemark_crdt::TideNo;
use tidemark_places::{Kind, Place, Purpose, Quorum};

use crate::evidence::later_slots;
use crate::rollback::is_cut_off;
use crate::tide_source::download_anywhere;
use crate::{FreeSlot, restore_slot};

/// The last tide that one of those after `slot` says was stored, or 0. It takes one round trip if
/// there are none.
pub async fn last_acknowledged_after(quorum: &Quorum, slot: TideId) -> Result<TideNo> {
    let search = |place: Place| async move {
        let mut later = later_slots(place.bucket(), slot).await?;
        place.note_progress();
        later.last_acknowledged().await
    };
    let found = quorum.ask_for_absence(Kind::TideRead, Purpose::Observe, search, |_| false).await?;
    Ok(found.into_pairs().map(|(_, tide)| tide).fold(0, TideNo::max))
}

/// Whether no place has the tide `stored`, although it was not swept. Raises an alarm if so.
pub async fn confirm_loss(quorum: &Quorum, stored: TideId) -> Result<bool> {
    if download_anywhere(quorum, stored).await?.is_some() {
        return Ok(false);
    }
    let manifest = quorum.own().bucket().manifest().await?.value;
    // The evidence may be of a term that has taken over at this slot meanwhile.
    let is_lost = manifest.header.tide < stored.tide && !is_cut_off(&manifest, stored);
    if is_lost {
        Error::lost(stored.key()).raise_alarm();
    }
    Ok(is_lost)
}

/// Puts the tide `last` back if a sole place has lost it. If both its objects are gone and nothing
/// comes after it, another process could go on from the tide before, so this one halts (rule X4g).
///
/// With several places, each reader's rechecks ask the others.
pub async fn check_last_tide(quorum: &Quorum, last: TideId) -> Result<()> {
    let bucket = &quorum.own().bucket().persistent();
    let is_covered = || bucket.known_manifest().is_some_and(|it| it.0.header.tide >= last.tide);
    if !quorum.own().is_sole()
        || is_covered()
        || bucket.head(last.key()).await?.is_some_and(|size| !may_be_seal(size))
        || matches!(restore_slot(bucket, last, true).await?, FreeSlot::Restored)
        || download_anywhere(quorum, last).await?.is_some()
    {
        return Ok(());
    }
    let next = quorum.own().clone().slot_size(TideId { tide: last.tide + 1, ..last }.key()).await?;
    if next.is_some_and(|size| !may_be_seal(size))
        || bucket.manifest().await?.value.header.tide >= last.tide
    {
        return Ok(());
    }
    let error =
        Error::Diverged(format!("the tide {} is gone, and no snapshot covers it", last.key()));
    bucket.halt_if_fatal(&error);
    Err(error)
}
