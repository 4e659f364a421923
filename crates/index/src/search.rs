//! Finding, counting and adding up the entries of a selection.

use std::collections::BTreeSet;

use tidemark_api::{Group, Groups, Totals};
use tidemark_crdt::Invalid;

use crate::entries::{EntryRange, starting_with};
use crate::files::{Files, Result};
use crate::merge::Merge;
use crate::overlay::PageEntries;
use crate::selection::Selection;
use crate::tally::{Tallies, Tally};
use crate::tree::Tree;

/// A search that passes this many removed entries asks for a compaction of their range.
const MAX_REMOVED_ENTRIES: u64 = 8192;
/// A page of groups ends once their values have this many bytes.
const MAX_GROUPS_SIZE: usize = 1 << 20;
/// What the stored entries may add to the memory of each sum. A register's longest number takes a ninth
/// of this, and only numbers of very different sizes add up in memory.
const MAX_SUM_MEMORY: usize = 1 << 20;
const INCONSISTENT: &str = "its runs did not add up";

/// What an intact index answers: totals, unless a sum is too long.
pub type Summed<T> = std::result::Result<T, Invalid>;

/// One query's search of a tree.
pub(crate) struct Search<'a> {
    pub tree: &'a Tree,
    pub files: &'a Files,
    pub selection: &'a Selection,
    /// Is told of a range in which the search has passed many removed entries. An index that is
    /// used as a queue has those at its front, where every query begins.
    pub on_waste: Box<dyn Fn(EntryRange) + Send + Sync + 'a>,
}

impl<'a> Search<'a> {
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

    /// The totals of all entries, and of the `changes`.
    pub async fn totals(&self, mut changes: Tallies<'a>) -> Result<Summed<Totals>> {
        let mut merge = self.tree.read(self.files, self.selection).await?;
        Ok(self.tally(&[], &mut merge, &mut changes).await?.and_then(Tally::into_totals))
    }

    /// The first `limit` groups that have an entry, with the `changes`.
    pub async fn groups(&self, mut changes: Tallies<'a>, limit: usize) -> Result<Summed<Groups>> {
        let (selection, direction) = (self.selection, self.selection.direction);
        let mut merge = self.tree.read(self.files, selection).await?;
        let (mut page, mut size, mut last, mut emptied) = (Groups::default(), 0, Vec::new(), 0);
        loop {
            let stored = merge.peek().map(|entry| selection.group_of(entry));
            let changed = direction.first(changes.keys()).map(Vec::as_slice);
            let next = stored.into_iter().chain(changed).min_by(|a, b| direction.compare(a, b));
            let Some(group) = next.map(<[u8]>::to_vec) else { return Ok(Ok(page)) };
            let tally = match self.tally(&group, &mut merge, &mut changes).await? {
                Ok(tally) => tally,
                // Only a later page fails because of a group that lies beyond this one.
                Err(_) if page.groups.len() == limit || size > MAX_GROUPS_SIZE => {
                    page.next = Some(selection.cursor_after(&last).into());
                    return Ok(Ok(page));
                }
                Err(too_long) => return Ok(Err(too_long)),
            };
            if tally.count == 0 {
                emptied += 1;
                if emptied == MAX_REMOVED_ENTRIES && !selection.is_filtered() {
                    self.report_waste_before(selection.boundary_after_group(&group));
                }
            } else if page.groups.len() == limit || size > MAX_GROUPS_SIZE {
                page.next = Some(selection.cursor_after(&last).into());
                return Ok(Ok(page));
            } else {
                let value = selection.value_of(&group).ok_or("it had a malformed entry")?;
                (size, last) = (size + value.as_str().len(), group);
                match tally.into_totals() {
                    Ok(totals) => page.groups.push(Group::new(value, totals)),
                    Err(too_long) => return Ok(Err(too_long)),
                }
            }
        }
    }

    /// Takes `group`, which must be the first, out of `merge` and `changes`.
    async fn tally(
        &self,
        group: &[u8],
        merge: &mut Merge<'a>,
        changes: &mut Tallies<'a>,
    ) -> Result<Summed<Tally<'a>>> {
        let (selection, changed) = (self.selection, changes.remove(group));
        let start = || changed.clone().unwrap_or_else(|| Tally::new(selection));
        let (mut tally, end) = (start(), selection.boundary_after_group(group));
        let max_memory = tally.memory() + MAX_SUM_MEMORY * selection.summed.len();
        if !merge.tally_to(&end, selection, &mut tally, max_memory).await? {
            // The memory may have gone to numbers that another run removes.
            *merge = Box::pin(self.tree.read(self.files, selection)).await?;
            let entries = starting_with(group);
            merge.skip_to(selection.direction.pick(&entries.start, &entries.end)).await?;
            tally = start();
            if !Box::pin(merge.tally_in_order_to(&end, selection, &mut tally, max_memory)).await? {
                return Ok(Err(tally.too_long()));
            }
        }
        if tally.is_possible() { Ok(Ok(tally)) } else { Err(INCONSISTENT.into()) }
    }

    fn report_waste_before(&self, boundary: Vec<u8>) {
        (self.on_waste)(self.selection.direction.split(&self.selection.range, boundary).0);
    }

    /// Shows each entry to `take`, until that returns false.
    async fn visit(&self, mut take: impl FnMut(&[u8]) -> bool) -> Result<()> {
        let mut merge = self.tree.read(self.files, self.selection).await?;
        let (mut present, mut removed) = (0, 0u64);
        while let Some((entry, weight)) = merge.next().await? {
            match weight {
                0 => removed += 1,
                1 => present += 1,
                _ => return Err(INCONSISTENT.into()),
            }
            if weight == 0 && removed.is_multiple_of(MAX_REMOVED_ENTRIES) && removed > present {
                self.report_waste_before(self.selection.direction.boundary_after(entry));
            }
            match self.selection.skip_from(entry) {
                Some(boundary) => merge.skip_to(&boundary).await?,
                None if weight == 1 && !take(entry) => break,
                None => {}
            }
        }
        Ok(())
    }
}
