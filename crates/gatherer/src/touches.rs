//! Which fields the latest tides touched, and their increments (rule K11 in `docs/protocol.md`). No I/O.
//!
//! Each operation is only appended to its tide's list. That list becomes a hash table when a
//! conditional write first needs it, which is only if another write has touched the same row.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::LazyLock;

use tidemark_bucket::sst::KeyHash;
use tidemark_crdt::{Increments, Row, Text, TideNo, Touch};

/// Older tides are forgotten beyond this many touches. They take 32 MB, or up to 75 MB in tables.
const MAX_TOUCHES: usize = 800_000;
/// Stands beside the touches that are not increments.
const NO_INCREMENTS: Increments = Increments { sum: 0, seen: TideNo::MAX };

/// Stands for one touch of one row. Two counters with one key would give a wrong answer. So it has 128
/// bits, and half of them come from a hash with a secret key, which no client can make collide.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key(KeyHash, u64);

impl Key {
    fn of(row: &[u8], touch: Touch<'_>) -> Self {
        #[allow(clippy::disallowed_types, reason = "no order or decision depends on its values")]
        static SECRET: LazyLock<std::hash::RandomState> = LazyLock::new(Default::default);
        Self(KeyHash::of(row), SECRET.hash_one((row, touch)))
    }
}

/// The touches of one tide.
#[derive(Default)]
pub(crate) struct TideTouches {
    /// Those that are not in the table yet.
    list: Vec<(Key, Increments)>,
    #[allow(clippy::disallowed_types, reason = "it is never iterated")]
    table: std::collections::HashMap<Key, Increments, foldhash::fast::RandomState>,
    /// How many were added.
    count: usize,
}

impl TideTouches {
    pub fn add(&mut self, row: &[u8], touch: Touch<'_>, increments: Option<Increments>) {
        self.list.push((Key::of(row, touch), increments.unwrap_or(NO_INCREMENTS)));
        self.count += 1;
    }

    /// Adds all that the `delta` of a stored tide has.
    pub fn add_delta(&mut self, row: &[u8], delta: &Row) {
        delta.visit_touches(|touch, increments| self.add(row, touch, increments));
    }

    fn get(&mut self, key: Key) -> Option<Increments> {
        for (key, new) in std::mem::take(&mut self.list) {
            self.table.entry(key).and_modify(|old| *old = old.and(new)).or_insert(new);
        }
        self.table.get(&key).copied()
    }
}

/// The touches of consecutive tides.
pub(crate) struct Touches {
    /// The last tide that is not remembered.
    after: TideNo,
    /// The later tides that have any touch, oldest first.
    tides: VecDeque<(TideNo, TideTouches)>,
    /// The number of their touches, without those of the tide that is being decided.
    count: usize,
}

impl Touches {
    pub fn after(after: TideNo) -> Self {
        Self { after, tides: VecDeque::new(), count: 0 }
    }

    /// The touches so far of the `tide` that is being decided.
    pub fn of_newest(&mut self, tide: TideNo) -> &mut TideTouches {
        if self.tides.back().is_none_or(|(newest, _)| *newest < tide) {
            self.tides.push_back((tide, TideTouches::default()));
        }
        &mut self.tides.back_mut().expect("it has the tide").1
    }

    /// Ends the newest `tide`, and forgets those up to `tidemark` and those that do not fit.
    pub fn finish(&mut self, tide: TideNo, tidemark: TideNo) {
        if let Some((_, touches)) = self.tides.back_mut().filter(|(newest, _)| *newest == tide) {
            touches.list.shrink_to_fit();
            self.count += touches.count;
        }
        while let Some((oldest, touches)) =
            self.tides.pop_front_if(|(oldest, _)| *oldest <= tidemark || self.count > MAX_TOUCHES)
        {
            (self.after, self.count) = (oldest, self.count - touches.count);
        }
    }

    /// Learns the `touches` of a `tide` before the term, if all later ones are remembered and it fits.
    pub fn recall(&mut self, tide: TideNo, touches: TideTouches) {
        if tide == self.after && self.count + touches.count <= MAX_TOUCHES {
            (self.after, self.count) = (tide - 1, self.count + touches.count);
            self.tides.push_front((tide, touches));
        }
    }

    /// Whether it is certain that no tide after `checked` has `touch` in `row`.
    pub fn lacks(&mut self, row: &[u8], touch: Touch<'_>, checked: TideNo) -> bool {
        touch != Touch::Any && checked >= self.after && self.find(row, touch, checked).is_none()
    }

    /// The increments of the counter `field` of `row` in the remembered tides after `checked`.
    pub fn increments(&mut self, row: &[u8], field: &Text, checked: TideNo) -> Option<Increments> {
        self.find(row, Touch::Incr(field), checked)
    }

    fn find(&mut self, row: &[u8], touch: Touch<'_>, checked: TideNo) -> Option<Increments> {
        let key = Key::of(row, touch);
        let later = self.tides.iter_mut().rev().take_while(|(tide, _)| *tide > checked);
        later.filter_map(|(_, touches)| touches.get(key)).reduce(Increments::and)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_tides_are_forgotten_when_memory_is_full_and_prove_nothing_then() {
        let mut touches = Touches::after(10);
        for tide in 11..=13 {
            let newest = touches.of_newest(tide);
            (0..MAX_TOUCHES / 2)
                .for_each(|row| newest.add(&row.to_le_bytes(), Touch::Delete, None));
            touches.finish(tide, 0);
        }
        assert_eq!((touches.count, touches.tides.len()), (MAX_TOUCHES, 2));
        let lacks = [10, 11].map(|checked| touches.lacks(b"a", Touch::Delete, checked));
        assert_eq!(lacks, [false, true]);

        touches.finish(14, 13);
        assert_eq!((touches.count, touches.tides.len()), (0, 0));
    }
}
