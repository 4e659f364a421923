//! Checking the manifest and the files that it names.

use tidemark_bucket::Bucket;
use tidemark_bucket::format::File;
use tidemark_bucket::sst::{InMemorySst, KeyRange};

use super::{Damage, Problem, rules};
use crate::files::{Download, FileProgress, download};
use crate::salvage::{lost_within, salvage};
use crate::{LostRange, Progress, Result};

/// Each check holds a whole file in memory.
const MAX_CONCURRENT_FILES: usize = 12;

/// The files of one manifest, checked.
#[derive(Default)]
pub(crate) struct Snapshot {
    pub files: usize,
    pub rows: u64,
    pub receipts: u64,
    pub bytes: u64,
    /// Each problem, and the keys that it costs.
    pub damage: Vec<(Problem, Vec<LostRange>)>,
}

impl Snapshot {
    pub async fn check(bucket: &Bucket, progress: &dyn Progress) -> Result<Self> {
        let mut files = FileProgress::new("snapshot", MAX_CONCURRENT_FILES);
        let check = |file, missing| check_file(bucket.clone(), file, missing);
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
                if let Some((problem, lost)) = &files.done[&file.name] {
                    snapshot.damage.push((problem.clone(), lost_within(lost, &run.keys)));
                }
            }
        }
        Ok(snapshot)
    }
}

/// What is wrong with `file`, if anything, and the keys of its bad blocks.
async fn check_file(
    bucket: Bucket,
    file: File,
    missing: bool,
) -> Result<Option<(Problem, Vec<KeyRange>)>> {
    let Download { bytes, checked } = download(&bucket, &file, missing).await?;
    bucket
        .env()
        .spawn_background(async move {
            let table = checked.and_then(|()| InMemorySst::new(file.sst(), bytes.clone()));
            match table.and_then(|table| rules::check_sst(&table)) {
                Ok(()) => Ok(None),
                Err(error) => {
                    let problem = match missing {
                        true => Problem::new(file.key(), Damage::Missing),
                        false => Problem::of(error)?,
                    };
                    Ok(Some((problem, salvage(&file, &bytes, |_, _, _| {}))))
                }
            }
        })
        .await
}
