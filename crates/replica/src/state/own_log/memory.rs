//! The memory of the writes that wait for a tide, and each token's share of it.

use std::collections::BTreeMap;

use crate::Caller;

/// The bytes that some writes take.
#[derive(Default)]
pub(super) struct WriteMemory {
    total: usize,
    /// Only for the tokens that must share.
    by_caller: BTreeMap<Caller, usize>,
}

impl WriteMemory {
    /// A token that must share leaves as much free as it holds. So one gets about half of the
    /// `budget`, and a few together still leave room for another.
    pub fn has_room_for(&self, caller: Option<Caller>, bytes: usize, budget: usize) -> bool {
        let held = caller.and_then(|it| self.by_caller.get(&it)).unwrap_or(&0);
        self.total + bytes + held <= budget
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

    fn fill(memory: &mut WriteMemory, token: u64, must_share: bool) -> WriteMemory {
        let (caller, mut part) = (Some(Caller { token, must_share }), WriteMemory::default());
        while memory.has_room_for(caller, 1, 100) {
            memory.add(caller, 1);
            part.add(caller, 1);
        }
        part
    }

    #[test]
    fn only_a_token_without_limits_can_take_the_rest() {
        let memory = &mut WriteMemory::default();
        let parts = [fill(memory, 1, true), fill(memory, 2, true), fill(memory, 3, false)];
        assert_eq!(parts.each_ref().map(|it| it.total), [50, 25, 25]);
        for part in &parts {
            memory.release(part);
        }
        assert!(memory.total == 0 && memory.by_caller.is_empty());
    }
}
