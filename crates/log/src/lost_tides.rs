//! Tells the end of a quorum's term from a tide that both its holders have lost (rule X2 in
//! `docs/protocol.md`). A takeover there would begin a second history.

use tidemark_bucket::format::TideId;
use tidemark_bucket::{Error, Result};
use tidemark_crdt::TideNo;
use tidemark_places::{Kind, Place, Purpose, Quorum};

use crate::evidence::later_slots;
use crate::tide_source::download_anywhere;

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
    let is_of_its_term = manifest.terms.holding(stored.tide).is_none_or(|it| it.id == stored.term);
    let is_lost = manifest.header.tide < stored.tide && is_of_its_term;
    if is_lost {
        Error::lost(stored.key()).raise_alarm();
    }
    Ok(is_lost)
}
