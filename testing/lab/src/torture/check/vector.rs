//! Version vectors in a form that is quick to compare.

use crate::torture::api::{Slot, Version};

/// For each log id, the last seq included. A retired log is included without end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Vector(Vec<u64>);

impl Vector {
    pub fn of(version: &Version) -> Self {
        let reach = |log| version.logs.get(&log).copied().unwrap_or(u64::MAX);
        Self((0..version.next_log).map(reach).collect())
    }

    /// Every log that has begun, each with the last seq included.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        (0..).zip(&self.0).map(|(log, &seq)| Slot { log, seq })
    }

    pub fn reach(&self, log: u64) -> u64 {
        self.0.get(log as usize).copied().unwrap_or(0)
    }

    pub fn includes(&self, slot: Slot) -> bool {
        slot.seq <= self.reach(slot.log)
    }

    /// Whether this includes all that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        other.slots().all(|slot| self.includes(slot))
    }

    /// Grows to include `slot`, and with it all the slots before it in its log.
    pub fn raise(&mut self, slot: Slot) {
        let log = slot.log as usize;
        if self.0.len() <= log {
            self.0.resize(log + 1, 0);
        }
        self.0[log] = self.0[log].max(slot.seq);
    }

    pub fn join(&mut self, other: &Self) {
        other.slots().for_each(|slot| self.raise(slot));
    }
}
