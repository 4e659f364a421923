//! The checks of a reader of a quorum (rule Q11 in `docs/protocol.md`).
//!
//! A 404 is verified by the manifests of every place that is not silent, read after it. A place is
//! swept only under a manifest that two places have, so one of those shows it.

use tidemark_bucket::format::{Manifest, Tide, TideId};
use tidemark_bucket::{Bucket, Error, Result};
use tidemark_places::{Kind, Place, Purpose, Quorum, Verdict};
use tokio::time::Instant;

use super::checks::Finding;
use super::cursor::Miss;
use crate::tide_source::{Held, probe_anywhere, settled_term};
use crate::{check_last_tide, confirm_loss, last_acknowledged_after};

/// Finds out why a reader that has the tide `last`, and whose next slot is `head`, has had a `miss`.
/// It `was_current` at some time, unless it has just started.
pub(super) async fn explain_miss(
    quorum: Quorum,
    last: TideId,
    head: TideId,
    miss: Miss,
    was_current: bool,
) -> Result<Finding> {
    let is_lost = quorum.env().spawn(is_lost(quorum.clone(), last, head));
    let asking = quorum.env().spawn(ask(quorum.clone(), miss.slot));
    let explains = |it: &Manifest| it.header.tide >= head.tide || !is_last_term(it, head);
    let manifest = quorum.read_manifests(explains).await?;
    if manifest.header.tide >= head.tide {
        // Reading the tide is better than a resync, which discards the caches.
        let is_there =
            manifest.header.descends_from(head) && is_left(&quorum, &manifest, head).await?;
        let covered = manifest.header.tide + 1 - head.tide;
        return Ok(if is_there { Finding::Overtaken(covered) } else { Finding::Resync(manifest) });
    }
    if is_lost.await? {
        return Ok(Finding::Lost(head.key()));
    }
    if !is_last_term(&manifest, head) {
        return Ok(Finding::Inconclusive);
    }
    // The miss may have left out the one place that has the tide, and another may have forgotten it.
    let held = asking.await?;
    if quorum.can_miss() == 0 && held.contains(&Held::Seal) {
        quorum.learn_unpublished().await?;
    }
    // After an old manifest, a swept slot looks like the end. A process that has just started
    // answers nothing before a tide has admitted it.
    if was_current && quorum.can_miss() == 0 {
        quorum.own().bucket().confirm_manifest().await?;
    }
    let holders = held.iter().filter(|it| matches!(it, Held::Tide(_))).count();
    let is_in_minority = (1..quorum.majority()).contains(&holders);
    let is_in_doubt = held.len() == quorum.places().len() && is_in_minority;
    let is_absent = miss.is_absent && !is_in_doubt && manifest.header.tide < miss.slot.tide;
    Ok(Finding::Pulled(miss.sent_at, is_absent.then_some(miss.slot)))
}

/// Whether a sole place has lost both objects of the tide `head`, which follows `last` (rule X2a).
async fn is_lost(quorum: Quorum, last: TideId, head: TideId) -> Result<bool> {
    if !quorum.own().is_sole() {
        return Ok(false);
    }
    let quorum = &quorum.map_clients(Bucket::periodic);
    let (stored, ()) =
        futures::try_join!(last_acknowledged_after(quorum, head), check_last_tide(quorum, last))?;
    let known = quorum.own().bucket().known_manifest();
    let is_settled = known.is_some_and(|it| settled_term(&it.0, head.tide) == Some(head.term));
    Ok((stored >= head.tide || is_settled) && confirm_loss(quorum, head).await?)
}

/// Probes `slot`, which is ahead of the reader, and verifies its absence.
pub(super) async fn probe_ahead(quorum: Quorum, slot: TideId) -> Result<Finding> {
    let sent_at = Instant::now();
    if ask(quorum.clone(), slot).await?.iter().any(|&held| held != Held::Nothing) {
        return Ok(Finding::Inconclusive);
    }
    let manifest = quorum.read_manifests(|_| false).await?;
    let is_absent = manifest.header.tide < slot.tide && is_last_term(&manifest, slot);
    Ok(if is_absent { Finding::Absent(slot, sent_at) } else { Finding::Inconclusive })
}

/// Whether the tide `id`, which `manifest` covers, has yet to be swept.
async fn is_left(quorum: &Quorum, manifest: &Manifest, id: TideId) -> Result<bool> {
    // Only a term that has ended needs its copies, and the snapshot ages while they are looked for.
    if is_last_term(manifest, id) {
        return Ok(matches!(quorum.probe_slot::<Tide>(id.key()).await?, Verdict::Entry(..)));
    }
    match probe_anywhere(quorum, id).await {
        Err(Error::Corrupt { .. }) => Ok(false),
        tide => Ok(tide?.is_some()),
    }
}

async fn ask(quorum: Quorum, slot: TideId) -> Result<Vec<Held>> {
    let head = |place: Place| place.slot_size(slot.key());
    let sizes = quorum.ask_for_absence(Kind::TideRead, Purpose::Observe, head, |_| false).await?;
    Ok(sizes.into_pairs().map(|(_, size)| Held::of_size(size)).collect())
}

fn is_last_term(manifest: &Manifest, slot: TideId) -> bool {
    manifest.terms.last_id() == slot.term
}
