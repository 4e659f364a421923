//! Rows as applications see them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::key::check_length;
use crate::{Invalid, Json, RowKey, Text, check_name};

/// A row with no metadata: what a read returns, and a line of an export or an import.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RowValue {
    /// Its table.
    pub table: Text,
    /// Its key.
    pub key: Text,
    /// Its registers.
    #[serde(default)]
    pub registers: BTreeMap<Text, Json>,
    /// Its counters.
    #[serde(default)]
    pub counters: BTreeMap<Text, i128>,
    /// Its sets. A read returns the members sorted.
    #[serde(default)]
    pub sets: BTreeMap<Text, Vec<Text>>,
}

impl RowValue {
    /// Checks a row that came from outside against every limit, and names it.
    pub fn check(&self) -> Result<RowKey, Invalid> {
        let mut names = self.registers.keys().chain(self.counters.keys()).chain(self.sets.keys());
        names.try_for_each(|name| check_name("field", name))?;
        self.registers.values().try_for_each(Json::check)?;
        self.sets.values().flatten().try_for_each(|member| check_length("member", member))?;
        RowKey::new(&self.table, &self.key)
    }

    /// Roughly the memory that its fields take.
    pub fn size(&self) -> usize {
        let names = self.registers.keys().chain(self.counters.keys()).chain(self.sets.keys());
        let texts = names.chain(self.sets.values().flatten()).map(Text::as_str);
        let values = self.registers.values().map(Json::as_str);
        texts.chain(values).map(|text| size_of::<Text>() + text.len()).sum()
    }
}
