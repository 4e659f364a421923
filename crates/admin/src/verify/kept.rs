//! Checking the files that only the history and the named snapshots need.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::Bucket;
use tidemark_bucket::format::{File, Manifest};

use super::{Damage, Problem};
use crate::history::hold_pins;
use crate::{Progress, Result};

/// Each check holds a whole file in memory.
const MAX_CONCURRENT_FILES: usize = 16;

/// The files of the history, checked.
pub(crate) struct Kept {
    pub files: usize,
    pub bytes: u64,
    /// Each bad file or twin, and whether the other of the two is bad too.
    pub damage: Vec<(Problem, bool)>,
    /// While these are held, the bad files can be restored.
    _pins: Vec<Arc<Manifest>>,
}

impl Kept {
    pub async fn check(bucket: &Bucket, progress: &dyn Progress) -> Result<Self> {
        let (places, manifest) = (bucket.clone().into(), bucket.manifest().await?.value);
        let mut pins = hold_pins(&places, &manifest).await?;
        let live = BTreeSet::from_iter(manifest.files().map(|file| file.name));
        let mut files = bucket.named_files(&manifest);
        files.retain(|file| !live.contains(&file.name));
        let (count, bytes) = (files.len(), files.iter().map(File::size).sum());
        let mut damage = Vec::new();
        if count > 0 {
            progress.begin("history", Some(bytes));
            let check = |file| bucket.env().spawn(check_file(bucket.clone(), file));
            let mut checks = stream::iter(files).map(check).buffered(MAX_CONCURRENT_FILES);
            while let Some((size, problems)) = checks.try_next().await? {
                progress.advance(size);
                damage.extend(problems.iter().map(|it| (it.clone(), problems.len() > 1)));
            }
            // What has left the history meanwhile may have been swept.
            let later = bucket.manifest().await?.value;
            pins = hold_pins(&places, &later).await?;
            damage.retain(|(problem, _)| bucket.named_file(&later, problem.key).is_some());
        }
        Ok(Self { files: count, bytes, damage, _pins: pins })
    }
}

/// The size of `file`, and what is wrong with it and with its twin.
async fn check_file(bucket: Bucket, file: File) -> Result<(u64, Vec<Problem>)> {
    let mut problems = Vec::new();
    for key in file.name.keys() {
        match bucket.get_file(&file, key).await?.map(|found| found.checked) {
            Some(Ok(())) => {}
            Some(Err(error)) => problems.push(Problem { key, ..Problem::of(error)? }),
            None => problems.push(Problem::new(key, Damage::Missing)),
        }
    }
    Ok((file.size(), problems))
}
