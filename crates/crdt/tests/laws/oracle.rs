//! The conflict rules, written as naively as possible: every operation is kept, with the whole set
//! of operations that it has seen.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_crdt::{Change, LogId, Rank, RowKey, RowValue, Tested, Text, Write};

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

    /// Whether this delete takes out `other`.
    fn overrules(&self, other: &Event) -> bool {
        let spares = self.write.commit_mode.tested == Tested::Unchanged
            && other.write.commit_mode.tested != Tested::NotDeleted
            && !self.saw(other);
        !other.saw(self) && !spares
    }

    fn register(&self) -> Option<&Text> {
        match self.change() {
            Change::Unset { field } => Some(field),
            change => change.as_set().map(|it| it.0),
        }
    }

    fn rank(&self) -> Option<Rank> {
        self.change().as_set()?.2
    }
}

pub fn read<'a>(events: impl Iterator<Item = &'a Event>, key: &RowKey) -> Option<RowValue> {
    let all: Vec<_> = events.filter(|event| event.write.ops[0].row == *key).collect();
    let deletes = || all.iter().filter(|event| *event.change() == Change::Delete);
    let surviving: Vec<_> =
        all.iter().filter(|event| !deletes().any(|d| d.overrules(event))).collect();

    let (mut registers, mut counters, mut ranks) =
        (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    let mut sets: BTreeMap<Text, BTreeSet<Text>> = BTreeMap::new();
    for event in &surviving {
        match event.change() {
            Change::Set { .. } | Change::SetRanked { .. } => {
                let (field, value, rank) = event.change().as_set().unwrap();
                let is_checked = |a: &Event| a.write.commit_mode.tested == Tested::Unchanged;
                let is_write = |other: &Event| other.register() == Some(field);
                let is_rival = |other: &Event| is_write(other) && !is_checked(other);
                let is_replaced = |a: &Event| {
                    // Equal ranks follow the rule for none.
                    let replaces = |b: &Event| b.rank().is_none() || b.rank() == a.rank();
                    let drops = |b: &Event| is_write(b) && is_checked(b) && a.rank().is_some();
                    surviving.iter().any(|b| is_rival(b) && replaces(b) && b.saw(a))
                        || all.iter().any(|b| drops(b) && b.saw(a))
                };
                let concurrent = surviving.iter().filter(|a| is_rival(a) && !is_replaced(a));
                let winner = concurrent.max_by_key(|event| {
                    (event.rank(), event.write.logical_time(), event.log, event.id)
                });
                // A checked unset hides the winner, and uncovers no loser.
                let is_hidden = all.iter().any(|b| is_write(b) && is_checked(b) && b.saw(event));
                if winner.is_some_and(|winner| winner.id == event.id) && !is_hidden {
                    registers.insert(field.clone(), value.clone());
                    ranks.extend(rank.map(|rank| (field.clone(), rank)));
                }
            }
            Change::Incr { field, by } => {
                let unset = Change::UnsetCounter { field: field.clone() };
                if !all.iter().any(|other| *other.change() == unset && other.saw(event)) {
                    *counters.entry(field.clone()).or_default() += i128::from(*by);
                }
            }
            Change::Add { field, member } => {
                let remove = Change::Remove { field: field.clone(), member: member.clone() };
                if !surviving.iter().any(|other| *other.change() == remove && other.saw(event)) {
                    sets.entry(field.clone()).or_default().insert(member.clone());
                }
            }
            Change::Unset { .. }
            | Change::UnsetCounter { .. }
            | Change::Remove { .. }
            | Change::Delete => {}
        }
    }
    let exists = !(registers.is_empty() && counters.is_empty() && sets.is_empty());
    let sets = sets.into_iter().map(|(name, all)| (name, all.into_iter().collect())).collect();
    let (table, key) = (key.table().into(), key.key().into());
    exists.then_some(RowValue { table, key, registers, counters, sets, ranks })
}
