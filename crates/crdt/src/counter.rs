//! Counters.

use serde::{Deserialize, Serialize};

use crate::TideNo;
use crate::causality::{Beneath, Guard};
use crate::fields::Field;
use crate::sorted::InlineList;

/// The sum of a layer's increments: one part for each guard, in order of guard.
///
/// Layers never overlap, so each increment is added exactly once and no entry for each replica is
/// needed. At the bottom there are no guards, and a counter is a single integer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Counter(InlineList<(Option<Guard>, i128)>);

impl Counter {
    pub fn of(guard: Option<Guard>, amount: i128) -> Self {
        Self(InlineList::One((guard, amount)))
    }

    pub fn value(&self) -> Option<i128> {
        self.0.iter().map(|&(_, amount)| amount).reduce(i128::wrapping_add)
    }
}

impl Field for Counter {
    fn join(&mut self, upper: Self, beneath: Beneath) {
        upper.0.consume(&mut |(guard, amount)| {
            if !beneath.spares(guard) {
                return;
            }
            let guard = beneath.fringe(guard);
            match self.0.get_mut(&guard) {
                // It takes 2^64 increments of the largest size to wrap.
                Some((_, sum)) => *sum = sum.wrapping_add(amount),
                None => self.0.insert((guard, amount)),
            }
        });
    }

    fn trim(&mut self, _: TideNo, _: bool) {}

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn exists(&self) -> bool {
        !self.is_empty()
    }

    fn is_bare(&self) -> bool {
        self.0.iter().all(|(guard, _)| guard.is_none())
    }

    fn heap_size(&self) -> usize {
        self.0.heap_size()
    }
}
