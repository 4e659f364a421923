//! Checking the manifest and the files that it names.

use tidemark_bucket::format::File;
use tidemark_bucket::table::{KeyRange, Resident};
use tidemark_bucket::{Bucket, Key};

use super::{Damage, Problem, rules};
use crate::files::{Chase, Download, download};
use crate::salvage::{lost_within, salvage};
use crate::{LostRange, Progress, Result};

/// Each holds a whole file in memory.
const MAX_CONCURRENT_FILES: usize = 12;

/// The files of one manifest, checked.
#[derive(Default)]
pub(crate) struct Snapshot {
    pub files: usize,
    pub rows: u64,
    pub bytes: u64,
    /// Each problem, and the keys that it costs.
    pub damage: Vec<(Problem, Vec<LostRange>)>,
}

impl Snapshot {
    pub async fn check(bucket: &Bucket, progress: &dyn Progress) -> Result<Self> {
        let mut chase = Chase::new("snapshot", MAX_CONCURRENT_FILES);
        let check = |file, missing| check_file(bucket.clone(), file, missing);
        let manifest = loop {
            let manifest = bucket.manifest().await?.value;
            if chase.round(bucket, &manifest, progress, check).await? {
                break manifest;
            }
        };
        let mut snapshot = Self::default();
        if let Err(why) = rules::manifest(&manifest) {
            snapshot.damage.push((Problem::corrupt(Key::Manifest, why), Vec::new()));
        }
        for run in &manifest.runs {
            for file in &run.files {
                snapshot.files += 1;
                snapshot.rows += u64::from(file.meta.rows);
                snapshot.bytes += file.size();
                if let Some((problem, lost)) = &chase.done[&file.name] {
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
        .spawn_bulk(async move {
            let table = checked.and_then(|()| Resident::new(file.table(), bytes.clone()));
            match table.and_then(|table| rules::table(&table)) {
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
