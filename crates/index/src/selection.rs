//! The entries that a query asks for, and its cursors.
//!
//! A cursor is the last entry of a page, with a checksum. It names no replica and no version, so
//! any replica with the same index can continue from it. For a page of groups it is what all entries
//! of the last group begin with. The checksum tells these apart, and the two directions too.

use std::ops::Range;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use tidemark_api::Query;
use tidemark_crdt::{Invalid, Json, Row, RowKey, RowValue, Text};

use crate::definition::{IndexDefinition, push_value};
use crate::direction::Direction;
use crate::entries::{ABOVE_ALL, Entries, EntryRange, starting_with};

/// A range of an index's entries, of which only those count whose rows have a key prefix.
#[derive(Clone, Debug)]
pub struct Selection {
    definition: IndexDefinition,
    pub(crate) range: EntryRange,
    /// Empty if every entry in the range counts.
    prefix: Text,
    /// The query's prefix, which is narrowed to the token's. Its cursors name it.
    asked_prefix: Text,
    pub(crate) direction: Direction,
    /// The places of the summed fields among the index's.
    pub(crate) summed: Vec<usize>,
    /// If the entries are grouped, the bytes that the values of `equals` take in each.
    grouped_after: Option<usize>,
}

impl Selection {
    /// The rows that `query` asks of the index with `definition`.
    pub fn new(definition: &IndexDefinition, query: &Query) -> Result<Self, Invalid> {
        Self::of(definition, query, false)
    }

    /// The same rows, in groups by the first field that `query` leaves open.
    pub fn of_groups(definition: &IndexDefinition, query: &Query) -> Result<Self, Invalid> {
        if query.equals.len() == definition.fields().len() {
            let why = format!("`equals` leaves no field for `group` in {definition}");
            return Err(Invalid::Malformed(why));
        }
        Self::of(definition, query, true)
    }

    fn of(definition: &IndexDefinition, query: &Query, is_grouped: bool) -> Result<Self, Invalid> {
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
        let place = |name: &Text| {
            definition.fields().iter().position(|field| field == name).ok_or_else(|| {
                Invalid::Malformed(format!("`sum` has `{name}`, but the index is {definition}"))
            })
        };
        let mut selection = Self {
            definition: definition.clone(),
            range,
            prefix,
            asked_prefix: query.prefix.clone(),
            direction: if query.reverse { Direction::Descending } else { Direction::Ascending },
            summed: query.sum.iter().flatten().map(place).collect::<Result<_, _>>()?,
            grouped_after: is_grouped.then_some(shared.len()),
        };
        if let Some(cursor) = query.after.as_deref().filter(|it| !it.is_empty()) {
            let last = selection.decode_cursor(cursor).filter(|last| last.starts_with(&shared));
            let advice = "`after` must be the `next` of an earlier page of this query, unchanged, \
                          with the same `reverse` and `group`. If the index's fields or the token's \
                          prefix have changed, begin again";
            let last = last.ok_or_else(|| Invalid::Malformed(advice.into()))?;
            let direction = selection.direction;
            let boundary = if is_grouped {
                selection.boundary_after_group(&last)
            } else {
                direction.boundary_after(&last)
            };
            selection.range = direction.split(&selection.range, boundary).1;
        }
        Ok(selection)
    }

    /// The cursor of a page that ends with `entry`.
    pub fn cursor_after(&self, entry: &[u8]) -> Text {
        BASE64_URL_SAFE_NO_PAD
            .encode([entry, &self.checksum(&self.asked_prefix, entry)].concat())
            .into()
    }

    fn decode_cursor(&self, cursor: &str) -> Option<Vec<u8>> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(cursor).ok()?;
        let (entry, checksum) = bytes.split_last_chunk()?;
        // The pages before a cursor without a prefix have had the rows of every prefix.
        let fits = |prefix| self.checksum(prefix, entry) == *checksum;
        (fits(&self.asked_prefix) || fits("")).then(|| entry.to_vec())
    }

    fn checksum(&self, prefix: &str, entry: &[u8]) -> [u8; 4] {
        let (direction, group) =
            (self.direction.pick("", " reverse"), self.grouped_after.map(|_| " group"));
        let kind = format!("{prefix}{}{direction}{}", self.definition, group.unwrap_or_default());
        crc32fast::hash(&[kind.as_bytes(), entry].concat()).to_le_bytes()
    }

    /// The row that `entry` stands for, unless the entry is malformed.
    pub fn row_of(&self, entry: &[u8]) -> Option<RowKey> {
        let key = str::from_utf8(self.key_of(entry)).ok()?;
        RowKey::new(self.definition.table(), key).ok()
    }

    pub(crate) fn key_of<'a>(&self, entry: &'a [u8]) -> &'a [u8] {
        self.definition.split(entry).1
    }

    pub(crate) fn values_of<'a>(&self, entry: &'a [u8]) -> &'a [u8] {
        self.definition.split(entry).0
    }

    pub(crate) fn summed_names(&self) -> impl Iterator<Item = &Text> {
        self.summed.iter().map(|&place| &self.definition.fields()[place])
    }

    /// What the entries in the group of `entry` begin with. Without groups, all are in one.
    pub(crate) fn group_of<'a>(&self, entry: &'a [u8]) -> &'a [u8] {
        let end = |start| Some(start + memchr::memchr(0, entry.get(start..)?)? + 1);
        &entry[..self.grouped_after.map_or(0, |start| end(start).unwrap_or(entry.len()))]
    }

    /// The value that the rows of `group` share, unless it is malformed.
    pub(crate) fn value_of(&self, group: &[u8]) -> Option<Json> {
        crate::decode::decode(group.get(self.grouped_after?..)?)
    }

    pub(crate) fn boundary_after_group(&self, group: &[u8]) -> Vec<u8> {
        self.direction.end_of(&starting_with(group)).to_vec()
    }

    /// The entry of the row `key` in the state `row`, if it has one that is selected.
    pub(crate) fn entry_of(&self, key: &[u8], row: &Row) -> Option<Vec<u8>> {
        self.entry_with(key, |field| row.register(field))
    }

    fn entry_with<'a>(
        &self,
        key: &[u8],
        register: impl Fn(&Text) -> Option<&'a Json>,
    ) -> Option<Vec<u8>> {
        let mut entry = Vec::new();
        self.definition.write_entry(key, register, &mut entry)?;
        (self.range.contains(&entry) && self.has_key(key)).then_some(entry)
    }

    /// Whether `row` is selected.
    pub fn has_row(&self, row: &RowValue) -> bool {
        self.entry_with(row.key.as_bytes(), |field| row.registers.get(field)).is_some()
    }

    /// Whether the row `key` is selected in the state `row`.
    pub fn has_state(&self, key: &RowKey, row: &Row) -> bool {
        self.entry_of(key.key().as_bytes(), row).is_some()
    }

    /// The rows of the selected ones among the sorted `entries`.
    pub fn rows_in(&self, entries: &Entries) -> impl Iterator<Item = RowKey> {
        let within = entries.positions(&self.range).map(|at| entries.entry(at));
        within
            .filter(|entry| self.has_key(self.key_of(entry)))
            .filter_map(|entry| self.row_of(entry))
    }

    /// A range that has every selected entry.
    pub fn range(&self) -> &Range<Vec<u8>> {
        &self.range
    }

    /// Whether some entries within the range may not count.
    pub(crate) fn is_filtered(&self) -> bool {
        !self.prefix.is_empty()
    }

    /// Whether a total needs nothing of the entries within the range but their weights.
    pub(crate) fn needs_only_weights(&self) -> bool {
        self.summed.is_empty() && !self.is_filtered()
    }

    /// Whether an entry within the range counts, if its row has `key`.
    pub(crate) fn has_key(&self, key: &[u8]) -> bool {
        !self.is_filtered() || key.starts_with(self.prefix.as_bytes())
    }

    /// If the row of `entry` lacks the prefix, a boundary before the next entry whose row has it.
    pub(crate) fn skip_from(&self, entry: &[u8]) -> Option<Vec<u8>> {
        if !self.is_filtered() {
            return None;
        }
        let ((values, key), prefix) = (self.definition.split(entry), self.prefix.as_bytes());
        (!self.has_key(key)).then(|| match (self.direction, key < prefix) {
            (Direction::Ascending, true) => [values, prefix].concat(),
            (Direction::Ascending, false) => [values, &[ABOVE_ALL]].concat(),
            (Direction::Descending, true) => values.to_vec(),
            (Direction::Descending, false) => [values, prefix, &[ABOVE_ALL]].concat(),
        })
    }
}
