//! Stretches of the key space that are known to hold no row.
//!
//! A table that is used as a queue has a front of deleted rows, which every scan would have to
//! wade through until a compaction reaches the bottom. The first scan that does remembers the
//! stretch, later ones step over it, and each tide cuts the keys that it touches out of it.

use tidemark_bucket::table::{Block, KeyRange};

const MOST_STRETCHES: usize = 32;

/// Half-open ranges of keys, in order and apart.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Barrens(Vec<(Vec<u8>, Vec<u8>)>);

impl Barrens {
    pub fn of(from: Vec<u8>, until: Vec<u8>) -> Self {
        Self(vec![(from, until)])
    }

    pub fn merge(&mut self, other: Self) {
        let mut all = std::mem::take(&mut self.0);
        all.extend(other.0);
        all.sort_unstable();
        for (from, until) in all {
            match self.0.last_mut() {
                Some((_, end)) if from <= *end => *end = until.max(std::mem::take(end)),
                _ => self.0.push((from, until)),
            }
        }
        self.0.truncate(MOST_STRETCHES);
    }

    fn stretch_of(&self, key: &[u8]) -> Option<usize> {
        let at = self.0.partition_point(|(_, until)| **until <= *key);
        self.0.get(at).is_some_and(|(from, _)| **from <= *key).then_some(at)
    }

    /// Where the stretch that `key` lies in ends, if it lies in one.
    pub fn end_of(&self, key: &[u8]) -> Option<&[u8]> {
        self.stretch_of(key).map(|at| &self.0[at].1[..])
    }

    /// `keys`, less any stretch that it starts in.
    pub fn skip(&self, keys: &KeyRange) -> KeyRange {
        KeyRange { from: self.end_of(&keys.from).unwrap_or(&keys.from).to_vec(), ..keys.clone() }
    }

    /// Notes that `key` may have a row after all.
    pub fn exclude(&mut self, key: &[u8]) {
        let Some(at) = self.stretch_of(key) else { return };
        let (from, until) = self.0.remove(at);
        let pieces = [(from, key.to_vec()), ([key, &[0]].concat(), until)];
        self.0.splice(at..at, pieces.into_iter().filter(|(from, until)| from < until));
        self.0.truncate(MOST_STRETCHES);
    }

    pub fn exclude_keys_of(&mut self, block: &Block) {
        if !self.0.is_empty() {
            block.keys().for_each(|key| self.exclude(key));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_touched_key_splits_its_stretch_and_overlapping_stretches_join() {
        let mut barrens = Barrens::of(b"b".into(), b"f".into());
        barrens.merge(Barrens::of(b"e".into(), b"k".into()));
        barrens.exclude(b"d");
        let ends = ["a", "b", "d", "da", "j", "k"].map(|key| barrens.end_of(key.as_bytes()));
        assert_eq!(ends, [None, Some(&b"d"[..]), None, Some(b"k"), Some(b"k"), None]);
    }
}
