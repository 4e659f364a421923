//! Sorted runs. A run is made of slices of files, so that any range of it can be replaced.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::entries::EntryRange;
use crate::files::{Directory, File, Files, Result};

/// The entries of a file within a range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Slice {
    pub file: Arc<File>,
    pub range: EntryRange,
    /// Whether the range has every entry of the file.
    is_whole: bool,
}

impl Slice {
    pub fn whole((file, range): (Arc<File>, EntryRange)) -> Self {
        Self { file, range, is_whole: true }
    }

    /// The part of the slice from `start` up to `end`, if there is one.
    pub fn clipped(&self, start: &[u8], end: &[u8]) -> Option<Self> {
        let (start, end) = (start.max(&self.range.start), end.min(&self.range.end));
        (start < end).then(|| {
            let range = start.to_vec()..end.to_vec();
            Self { file: self.file.clone(), is_whole: self.is_whole && range == self.range, range }
        })
    }

    /// The sum of the weights. This reads at most the directory and two blocks.
    pub async fn weight(&self, files: &Files) -> Result<i64> {
        if self.is_whole {
            return Ok(self.file.weight);
        }
        let directory = files.directory(&self.file).await?;
        let below_start = self.weight_below(&self.range.start, &directory, files).await?;
        Ok(self.weight_below(&self.range.end, &directory, files).await? - below_start)
    }

    async fn weight_below(
        &self,
        bound: &[u8],
        directory: &Directory,
        files: &Files,
    ) -> Result<i64> {
        let number = directory.blocks.seek(bound);
        let mut weight = directory.blocks.total_weight(0..number);
        if number < directory.blocks.len() {
            let block =
                files.blocks(&self.file, directory, number..number + 1).await?[0].decode()?;
            weight += block.total_weight(0..block.seek(bound));
        }
        Ok(weight)
    }
}

/// Slices in ascending order, whose ranges do not overlap.
#[derive(Debug, Default)]
pub(crate) struct Run {
    pub slices: Vec<Slice>,
    /// The entries in the slices' files.
    pub entries: u64,
    /// The bytes of those files.
    pub size: u64,
}

impl Run {
    pub fn new(slices: Vec<Slice>) -> Self {
        debug_assert!(slices.is_sorted_by(|a, b| a.range.end <= b.range.start));
        let files: BTreeMap<_, _> = slices.iter().map(|it| (it.file.id, &it.file)).collect();
        let entries = files.values().map(|file| file.entries).sum();
        let size = files.values().map(|file| file.size).sum();
        Self { slices, entries, size }
    }

    /// The run's entries within `range`.
    pub fn within(&self, range: &EntryRange) -> Vec<Slice> {
        let first = self.slices.partition_point(|slice| slice.range.end <= range.start);
        self.slices[first..].iter().map_while(|it| it.clipped(&range.start, &range.end)).collect()
    }

    /// The run with `new` in place of its entries within `range`.
    pub fn replacing(&self, range: &EntryRange, new: Option<Slice>) -> Self {
        let below = self.slices.iter().map_while(|it| it.clipped(&[], &range.start));
        let above = self.slices.iter().filter_map(|it| it.clipped(&range.end, &it.range.end));
        Self::new(below.chain(new).chain(above).collect())
    }
}
