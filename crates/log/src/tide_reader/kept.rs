//! Whether the places still have the tides that a reader has applied, and if not, why (rules X4 and
//! Q18 in `docs/protocol.md`). [`recheck`](super::recheck) says which tides, and when.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{select_ok, try_join_all};
use tidemark_bucket::format::{TideId, may_be_seal};
use tidemark_bucket::timing::VERIFY_404_AFTER;
use tidemark_bucket::{Bucket, Error, ObjectKey, Result};
use tidemark_crdt::TideNo;
use tidemark_places::{Kind, Places, Quorum};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::rollback::first_unreachable;
use crate::tide_source::download_anywhere;
use crate::{FreeSlot, Progress, restore_slot};

/// If writes wait, a tide's copy is probed too once its slot's answer is this late. It lies under
/// another prefix, and a store can fail for one prefix alone.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Tides that a reader has applied, and that seem to be gone.
pub(super) enum Missing {
    /// The reader's own probes have not found these.
    Probed(Vec<TideId>),
    /// A gatherer says that a rollback has taken this one.
    Signalled(TideId),
}

impl Missing {
    fn tides(&self) -> &[TideId] {
        match self {
            Self::Probed(ids) => ids,
            Self::Signalled(id) => std::slice::from_ref(id),
        }
    }

    pub fn newest(&self) -> Option<TideNo> {
        self.tides().iter().map(|id| id.tide).max()
    }
}

/// Those of `tides` that one probe does not find. The reader itself checks the manifest, so those that
/// it covers are left out.
pub(super) async fn find_missing(
    places: &Places,
    tides: &[TideId],
    is_urgent: bool,
) -> Result<Vec<TideId>> {
    let probe = async |id: TideId| -> Result<Option<TideId>> {
        let is_kept = match places.quorum() {
            Some(quorum) => is_in_nearest(quorum, id).await,
            None => is_at_home(places.home(), id, is_urgent).await?,
        };
        Ok((!is_kept).then_some(id))
    };
    let found = try_join_all(Vec::from_iter(tides.iter().map(|&id| probe(id)))).await?;
    Ok(found.into_iter().flatten().collect())
}

/// Finds out whether a rollback has taken the `missing` tides of the reader with `progress`. If so, it
/// returns a tide that is gone for good, which need not be one of those, or fails with
/// [`Error::Diverged`].
pub(super) async fn explain_missing(
    places: &Places,
    missing: &Missing,
    progress: &watch::Receiver<Progress>,
) -> Result<Option<TideId>> {
    let Some(quorum) = places.quorum() else {
        // Writes wait meanwhile, so these reads do not take turns with the periodic ones.
        return explain_at_home(&places.home().persistent(), missing, progress).await;
    };
    // A reader that has just come to these places has its last tides from others.
    let last = progress.borrow().header.clone();
    let own =
        missing.tides().iter().filter(|id| quorum.version() == last.placement.version_at(id.tide));
    try_join_all(Vec::from_iter(own.map(|&id| check_in_quorum(quorum, id)))).await.map(|_| None)
}

fn is_covered(bucket: &Bucket, id: TideId) -> bool {
    bucket.known_manifest().is_none_or(|(it, _)| it.header.tide >= id.tide)
}

async fn has_tide(bucket: &Bucket, key: ObjectKey) -> Result<bool> {
    Ok(bucket.periodic().head(key).await?.is_some_and(|size| !may_be_seal(size)))
}

async fn is_at_home(bucket: &Bucket, id: TideId, is_urgent: bool) -> Result<bool> {
    if is_covered(bucket, id) {
        return Ok(true);
    }
    if !is_urgent {
        return has_tide(bucket, id.key()).await;
    }
    let in_copy = async {
        sleep(bucket.min_rtt() + HEDGE_DELAY).await;
        has_tide(bucket, id.copy_key()).await
    };
    Ok(select_ok([has_tide(bucket, id.key()).boxed(), in_copy.boxed()]).await?.0)
}

/// Puts the `missing` tides back, or finds out whether a rollback took them.
async fn explain_at_home(
    bucket: &Bucket,
    missing: &Missing,
    progress: &watch::Receiver<Progress>,
) -> Result<Option<TideId>> {
    let Some(newest) = missing.newest() else { return Ok(None) };
    // After an absence they have all been swept, which one read shows.
    if missing.tides().len() > 1 && bucket.manifest().await?.value.header.tide >= newest {
        return Ok(None);
    }
    let restores = Vec::from_iter(missing.tides().iter().map(|&id| restore_slot(bucket, id, true)));
    let slots = try_join_all(restores).await?;
    if slots.iter().all(|it| matches!(it, FreeSlot::Covered(_))) {
        return Ok(None);
    }
    if let (Missing::Signalled(id), [FreeSlot::Lost]) = (missing, &slots[..]) {
        return Ok(Some(*id));
    }
    // Only later tides can show that one was merely lost with its copy.
    if slots.iter().any(|it| matches!(it, FreeSlot::Lost)) {
        let attested = async {
            while progress.borrow().header.acknowledged < newest {
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(VERIFY_404_AFTER, attested).await.ok();
    }
    let last = progress.borrow().header.clone();
    first_unreachable(bucket, &bucket.manifest().await?.value.header, &last).await
}

/// Whether a takeover has ended the term of `id` before that tide.
fn is_cut_off(quorum: &Quorum, id: TideId) -> bool {
    let known = quorum.own().bucket().known_manifest();
    known.is_some_and(|(it, _)| it.terms.holding(id.tide).is_some_and(|term| term.id != id.term))
}

async fn is_in_nearest(quorum: &Quorum, id: TideId) -> bool {
    let nearest = quorum.nearest(Kind::TideRead)[0].bucket();
    !is_cut_off(quorum, id)
        && (is_covered(quorum.own().bucket(), id)
            || matches!(has_tide(nearest, id.key()).await, Ok(true)))
}

/// Fails if the applied tide `id` is absent from `quorum`, or a takeover has cut it off. One fault cannot
/// cause either.
async fn check_in_quorum(quorum: &Quorum, id: TideId) -> Result<()> {
    let own = quorum.own().bucket();
    let is_kept = !is_cut_off(quorum, id)
        && (is_covered(own, id)
            || download_anywhere(quorum, id).await?.is_some()
            || own.manifest().await?.value.header.tide >= id.tide);
    if is_kept {
        return Ok(());
    }
    Error::lost(id.key()).raise_alarm();
    Err(Error::Diverged(format!("its places no longer have the tide {}", id.key())))
}
