//! Checking the files that only the history and the named snapshots need.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};

use tidemark_bucket::format::{File, Manifest};

use super::Problem;
use super::file_copies::FileCopies;
use crate::Store;
use crate::history::hold_pins;
use crate::{Progress, Result};

/// Each check holds a whole file in memory.
const MAX_CONCURRENT_FILES: usize = 16;

/// The files of the history, checked.
pub(crate) struct Kept {
    pub files: usize,
    pub bytes: u64,
    /// Each bad copy, and whether no other is intact.
    pub damage: Vec<(Problem, bool)>,
    /// See [`FileCopies::uncopied`].
    pub uncopied: Vec<Problem>,
    /// While these are held, the bad files can be restored.
    _pins: Vec<Arc<Manifest>>,
}

impl Kept {
    #[crate::boxed]
    pub async fn check(store: &Store, progress: &dyn Progress) -> Result<Self> {
        let (places, manifest) = (store.places(), store.manifest().await?);
        let mut pins = hold_pins(places, &manifest).await?;
        let live = BTreeSet::from_iter(manifest.files().map(|file| file.name));
        let mut files = store.home().named_files(&manifest);
        files.retain(|file| !live.contains(&file.name));
        let (count, bytes) = (files.len(), files.iter().map(File::size).sum());
        let (mut damage, mut uncopied) = (Vec::new(), Vec::new());
        if count > 0 {
            progress.begin("history", Some(bytes));
            let check = |file| store.env().spawn(check_file(store.clone(), file));
            let mut checks = stream::iter(files).map(check).buffered(MAX_CONCURRENT_FILES);
            while let Some((size, copies)) = checks.try_next().await? {
                progress.advance(size);
                damage.extend(copies.problems.into_iter().map(|it| (it, copies.intact.is_none())));
                uncopied.extend(copies.uncopied);
            }
            // What has left the history meanwhile may have been swept.
            let later = store.manifest().await?;
            pins = hold_pins(places, &later).await?;
            damage.retain(|(problem, _)| store.home().named_file(&later, problem.key).is_some());
        }
        Ok(Self { files: count, bytes, damage, uncopied, _pins: pins })
    }
}

/// The size of `file`, and its copies.
async fn check_file(store: Store, file: File) -> Result<(u64, FileCopies)> {
    Ok((file.size(), FileCopies::read(&store, &file).await?))
}
