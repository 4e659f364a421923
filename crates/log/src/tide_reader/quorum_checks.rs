//! The checks of a reader of a quorum (rule Q11 in `docs/protocol.md`). They write nothing.
//!
//! A 404 is verified by the manifests of every place that is not silent, read after it. A place is
//! swept only under a manifest that two places have, so one of those shows it.

use tidemark_bucket::format::{Manifest, Tide, TideId};
use tidemark_bucket::{Error, Result};
use tidemark_places::{Kind, Place, Purpose, Quorum, Verdict};
use tokio::time::Instant;

use super::checks::Finding;
use super::cursor::Miss;
use crate::tide_source::{Held, probe_anywhere};

/// Finds out why a reader whose next slot is `head` has had a `miss`.
pub(super) async fn explain_miss(quorum: Quorum, head: TideId, miss: Miss) -> Result<Finding> {
    quorum.wait_for_turn(1 + 2 * u32::from(miss.is_absent)).await;
    let asking = miss.is_absent.then(|| quorum.env().spawn(ask(quorum.clone(), miss.slot)));
    let explains = |it: &Manifest| it.header.tide >= head.tide || !is_last_term(it, head);
    let manifest = quorum.read_manifests(explains).await?;
    if manifest.header.tide >= head.tide {
        // Reading the tide is better than a resync, which discards the caches.
        let is_there =
            manifest.header.descends_from(head) && is_left(&quorum, &manifest, head).await?;
        let covered = manifest.header.tide + 1 - head.tide;
        return Ok(if is_there { Finding::Overtaken(covered) } else { Finding::Resync(manifest) });
    }
    if !is_last_term(&manifest, head) {
        return Ok(Finding::Inconclusive);
    }
    let Some(asking) = asking else { return Ok(Finding::Pulled(miss.sent_at, None)) };
    // The miss may have left out the one place that has the tide, and another may have forgotten it.
    let held = asking.await?;
    let holders = held.iter().filter(|it| matches!(it, Held::Tide(_))).count();
    let is_in_doubt = held.len() == quorum.places().len() && holders == 1;
    let is_absent = !is_in_doubt && manifest.header.tide < miss.slot.tide;
    Ok(Finding::Pulled(miss.sent_at, is_absent.then_some(miss.slot)))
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
