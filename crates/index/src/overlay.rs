//! What one query needs to know of the writes that the index lacks.
//!
//! A small write can change many long entries, so their changes are never held together. A count
//! keeps a number, totals keep a tally for each group, and a page keeps its first entries and the
//! keys of the rows that have moved.

use std::collections::BTreeSet;

use tidemark_crdt::{Row, RowKey, limits};

use crate::direction::Direction;
use crate::selection::Selection;
use crate::tally::{Tallies, Tally};

/// The first of the entries that it is offered, as many as one page can show.
#[derive(Debug, Default)]
pub struct PageEntries {
    entries: BTreeSet<Vec<u8>>,
    /// Whether a later entry was left out.
    pub has_more: bool,
    direction: Direction,
    limit: usize,
    size: usize,
}

impl PageEntries {
    /// The page's entries, in its order.
    pub fn in_order(&self) -> Vec<&[u8]> {
        let mut entries = self.entries.iter().map(Vec::as_slice);
        std::iter::from_fn(|| self.direction.first(&mut entries)).collect()
    }

    /// Returns false if neither `entry` nor any later one is in the page.
    pub(crate) fn offer(&mut self, entry: &[u8]) -> bool {
        self.size += entry.len();
        self.entries.insert(entry.to_vec());
        while let Some(last) = self.direction.last(self.entries.iter())
            && (self.entries.len() > self.limit || self.size - last.len() > limits::ANSWER)
        {
            (self.size, self.has_more) = (self.size - last.len(), true);
            match self.direction {
                Direction::Ascending => self.entries.pop_last(),
                Direction::Descending => self.entries.pop_first(),
            };
        }
        let last = self.direction.last(self.entries.iter());
        last.is_some_and(|last| self.direction.compare(entry, last).is_le())
    }
}

/// Changes to rows, as far as they concern one selection.
#[derive(Debug)]
pub struct Overlay<'a> {
    pub(crate) selection: &'a Selection,
    /// The keys of the rows whose entries in the index no longer hold.
    pub(crate) moved: BTreeSet<&'a [u8]>,
    pub(crate) added: PageEntries,
    pub(crate) count_change: i64,
    /// What the changes add to each group, if totals are wanted. Nothing else is then kept.
    pub(crate) tallies: Option<Tallies<'a>>,
    tallies_memory: usize,
}

impl<'a> Overlay<'a> {
    /// No changes yet, for a page of up to `limit` rows. A count needs a `limit` of 0.
    pub fn new(selection: &'a Selection, limit: usize) -> Self {
        let added = PageEntries { limit, direction: selection.direction, ..PageEntries::default() };
        let (moved, count_change, tallies, tallies_memory) = Default::default();
        Self { selection, moved, added, count_change, tallies, tallies_memory }
    }

    /// No changes yet, for sums or groups.
    pub fn for_totals(selection: &'a Selection) -> Self {
        Self { tallies: Some(Tallies::new()), ..Self::new(selection, 0) }
    }

    /// Notes that the row `key`, which the index has as `old`, is now `new`. Call it once for a row.
    pub fn change(&mut self, key: &'a RowKey, old: &Row, new: &Row) {
        let key = key.key().as_bytes();
        let [old, new] = [old, new].map(|row| self.selection.entry_of(key, row));
        if old == new {
            return;
        }
        if let Some(tallies) = &mut self.tallies {
            for (entry, weight) in old.iter().zip([-1]).chain(new.iter().zip([1])) {
                let group = self.selection.group_of(entry);
                self.tallies_memory -= tallies.get(group).map_or(0, |it| group.len() + it.memory());
                let tally =
                    tallies.entry(group.to_vec()).or_insert_with(|| Tally::new(self.selection));
                tally.add(entry, weight);
                self.tallies_memory += group.len() + tally.memory();
            }
            return;
        }
        if old.is_some() {
            self.moved.insert(key);
            self.count_change -= 1;
        }
        if let Some(entry) = new {
            self.added.offer(&entry);
            self.count_change += 1;
        }
    }

    /// The approximate memory, in bytes.
    pub fn memory(&self) -> usize {
        self.added.size + self.moved.len() * size_of::<&[u8]>() + self.tallies_memory
    }
}
