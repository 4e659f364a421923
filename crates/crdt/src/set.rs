//! Observed-remove sets.

use serde::{Deserialize, Serialize};

use crate::adds::{Add, Adds};
use crate::causality::{Beneath, Guard};
use crate::fields::Field;
use crate::sorted::SortedList;
use crate::{Text, TideNo};

/// A layer's adds and removes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Set {
    /// The adds that no remove in this layer has seen.
    members: SortedList<(Text, Adds)>,
    /// Removes that have yet to meet the layers beneath.
    removes: SortedList<((Text, Option<Guard>), ())>,
}

/// All that a set knows about one member.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Member {
    adds: Adds,
    removes: Vec<Option<Guard>>,
}

impl Member {
    pub fn exists(&self) -> bool {
        !self.adds.is_empty()
    }

    pub fn has_removes(&self) -> bool {
        !self.removes.is_empty()
    }
}

impl Set {
    /// Each member that was added or removed, in order.
    pub fn into_members(self) -> impl Iterator<Item = (Text, Member)> {
        let mut members = self.members.into_vec().into_iter().peekable();
        let mut removes = self.removes.into_vec().into_iter().map(|(key, ())| key).peekable();
        std::iter::from_fn(move || {
            let removed = removes.peek().map(|(name, _)| name);
            let added = members.next_if(|(name, _)| removed.is_none_or(|removed| name <= removed));
            let (name, adds) = added.or_else(|| Some((removed?.clone(), Adds::default())))?;
            let guards = std::iter::from_fn(|| removes.next_if(|(other, _)| *other == name));
            let removes = guards.map(|(_, guard)| guard).collect();
            Some((name, Member { adds, removes }))
        })
    }

    /// Adds a member that the set knows nothing about yet.
    pub fn insert_member(&mut self, name: Text, member: Member) {
        member.removes.iter().for_each(|&guard| self.removes.insert(((name.clone(), guard), ())));
        if member.exists() {
            self.members.insert((name, member.adds));
        }
    }

    pub fn bare(mut members: Vec<Text>) -> Self {
        members.sort_unstable();
        members.dedup();
        let members = members.into_iter().map(|member| (member, Adds::of(Add::Settled))).collect();
        Self { members: SortedList::from_sorted(members), ..Self::default() }
    }

    pub fn value(&self) -> Option<Vec<Text>> {
        self.exists().then(|| self.members.iter().map(|(member, _)| member.clone()).collect())
    }

    /// Puts one remove on top.
    pub fn remove(&mut self, member: &Text, guard: Option<Guard>, beneath: Beneath) {
        if let Some((_, adds)) = self.members.get_mut(member) {
            adds.remove_seen_by(guard);
            if adds.is_empty() {
                self.members.remove(member);
            }
        }
        // Under a delete, or under the bottom layer, there is nothing left to remove.
        if beneath.after > 0 && beneath.tombstone.is_none() {
            self.removes.insert(((member.clone(), beneath.fringe(guard)), ()));
        }
    }

    /// Puts one add on top, unless a delete overrules it.
    pub fn add(&mut self, member: &Text, add: Add, beneath: Beneath) {
        let Some(add) = add.on_top_of(beneath) else { return };
        match self.members.get_mut(member) {
            Some((_, adds)) => adds.insert(add),
            None => self.members.insert((member.clone(), Adds::of(add))),
        }
    }
}

impl Field for Set {
    fn join(&mut self, upper: Self, beneath: Beneath) {
        upper.removes.consume(&mut |((member, guard), ())| self.remove(&member, guard, beneath));
        if !self.members.is_empty() {
            return upper.members.consume(&mut |(member, adds)| {
                adds.consume(&mut |add| self.add(&member, add, beneath));
            });
        }
        // As for a row's fields, an empty list is replaced instead of being filled.
        self.members = upper.members;
        self.members.retain_mut(&mut |(_, adds)| {
            let upper = std::mem::take(adds);
            upper.consume(&mut |add| {
                add.on_top_of(beneath).into_iter().for_each(|it| adds.insert(it))
            });
            !adds.is_empty()
        });
    }

    fn trim(&mut self, tidemark: TideNo, _: bool) {
        self.members.retain_mut(&mut |(_, adds)| {
            adds.trim(tidemark);
            true
        });
    }

    fn is_empty(&self) -> bool {
        self.members.is_empty() && self.removes.is_empty()
    }

    fn exists(&self) -> bool {
        !self.members.is_empty()
    }

    fn is_bare(&self) -> bool {
        self.removes.is_empty() && self.members.iter().all(|(_, adds)| adds.is_bare())
    }

    fn heap_size(&self) -> usize {
        let members = self.members.iter().map(|(member, adds)| member.len() + adds.heap_size());
        let removes = self.removes.iter().map(|((member, _), ())| member.len());
        self.members.heap_size() + self.removes.heap_size() + members.chain(removes).sum::<usize>()
    }
}
