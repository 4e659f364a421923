//! The conflict rules, written as naively as possible: every operation is kept, with the whole set
//! of operations that it has seen.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_crdt::{Change, LogId, RowKey, RowValue, Text, Write};

/// A write of one operation, and all that the oracle knows of it.
#[derive(Clone, Debug)]
pub struct Event {
    pub id: usize,
    pub log: LogId,
    pub write: Write,
    pub past: BTreeSet<usize>,
}

impl Event {
    fn change(&self) -> &Change {
        &self.write.ops[0].change
    }

    fn saw(&self, other: &Event) -> bool {
        self.past.contains(&other.id)
    }

    fn register(&self) -> Option<&Text> {
        match self.change() {
            Change::Set { field, .. } | Change::Unset { field } => Some(field),
            _ => None,
        }
    }
}

pub fn read<'a>(events: impl Iterator<Item = &'a Event>, key: &RowKey) -> Option<RowValue> {
    let all: Vec<_> = events.filter(|event| event.write.ops[0].row == *key).collect();
    let deletes = || all.iter().filter(|event| *event.change() == Change::Delete);
    let surviving: Vec<_> = all.iter().filter(|event| deletes().all(|d| event.saw(d))).collect();

    let (mut registers, mut counters) = (BTreeMap::new(), BTreeMap::new());
    let mut sets: BTreeMap<Text, BTreeSet<Text>> = BTreeMap::new();
    for event in &surviving {
        match event.change() {
            Change::Set { field, value } => {
                let same_register =
                    || surviving.iter().filter(|other| other.register() == Some(field));
                let concurrent = same_register().filter(|a| !same_register().any(|b| b.saw(a)));
                let winner = concurrent
                    .max_by_key(|event| (event.write.logical_time(), event.log, event.id));
                if winner.is_some_and(|winner| winner.id == event.id) {
                    registers.insert(field.clone(), value.clone());
                }
            }
            Change::Incr { field, by } => {
                *counters.entry(field.clone()).or_default() += i128::from(*by);
            }
            Change::Add { field, member } => {
                let remove = Change::Remove { field: field.clone(), member: member.clone() };
                if !surviving.iter().any(|other| *other.change() == remove && other.saw(event)) {
                    sets.entry(field.clone()).or_default().insert(member.clone());
                }
            }
            Change::Unset { .. } | Change::Remove { .. } | Change::Delete => {}
        }
    }
    let exists = !(registers.is_empty() && counters.is_empty() && sets.is_empty());
    let sets = sets.into_iter().map(|(name, all)| (name, all.into_iter().collect())).collect();
    let (table, key) = (key.table().into(), key.key().into());
    exists.then_some(RowValue { table, key, registers, counters, sets })
}
