//! Which files a tree has a use for.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_bucket::FileName;
use tidemark_bucket::format::Run;

/// A live view of the files in a tree's runs, and of those that its jobs are writing.
///
/// A name is held before its file is stored, and is never held again once it is let go. So a file
/// that is seen in the bucket, and *afterwards* found not to be held, will never be in the tree.
#[derive(Clone, Default)]
pub struct Holdings(Arc<Mutex<Names>>);

#[derive(Default)]
struct Names {
    in_runs: BTreeSet<FileName>,
    drafts: BTreeSet<FileName>,
}

impl Holdings {
    /// The files held now.
    pub fn names(&self) -> BTreeSet<FileName> {
        let names = self.0.lock();
        &names.in_runs | &names.drafts
    }

    pub(super) fn set_runs(&self, runs: &[Run]) {
        let in_runs = runs.iter().flat_map(|run| &run.files).map(|file| file.name).collect();
        self.0.lock().in_runs = in_runs;
    }
}

/// The names that one job has given to files. They are held until this is dropped.
pub(super) struct Drafts {
    holdings: Holdings,
    names: Vec<FileName>,
}

impl Drafts {
    pub fn new(holdings: Holdings) -> Self {
        Self { holdings, names: Vec::new() }
    }

    pub fn add(&mut self, name: FileName) {
        self.holdings.0.lock().drafts.insert(name);
        self.names.push(name);
    }

    /// Takes over the names of `other`, which must be of the same tree.
    pub fn append(&mut self, mut other: Self) {
        self.names.append(&mut other.names);
    }

    pub fn names(&self) -> &[FileName] {
        &self.names
    }
}

impl Drop for Drafts {
    fn drop(&mut self) {
        let mut held = self.holdings.0.lock();
        for name in &self.names {
            held.drafts.remove(name);
        }
    }
}
