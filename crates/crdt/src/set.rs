//! Observed-remove sets.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::causality::{Beneath, Guard, Origin, sees};
use crate::fields::Field;
use crate::{Text, TideNo};

/// A layer's adds and removes. Joining costs in proportion to the upper layer, so one add to a
/// huge set is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Set {
    /// The adds that no remove in this layer has seen.
    members: BTreeMap<Text, Adds>,
    /// Removes that have yet to meet the layers beneath.
    removes: BTreeSet<(Text, Option<Guard>)>,
}

/// The newest add for each log and guard, in order. `None` is one that every remove will see.
type Adds = SmallVec<[Option<Origin>; 1]>;

impl Set {
    pub fn added(member: &Text, origin: Origin) -> Self {
        Self { members: [(member.clone(), smallvec![Some(origin)])].into(), ..Self::default() }
    }

    pub fn removed(member: &Text, guard: Option<Guard>) -> Self {
        Self { removes: [(member.clone(), guard)].into(), ..Self::default() }
    }

    pub fn bare(members: Vec<Text>) -> Self {
        let members = members.into_iter().map(|member| (member, smallvec![None])).collect();
        Self { members, ..Self::default() }
    }

    pub fn value(&self) -> Option<Vec<Text>> {
        self.exists().then(|| self.members.keys().cloned().collect())
    }

    fn remove(&mut self, member: &Text, guard: Option<Guard>) {
        let Some(adds) = self.members.get_mut(member) else { return };
        adds.retain(|add| add.is_some_and(|add| !sees(guard, add.tide, add.log)));
        if adds.is_empty() {
            self.members.remove(member);
        }
    }

    fn add(&mut self, member: &Text, add: Option<Origin>) {
        let adds = self.members.entry(member.clone()).or_default();
        let identity = |add: &Option<Origin>| add.map(|add| (add.log, add.seen));
        match adds.binary_search_by_key(&identity(&add), identity) {
            Ok(at) => adds[at] = adds[at].max(add),
            Err(at) => adds.insert(at, add),
        }
    }
}

impl Field for Set {
    fn join(&mut self, upper: Self, beneath: Beneath) {
        // Under a delete, or under the bottom layer, there is nothing left to remove.
        let reaches_further = beneath.after > 0 && beneath.tombstone.is_none();
        for (member, guard) in upper.removes {
            self.remove(&member, guard);
            if reaches_further {
                self.removes.insert((member, beneath.fringe(guard)));
            }
        }
        for (member, adds) in upper.members {
            for add in adds {
                match add.map(|origin| beneath.admit(origin)) {
                    Some(None) => {}
                    admitted => self.add(&member, admitted.flatten()),
                }
            }
        }
    }

    fn trim(&mut self, tidemark: TideNo, _: bool) {
        for adds in self.members.values_mut() {
            for add in adds.iter_mut() {
                add.take_if(|origin| origin.is_settled(tidemark));
            }
            adds.sort_unstable();
            adds.dedup();
        }
    }

    fn is_empty(&self) -> bool {
        self.members.is_empty() && self.removes.is_empty()
    }

    fn exists(&self) -> bool {
        !self.members.is_empty()
    }

    fn is_bare(&self) -> bool {
        self.removes.is_empty() && self.members.values().flatten().all(Option::is_none)
    }

    fn heap_size(&self) -> usize {
        // A tree's nodes have room for 11 entries, and are about half full.
        let nodes = (11 + 2 * self.members.len()) * size_of::<(Text, Adds)>();
        let entry = |(member, adds): (&Text, &Adds)| member.len() + size_of_val(&adds[..]);
        nodes + self.members.iter().map(entry).sum::<usize>()
    }
}
