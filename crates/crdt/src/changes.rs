//! A delta as people read it.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::{Json, Row, Text};

/// What the writes of one layer asked of one row. A delete in an older layer may overrule them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RowChanges {
    /// Whether the row was deleted. The other changes then came after that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub deleted: bool,
    /// The registers that were set.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub set: BTreeMap<Text, Json>,
    /// The registers that were cleared.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unset: Vec<Text>,
    /// The sum of each counter's increments.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub incr: BTreeMap<Text, i128>,
    /// The members that were added to each set.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub add: BTreeMap<Text, Vec<Text>>,
    /// The members that were removed from each set, and not added again.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub remove: BTreeMap<Text, Vec<Text>>,
}

impl Row {
    /// The delta without its metadata.
    pub fn into_changes(self) -> RowChanges {
        let mut changes = RowChanges { deleted: self.tombstone.is_some(), ..RowChanges::default() };
        changes.incr = self.counters.visible(|counter| counter.value()).collect();
        for (field, register) in self.registers.into_sorted() {
            match register.value() {
                Some(value) => drop(changes.set.insert(field, value.clone())),
                None => changes.unset.push(field),
            }
        }
        for (field, set) in self.sets.into_sorted() {
            for (member, state) in set.into_members() {
                let sets = if state.exists() { &mut changes.add } else { &mut changes.remove };
                sets.entry(field.clone()).or_default().push(member);
            }
        }
        changes
    }
}
