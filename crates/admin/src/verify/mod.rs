//! Looking for damage, in a database that may be in full use.
//!
//! - `rules` says what must hold of a manifest, of one header after another, and of a table.
//! - `contents` reads each object of the logs and the tides, and `history` checks that they are
//!   continuous with the snapshot. `evidence` says which other objects they show to have been
//!   stored.
//! - `manifest_copy` checks that the manifest could be put back, and `tide_copies` that each tide could.
//! - `snapshot` reads the snapshot's files, until it has seen all that one manifest names. `kept`
//!   reads those of the history, and `file_copies` each copy of one.
//! - `votes` checks the manifest of a quorum, and `redundancy` that its slots are in two places.
//! - `remains` finds the database of a bucket that has lost its manifest.
//! - `problem` describes what these checks find.

mod contents;
mod evidence;
mod file_copies;
mod history;
mod kept;
mod manifest_copy;
mod problem;
mod redundancy;
mod remains;
mod rules;
mod snapshot;
mod tide_copies;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_bucket::{Bucket, Error as BucketError, Nonce, ObjectKey, Prefix};
use tidemark_crdt::TideNo;

pub(crate) use self::contents::{Content, read_all, read_marks};
pub(crate) use self::evidence::TidesEnd;
pub(crate) use self::history::{History, MAX_MISSING};
pub(crate) use self::kept::Kept;
pub(crate) use self::manifest_copy::check_manifest_copy;
pub use self::problem::{Damage, Problem};
pub(crate) use self::redundancy::{Cure, WeakSlot, find_weak_slots};
pub(crate) use self::remains::Remains;
pub(crate) use self::snapshot::Snapshot;
pub(crate) use self::votes::Register;
use crate::Store;
use crate::store::{is_due_to_move, is_moving};
use crate::stranded::{self, KeptWrites};
use crate::{Error, Progress, Result};

/// What was checked, and what was found.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The newest tide that can be reached from the snapshot.
    pub tide: TideNo,
    /// Files checked.
    pub files: usize,
    /// The rows in the files. A row with changes in several runs counts once for each.
    pub rows: u64,
    /// The receipts of idempotency keys in the files. They do not count as rows.
    pub receipts: u64,
    /// The total size of the files.
    pub bytes: u64,
    /// The further files that the history and the named snapshots need, and their total size.
    pub history: (usize, u64),
    /// Slots of the tide log checked.
    pub tides: usize,
    /// Slots of replicas' logs checked.
    pub segments: usize,
    /// The bad objects. The database is intact if there are none.
    pub problems: Vec<Problem>,
    /// The writes that no tide has, although they may have been saved.
    pub kept_writes: Vec<KeptWrites>,
    /// Whether all the bad objects only wait for the sweeper, so that `repair` has nothing to do.
    pub is_harmless: bool,
    /// Whether the votes and the second copies of slots were not checked, because of a move.
    pub is_moving: bool,
    /// What earlier databases have left under the same prefix. It does no harm.
    pub other_databases: Vec<OtherDatabase>,
    /// The places of a quorum that did not answer, and so were not checked.
    pub unreached: BTreeSet<String>,
    /// Those among them that do not count, because they have been emptied or rolled back.
    pub gone_back: BTreeSet<String>,
    /// How many files each place of a quorum has yet to get from the others, unless that is none.
    pub uncopied: BTreeMap<String, usize>,
    /// The slots that only one place was seen to have. A silent place may have them too, or their
    /// owner has died before it stored them twice.
    pub in_one_place: BTreeSet<ObjectKey>,
    /// Where a slot among the `problems` is missing too. That place may be the one that has lost it.
    pub also_missing: Vec<Problem>,
}

/// The objects of a database that the manifest does not name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OtherDatabase {
    /// The database's id.
    pub id: Nonce,
    /// The folders that hold the database's objects and nothing else, below the database's URL.
    pub folders: Vec<String>,
    /// How many objects.
    pub objects: usize,
    /// The total size of the objects.
    pub bytes: u64,
}

/// Checks every object, and that the snapshot, the tides and the logs follow each other without gap
/// or overlap.
pub async fn verify(store: impl Into<Store>, progress: Arc<dyn Progress>) -> Result<Report> {
    let verify = |store: Store| {
        let (list, progress) = (store.known_list(), progress.clone());
        async move {
            let report = verify_once(&store, progress).await?;
            // The new place of a move lacks what the old one had, and that is no damage.
            let is_certain = report.problems.is_empty() || store.known_list() == list;
            if is_certain { Ok(report) } else { Err(is_moving().into()) }
        }
    };
    store.into().repeat_after_move(verify).await
}

async fn verify_once(store: &Store, progress: Arc<dyn Progress>) -> Result<Report> {
    store.check_places().await?;
    let progress = &progress;
    let check = |store| async move { check_all(&store, progress.clone()).await };
    // The report names a late place as unchecked. But what the others lack is lost only if that does too.
    let report = store.impatient().checking_later(check).await;
    let is_clean = report.as_ref().is_ok_and(|it| it.problems.is_empty());
    if is_clean || !store.may_have_missed() { report } else { store.checking_later(check).await }
}

async fn check_all(store: &Store, progress: Arc<dyn Progress>) -> Result<Report> {
    let (store, problem) = &match check_manifest(store.clone()).await {
        Err(Error::Bucket(error)) if is_due_to_move(&error) => (store.across_move().await?, None),
        checked => checked?,
    };
    // Neither list has a second copy of everything then, and the new one's votes start empty.
    let is_moving = store.is_across_move();
    if let Some(problem) = problem.clone() {
        return Ok(Report { problems: vec![problem], ..Report::default() });
    }
    let (history, kept_writes) =
        futures::try_join!(History::check(store, &*progress), stranded::find_now(store))?;
    let mut is_harmless = true;
    for problem in &history.problems {
        is_harmless = is_harmless && history.is_harmless(store, problem).await?;
    }
    let (bad_copy, weak_slots) = match is_moving {
        true => (None, Vec::new()),
        false => {
            (check_manifest_copy(store, &history).await?, find_weak_slots(store, &history).await?)
        }
    };
    let (weak_slots, unproven): (Vec<_>, Vec<_>) =
        weak_slots.into_iter().partition(|it| it.is_certain);
    let History { walk, tides, segments, mut problems, .. } = history;
    is_harmless &= weak_slots.iter().all(|it| it.cure.is_none());
    let mut also_missing = Vec::from_iter(weak_slots.iter().flat_map(|it| it.also_missing.clone()));
    problems.extend(weak_slots.into_iter().map(|it| it.problem));
    if let Some(quorum) = store.quorum().filter(|_| !is_moving) {
        let weaknesses = Register::read(store, quorum).await?.weaknesses();
        is_harmless &= weaknesses.is_empty();
        problems.extend(weaknesses);
    }
    if let Some(bad_copy) = bad_copy {
        problems.retain(|problem| problem.key != bad_copy.key);
        problems.push(bad_copy);
        is_harmless = false;
    }
    let Snapshot { files, rows, receipts, bytes, damage, uncopied } =
        Snapshot::check(store, &*progress).await?;
    is_harmless &= damage.is_empty();
    problems.extend(damage.into_iter().map(|(problem, _)| problem));
    let kept = Kept::check(store, &*progress).await?;
    is_harmless &= kept.damage.is_empty();
    problems.extend(kept.damage.into_iter().map(|(problem, _)| problem));
    let mut counts = BTreeMap::new();
    for place in uncopied.into_iter().chain(kept.uncopied).filter_map(|it| it.place) {
        *counts.entry(place).or_default() += 1;
    }
    let database = walk.manifest.database;
    problems.iter_mut().chain(&mut also_missing).for_each(|it| it.database = Some(database));
    let other_databases = store.retry(|| other_databases(store, database)).await?;
    let (tide, tides, segments) = (walk.head.tide, count_found(&tides), count_found(&segments));
    Ok(Report {
        tide,
        files,
        rows,
        receipts,
        bytes,
        history: (kept.files, kept.bytes),
        tides,
        segments,
        problems,
        also_missing,
        kept_writes,
        is_harmless,
        is_moving,
        other_databases,
        unreached: store.unreached(),
        gone_back: store.gone_back(),
        uncopied: counts,
        in_one_place: unproven.into_iter().map(|it| it.problem.key).collect(),
    })
}

fn count_found(objects: &BTreeMap<ObjectKey, Content>) -> usize {
    objects.values().filter(|it| !matches!(it, Content::Damaged(Damage::Missing))).count()
}

/// What is wrong with the manifest, if it cannot be used, and the objects of its database. Those are
/// other than `store` if only a vote has led to a quorum. Fails if there never was a database.
#[crate::boxed]
pub(crate) async fn check_manifest(mut store: Store) -> Result<(Store, Option<Problem>)> {
    let mut problem = None;
    if store.quorum().is_none()
        && let Err(error) = store.manifest().await
    {
        problem = Some(match error {
            BucketError::NoDatabase if !store.home().stored_databases().await?.is_empty() => {
                Problem::new(ObjectKey::Manifest, Damage::Missing)
            }
            error => Problem::of(error)?,
        });
        if let Remains::Place(manifest) = Box::pin(Remains::read(store.home())).await? {
            store = Store::from(&store.places().clone().in_quorum(&manifest, 0)?).retrying();
        }
    }
    if let Some(quorum) = store.quorum() {
        let database = Some(store.home().database().await?);
        problem =
            Register::read(&store, quorum).await?.failure().map(|it| Problem { database, ..it });
    }
    Ok((store, problem))
}

/// Those in the first place that answers.
async fn other_databases(store: &Store, own: Nonce) -> Result<Vec<OtherDatabase>, BucketError> {
    let mut places = Vec::from_iter(store.quorum().into_iter().flat_map(|it| it.places()));
    places.sort_by_key(|it| store.is_left_out(it));
    let first = places.first().map_or(store.home(), |it| it.bucket());
    let mut found = others_in(first, own).await;
    for place in places.iter().skip(1) {
        if matches!(found, Err(BucketError::Unreachable(_))) {
            found = others_in(place.bucket(), own).await;
        }
    }
    found
}

async fn others_in(bucket: &Bucket, own: Nonce) -> Result<Vec<OtherDatabase>, BucketError> {
    let mut others = Vec::new();
    for id in bucket.stored_databases().await?.into_iter().filter(|&id| id != own) {
        let mut other = OtherDatabase { id, folders: Vec::new(), objects: 0, bytes: 0 };
        for folder in Prefix::OF_DATABASE {
            let listed = bucket.for_database(id).list(folder, usize::MAX).await?;
            other.folders.extend(listed.first().map(|_| folder.stored_name(id) + "/"));
            other.objects += listed.len();
            other.bytes += listed.iter().map(|object| object.size).sum::<u64>();
        }
        others.extend(Some(other).filter(|other| other.objects > 0));
    }
    Ok(others)
}
