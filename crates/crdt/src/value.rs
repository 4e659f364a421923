//! Rows as applications see them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::key::check_length;
use crate::{Invalid, Json, Rank, RowKey, Text, check_name};

/// The quotes, colon and comma around a field in JSON.
pub(crate) const FIELD_OVERHEAD: usize = 4;
/// The quotes and comma around a set member.
pub(crate) const MEMBER_OVERHEAD: usize = 3;
/// The bytes that a counter's value or a rank counts as, whatever its number of digits.
pub(crate) const COUNTER_SIZE: usize = 1;

/// The bytes that JSON's escapes add to `text`.
pub(crate) fn escapes_size(text: &str) -> usize {
    let added = |byte| match byte {
        b'"' | b'\\' | 0x08 | b'\t' | b'\n' | 0x0c | b'\r' => 1,
        ..0x20 => 5,
        _ => 0,
    };
    text.bytes().map(added).sum()
}

/// A row with no metadata: what a read returns, and a line of an export or an import.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RowValue {
    /// The row's table.
    pub table: Text,
    /// The row's key within its table.
    pub key: Text,
    /// The row's registers, by name.
    #[serde(default)]
    pub registers: BTreeMap<Text, Json>,
    /// The row's counters, by name.
    #[serde(default)]
    pub counters: BTreeMap<Text, i128>,
    /// The row's sets, by name. A read returns the members sorted.
    #[serde(default)]
    pub sets: BTreeMap<Text, Vec<Text>>,
    /// The ranks of the registers that have one. They are last and left out if there are none, so that
    /// the digests of other rows, and the keys of their loads, are those of format 4.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub ranks: BTreeMap<Text, Rank>,
}

impl RowValue {
    /// The row `key` with no field yet.
    pub fn empty(key: &RowKey) -> Self {
        Self { table: key.table().into(), key: key.key().into(), ..Self::default() }
    }

    /// Checks a row that came from outside against every limit, and returns its key.
    pub fn check(&self) -> Result<RowKey, Invalid> {
        let mut names = self.registers.keys().chain(self.counters.keys()).chain(self.sets.keys());
        names.try_for_each(|name| check_name("field", name))?;
        self.registers.values().try_for_each(Json::check)?;
        self.sets.values().flatten().try_for_each(|member| check_length("member", member))?;
        self.check_ranks()?;
        RowKey::new(&self.table, &self.key)
    }

    /// Checks that each rank belongs to a register.
    pub fn check_ranks(&self) -> Result<(), Invalid> {
        match self.ranks.keys().find(|name| !self.registers.contains_key(*name)) {
            None => Ok(()),
            Some(name) => {
                Err(Invalid::Malformed(format!("`{name}` has a rank, but is no register")))
            }
        }
    }

    /// The bytes of the row's fields as JSON, without escapes and with one digit for each counter
    /// and rank. This is what [`crate::limits::ROW`] limits.
    pub fn json_size(&self) -> usize {
        let names = self.registers.keys().chain(self.counters.keys()).chain(self.sets.keys());
        let names = names.chain(self.ranks.keys()).map(|name| name.len() + FIELD_OVERHEAD);
        let values = self.registers.values().map(|value| value.as_str().len());
        let members = self.sets.values().flatten().map(|member| member.len() + MEMBER_OVERHEAD);
        let numbers = self.counters.len() + self.ranks.len();
        names.chain(values).chain(members).sum::<usize>() + numbers * COUNTER_SIZE
    }

    /// The bytes that escapes add to [`Self::json_size`]. Registers are stored with theirs.
    pub fn escapes_size(&self) -> usize {
        let names = self.registers.keys().chain(self.counters.keys()).chain(self.sets.keys());
        names.chain(self.sets.values().flatten()).map(|text| escapes_size(text)).sum()
    }

    /// [`Self::json_size`] with its escapes. This is what [`crate::limits::ANSWER`] limits.
    pub fn answer_size(&self) -> usize {
        self.json_size() + self.escapes_size()
    }

    /// Adds `next`, the elements of the same row that follow these. Returns by how much that has
    /// raised [`Self::json_size`].
    pub fn append(&mut self, next: Self) -> usize {
        let continued = next.sets.keys().next().filter(|name| self.sets.contains_key(*name));
        let added = next.json_size() - continued.map_or(0, |name| name.len() + FIELD_OVERHEAD);
        self.registers.extend(next.registers);
        self.ranks.extend(next.ranks);
        self.counters.extend(next.counters);
        for (name, members) in next.sets {
            self.sets.entry(name).or_default().extend(members);
        }
        added
    }

    /// The approximate memory of the row's fields, in bytes.
    pub fn size(&self) -> usize {
        let names = self.registers.keys().chain(self.counters.keys()).chain(self.sets.keys());
        let texts =
            names.chain(self.ranks.keys()).chain(self.sets.values().flatten()).map(Text::as_str);
        let values = self.registers.values().map(Json::as_str);
        texts.chain(values).map(|text| size_of::<Text>() + text.len()).sum()
    }
}
