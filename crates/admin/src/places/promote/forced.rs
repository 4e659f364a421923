//! Making a new database of what the remaining places have (rule M11 in `docs/protocol.md`).
//!
//! The old home and its processes may be alive. So the new database has another id, under which its
//! files and tides are stored again, and no key that an old process names is one of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{Entry, History, Manifest, PlaceInfo, PlaceList, Retention, Seal};
use tidemark_bucket::format::{
    MirrorManifest, REPAIR_GATHERER, Tide, TideHeader, TideId, invariants,
};
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Prefix, Versioned};
use tidemark_places::{ANSWER_TIMEOUT, Places, Root};
use tokio::time::timeout;

use super::files::{copy_missing, put_slot, sizes_in};
use super::{COPY_CONCURRENCY, Consent, MAX_ATTEMPTS, Promoted, Salvage, TOO_SLOW, Target};
use crate::import::traces::{MissedImport, missed_import};
use crate::places::examine::unfit;
use crate::upgrade::UPGRADER;
use crate::{Progress, Result};

/// An intact tide from a mirror, which may not have counted.
type EarlyTide = (Arc<TideHeader>, Bytes);

/// A place that answers, and belongs to the database.
pub(super) struct Survivor {
    pub place: PlaceInfo,
    bucket: Bucket,
    /// The places that it knows.
    pub list: PlaceList,
    /// The manifests that it has.
    pub snapshots: Vec<Manifest>,
}

/// Promotes `target`, since the database is unusable for the reason `why`.
pub(super) async fn promote(
    survivors: &[Survivor],
    target: &Target<'_>,
    old_home: Option<PlaceInfo>,
    why: String,
    consent: Consent,
    progress: &dyn Progress,
) -> Result<Promoted> {
    progress.begin("reading", None);
    let base = newest_whole_snapshot(survivors).await?;
    let base = base.ok_or_else(|| {
        unfit(target.place, format!("{why}, and no place that is left has a whole snapshot"))
    })?;
    let found = read_tides(survivors, &base.header).await?;
    // The mirrors' snapshot may be older than an upgrade, which has locked the old program out.
    let is_upgraded = base.compactor == UPGRADER
        || found
            .iter()
            .any(|(header, _)| header.gatherer.program.understands.earlier_format().is_none());
    if let Some(format) = base.features.earlier_format().filter(|_| !is_upgraded) {
        let advice = "promote it with the old program, and upgrade it afterwards";
        return Err(unfit(target.place, format!("{why}, and it has format {format}; {advice}")));
    }
    let lack = match missed_import(base, found.iter().map(|(header, _)| &**header)) {
        MissedImport::Yes => Some("no place that is left has all the rows that were imported"),
        MissedImport::Maybe if !consent.began_empty => Some(
            "the places that are left may lack rows that were imported. If the database began with \
             `import` or `restore`, do that again in a new prefix. If not, add --began-empty",
        ),
        MissedImport::Maybe | MissedImport::No => None,
    };
    if let Some(lack) = lack {
        return Err(unfit(target.place, format!("{why}, and {lack}")));
    }
    let tides = proven_tides(&base.header, &found);
    let last = tides.last().map_or(&base.header, |(header, _)| header);
    let salvage = Salvage { why, tide: last.tide, time_s: last.clocks.store.time_s };
    if !consent.accepts_loss {
        return Ok(Promoted::WouldLose(salvage));
    }

    let manifest = Manifest {
        database: Nonce(target.bucket.env().random()),
        retention: Retention::default(),
        // The pins are manifests of the old database.
        history: History::default(),
        ..base.moved_to(target.place, Vec::new())
    };
    let to = &target.bucket.for_database(manifest.database);
    if old_home.is_some() {
        let (database, name) = (base.database, target.place.name.clone());
        let places = PlaceList { home: old_home, ..PlaceList::default() };
        let predecessor = MirrorManifest { database, name, places, snapshot: None };
        to.put(ObjectKey::Predecessor, predecessor.encode()).await?;
    }
    let sources = Vec::from_iter(survivors.iter().map(|it| &it.bucket));
    let slots = slots_of(&base.header, tides).map(|(key, bytes)| put_slot(to, key, bytes));
    futures::try_join!(
        stream::iter(Vec::from_iter(slots)).buffer_unordered(COPY_CONCURRENCY).try_collect::<()>(),
        copy_missing(base.files().cloned().collect(), base, &sources, to, progress),
    )?;
    for _ in 0..MAX_ATTEMPTS {
        let held = target.bucket.get_versioned(ObjectKey::Manifest).await?;
        let Versioned { revision, .. } =
            held.ok_or_else(|| unfit(target.place, "it has been emptied"))?;
        // Another command has come first.
        if matches!(target.read_root().await?, Root::Home(it) if !it.places.is_quorum()) {
            return Ok(Promoted::AlreadyHome);
        }
        if target.publish(&manifest, &revision).await? {
            return Ok(Promoted::Forced(salvage));
        }
    }
    Err(TOO_SLOW)
}

/// Those of the places in `list` that answer with a manifest of `database`, nearest first.
pub(super) async fn find_survivors(
    places: &Places,
    database: Nonce,
    list: &[PlaceInfo],
) -> Vec<Survivor> {
    let read = async |place: &PlaceInfo| {
        let bucket = places.connect(place).ok()?.for_database(database);
        let root = timeout(ANSWER_TIMEOUT, Root::read(&bucket)).await.ok()?.ok()?;
        let list = root.places()?.clone();
        let snapshots = match root {
            _ if root.database() != Some(database) => return None,
            Root::Mirror(found) => Vec::from_iter(found.value.snapshot),
            Root::Home(newest) => {
                let whole = bucket.get(ObjectKey::WholeSnapshot).await.ok()?;
                let whole = whole.and_then(|bytes| Manifest::decode_valid(&bytes).ok());
                whole.into_iter().chain([*newest]).collect()
            }
            Root::Missing | Root::Unreadable(..) => return None,
        };
        Some(Survivor { place: place.clone(), bucket, list, snapshots })
    };
    let found = join_all(Vec::from_iter(list.iter().map(read))).await;
    let mut survivors = Vec::from_iter(found.into_iter().flatten());
    survivors.sort_by_cached_key(|it| it.bucket.min_rtt());
    survivors
}

/// Leaves out the `survivors` that have another history than `place`, as after a rollback of the home.
pub(super) fn keep_history_of(place: &PlaceInfo, survivors: &mut Vec<Survivor>) {
    let own = survivors.iter().find(|it| it.place == *place).and_then(|it| it.snapshots.last());
    if let Some(own) = own.map(|it| it.header.clone()) {
        survivors.retain(|it| it.snapshots.iter().all(|it| !it.header.diverges_from(&own)));
    }
}

async fn newest_whole_snapshot(survivors: &[Survivor]) -> Result<Option<&Manifest>> {
    let listings = survivors.iter().map(|it| sizes_in(&it.bucket));
    let listings = futures::future::try_join_all(Vec::from_iter(listings)).await?;
    let is_whole = |manifest: &&Manifest| {
        manifest
            .files()
            .all(|it| listings.iter().any(|sizes| sizes.get(&it.key()) == Some(&it.size())))
    };
    let snapshots = survivors.iter().flat_map(|it| &it.snapshots);
    Ok(snapshots.filter(is_whole).max_by_key(|it| it.generation))
}

/// Every intact tide after `base` that a survivor has, by number.
async fn read_tides(survivors: &[Survivor], base: &TideHeader) -> Result<Vec<EarlyTide>> {
    // A place of a quorum may have a tide only as the copy of a takeover.
    let folders = survivors.iter().flat_map(|it| [(it, Prefix::Tides), (it, Prefix::Copies)]);
    let folders = Vec::from_iter(folders);
    let listings = folders.iter().map(|(it, folder)| it.bucket.list(*folder, usize::MAX));
    let listings = futures::future::try_join_all(Vec::from_iter(listings)).await?;
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    for ((survivor, _), listed) in folders.iter().zip(listings) {
        for object in listed {
            if let ObjectKey::Tide(term, tide) | ObjectKey::TideCopy(tide, term) = object.key
                && tide > base.tide
            {
                holders.entry((tide, term)).or_default().push((&survivor.bucket, object.key));
            }
        }
    }
    let reads = holders.iter().map(|(&(tide, term), it)| read_tide(it, TideId { term, tide }));
    let read = stream::iter(Vec::from_iter(reads)).buffered(COPY_CONCURRENCY);
    Ok(read.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

async fn read_tide(holders: &[(&Bucket, ObjectKey)], id: TideId) -> Result<Option<EarlyTide>> {
    for &(holder, key) in holders {
        if let Some(bytes) = holder.get(key).await?
            && let Ok(tide) = Tide::decode(id.key(), bytes.clone())
        {
            return Ok(Some((tide.header, bytes)));
        }
    }
    Ok(None)
}

/// The tides that follow `base` without a gap, and that a later header shows to have counted. Any
/// other may have lost its slot at home to a seal, and may hold a write that was never saved.
///
/// The mirrors keep the tides that `repair` has given up. So of two chains, this takes the repair's, or else
/// the one that was in use last.
fn proven_tides(base: &TideHeader, found: &[EarlyTide]) -> Vec<EarlyTide> {
    let proofs = |id: TideId| {
        let headers = found.iter().map(|(later, _)| later);
        headers.filter(move |later| later.acknowledged >= id.tide && later.descends_from(id))
    };
    let rank = |tide: &TideHeader| {
        let last_used = proofs(tide.id()).map(|it| it.clocks.store.time_s).max();
        (&*tide.gatherer.name == REPAIR_GATHERER, last_used)
    };
    let (mut last, mut chain) = (base, Vec::new());
    for rivals in found.chunk_by(|(one, _), (other, _)| one.tide == other.tide) {
        let proven = rivals.iter().filter(|(tide, _)| {
            tide.tide == last.tide + 1
                && invariants::check_succession(last, tide).is_ok()
                && proofs(tide.id()).next().is_some()
        });
        if let Some((tide, bytes)) = proven.max_by(|one, other| rank(&one.0).cmp(&rank(&other.0))) {
            chain.push((tide.clone(), bytes.clone()));
            last = tide;
        }
    }
    chain
}

/// The objects that lead to `base` from the terms before it, and on through `tides`.
fn slots_of(base: &TideHeader, tides: Vec<EarlyTide>) -> impl Iterator<Item = (ObjectKey, Bytes)> {
    let later = tides.iter().map(|(header, _)| header.id());
    let ids = Vec::from_iter(base.lineage.iter().copied().chain([base.id()]).chain(later));
    let seal = |pair: &[TideId]| {
        let key = TideId { tide: pair[0].tide + 1, ..pair[0] }.key();
        (pair[0].term != pair[1].term).then(|| (key, Seal { successor: pair[1].term }.encode(key)))
    };
    let seals = Vec::from_iter(ids.windows(2).filter_map(seal));
    tides.into_iter().map(|(header, bytes)| (header.id().key(), bytes)).chain(seals)
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::format::{GathererInfo, Role};

    use super::*;

    #[test]
    fn a_tide_is_taken_only_if_a_later_one_of_its_chain_acknowledges_it() {
        let base = TideHeader::first(Nonce(1));
        let next = |last: &TideHeader, acknowledged| TideHeader {
            tide: last.tide + 1,
            acknowledged,
            ..last.clone()
        };
        let taken = |found: &[&TideHeader]| {
            let found = Vec::from_iter(found.iter().map(|&it| (it.clone().into(), Bytes::new())));
            Vec::from_iter(proven_tides(&base, &found).iter().map(|(it, _)| (it.term.0, it.tide)))
        };
        let second = next(&base, 1);
        let beaten = next(&second, 1);
        let successor = second.succeeded_by(Nonce(2), base.gatherer.clone());
        let last = next(&successor, 3);
        assert_eq!(taken(&[&second, &beaten]), []);
        assert_eq!(taken(&[&second, &beaten, &successor]), [(1, 2)]);
        assert_eq!(taken(&[&second, &beaten, &successor, &last]), [(1, 2), (2, 3)]);
        assert_eq!(taken(&[&beaten, &successor, &last]), []);

        // A repair has given up `second`, which `given_up` acknowledges.
        let given_up = next(&second, 2);
        let repaired =
            base.succeeded_by(Nonce(3), GathererInfo::new(Role::Compactor, REPAIR_GATHERER));
        let later = next(&repaired, 2);
        assert_eq!(taken(&[&second, &repaired, &given_up, &later]), [(3, 2)]);
        assert_eq!(taken(&[&repaired, &second, &later, &given_up]), [(3, 2)]);
    }
}
