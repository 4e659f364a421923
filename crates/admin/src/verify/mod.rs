//! Looking for damage, in a database that may be in full use.
//!
//! - `rules` says what must hold of a manifest, of one header after another, and of a table.
//! - `contents` reads each object of the logs and the tides, and `history` checks that they are
//!   continuous with the snapshot. `evidence` says which other objects they show to have been
//!   stored.
//! - `manifest_copy` checks that the manifest could be put back, and `tide_copies` that each tide could.
//! - `snapshot` reads the snapshot's files, until it has seen all that one manifest names. `kept`
//!   reads those of the history.
//! - `problem` describes what these checks find.

mod contents;
mod evidence;
mod history;
mod kept;
mod manifest_copy;
mod problem;
mod rules;
mod snapshot;
mod tide_copies;

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_bucket::{Bucket, Error as BucketError, Nonce, ObjectKey, Prefix};
use tidemark_crdt::TideNo;

pub(crate) use self::contents::{Content, read_all, read_marks};
pub(crate) use self::evidence::TidesEnd;
pub(crate) use self::history::{History, MAX_MISSING};
pub(crate) use self::kept::Kept;
pub(crate) use self::manifest_copy::{check_manifest_copy, has_all_files};
pub use self::problem::{Damage, Problem};
pub(crate) use self::snapshot::Snapshot;
use crate::{Progress, Result};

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
    /// Whether all the bad objects only wait for the sweeper, so that `repair` has nothing to do.
    pub is_harmless: bool,
    /// What earlier databases have left under the same prefix. It does no harm.
    pub other_databases: Vec<OtherDatabase>,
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
pub async fn verify(bucket: &Bucket, progress: Arc<dyn Progress>) -> Result<Report> {
    if let Some(problem) = check_manifest(bucket).await? {
        return Ok(Report { problems: vec![problem], ..Report::default() });
    }
    let history = History::check(bucket, &*progress).await?;
    let mut is_harmless = true;
    for problem in &history.problems {
        is_harmless = is_harmless && history.is_harmless(bucket, problem).await?;
    }
    let bad_copy = check_manifest_copy(bucket, &history).await?;
    let History { walk, tides, segments, mut problems, .. } = history;
    if let Some(bad_copy) = bad_copy {
        problems.retain(|problem| problem.key != bad_copy.key);
        problems.push(bad_copy);
        is_harmless = false;
    }
    let Snapshot { files, rows, receipts, bytes, damage } =
        Snapshot::check(bucket, &*progress).await?;
    is_harmless &= damage.is_empty();
    problems.extend(damage.into_iter().map(|(problem, _)| problem));
    let kept = Kept::check(bucket, &*progress).await?;
    is_harmless &= kept.damage.is_empty();
    problems.extend(kept.damage.into_iter().map(|(problem, _)| problem));
    let database = walk.manifest.database;
    problems.iter_mut().for_each(|problem| problem.database = Some(database));
    let other_databases = other_databases(bucket, database).await?;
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
        is_harmless,
        other_databases,
    })
}

fn count_found(objects: &BTreeMap<ObjectKey, Content>) -> usize {
    objects.values().filter(|it| !matches!(it, Content::Damaged(Damage::Missing))).count()
}

/// What is wrong with the manifest, if it cannot be read. Fails if there never was a database.
pub(crate) async fn check_manifest(bucket: &Bucket) -> Result<Option<Problem>> {
    match bucket.manifest().await {
        Ok(_) => Ok(None),
        Err(BucketError::NoDatabase) if !bucket.stored_databases().await?.is_empty() => {
            Ok(Some(Problem::new(ObjectKey::Manifest, Damage::Missing)))
        }
        Err(error) => Problem::of(error).map(Some),
    }
}

async fn other_databases(bucket: &Bucket, own: Nonce) -> Result<Vec<OtherDatabase>> {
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
