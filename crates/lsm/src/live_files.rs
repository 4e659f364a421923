//! The set of live files, which must not be deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_bucket::FileName;
use tidemark_bucket::format::Run;

/// A shared view of the files in a tree's runs, and of the pending files that its jobs are writing.
///
/// A name becomes live before its file is stored, and never becomes live a second time. So a file
/// that is seen in the bucket, and *afterwards* found not to be live, will never be in the tree.
#[derive(Clone, Default)]
pub struct LiveFiles(Arc<Mutex<Names>>);

#[derive(Default)]
struct Names {
    in_runs: BTreeSet<FileName>,
    /// How many [`PendingFiles`] have each name.
    pending: BTreeMap<FileName, usize>,
}

impl LiveFiles {
    /// The files that are live now.
    pub fn names(&self) -> BTreeSet<FileName> {
        let names = self.0.lock();
        names.in_runs.iter().chain(names.pending.keys()).copied().collect()
    }

    pub(crate) fn set_runs(&self, runs: &[Run]) {
        let in_runs = runs.iter().flat_map(|run| &run.files).map(|file| file.name).collect();
        self.0.lock().in_runs = in_runs;
    }
}

/// The names of the files that one job is writing, or will name. They stay live until this is dropped.
pub struct PendingFiles {
    live_files: LiveFiles,
    names: Vec<FileName>,
}

impl PendingFiles {
    /// No names yet.
    pub fn new(live_files: LiveFiles) -> Self {
        Self { live_files, names: Vec::new() }
    }

    /// Adds a name that is new, or is still live.
    pub fn add(&mut self, name: FileName) {
        *self.live_files.0.lock().pending.entry(name).or_default() += 1;
        self.names.push(name);
    }

    /// Takes over the names of `other`, which must be of the same tree.
    pub(crate) fn append(&mut self, mut other: Self) {
        assert!(Arc::ptr_eq(&self.live_files.0, &other.live_files.0), "files of another tree");
        self.names.append(&mut other.names);
    }

    pub(crate) fn names(&self) -> &[FileName] {
        &self.names
    }
}

impl Drop for PendingFiles {
    fn drop(&mut self) {
        let mut live = self.live_files.0.lock();
        for name in &self.names {
            live.pending.entry(*name).and_modify(|holders| *holders -= 1);
        }
        live.pending.retain(|_, holders| *holders > 0);
    }
}
