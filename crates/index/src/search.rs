//! Finding and counting the entries of a selection.

use std::collections::BTreeSet;

use crate::entries::{EntryRange, successor};
use crate::files::{Files, Result};
use crate::overlay::PageEntries;
use crate::selection::Selection;
use crate::tree::Tree;

/// A search that passes this many removed entries asks for a compaction of their range.
const MAX_REMOVED_ENTRIES: u64 = 8192;
const INCONSISTENT: &str = "its runs did not add up";

/// One query's search of a tree.
pub(crate) struct Search<'a> {
    pub tree: &'a Tree,
    pub files: &'a Files,
    pub selection: &'a Selection,
    /// Is told of a range in which the search has passed many removed entries. An index that is
    /// used as a queue has those at its front, where every query begins.
    pub on_waste: Box<dyn Fn(EntryRange) + Send + Sync + 'a>,
}

impl Search<'_> {
    /// Fills `page` with the first entries, except those of the rows `moved`.
    pub async fn fill(&self, page: &mut PageEntries, moved: &BTreeSet<&[u8]>) -> Result<()> {
        self.visit(|entry| moved.contains(self.selection.key_of(entry)) || page.offer(entry)).await
    }

    /// The number of entries plus `change`. Unless they are filtered, it does not visit them.
    pub async fn count(&self, change: i64) -> Result<u64> {
        let (mut count, range) = (change, &self.selection.range);
        if self.selection.is_filtered() {
            self.visit(|_| {
                count += 1;
                true
            })
            .await?;
        } else {
            for run in self.tree.all_runs() {
                for slice in run.within(range) {
                    count += slice.weight(self.files).await?;
                }
            }
            for batch in &self.tree.batches {
                count += batch.total_weight(batch.positions(range));
            }
        }
        count.try_into().map_err(|_| INCONSISTENT.into())
    }

    /// Shows each entry to `take`, until that returns false.
    async fn visit(&self, mut take: impl FnMut(&[u8]) -> bool) -> Result<()> {
        let range = &self.selection.range;
        let mut merge = self.tree.read(self.files, range).await?;
        let (mut present, mut removed) = (0, 0u64);
        while let Some((entry, weight)) = merge.next().await? {
            match weight {
                0 => removed += 1,
                1 => present += 1,
                _ => return Err(INCONSISTENT.into()),
            }
            if weight == 0 && removed.is_multiple_of(MAX_REMOVED_ENTRIES) && removed > present {
                (self.on_waste)(range.start.clone()..successor(entry));
            }
            match self.selection.skip_from(entry) {
                Some(bound) => merge.skip_to(&bound).await?,
                None if weight == 1 && !take(entry) => break,
                None => {}
            }
        }
        Ok(())
    }
}
