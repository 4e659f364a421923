//! Putting a copy of the manifest back, and storing that copy again.

use std::sync::Arc;

use tidemark_bucket::format::{Manifest, TideHeader, invariants};
use tidemark_bucket::{Error as BucketError, ObjectKey, Prefix};
use tidemark_places::{Baseline, Objection};

use super::rows::rows_apart_from;
use super::{Finding, Outcome, Remedy, announce};
use crate::Store;
use crate::store::Held;
use crate::verify::{Content, History, Problem, Remains, check_manifest_copy};
use crate::{Progress, Result};

/// Added to the generation and the epoch of the copy, because later ones may have been published
/// and never copied. If an epoch were claimed twice, its first compactor could resume and sweep the
/// files of the second. If a generation were used twice, a delayed copy could be mistaken for the
/// newest.
const COUNTER_MARGIN: u64 = 1000;
const NO_COPY: &str = "it has no copy, and nothing else says which files make up the snapshot";
const IN_DOUBT: &str = "several databases have objects here, and nothing shows which was the last. \
                        For a quorum, give all its places as --bucket. Otherwise move the folders \
                        of the earlier databases away";

/// Replaces a manifest that is missing or corrupt. Also returns the new one, if there can be one.
pub(super) async fn restore_lost(store: &Store, act: bool) -> Result<(Outcome, Option<Manifest>)> {
    let unrepairable = |why| Ok(((Remedy::Unrepairable(why), false), None));
    let id = match Box::pin(Remains::read(store.home())).await? {
        Remains::Home(id) => id,
        Remains::Place(_) | Remains::Unknown => return unrepairable(NO_COPY),
        Remains::InDoubt => return unrepairable(IN_DOUBT),
    };
    let (places, store) = (store.places(), &Store::from(&store.home().for_database(id)));
    let old = store.get_versioned(ObjectKey::Manifest).await?;
    if old.as_ref().is_some_and(|old| Manifest::decode_valid(&old.value).is_ok()) {
        return Ok(((Remedy::AlreadyRepaired, false), None));
    }
    let Some(copy) = newest_copy(store).await? else {
        return unrepairable(NO_COPY);
    };
    // With no manifest, nothing has said yet which other places there are. Lost tides are repaired next.
    let baseline = Baseline { bucket: store.home(), manifest: &copy };
    let survey = places.survey(baseline, &copy.places.mirrors).await;
    Objection::refuse(
        survey.objections.iter().filter(|it| !matches!(it, Objection::TidesAhead(_))),
    )?;
    let misses_import = !copy.opened
        && copy.files().next().is_none()
        && !store.home().list(Prefix::Snapshots, 1).await?.is_empty();
    if misses_import || !store.has_all_files(&copy).await? {
        return unrepairable("its newest copy does not match the snapshot's files");
    }
    let opened = copy.opened || !store.home().list(Prefix::Tides, 1).await?.is_empty();
    let new = Manifest { opened, ..successor_of(&copy) };
    let applied = act && publish(store, old, &new).await?;
    Ok((
        (Remedy::RestoreManifest { generation: copy.generation, is_newest: true }, applied),
        Some(new),
    ))
}

/// If an older manifest was put over the newest, puts back the newest copy that is intact and has
/// its files. All other damage may only follow from that.
///
/// A second history that has begun on the older manifest is given up. It has lasted only while LIST
/// failed, and has swept nothing, so its rows can be named. Those of the first cannot.
pub(super) async fn restore_later(
    store: &Store,
    history: &History,
    act: bool,
    progress: &dyn Progress,
) -> Result<Option<Finding>> {
    let Some((copy, newest)) = later_copy(store, history).await? else { return Ok(None) };
    let old = store.get_versioned(ObjectKey::Manifest).await?.ok_or(BucketError::NoDatabase)?;
    let present = Manifest::decode(&old.value)?;
    if copy.generation <= present.generation && !is_overtaken(history, copy, &present) {
        return Ok(None);
    }
    let is_newest = copy.generation == newest;
    let remedy = match copy.header.diverges_from(&history.walk.head) {
        true => {
            let rows = rows_apart_from(store, history, &copy.header).await?;
            Remedy::ResumeFirstHistory { generation: copy.generation, is_newest, rows }
        }
        false => Remedy::RestoreManifest { generation: copy.generation, is_newest },
    };
    let mut finding = Finding {
        problem: Problem::corrupt(ObjectKey::Manifest, "it is older than its newest copy"),
        remedy,
        applied: false,
    };
    if act {
        if finding.remedy.loses_anything() {
            announce(store, progress, &finding).await?;
        }
        // Each new epoch has taken a generation, so the epoch has risen by no more than this.
        let epoch = present.epoch.max(copy.epoch + (newest - copy.generation));
        let generation = present.generation.max(newest);
        let new = successor_of(&Manifest { generation, epoch, ..copy.clone() });
        finding.applied = publish(store, Some(old), &new).await?;
    }
    Ok(Some(finding))
}

/// Stores the manifest's copy again, if no copy can be used.
pub(super) async fn restore_copy(
    store: &Store,
    history: &History,
    act: bool,
) -> Result<Option<Finding>> {
    let Some(problem) = check_manifest_copy(store, history).await? else { return Ok(None) };
    if act {
        store.home().store_manifest_copy(&*store.manifest().await?).await?;
    }
    Ok(Some(Finding { problem, remedy: Remedy::CopyManifest, applied: act }))
}

/// The copy for [`restore_later`], and the newest generation that its history may have reached.
async fn later_copy<'a>(
    store: &Store,
    history: &'a History,
) -> Result<Option<(&'a Manifest, u64)>> {
    let (walk, mut newest) = (&history.walk, 0);
    for (key, content) in history.copies.iter().rev() {
        let &ObjectKey::ManifestCopy(generation) = key else { continue };
        let is_first =
            matches!(content, Content::Manifest(it) if is_overtaken(history, it, &walk.manifest));
        if generation <= walk.manifest.generation && !is_first {
            continue;
        }
        newest = newest.max(generation);
        let Content::Manifest(copy) = content else { continue };
        if store.has_all_files(copy).await? {
            return Ok(Some((copy, newest)));
        }
    }
    Ok(None)
}

/// Whether the `present` manifest is of a second history, which has branched off that of `copy`.
/// Generations cannot show that, since both histories count them. But only the second still has its
/// first tide after the branch, which begins a term.
fn is_overtaken(history: &History, copy: &Manifest, present: &Manifest) -> bool {
    let branches_off = |tide: &TideHeader| {
        let before = tide.lineage.last().filter(|end| end.tide + 1 == tide.tide);
        before.is_some_and(|&before| copy.header.descends_from(before))
            && tide.diverges_from(&copy.header)
            && history.walk.head.descends_from(tide.id())
    };
    // A repair has already chosen between the histories from before it.
    present.generation < copy.generation + COUNTER_MARGIN
        && history.tides.values().filter_map(Content::header).any(branches_off)
}

async fn publish(store: &Store, old: Option<Held>, new: &Manifest) -> Result<bool> {
    invariants::check_manifest(new)?;
    let published = store.replace(ObjectKey::Manifest, old, new.encode()).await?;
    if published {
        store.home().store_manifest_copy(new).await?;
    }
    Ok(published)
}

pub(super) fn successor_of(copy: &Manifest) -> Manifest {
    let (generation, epoch) = (copy.generation + COUNTER_MARGIN, copy.epoch + COUNTER_MARGIN);
    Manifest { generation, epoch, compactor: String::new(), ..copy.clone() }
}

/// An older copy is of no use, because the sweeper protects only what the newest one needs.
async fn newest_copy(store: &Store) -> Result<Option<Arc<Manifest>>> {
    let found = store.home().newest_manifest_copy().await?;
    match found.map(|it| Manifest::decode_valid(&it.value)).transpose() {
        Err(BucketError::Corrupt { .. }) => Ok(None),
        copy => Ok(copy?.map(Arc::new)),
    }
}
