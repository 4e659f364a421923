//! Finding and counting the entries of a selection.

use crate::entries::{EntryRange, successor};
use crate::files::{Files, Result};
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
    /// The first `limit` entries.
    pub async fn first(&self, limit: usize) -> Result<Vec<Vec<u8>>> {
        let mut found = Vec::new();
        self.visit(|entry| {
            found.push(entry.to_vec());
            found.len() < limit
        })
        .await?;
        Ok(found)
    }

    /// The number of entries. Unless they are filtered, the time does not depend on that number.
    pub async fn count(&self) -> Result<u64> {
        let (mut count, range) = (0, &self.selection.range);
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
