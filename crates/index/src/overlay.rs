//! What one query needs to know of the writes that the index lacks.
//!
//! A small write can change many long entries, so their changes are never held together. A count
//! keeps a number, and a page keeps its first entries and the keys of the rows that have moved.

use std::collections::BTreeSet;

use tidemark_crdt::{Row, RowKey, limits};

use crate::selection::Selection;

/// The lowest of the entries that it is offered, as many as one page can show.
#[derive(Debug, Default)]
pub struct PageEntries {
    /// The page's entries.
    pub entries: BTreeSet<Vec<u8>>,
    /// Whether a higher entry was left out.
    pub has_more: bool,
    limit: usize,
    size: usize,
}

impl PageEntries {
    /// Returns false if neither `entry` nor any higher one is in the page.
    pub(crate) fn offer(&mut self, entry: &[u8]) -> bool {
        self.size += entry.len();
        self.entries.insert(entry.to_vec());
        while let Some(last) = self.entries.last()
            && (self.entries.len() > self.limit || self.size - last.len() > limits::ANSWER)
        {
            (self.size, self.has_more) = (self.size - last.len(), true);
            self.entries.pop_last();
        }
        self.entries.last().is_some_and(|last| entry <= &last[..])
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
}

impl<'a> Overlay<'a> {
    /// No changes yet, for a page of up to `limit` rows. A count needs a `limit` of 0.
    pub fn new(selection: &'a Selection, limit: usize) -> Self {
        let added = PageEntries { limit, ..PageEntries::default() };
        Self { selection, moved: BTreeSet::new(), added, count_change: 0 }
    }

    /// Notes that the row `key`, which the index has as `old`, is now `new`. Call it once for a row.
    pub fn change(&mut self, key: &'a RowKey, old: &Row, new: &Row) {
        let key = key.key().as_bytes();
        let [old, new] = [old, new].map(|row| self.selection.entry_of(key, row));
        if old == new {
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
        self.added.size + self.moved.len() * size_of::<&[u8]>()
    }
}
