//! A database that keeps every write and works out each row from scratch, with optional bugs.

use std::collections::{BTreeMap, BTreeSet};

use crate::torture::api::{Change, Op, Row, RowId, Slot, Version};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    /// One write in a hundred is given its slot and then forgotten.
    LosesWrites,
    /// One write in a hundred is applied twice.
    RepeatsWrites,
    /// One write in a hundred loses its last operation.
    TearsWrites,
    AppliesRefusedWrites,
    IgnoresTokens,
    IgnoresIfExists,
    StrongReadsDoNotWait,
    DeletesSpareConcurrentWrites,
    /// A delete is forgotten twenty tides after it was made.
    TombstonesExpire,
    RemovesBeatConcurrentAdds,
    /// A register goes by the wall clock alone, and the clocks are skewed.
    TimestampsIgnoreCausality,
}

pub struct Stored {
    pub slot: Slot,
    pub past: Version,
    pub ops: Vec<Op>,
}

#[derive(Default)]
pub struct Naive {
    pub bug: Option<Bug>,
    /// In the order of their timestamps.
    writes: Vec<Stored>,
    by_row: BTreeMap<RowId, BTreeSet<usize>>,
}

impl Naive {
    pub fn store(&mut self, write: Stored) {
        for op in &write.ops {
            self.by_row.entry(op.row.clone()).or_default().insert(self.writes.len());
        }
        self.writes.push(write);
    }

    pub fn rows<'a>(&'a self, table: &'a str, at: &'a Version) -> impl Iterator<Item = Row> {
        self.by_row.keys().filter(move |id| id.table == table).filter_map(|id| self.row(id, at))
    }

    pub fn row(&self, id: &RowId, at: &Version) -> Option<Row> {
        let (mut registers, mut counters) = (BTreeMap::new(), BTreeMap::new());
        let (mut adds, mut removes) = (Vec::new(), Vec::new());
        for write in self.counting(id, at) {
            for (position, op) in write.ops.iter().enumerate().filter(|(_, op)| op.row == *id) {
                match &op.change {
                    Change::Set { field, value } => {
                        drop(registers.insert(field.clone(), value.clone()))
                    }
                    Change::Unset { field } => drop(registers.remove(field)),
                    Change::Incr { field, by } => {
                        *counters.entry(field.clone()).or_default() += i128::from(*by);
                    }
                    Change::Add { field, member } => adds.push(((field, member), write, position)),
                    Change::Remove { field, member } => {
                        removes.push(((field, member), write, position))
                    }
                    Change::Delete => {}
                }
            }
        }

        let mut sets: BTreeMap<String, BTreeSet<String>> = BTreeMap::new();
        for ((field, member), add, added_at) in adds {
            let mut rivals = removes.iter().filter(|(removed, ..)| *removed == (field, member));
            let removed = rivals.any(|&(_, remove, removed_at)| {
                if remove.slot == add.slot {
                    added_at < removed_at
                } else if self.bug == Some(Bug::RemovesBeatConcurrentAdds) {
                    !add.past.includes(remove.slot)
                } else {
                    remove.past.includes(add.slot)
                }
            });
            if !removed {
                sets.entry(field.clone()).or_default().insert(member.clone());
            }
        }

        let exists = !(registers.is_empty() && counters.is_empty() && sets.is_empty());
        let sets = sets.into_iter().map(|(field, set)| (field, Vec::from_iter(set))).collect();
        exists.then(|| Row {
            table: id.table.clone(),
            key: id.key.clone(),
            registers,
            counters,
            sets,
        })
    }

    /// The writes to a row that no delete overrules, with the winner of each register last.
    fn counting(&self, id: &RowId, at: &Version) -> Vec<&Stored> {
        let writes = self.by_row.get(id).into_iter().flatten().map(|&index| &self.writes[index]);
        let mut writes: Vec<&Stored> = writes.filter(|write| at.includes(write.slot)).collect();

        let mut deletes = writes.clone();
        deletes.retain(|write| write.ops.contains(&id.delete()));
        if self.bug == Some(Bug::TombstonesExpire) {
            deletes.retain(|delete| at.tide < delete.past.tide + 20);
        }
        writes.retain(|write| {
            deletes.iter().all(|delete| match self.bug {
                Some(Bug::DeletesSpareConcurrentWrites) => !delete.past.includes(write.slot),
                _ => write.past.includes(delete.slot),
            })
        });
        if self.bug == Some(Bug::TimestampsIgnoreCausality) {
            writes.sort_by_key(|write| write.past.tide + 10 * (write.slot.log % 2));
        }
        writes
    }
}
