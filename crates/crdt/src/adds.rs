//! The add tags of one member of an observed-remove set.
//!
//! A textbook OR-set keeps a unique tag for each add. Here a tag is the add's log and tide. A
//! remove that has seen an add has also seen the earlier adds of the same log, so only the newest
//! is kept.

use std::borrow::Borrow;

use serde::{Deserialize, Serialize};

use crate::causality::{CausalContext, LowerLayer, Origin, sees};
use crate::sorted::{InlineList, Keyed, NODE_CAPACITY, SortedList};
use crate::{GATHERER_LOG, LogId, TideNo, Timestamp};

/// The tag of one add, which determines the removes that have seen the add.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Add {
    /// A causally stable add: every later remove has seen it.
    Stable,
    /// An ordinary add. A remove sees it through its tide, or as an earlier write of the same log.
    /// The timestamp decides no conflict. Only rule W8 in `docs/protocol.md` uses it.
    Written(Origin, Timestamp),
    /// An add in a proposal. A remove sees it only through its tide.
    Proposed(Origin),
}

/// Where an add to a set came from.
#[derive(Clone, Copy, Debug)]
pub struct SetAdd {
    /// The add's log. For a proposal this is the gatherer's log.
    pub log: LogId,
    /// For a proposal, the log that it was proposed in.
    pub proposed_in: Option<LogId>,
    /// The tide that has the add.
    pub tide: TideNo,
    /// The last tide that the add had seen.
    pub seen: TideNo,
    /// The add's timestamp. For a proposal this is 0.
    pub timestamp: Timestamp,
}

impl Add {
    fn origin(self) -> Option<Origin> {
        match self {
            Self::Stable => None,
            Self::Written(origin, _) | Self::Proposed(origin) => Some(origin),
        }
    }

    /// This add as the joined layer stores it, or `None` if a delete in `lower` overrules it.
    pub fn on_top_of(self, lower: LowerLayer) -> Option<Self> {
        match self {
            Self::Stable => Some(self),
            Self::Written(origin, at) => lower.admit(origin).map(|it| Self::Written(it, at)),
            Self::Proposed(origin) => lower.admit(origin).map(Self::Proposed),
        }
    }

    fn is_seen_by(self, context: Option<CausalContext>) -> bool {
        match self {
            Self::Stable => true,
            Self::Written(origin, _) => sees(context, origin.tide, origin.log),
            Self::Proposed(origin) => sees(context, origin.tide, GATHERER_LOG),
        }
    }
}

impl Keyed for Add {
    /// The log through which the add is seen, and its causal context if that is still needed.
    type Key = Option<(LogId, Option<CausalContext>)>;

    fn key(&self) -> impl Borrow<Self::Key> {
        match self {
            Self::Stable => None,
            Self::Written(origin, _) => Some((origin.log, origin.context())),
            Self::Proposed(origin) => Some((GATHERER_LOG, origin.context())),
        }
    }
}

/// The newest add for each log and causal context.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Adds {
    by_log: InlineList<Add>,
    /// The adds of `by_log` in order of tide. Built by the first remove that meets many of them, so
    /// that each remove visits only the adds that it cancels.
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

    /// Where each add came from. The layer must be one tide.
    pub fn origins(&self) -> impl Iterator<Item = SetAdd> {
        self.by_log.iter().filter_map(|&add| {
            let Origin { log, seen, tide } = add.origin()?;
            let (log, proposed_in, timestamp) = match add {
                Add::Written(_, at) => (log, None, at),
                _ => (GATHERER_LOG, Some(log), 0),
            };
            let seen = seen.unwrap_or(tide.saturating_sub(1));
            Some(SetAdd { log, proposed_in, tide, seen, timestamp })
        })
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

    /// Drops the adds that a remove with `context` has seen.
    pub fn remove_seen_by(&mut self, context: Option<CausalContext>) {
        let is_seen = |add: &Add| add.is_seen_by(context);
        if self.by_log.len() <= NODE_CAPACITY && self.by_tide.is_none() {
            return self.by_log.retain_mut(&mut |add| !is_seen(add));
        }
        let by_tide = self.by_tide.get_or_insert_with(|| {
            let mut keys: Vec<_> = self.by_log.iter().map(|&add| (index_key(add), ())).collect();
            keys.sort_unstable();
            Box::new(SortedList::from_sorted(keys))
        });
        debug_assert_eq!(by_tide.len(), self.by_log.len(), "the index must list every add");
        // A remove has seen the oldest adds of all logs, and every ordinary add of its own log.
        let own_log = context.map(|context| (context.log, None));
        while let Some(add) = (by_tide.first().map(|&((_, add), ())| add).filter(is_seen))
            .or_else(|| self.by_log.first_from(&own_log).copied().filter(is_seen))
        {
            by_tide.remove(&index_key(add));
            self.by_log.remove(add.key().borrow());
        }
    }

    /// Replaces the adds that every later remove will see with a single [`Add::Stable`] (rule D3 in
    /// `docs/protocol.md`).
    pub fn drop_stable_metadata(&mut self, tidemark: TideNo) {
        let count = self.by_log.len();
        self.by_log.retain_mut(&mut |add| !add.origin().is_some_and(|it| it.is_stable(tidemark)));
        if self.by_log.len() < count {
            self.by_log.insert(Add::Stable);
        }
        self.by_tide = None;
    }

    pub fn is_empty(&self) -> bool {
        self.by_log.is_empty()
    }

    pub fn is_value_only(&self) -> bool {
        self.by_log.iter().all(|&add| add == Add::Stable)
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
        fn a_remove_through_the_index_drops_exactly_the_observed_adds(
            steps in prop::collection::vec((0..30u8, 1..40u32, 0..5u64, 0..40u64), 0..300),
        ) {
            let (mut adds, mut expected) = (Adds::default(), Vec::<Add>::new());
            for (kind, log, seen, tide) in steps {
                if kind == 0 {
                    let context = (tide > 0).then_some(CausalContext { log, seen });
                    adds.remove_seen_by(context);
                    expected.retain(|add| !add.is_seen_by(context));
                } else {
                    let origin = Origin { log, seen: Some(seen), tide };
                    let mut add = if kind < 8 { Add::Proposed(origin) } else { Add::Written(origin, 0) };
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
