//! How a row differs from what it was, and the operations that undo that. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidemark_client::{Condition, Row, RowId};
use tidemark_crdt::{Change, DEADLINE_FIELD, Json, Rank, RowValue, Text, limits};

use super::Options;
use crate::ops::{self, increments, is_due};

/// A deadline that is this near counts as passed. It would pass while the command runs, or has by
/// another clock.
const DEADLINE_MARGIN_MS: u64 = 15_000;
/// The most bytes of JSON that one change adds to a row, beside its name and value.
const ELEMENT_OVERHEAD: usize = 7;
/// `unset_counter` needs a test. That a set lacks this member is one with which no write conflicts.
const UNUSED_MEMBER: &str = "tidemark:revert";

/// What a revert does to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Its fields are put back.
    Revert,
    /// It was deleted, and is created again.
    Undelete,
    /// It did not exist, and is deleted.
    Delete,
    /// It was deleted, and is left as it is, even if it has been written to since.
    KeepDeleted,
    /// It did not exist, and is left as it is.
    KeepNew,
    /// Only its deadline differs, and the earlier one has passed. It is left as it is.
    KeepDeadline,
    /// It cannot be put back, since it is or would be too large to be compared.
    TooLarge,
    /// It cannot be created again, since its deadline has passed.
    Overdue,
    /// It cannot be put back, since it had a value that no write may have.
    Invalid,
    /// It could not be put back, since it changed between each read and its write.
    Busy,
}

impl Action {
    /// Why the row is not put back although it should be, if that is so.
    pub fn failure(self) -> Option<&'static str> {
        match self {
            Self::TooLarge => Some("they have more than 64 MiB, or would on the way"),
            Self::Overdue => Some(
                "their `_expires` has passed, so they would be deleted again; name their other \
                 fields with --field",
            ),
            Self::Invalid => Some(
                "they had a value that no write may have; name their other fields with --field",
            ),
            Self::Busy => Some(
                "their counters keep changing; pause the writes to these rows, and run this again, \
                 or name their other fields with --field",
            ),
            _ => None,
        }
    }
}

/// What is known of a row beside its two values.
#[derive(Clone, Copy, Default)]
pub(super) struct Facts {
    /// Whether it has been deleted since the earlier version, or must be taken to have been.
    pub was_deleted: bool,
    /// Whether it has been written to since the command began.
    pub is_written_meanwhile: bool,
    /// The store's time.
    pub now_ms: u64,
}

/// How one row differs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Difference {
    /// The row's key.
    pub key: String,
    /// What is done about it.
    pub action: Action,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    registers: BTreeMap<Text, Values<Json>>,
    /// Of those of the registers that have or had a rank.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    ranks: BTreeMap<Text, Values<Rank>>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    counters: BTreeMap<Text, Values<i128>>,
    /// Those of the counters whose name a register of the live row has too.
    #[serde(skip)]
    shadowed: BTreeSet<Text>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    sets: BTreeMap<Text, Members>,
    /// The earlier `_expires`, if it is not put back because it has passed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub passed_deadline: Option<Json>,
    /// What is wrong with a row that is [`Action::Invalid`].
    #[serde(skip_serializing_if = "Option::is_none")]
    why: Option<String>,
}

/// A field's two values. It may lack either.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
struct Values<T> {
    #[serde(skip_serializing_if = "Option::is_none")]
    now: Option<T>,
    #[serde(skip_serializing_if = "Option::is_none")]
    then: Option<T>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
struct Members {
    add: Vec<Text>,
    remove: Vec<Text>,
}

impl Difference {
    /// A difference of which no field is shown.
    pub(super) fn of_row(key: &str, action: Action) -> Self {
        let (registers, ranks, counters, shadowed, sets, passed_deadline, why) = Default::default();
        Self {
            key: key.into(),
            action,
            registers,
            ranks,
            counters,
            shadowed,
            sets,
            passed_deadline,
            why,
        }
    }

    /// How the row `key` differs `now` from `then`, if it does in any field that `options` name.
    pub(super) fn between(
        key: &str,
        then: Option<&RowValue>,
        now: Option<&Row>,
        facts: Facts,
        options: &Options,
    ) -> Option<Self> {
        let Some(then) = then else {
            let difference = Self::of_new_row(key, now?, options)?;
            let goes = options.delete_new && !facts.is_written_meanwhile;
            return Some(if goes { difference } else { Self::of_row(key, Action::KeepNew) });
        };
        let mut difference = Self::of_fields(key, then, now, options)?;
        if facts.was_deleted && !options.undelete {
            return Some(Self::of_row(key, Action::KeepDeleted));
        }
        if facts.was_deleted && now.is_none() {
            difference.action = Action::Undelete;
        }
        let deadline = difference.registers.get(DEADLINE_FIELD).and_then(|it| it.then.clone());
        difference.passed_deadline =
            deadline.filter(|it| is_due(it, facts.now_ms + DEADLINE_MARGIN_MS));
        if difference.passed_deadline.is_some() {
            if now.is_none() {
                return Some(Self::of_row(key, Action::Overdue));
            }
            difference.registers.remove(DEADLINE_FIELD);
            difference.ranks.remove(DEADLINE_FIELD);
            if difference.changes().next().is_none() {
                difference.action = Action::KeepDeadline;
            }
        }
        Some(difference.checked(then, options))
    }

    /// This difference, if all of it can be written, and the row can be read at each step.
    fn checked(self, then: &RowValue, options: &Options) -> Self {
        if let Err(why) = ops::check(&options.table, &self.key, self.changes()) {
            return Self { why: Some(why.to_string()), ..Self::of_row(&self.key, Action::Invalid) };
        }
        // What is taken away goes last, so the row has that and all its earlier fields at once.
        let size = |text: &str| text.len() + ELEMENT_OVERHEAD;
        let removed = self.sets.values().flat_map(|set| &set.remove).map(|it| size(it));
        let replaced = self.registers.values().filter_map(|it| it.now.as_ref());
        let going: usize = removed.chain(replaced.map(|it| size(it.as_str()))).sum();
        match then.json_size() + going > limits::ROW {
            true => Self::of_row(&self.key, Action::TooLarge),
            false => self,
        }
    }

    /// If `options` name fields, a row that did not exist loses only those.
    fn of_new_row(key: &str, now: &Row, options: &Options) -> Option<Self> {
        if options.fields.is_empty() {
            return Some(Self::of_row(key, Action::Delete));
        }
        Self::of_fields(key, &RowValue::default(), Some(now), options)
    }

    fn of_fields(key: &str, then: &RowValue, now: Option<&Row>, options: &Options) -> Option<Self> {
        let is_wanted = |field: &str| options.fields.is_empty() || options.fields.contains(field);
        let (mut registers, mut ranks) = (BTreeMap::new(), BTreeMap::new());
        for (field, earlier, later) in
            pairs(&then.registers, now.map(|it| &it.registers), is_wanted)
        {
            let rank = Values {
                now: now.and_then(|it| it.ranks.get(field.as_str()).copied()),
                then: then.ranks.get(&field).copied(),
            };
            if (earlier, rank.then) != (later, rank.now) {
                ranks.extend(rank.now.or(rank.then).map(|_| (field.clone(), rank)));
                registers.insert(field, Values { now: later.cloned(), then: earlier.cloned() });
            }
        }
        let counters = pairs(&then.counters, now.map(|it| &it.counters), is_wanted);
        let counters = BTreeMap::from_iter(counters.filter_map(changed));
        let has_register =
            |field: &&Text| now.is_some_and(|it| it.registers.contains_key(field.as_str()));
        let sets = pairs(&then.sets, now.map(|it| &it.sets), is_wanted);
        let difference = Self {
            registers,
            ranks,
            shadowed: counters.keys().filter(has_register).cloned().collect(),
            counters,
            sets: sets
                .filter_map(|(field, then, now)| Some((field, members(then, now)?)))
                .collect(),
            ..Self::of_row(key, Action::Revert)
        };
        difference.changes().next()?;
        Some(difference)
    }

    /// One write that puts the counters of `row` back, whatever happens to its other fields.
    ///
    /// It tests that each still has the value that was read. A bound is false or contended beside a
    /// register of its name, so such a counter is removed and made again, which is right for any value.
    pub(super) fn counter_write(
        &self,
        row: &RowId,
    ) -> (Vec<Condition>, impl Iterator<Item = Change>) {
        let bounded = self.counters.iter().filter(|it| !self.shadowed.contains(it.0));
        let mut conditions = Vec::from_iter(bounded.flat_map(|(field, values)| {
            let now = values.now.unwrap_or(0);
            [row.at_least(field, now), row.at_most(field, now)]
        }));
        if conditions.is_empty() {
            conditions.extend(self.shadowed.first().map(|field| row.lacks(field, UNUSED_MEMBER)));
        }
        let changes = self.counters.iter().flat_map(|(field, &Values { now, then })| {
            let is_removed = then.is_none() || self.shadowed.contains(field);
            let from = now.filter(|_| !is_removed).unwrap_or(0);
            let removal = is_removed.then(|| Change::UnsetCounter { field: field.clone() });
            let increments = then.map(|then| increments(field, then.wrapping_sub(from)));
            removal.into_iter().chain(increments.into_iter().flatten())
        });
        (conditions, changes)
    }

    /// The operations that put the row back. If they take several writes, only the first follows a read,
    /// so the increments come first. Those that take something away come last, so the row exists
    /// throughout.
    pub(super) fn changes(&self) -> impl Iterator<Item = Change> {
        let sets = self.registers.iter().filter_map(|(field, values)| {
            let (now, then) = self.ranks.get(field).map_or((None, None), |it| (it.now, it.then));
            let set = Change::set(field.clone(), values.then.clone()?, then);
            let unset =
                (then.is_some() && now > then).then(|| Change::Unset { field: field.clone() });
            Some(unset.into_iter().chain([set]))
        });
        let counts = self.counters.iter().filter_map(|(field, Values { now, then })| {
            Some(increments(field, (*then)?.wrapping_sub(now.unwrap_or(0))))
        });
        let new_counters = self.counters.iter().filter(|(_, values)| values.then.is_none());
        let new_counters = new_counters.map(|it| Change::UnsetCounter { field: it.0.clone() });
        let members = |of: fn(&Members) -> &Vec<Text>| {
            let sets = self.sets.iter();
            sets.flat_map(move |(field, set)| of(set).iter().map(|it| (field.clone(), it.clone())))
        };
        let adds = members(|set| &set.add).map(|(field, member)| Change::Add { field, member });
        let removes =
            members(|set| &set.remove).map(|(field, member)| Change::Remove { field, member });
        let unsets = self.registers.iter().filter(|(_, values)| values.then.is_none());
        let unsets = unsets.map(|(field, _)| Change::Unset { field: field.clone() });
        let delete = (self.action == Action::Delete).then_some(Change::Delete);
        let taken_away = removes.chain(unsets).chain(new_counters).chain(delete);
        counts.flatten().chain(sets.flatten()).chain(adds).chain(taken_away)
    }
}

/// Each wanted field that either map has, with its value in each.
fn pairs<'a, T, N>(
    then: &'a BTreeMap<Text, T>,
    now: Option<&'a BTreeMap<String, N>>,
    is_wanted: impl Fn(&str) -> bool,
) -> impl Iterator<Item = (Text, Option<&'a T>, Option<&'a N>)> {
    let of_now = now.into_iter().flat_map(BTreeMap::keys).map(String::as_str);
    let fields = then.keys().map(Text::as_str).chain(of_now).filter(|field| is_wanted(field));
    let both = move |field: &str| (field.into(), then.get(field), now.and_then(|it| it.get(field)));
    BTreeSet::from_iter(fields).into_iter().map(both)
}

fn changed<T: Clone + PartialEq>(
    (field, then, now): (Text, Option<&T>, Option<&T>),
) -> Option<(Text, Values<T>)> {
    (then != now).then(|| (field, Values { now: now.cloned(), then: then.cloned() }))
}

fn members(then: Option<&Vec<Text>>, now: Option<&BTreeSet<String>>) -> Option<Members> {
    let then = BTreeSet::from_iter(then.into_iter().flatten().map(Text::as_str));
    let now = BTreeSet::from_iter(now.into_iter().flatten().map(String::as_str));
    let lacking = |all: &BTreeSet<&str>, some| all.difference(some).map(|&it| it.into()).collect();
    (then != now).then(|| Members { add: lacking(&then, &now), remove: lacking(&now, &then) })
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn row<T: serde::de::DeserializeOwned>(registers: Value, counters: Value, sets: Value) -> T {
        let row = json!({
            "table": "t", "key": "k", "registers": registers, "counters": counters, "sets": sets,
        });
        serde_json::from_str(&row.to_string()).unwrap()
    }

    fn then() -> RowValue {
        row(json!({"a": 1, "b": null, "same": 0}), json!({"n": 5}), json!({"s": ["x", "y"]}))
    }

    fn now() -> Row {
        row(json!({"a": 2, "c": 3, "same": 0}), json!({"n": 9, "z": 0}), json!({"s": ["y", "z"]}))
    }

    fn options() -> Options {
        Options { table: "t".into(), ..Options::default() }
    }

    fn shown(then: Option<&RowValue>, now: Option<&Row>, options: &Options) -> Value {
        let difference = Difference::between("k", then, now, Facts::default(), options);
        serde_json::from_str(&serde_json::to_string(&difference).unwrap()).unwrap()
    }

    #[test]
    fn only_the_fields_that_differ_and_are_asked_for_are_put_back() {
        let all = json!({
            "key": "k", "action": "revert",
            "registers": {"a": {"now": 2, "then": 1}, "b": {"then": null}, "c": {"now": 3}},
            "counters": {"n": {"now": 9, "then": 5}, "z": {"now": 0}},
            "sets": {"s": {"add": ["x"], "remove": ["z"]}},
        });
        assert_eq!(shown(Some(&then()), Some(&now()), &options()), all);
        let only = |field: &str| Options { fields: [field.into()].into(), ..options() };
        let counter =
            Difference::between("k", Some(&then()), Some(&now()), Facts::default(), &only("n"))
                .unwrap();
        assert_eq!(Vec::from_iter(counter.changes()), [Change::Incr { field: "n".into(), by: -4 }]);
        assert_eq!(shown(Some(&then()), Some(&now()), &only("same")), Value::Null);
    }

    #[test]
    fn a_rank_is_put_back_with_its_value_and_lowered_in_one_write() {
        let (mut then, mut now) = (then(), now());
        now.registers = then.registers.iter().map(|it| (it.0.to_string(), it.1.clone())).collect();
        then.ranks = [("a".into(), 1), ("b".into(), 9)].into();
        now.ranks = [("a".into(), 2), ("same".into(), 3)].into();
        let options = Options { fields: ["a", "b", "same"].map(Into::into).into(), ..options() };
        let found = Difference::between("k", Some(&then), Some(&now), Facts::default(), &options);
        let set = |name: &str, rank| Change::set(name.into(), then.registers[name].clone(), rank);
        let lowering = [Change::Unset { field: "a".into() }, set("a", Some(1))];
        let changes = Vec::from_iter(found.unwrap().changes());
        assert_eq!(changes, [&lowering[..], &[set("b", Some(9)), set("same", None)]].concat());

        let filler = std::iter::repeat_n(set("b", None), limits::OPS - 1);
        let writes = ops::Ops::split(&RowId::new("t", "k"), filler.chain(lowering.clone()));
        assert_eq!(writes[1].rows[0].1, lowering);
    }

    #[test]
    fn rows_come_back_or_go_only_if_that_is_asked_for() {
        let asked = Options { undelete: true, delete_new: true, ..options() };
        let none = Facts::default();
        let erased = Facts { was_deleted: true, ..none };
        let written = Facts { is_written_meanwhile: true, ..none };
        for (then, now, facts, options, action, ops) in [
            (Some(then()), None, erased, &options(), Action::KeepDeleted, 0),
            (Some(then()), Some(now()), erased, &options(), Action::KeepDeleted, 0),
            (Some(then()), None, none, &options(), Action::Revert, 6),
            (Some(then()), None, erased, &asked, Action::Undelete, 6),
            (None, Some(now()), none, &options(), Action::KeepNew, 0),
            (None, Some(now()), written, &asked, Action::KeepNew, 0),
            (None, Some(now()), none, &asked, Action::Delete, 1),
        ] {
            let found =
                Difference::between("k", then.as_ref(), now.as_ref(), facts, options).unwrap();
            assert_eq!((found.action, found.changes().count()), (action, ops));
        }
    }

    #[test]
    fn a_new_row_loses_only_the_fields_that_are_named() {
        let only = |field: &str| {
            let options = Options { fields: [field.into()].into(), delete_new: true, ..options() };
            let found = Difference::between("k", None, Some(&now()), Facts::default(), &options);
            found.map(|it| Vec::from_iter(it.changes()))
        };
        assert_eq!(only("a"), Some(vec![Change::Unset { field: "a".into() }]));
        assert_eq!(only("n"), Some(vec![Change::UnsetCounter { field: "n".into() }]));
        assert_eq!(only("absent"), None);
    }

    #[test]
    fn a_row_that_would_be_too_large_to_read_is_left_whole() {
        let members = |of: &str, count| {
            let all = (0..count).map(|n| format!("{of}{n:01000}"));
            json!({"s": Vec::from_iter(all)})
        };
        let action = |then_count, now_count| {
            let then: RowValue = row(json!({}), json!({}), members("a", then_count));
            let now: Row = row(json!({}), json!({}), members("b", now_count));
            let found =
                Difference::between("k", Some(&then), Some(&now), Facts::default(), &options());
            found.unwrap().action
        };
        assert_eq!(action(70_000, 1), Action::TooLarge);
        assert_eq!(action(35_000, 35_000), Action::TooLarge);
        assert_eq!(action(35_000, 1), Action::Revert);
    }

    #[test]
    fn the_increments_of_a_large_row_are_in_its_first_write() {
        let registers = |value| Value::from_iter((0..2500).map(|n| (format!("f{n}"), value)));
        let then: RowValue = row(registers(1), json!({"n": 100}), json!({}));
        let now: Row = row(registers(2), json!({"n": 1000}), json!({}));
        let found = Difference::between("k", Some(&then), Some(&now), Facts::default(), &options());
        let writes = ops::Ops::split(&RowId::new("t", "k"), found.unwrap().changes());
        assert_eq!(Vec::from_iter(writes.iter().map(ops::Ops::counts)), [true, false, false]);
    }

    #[test]
    fn a_counter_beyond_64_bits_takes_several_increments() {
        let by = |change| if let Change::Incr { by, .. } = change { by } else { 0 };
        let steps = increments(&"n".into(), 2 * i128::from(i64::MIN) - 1).map(by);
        assert_eq!(Vec::from_iter(steps), [i64::MIN, i64::MIN, -1]);
    }
}
