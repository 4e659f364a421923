//! A delta as people read it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::{Change, Json, Rank, Row, Text, TideNo};

/// Changes to one row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RowChanges {
    /// Whether the row was deleted. The other changes then came after that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub deleted: bool,
    /// The registers that were set.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub set: BTreeMap<Text, Json>,
    /// The ranks of those that have one. Another has lost its rank, if it had one.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub ranks: BTreeMap<Text, Rank>,
    /// The registers that were cleared.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unset: Vec<Text>,
    /// The counters that were removed. Their increments then came after that.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unset_counter: Vec<Text>,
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
    /// The tide that all the delta's operations have seen, unless they have seen all lower layers.
    pub fn oldest_seen(&self) -> Option<TideNo> {
        let registers = self.registers.values().flat_map(|it| it.contexts());
        let counters = self.counters.values().flat_map(|it| it.contexts());
        let all = registers.chain(counters).chain(self.sets.values().flat_map(|it| it.contexts()));
        all.filter_map(|it| Some(it.0.as_ref()?.seen)).min()
    }

    /// What the delta's writes asked for. They may lose to those of a lower layer.
    pub fn into_changes(self) -> RowChanges {
        let mut changes = RowChanges { deleted: self.tombstone.is_some(), ..RowChanges::default() };
        changes.incr = self.counters.visible(|counter| counter.value()).collect();
        let unset_counters = self.counters.into_sorted().filter(|(_, it)| it.is_unset());
        changes.unset_counter = unset_counters.map(|(field, _)| field).collect();
        for (field, register) in self.registers.into_sorted() {
            changes
                .note_register(&field, register.value().cloned().map(|it| (it, register.rank())));
        }
        for (field, set) in self.sets.into_sorted() {
            for (member, state) in set.into_members() {
                changes.note_member(&field, &member, state.outlasts_removes());
            }
        }
        changes
    }

    fn shown(&self, field: &Text) -> Option<(Json, Option<Rank>)> {
        Some((self.register(field)?.clone(), self.rank(field)))
    }
}

impl From<Change> for RowChanges {
    fn from(change: Change) -> Self {
        let mut changes = Self::default();
        match change {
            Change::Set { field, value } => changes.note_register(&field, Some((value, None))),
            Change::SetRanked { field, ranked } => {
                changes.note_register(&field, Some((ranked.value, Some(ranked.rank))));
            }
            Change::Unset { field } => changes.unset.push(field),
            Change::Incr { field, by } => drop(changes.incr.insert(field, by.into())),
            Change::UnsetCounter { field } => changes.unset_counter.push(field),
            Change::Add { field, member } => changes.note_member(&field, &member, true),
            Change::Remove { field, member } => changes.note_member(&field, &member, false),
            Change::Delete => changes.deleted = true,
        }
        changes
    }
}

impl RowChanges {
    /// Splits what some writes asked for into the changes that lead from the row `before` them to the
    /// row `after` them, and those that lost. Both rows need only what those writes had not seen,
    /// except in registers with ranks.
    pub fn split(self, before: &Row, after: &Row) -> (Self, Self) {
        let (mut made, mut lost) =
            (Self { deleted: self.deleted, ..Self::default() }, Self::default());
        let before = if self.deleted { &Row::default() } else { before };
        let unset = self.unset.into_iter().map(|field| (field, None));
        let set = self.set.into_iter().map(|(field, value)| {
            let rank = self.ranks.get(&field).copied();
            (field, Some((value, rank)))
        });
        for (field, asked) in set.chain(unset) {
            let now = after.shown(&field);
            // A write that loses still replaces what it has seen, which may uncover another value.
            if now == asked || now != before.shown(&field) {
                made.note_register(&field, now.clone());
            }
            if now != asked {
                lost.note_register(&field, asked);
            }
        }
        made.unset_counter = self.unset_counter;
        for (field, asked) in self.incr {
            let old = before.counter(&field).filter(|_| !made.unset_counter.contains(&field));
            let by = after.counter(&field).map(|now| now.wrapping_sub(old.unwrap_or(0)));
            let is_new = old.is_none();
            made.incr.extend(
                by.filter(|&by| by != 0 || asked == 0 || is_new).map(|by| (field.clone(), by)),
            );
            if by != Some(asked) {
                lost.incr.insert(field, asked.wrapping_sub(by.unwrap_or(0)));
            }
        }
        for (sets, is_add) in [(self.add, true), (self.remove, false)] {
            for (field, members) in sets {
                for member in members {
                    let now = after.has_member(&field, &member);
                    if now == is_add || now != before.has_member(&field, &member) {
                        made.note_member(&field, &member, now);
                    }
                    if now != is_add {
                        lost.note_member(&field, &member, is_add);
                    }
                }
            }
        }
        (made, lost)
    }

    /// Adds whatever else it takes to lead from the row `before` to the row `after`. A write that asks
    /// for nothing new can still take effect, since it may have seen more than an earlier one like it.
    pub fn complete(&mut self, before: &Row, after: &Row) {
        let before = if self.deleted { &Row::default() } else { before };
        let rows = [before, after];
        for field in
            BTreeSet::from_iter(rows.iter().flat_map(|it| it.registers.iter()).map(|it| &it.0))
        {
            let is_noted = self.set.contains_key(field) || self.unset.contains(field);
            if !is_noted && after.shown(field) != before.shown(field) {
                self.note_register(field, after.shown(field));
            }
        }
        for field in
            BTreeSet::from_iter(rows.iter().flat_map(|it| it.counters.iter()).map(|it| &it.0))
        {
            let is_noted = self.incr.contains_key(field);
            let old = before.counter(field).filter(|_| !self.unset_counter.contains(field));
            match after.counter(field) {
                now if is_noted || now == old => {}
                Some(now) => {
                    _ = self.incr.insert(field.clone(), now.wrapping_sub(old.unwrap_or(0)))
                }
                None => self.unset_counter.push(field.clone()),
            }
        }
        let pairs = |sets: &BTreeMap<Text, Vec<Text>>| {
            let all =
                sets.iter().flat_map(|(field, members)| members.iter().map(move |it| (field, it)));
            Vec::from_iter(all.map(|(field, member)| (field.clone(), member.clone())))
        };
        let noted = BTreeSet::from_iter([&self.add, &self.remove].into_iter().flat_map(pairs));
        for (row, other, is_added) in [(after, before, true), (before, after, false)] {
            for pair in pairs(&row.sets.visible(|set| set.value()).collect()) {
                if !other.has_member(&pair.0, &pair.1) && !noted.contains(&pair) {
                    self.note_member(&pair.0, &pair.1, is_added);
                }
            }
        }
    }

    /// Whether nothing is changed.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    fn note_register(&mut self, field: &Text, value: Option<(Json, Option<Rank>)>) {
        match value {
            Some((value, rank)) => {
                self.set.insert(field.clone(), value);
                self.ranks.extend(rank.map(|rank| (field.clone(), rank)));
            }
            None => self.unset.push(field.clone()),
        }
    }

    fn note_member(&mut self, field: &Text, member: &Text, is_added: bool) {
        let sets = if is_added { &mut self.add } else { &mut self.remove };
        sets.entry(field.clone()).or_default().push(member.clone());
    }

    /// What these changes add to `part`, which are those of some of their writes.
    pub fn without(mut self, part: &Self) -> Self {
        if self == *part {
            return Self::default();
        }
        // The delete may be a later one. Either way, the other changes are all that is left of the row.
        if self.deleted {
            return self;
        }
        self.set.retain(|field, value| {
            (part.set.get(field), part.ranks.get(field)) != (Some(value), self.ranks.get(field))
        });
        self.ranks.retain(|field, _| self.set.contains_key(field));
        self.unset.retain(|field| !part.unset.contains(field));
        // As after a delete, what is left of a removed counter is its whole value.
        self.unset_counter.retain(|field| {
            !part.unset_counter.contains(field) || self.incr.get(field) != part.incr.get(field)
        });
        for (field, by) in part.incr.iter().filter(|it| !self.unset_counter.contains(it.0)) {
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
