//! The adds of one member of a set.

use std::borrow::Borrow;

use serde::{Deserialize, Serialize};

use crate::causality::{Beneath, Guard, Origin, sees};
use crate::sorted::{InlineList, Keyed, NODE_CAPACITY, SortedList};
use crate::{GATHERER_LOG, LogId, TideNo};

/// One add, and who can have seen it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Add {
    /// Every remove will see it.
    Settled,
    /// A remove sees it through its tide, or as an earlier write of the same log.
    Written(Origin),
    /// It is part of a proposal, so a remove sees it only through its tide.
    Proposed(Origin),
}

impl Add {
    fn origin(self) -> Option<Origin> {
        match self {
            Self::Settled => None,
            Self::Written(origin) | Self::Proposed(origin) => Some(origin),
        }
    }

    /// What it becomes in the joined layer, unless a delete overrules it.
    pub fn on_top_of(self, beneath: Beneath) -> Option<Self> {
        match self {
            Self::Settled => Some(self),
            Self::Written(origin) => beneath.admit(origin).map(Self::Written),
            Self::Proposed(origin) => beneath.admit(origin).map(Self::Proposed),
        }
    }

    fn is_seen_by(self, guard: Option<Guard>) -> bool {
        match self {
            Self::Settled => true,
            Self::Written(origin) => sees(guard, origin.tide, origin.log),
            Self::Proposed(origin) => sees(guard, origin.tide, GATHERER_LOG),
        }
    }
}

impl Keyed for Add {
    /// The log through which it is seen, and the guard that it still has.
    type Key = Option<(LogId, Option<Guard>)>;

    fn key(&self) -> impl Borrow<Self::Key> {
        match self {
            Self::Settled => None,
            Self::Written(origin) => Some((origin.log, origin.guard())),
            Self::Proposed(origin) => Some((GATHERER_LOG, origin.guard())),
        }
    }
}

/// The newest add for each log and guard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Adds {
    by_log: InlineList<Add>,
    /// The same adds in order of tide. Built by the first remove that meets many of them, so that
    /// each remove visits only the adds that it takes out.
    #[serde(skip)]
    by_tide: Option<Box<TideIndex>>,
}

type TideIndex = SortedList<((TideNo, Add), ())>;

fn index_key(add: Add) -> (TideNo, Add) {
    (add.origin().map_or(0, |origin| origin.tide), add)
}

impl Adds {
    pub fn of(add: Add) -> Self {
        Self { by_log: InlineList::One(add), by_tide: None }
    }

    pub fn consume(self, take: &mut impl FnMut(Add)) {
        self.by_log.consume(take);
    }

    pub fn insert(&mut self, add: Add) {
        let old = self.by_log.get_mut(add.key().borrow()).copied();
        if old.is_some_and(|old| index_key(old) >= index_key(add)) {
            return;
        }
        if let Some(by_tide) = &mut self.by_tide {
            old.map(|old| by_tide.remove(&index_key(old)));
            by_tide.insert((index_key(add), ()));
        }
        self.by_log.insert(add);
    }

    /// Takes out the adds that a remove with `guard` has seen.
    pub fn remove_seen_by(&mut self, guard: Option<Guard>) {
        let is_seen = |add: &Add| add.is_seen_by(guard);
        if self.by_log.len() <= NODE_CAPACITY && self.by_tide.is_none() {
            return self.by_log.retain_mut(&mut |add| !is_seen(add));
        }
        let by_tide = self.by_tide.get_or_insert_with(|| {
            let mut keys: Vec<_> = self.by_log.iter().map(|&add| (index_key(add), ())).collect();
            keys.sort_unstable();
            Box::new(SortedList::from_sorted(keys))
        });
        // A remove has seen the oldest adds of all logs, and every ordinary add of its own log.
        let own_log = guard.map(|guard| (guard.log, None));
        while let Some(add) = (by_tide.first().map(|&((_, add), ())| add).filter(is_seen))
            .or_else(|| self.by_log.first_from(&own_log).copied().filter(is_seen))
        {
            by_tide.remove(&index_key(add));
            self.by_log.remove(add.key().borrow());
        }
    }

    /// Replaces the adds that every later remove will see with a single [`Add::Settled`].
    pub fn trim(&mut self, tidemark: TideNo) {
        let count = self.by_log.len();
        self.by_log.retain_mut(&mut |add| !add.origin().is_some_and(|it| it.is_settled(tidemark)));
        if self.by_log.len() < count {
            self.by_log.insert(Add::Settled);
        }
        self.by_tide = None;
    }

    pub fn is_empty(&self) -> bool {
        self.by_log.is_empty()
    }

    pub fn is_bare(&self) -> bool {
        self.by_log.iter().all(|&add| add == Add::Settled)
    }

    pub fn heap_size(&self) -> usize {
        self.by_log.heap_size() + self.by_tide.as_ref().map_or(0, |index| index.heap_size())
    }
}

impl PartialEq for Adds {
    fn eq(&self, other: &Self) -> bool {
        self.by_log == other.by_log
    }
}

impl Eq for Adds {}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn removes_through_the_index_take_out_exactly_what_they_have_seen(
            steps in prop::collection::vec((0..30u8, 1..40u32, 0..5u64, 0..40u64), 0..300),
        ) {
            let (mut adds, mut expected) = (Adds::default(), Vec::<Add>::new());
            for (kind, log, seen, tide) in steps {
                if kind == 0 {
                    let guard = (tide > 0).then_some(Guard { log, seen });
                    adds.remove_seen_by(guard);
                    expected.retain(|add| !add.is_seen_by(guard));
                } else {
                    let origin = Origin { log, seen: Some(seen), tide };
                    let mut add = if kind < 8 { Add::Proposed(origin) } else { Add::Written(origin) };
                    adds.insert(add);
                    let key = *add.key().borrow();
                    for old in expected.extract_if(.., |old| *old.key().borrow() == key) {
                        add = add.max(old);
                    }
                    expected.push(add);
                    expected.sort_unstable_by_key(|add| *add.key().borrow());
                }
                prop_assert!(adds.by_log.iter().eq(&expected));
            }
        }
    }
}
