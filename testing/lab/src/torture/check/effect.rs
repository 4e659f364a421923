//! What one write does to one row, once its operations have been applied in order.

use std::collections::BTreeMap;

use serde_json::Value;

use crate::check::rules::Membership;
use crate::torture::api::Change;
use crate::torture::mark::Mark;

/// An index into the writes of a [`Record`](super::record::Record).
pub type WriteId = usize;

#[derive(Debug, Default)]
pub struct Effect<'a> {
    pub write: WriteId,
    pub deletes: bool,
    pub mark: Option<Mark<'a>>,
    /// The last value given to each register, or `None` if it ends up unset.
    pub registers: BTreeMap<&'a str, Option<&'a Value>>,
    pub counters: BTreeMap<&'a str, i128>,
    /// What the write does to each member, by set and member.
    pub members: BTreeMap<(&'a str, &'a str), Membership>,
}

impl<'a> Effect<'a> {
    pub fn apply(&mut self, change: &'a Change) {
        match change {
            Change::Set { field, value } => {
                self.registers.insert(field, Some(value));
            }
            Change::Unset { field } => {
                self.registers.insert(field, None);
            }
            Change::Incr { field, by } => {
                self.mark = self.mark.or(Mark::of(change));
                *self.counters.entry(field).or_default() += i128::from(*by);
            }
            Change::Add { field, member } => {
                self.members.entry((field, member)).or_default().adds = true;
            }
            Change::Remove { field, member } => {
                self.members.insert((field, member), Membership { removes: true, adds: false });
            }
            Change::Delete => self.deletes = true,
        }
    }

    /// Whether the write leaves a field behind, and so makes the row exist.
    pub fn creates(&self) -> bool {
        !self.counters.is_empty()
            || self.registers.values().any(Option::is_some)
            || self.members.values().any(|membership| membership.adds)
    }
}
