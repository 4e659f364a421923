//! Checking the manifest and the files that it names.

use bytes::Bytes;
use tidemark_bucket::format::File;
use tidemark_bucket::sst::{InMemorySst, KeyRange};
use tidemark_bucket::{Bucket, Error as BucketError, FileBytes};

use super::{Damage, Problem, rules};
use crate::files::FileProgress;
use crate::salvage::{lost_within, salvage};
use crate::{LostRange, Progress, Result};

/// Each check holds a whole file and its twin in memory.
const MAX_CONCURRENT_FILES: usize = 8;

/// The files of one manifest, checked.
#[derive(Default)]
pub(crate) struct Snapshot {
    pub files: usize,
    pub rows: u64,
    pub receipts: u64,
    pub bytes: u64,
    /// Each problem, and the keys that it costs if neither the file nor its twin is intact.
    pub damage: Vec<(Problem, Option<Vec<LostRange>>)>,
}

/// What is wrong with a file and its twin, if anything.
struct FileDamage {
    problems: Vec<Problem>,
    /// The keys of the bad blocks, if neither of the two is intact.
    lost: Option<Vec<KeyRange>>,
}

impl Snapshot {
    pub async fn check(bucket: &Bucket, progress: &dyn Progress) -> Result<Self> {
        let mut files = FileProgress::new("snapshot", MAX_CONCURRENT_FILES);
        let check = |file, _| check_file(bucket.clone(), file);
        let manifest = loop {
            let manifest = bucket.manifest().await?.value;
            if files.round(bucket, &manifest, progress, check).await? {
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
                let FileDamage { problems, lost } = &files.done[&file.name];
                let lost = lost.as_ref().map(|lost| lost_within(lost, &run.keys));
                snapshot.damage.extend(problems.iter().map(|it| (it.clone(), lost.clone())));
            }
        }
        Ok(snapshot)
    }
}

/// What is wrong with `file` and with its twin.
async fn check_file(bucket: Bucket, file: File) -> Result<FileDamage> {
    let (mut problems, mut copies, mut best) = (Vec::new(), Vec::new(), None::<FileBytes>);
    for key in file.name.keys() {
        let Some(found) = bucket.get_file(&file, key).await? else {
            if !bucket.manifest().await?.value.names(key) {
                return Err(BucketError::Gone(key).into());
            }
            problems.push(Problem::new(key, Damage::Missing));
            continue;
        };
        if let Err(error) = &found.checked {
            problems.push(Problem { key, ..Problem::of(error.clone())? });
        }
        copies.push(found.bytes.clone());
        if best.as_ref().is_none_or(|best| best.checked.is_err() && found.checked.is_ok()) {
            best = Some(found);
        }
    }
    let check_rows = async move {
        let FileBytes { bytes, checked } = best.unwrap_or(FileBytes {
            bytes: Bytes::new(),
            checked: Err(BucketError::lost(file.key())),
        });
        let table = checked.and_then(|()| InMemorySst::new(file.sst(), bytes));
        let Err(error) = table.and_then(|table| rules::check_sst(&table)) else {
            return Ok(FileDamage { problems, lost: None });
        };
        if problems.is_empty() {
            problems.push(Problem::of(error)?);
        }
        Ok(FileDamage { problems, lost: Some(salvage(&file, &copies, |_, _, _| {})) })
    };
    bucket.env().spawn_background(check_rows).await
}
