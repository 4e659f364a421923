//! Finding the rows that fill whole files, from the files' metadata alone. No I/O.
//!
//! The policy assumes that a tombstone frees a row of average size, which is far too little for
//! such a row. So the row's tombstone is written in a file of its own, where the policy can see the
//! key.

use std::collections::BTreeMap;

use tidemark_bucket::format::{File, Run};

/// The keys of the rows that have files of their own, each with the bytes of those files.
#[derive(Clone, Default)]
pub(crate) struct LargeRows(BTreeMap<Vec<u8>, u64>);

impl LargeRows {
    pub fn of<'a>(runs: impl IntoIterator<Item = &'a Run>) -> Self {
        let mut rows = BTreeMap::new();
        for file in files_of_one_row(runs).filter(|file| file.meta.parts_size > 0) {
            *rows.entry(file.meta.first.clone()).or_default() += file.size();
        }
        Self(rows)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.0.contains_key(key)
    }

    /// The bytes of all large rows.
    pub fn size(&self) -> u64 {
        self.0.values().sum()
    }

    /// The bytes of the large rows that the `newer` runs delete.
    pub fn size_deleted_by(mut self, newer: &[&Run]) -> u64 {
        let deletes = files_of_one_row(newer.iter().copied()).filter(|it| it.meta.tombstones > 0);
        deletes.filter_map(|file| self.0.remove(&file.meta.first)).sum()
    }
}

fn files_of_one_row<'a>(runs: impl IntoIterator<Item = &'a Run>) -> impl Iterator<Item = &'a File> {
    runs.into_iter().flat_map(|run| &run.files).filter(|file| file.meta.first == file.meta.last)
}
