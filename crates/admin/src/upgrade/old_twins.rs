//! The twins that a quorum of format 4 had of its slots. A tide's twin has another key now, and a
//! segment has none.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{Entry, Manifest, Segment, TideHeader, may_be_seal};
use tidemark_bucket::{Bucket, Error, Listed, ObjectKey, Prefix, Result};
use tidemark_places::{Kind, Place, Quorum};

use super::migrate::is_old;
use crate::Store;
use crate::store::Holding;

const MAX_CONCURRENT_COPIES: usize = 32;

/// Stores each old twin that the snapshot does not cover where it is read now, if that key is free. Its
/// writer has sent the same bytes to the slot, so that PUT could land at any time too.
pub(super) async fn copy_old_twins(store: &Store) -> Result<()> {
    let Some(quorum) = store.quorum() else { return Ok(()) };
    let manifest = store.manifest().await?;
    let listings = store.ask(quorum, Kind::List, list_logs_and_copies).await?;
    let copies = listings.iter().map(|(place, listed)| copy_in(place.bucket(), listed, &manifest));
    try_join_all(Vec::from_iter(copies)).await.map(drop)
}

/// Puts the old twin of each segment that `gathered` does not include over its slot, if that is damaged.
pub(super) async fn mend_from_old_twins(store: &Store, gathered: &TideHeader) -> Result<()> {
    let Some(quorum) = store.quorum() else { return Ok(()) };
    let slots = store.list(Prefix::Copies).await?.into_iter().filter_map(|it| match it.key {
        ObjectKey::OldSegmentTwin(at) if !gathered.vector.includes(at) => Some(at),
        _ => None,
    });
    let mend = |at| async move {
        let key = ObjectKey::Segment(at);
        for (place, held) in store.read_each(quorum, key).await? {
            // Smaller damage may have been a seal (rule Q21).
            let damaged =
                held.filter(|it| it.holding == Holding::Damage && !may_be_seal(it.size()));
            if let Some(damaged) = damaged
                && let Some(twin) = place.bucket().get(ObjectKey::OldSegmentTwin(at)).await?
                && Segment::decode(key, twin.clone()).is_ok()
            {
                place.bucket().swap(key, twin, &damaged.stored.revision).await?;
            }
        }
        Ok(())
    };
    let mends = stream::iter(Vec::from_iter(slots)).map(mend);
    mends.buffer_unordered(MAX_CONCURRENT_COPIES).try_collect().await
}

/// Stores each segment of an old log that `gathered` does not include in every place. Nothing carries it,
/// so only a third copy outlasts a lost object while a place is down. A place that still lacks one would
/// deny its writes, and so stops counting.
pub(super) async fn spread_old_segments(store: &Store, gathered: &TideHeader) -> Result<()> {
    let Some(quorum) = store.quorum() else { return Ok(()) };
    let is_wanted = |key| match key {
        ObjectKey::Segment(at) if !gathered.vector.includes(at) => {
            gathered.owners.get(&at.log).is_some_and(|owner| is_old(owner.join.program.understands))
        }
        _ => false,
    };
    let listings = store.ask(quorum, Kind::List, list_logs_and_copies).await?;
    let mut holders = BTreeMap::<_, usize>::new();
    let listed = listings.iter().flat_map(|(_, listed)| listed);
    for object in listed.filter(|it| is_wanted(it.key) && !may_be_seal(it.size)) {
        *holders.entry(object.key).or_default() += 1;
    }
    let everywhere = quorum.places().len();
    holders.retain(|_, count| *count < everywhere);
    let spreads = stream::iter(holders.into_keys()).map(|key| spread(store, quorum, key));
    let lacking: Vec<_> = spreads.buffer_unordered(MAX_CONCURRENT_COPIES).try_collect().await?;
    match Vec::from_iter(BTreeSet::from_iter(lacking.concat()))[..] {
        [] => Ok(()),
        [place] => quorum.revoke_places(&[place]).await,
        _ => Err(Error::Unreachable(
            "two places cannot take the old replicas' last writes; run a compactor until a tide has them".into(),
        )),
    }
}

/// Copies the segment at `key` to the places in which that is free. Returns those that may still lack it.
async fn spread(store: &Store, quorum: &Quorum, key: ObjectKey) -> Result<Vec<usize>> {
    let held = store.read_each(quorum, key).await?;
    let objects = || held.iter().flat_map(|(_, it)| it);
    let Some(entry) = objects().find(|it| it.holding == Holding::Entry) else {
        return Ok(Vec::new());
    };
    let mut lacking = BTreeSet::from_iter(0..quorum.places().len());
    for (place, object) in &held {
        let has_it = match object {
            // Damage is never taken for an absence.
            Some(object) => matches!(object.holding, Holding::Entry | Holding::Damage),
            None => {
                place.bucket().create_or_get(key, &entry.stored.value).await? == entry.stored.value
            }
        };
        if has_it {
            lacking.remove(&place.index());
        }
    }
    // Two seals show that it was never saved.
    let seals = objects().filter(|it| matches!(it.holding, Holding::Seal | Holding::RepairSeal));
    Ok(if seals.count() >= quorum.majority() { Vec::new() } else { Vec::from_iter(lacking) })
}

async fn list_logs_and_copies(place: Place) -> Result<Vec<Listed>> {
    let list = |folder| place.bucket().list(folder, usize::MAX);
    Ok(try_join_all([Prefix::Copies, Prefix::Logs].map(list)).await?.concat())
}

async fn copy_in(
    place: &Bucket,
    listed: &[Listed],
    Manifest { header, .. }: &Manifest,
) -> Result<()> {
    let held = BTreeSet::from_iter(listed.iter().map(|it| it.key));
    let pairs = listed.iter().filter_map(|it| match it.key {
        ObjectKey::OldTideTwin(term, tide) if tide > header.tide => {
            Some((it.key, ObjectKey::Tide(term, tide).twin()?))
        }
        ObjectKey::OldSegmentTwin(at) if !header.vector.includes(at) => {
            Some((it.key, ObjectKey::Segment(at)))
        }
        _ => None,
    });
    let copy = |(old, new)| async move {
        match place.get(old).await? {
            Some(bytes) => place.create(new, bytes).await.map(drop),
            None => Ok(()),
        }
    };
    let missing = Vec::from_iter(pairs.filter(|(_, new)| !held.contains(new)));
    stream::iter(missing).map(copy).buffer_unordered(MAX_CONCURRENT_COPIES).try_collect().await
}
