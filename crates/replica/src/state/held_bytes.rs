//! The bytes of the writes that wait for a tide, and each token's share of them.

use std::collections::BTreeMap;

use crate::Caller;

/// The bytes that some writes take.
#[derive(Default)]
pub(super) struct HeldBytes {
    total: usize,
    /// Only for the tokens that must share.
    by_caller: BTreeMap<Caller, usize>,
}

impl HeldBytes {
    /// A token that must share leaves as much free as it holds. So one gets about half of the
    /// `budget`, and a few together still leave room for another.
    pub fn has_room_for(&self, caller: Option<Caller>, bytes: usize, budget: usize) -> bool {
        let held = caller.and_then(|it| self.by_caller.get(&it)).unwrap_or(&0);
        self.total + bytes + held <= budget
    }

    /// Whether a write of `bytes` may be added under a soft `limit`, by max-min fairness: another
    /// token that must share counts for no more than the caller would then hold, or half the limit.
    /// So one token cannot keep others out, even if it is past the limit, which may have shrunk.
    pub fn is_fairly_under(&self, limit: f64, caller: Option<Caller>, bytes: usize) -> bool {
        if (self.total as f64) < limit {
            return true;
        }
        let caller = caller.filter(|it| it.must_share);
        let others = self.by_caller.iter().filter(|(it, _)| Some(**it) != caller).map(|it| *it.1);
        let held = match caller {
            Some(caller) => self.by_caller.get(&caller).copied().unwrap_or(0),
            None => self.total - others.clone().sum::<usize>(),
        };
        let level = (held + bytes).min(limit as usize / 2);
        let excess = others.map(|it| it.saturating_sub(level)).sum::<usize>();
        ((self.total - excess) as f64) < limit
    }

    pub fn total(&self) -> usize {
        self.total
    }

    pub fn add(&mut self, caller: Option<Caller>, bytes: usize) {
        self.total += bytes;
        if let Some(caller) = caller.filter(|it| it.must_share) {
            *self.by_caller.entry(caller).or_default() += bytes;
        }
    }

    /// Takes away `part`, all of which has been added here too.
    pub fn release(&mut self, part: &Self) {
        self.total -= part.total;
        self.by_caller.retain(|caller, held| {
            *held -= part.by_caller.get(caller).unwrap_or(&0);
            *held > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(memory: &mut HeldBytes, token: u64, must_share: bool) -> HeldBytes {
        let (caller, mut part) = (Some(Caller { token, must_share }), HeldBytes::default());
        while memory.has_room_for(caller, 1, 100) {
            memory.add(caller, 1);
            part.add(caller, 1);
        }
        part
    }

    #[test]
    fn only_a_token_without_limits_can_take_the_rest() {
        let memory = &mut HeldBytes::default();
        let parts = [fill(memory, 1, true), fill(memory, 2, true), fill(memory, 3, false)];
        assert_eq!(parts.each_ref().map(|it| it.total), [50, 25, 25]);
        for part in &parts {
            memory.release(part);
        }
        assert!(memory.total == 0 && memory.by_caller.is_empty());
    }
}
