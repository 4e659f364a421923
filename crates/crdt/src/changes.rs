//! A delta as people read it.

use std::collections::{BTreeMap, BTreeSet};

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

impl RowChanges {
    /// What these changes add to `part`, which are those of some of their writes.
    pub fn without(mut self, part: &Self) -> Self {
        if self == *part {
            return Self::default();
        }
        // The delete may be a later one. Either way, the other changes are all that is left of the row.
        if self.deleted {
            return self;
        }
        self.set.retain(|field, value| part.set.get(field) != Some(value));
        self.unset.retain(|field| !part.unset.contains(field));
        for (field, by) in &part.incr {
            match self.incr.remove(field).unwrap_or(0).wrapping_sub(*by) {
                0 => {}
                rest => drop(self.incr.insert(field.clone(), rest)),
            }
        }
        for (sets, known) in [(&mut self.add, &part.add), (&mut self.remove, &part.remove)] {
            sets.retain(|field, members| {
                let known = BTreeSet::from_iter(known.get(field).into_iter().flatten());
                members.retain(|member| !known.contains(member));
                !members.is_empty()
            });
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_of_some_changes_is_taken_off_them() {
        let changes = |n, value: u8, members: &[&str]| RowChanges {
            incr: [("n".into(), n), ("same".into(), 1)].into(),
            set: [("r", value), ("same", 0)].map(|(k, v)| (k.into(), Json::of(&v).unwrap())).into(),
            add: [("s".into(), members.iter().map(|&it| it.into()).collect())].into(),
            ..RowChanges::default()
        };
        let (part, all) = (changes(1, 1, &["a"]), changes(11, 2, &["a", "b"]));
        let rest = serde_json::to_string(&all.clone().without(&part)).unwrap();
        assert_eq!(rest, r#"{"set":{"r":2},"incr":{"n":10},"add":{"s":["b"]}}"#);

        let deleted = RowChanges { deleted: true, ..all };
        assert_eq!(deleted.clone().without(&part), deleted);
        assert_eq!(deleted.clone().without(&deleted), RowChanges::default());
    }
}
