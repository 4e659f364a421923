//! Checking the manifest and the files that it names.

use tidemark_bucket::Error as BucketError;
use tidemark_bucket::format::File;
use tidemark_bucket::sst::{InMemorySst, KeyRange};

use super::file_copies::FileCopies;
use super::{Damage, Problem, rules};
use crate::Store;
use crate::files::FileProgress;
use crate::salvage::{lost_within, salvage};
use crate::{LostRange, Progress, Result};

/// Each check holds two copies of a file in memory.
const MAX_CONCURRENT_FILES: usize = 8;

/// The files of one manifest, checked.
#[derive(Default)]
pub(crate) struct Snapshot {
    pub files: usize,
    pub rows: u64,
    pub receipts: u64,
    pub bytes: u64,
    /// Each problem, and the keys that it costs if no copy of the file is intact.
    pub damage: Vec<(Problem, Option<Vec<LostRange>>)>,
    /// See [`FileCopies::uncopied`].
    pub uncopied: Vec<Problem>,
}

/// What is wrong with the copies of a file, if anything.
struct FileDamage {
    problems: Vec<Problem>,
    uncopied: Option<Problem>,
    /// The keys of the bad blocks, if no copy is intact.
    lost: Option<Vec<KeyRange>>,
}

impl Snapshot {
    #[crate::boxed]
    pub async fn check(store: &Store, progress: &dyn Progress) -> Result<Self> {
        let mut files = FileProgress::new("snapshot", MAX_CONCURRENT_FILES);
        let check = |file, _| check_file(store.clone(), file);
        let manifest = loop {
            let manifest = store.manifest().await?;
            if files.round(store, &manifest, progress, check).await? {
                break manifest;
            }
        };
        let mut snapshot = Self::default();
        for run in &manifest.runs {
            for file in &run.files {
                snapshot.files += 1;
                snapshot.rows += u64::from(file.meta.data_rows());
                snapshot.receipts += u64::from(file.meta.receipts);
                snapshot.bytes += file.size();
                let FileDamage { problems, uncopied, lost } = &files.done[&file.name];
                snapshot.uncopied.extend(uncopied.clone());
                let lost = lost.as_ref().map(|lost| lost_within(lost, &run.keys));
                snapshot.damage.extend(problems.iter().map(|it| (it.clone(), lost.clone())));
            }
        }
        Ok(snapshot)
    }
}

/// What is wrong with the copies of `file`.
async fn check_file(store: Store, file: File) -> Result<FileDamage> {
    let FileCopies { mut problems, uncopied, intact, damaged: mut copies } =
        FileCopies::read(&store, &file).await?;
    if problems.iter().any(|it| it.damage == Damage::Missing)
        && !store.manifest().await?.names(file.key())
    {
        return Err(BucketError::Gone(file.key()).into());
    }
    let check_rows = async move {
        copies.extend(intact.clone());
        let bytes = intact.ok_or(BucketError::lost(file.key()));
        let table = bytes.and_then(|bytes| InMemorySst::new(file.sst(), bytes));
        let Err(error) = table.and_then(|table| rules::check_sst(&table)) else {
            return Ok(FileDamage { problems, uncopied, lost: None });
        };
        if problems.is_empty() {
            problems.push(Problem::of(error)?);
        }
        Ok(FileDamage { problems, uncopied, lost: Some(salvage(&file, &copies, |_, _, _| {})) })
    };
    store.env().spawn_background(check_rows).await
}
