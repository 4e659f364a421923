//! The entries that a query asks for, and its cursors.
//!
//! A cursor is the last entry of a page, with a checksum. It names no replica and no version, so
//! any replica with the same index can continue from it.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use tidemark_api::Query;
use tidemark_crdt::{Invalid, Json, Row, RowKey, Text};

use crate::definition::{IndexDefinition, push_value};
use crate::entries::{ABOVE_ALL, Entries, EntryRange, starting_with, successor};

/// A range of an index's entries, of which only those count whose rows have a key prefix.
#[derive(Clone, Debug)]
pub struct Selection {
    definition: IndexDefinition,
    pub(crate) range: EntryRange,
    /// Empty if every entry in the range counts.
    prefix: Text,
}

impl Selection {
    /// What `query` asks of the index with `definition`.
    pub fn new(definition: &IndexDefinition, query: &Query) -> Result<Self, Invalid> {
        let has_bound = query.from.is_some() || query.to.is_some();
        let (fields, fixed) = (definition.fields().len(), query.equals.len());
        if fixed > fields {
            let why = format!("`equals` has {fixed} values, but the index is {definition}");
            return Err(Invalid::Malformed(why));
        }
        if fixed == fields && has_bound {
            let why = format!("`equals` leaves no field for `from` or `to` in {definition}");
            return Err(Invalid::Malformed(why));
        }
        let mut shared = Vec::new();
        query.equals.iter().for_each(|value| push_value(value, &mut shared));
        let mut prefix = query.prefix.clone();
        if fixed == fields {
            shared.extend(std::mem::take(&mut prefix).bytes());
        }
        let bound = |value: &Json| {
            let mut entry = shared.clone();
            push_value(value, &mut entry);
            entry
        };
        let all = starting_with(&shared);
        let range =
            query.from.as_ref().map_or(all.start, bound)..query.to.as_ref().map_or(all.end, bound);
        let mut selection = Self { definition: definition.clone(), range, prefix };
        if let Some(cursor) = query.after.as_deref().filter(|it| !it.is_empty()) {
            let last = selection.decode_cursor(cursor).filter(|last| last.starts_with(&shared));
            let advice = "`after` must be the `next` of an earlier page of this query, unchanged";
            let last = last.ok_or_else(|| Invalid::Malformed(advice.into()))?;
            selection.range.start = selection.range.start.max(successor(&last));
        }
        Ok(selection)
    }

    /// The cursor of a page that ends with `entry`.
    pub fn cursor_after(&self, entry: &[u8]) -> Text {
        BASE64_URL_SAFE_NO_PAD.encode([entry, &self.checksum(entry)].concat()).into()
    }

    fn decode_cursor(&self, cursor: &str) -> Option<Vec<u8>> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(cursor).ok()?;
        let (entry, checksum) = bytes.split_last_chunk()?;
        (self.checksum(entry) == *checksum).then(|| entry.to_vec())
    }

    fn checksum(&self, entry: &[u8]) -> [u8; 4] {
        crc32fast::hash(&[self.definition.to_string().as_bytes(), entry].concat()).to_le_bytes()
    }

    /// The row that `entry` stands for, unless the entry is malformed.
    pub fn row_of(&self, entry: &[u8]) -> Option<RowKey> {
        let key = str::from_utf8(self.key_of(entry)).ok()?;
        RowKey::new(self.definition.table(), key).ok()
    }

    pub(crate) fn key_of<'a>(&self, entry: &'a [u8]) -> &'a [u8] {
        self.definition.split(entry).1
    }

    /// The entry of the row `key` in the state `row`, if it has one that is selected.
    pub(crate) fn entry_of(&self, key: &[u8], row: &Row) -> Option<Vec<u8>> {
        let mut entries = Entries::default();
        self.definition.add_entry(key, row, 1, &mut entries);
        let entry = (!entries.is_empty()).then(|| entries.entry(0).to_vec())?;
        (self.range.contains(&entry) && self.skip_from(&entry).is_none()).then_some(entry)
    }

    /// Whether some entries within the range may not count.
    pub(crate) fn is_filtered(&self) -> bool {
        !self.prefix.is_empty()
    }

    /// If the row of `entry` lacks the prefix, a lower bound on the next entry whose row has it.
    pub(crate) fn skip_from(&self, entry: &[u8]) -> Option<Vec<u8>> {
        if !self.is_filtered() {
            return None;
        }
        let ((values, key), prefix) = (self.definition.split(entry), self.prefix.as_bytes());
        let rest = if key < prefix { prefix } else { &[ABOVE_ALL] };
        (!key.starts_with(prefix)).then(|| [values, rest].concat())
    }
}
