//! A negative cache for scans: key ranges that are known to hold no row.
//!
//! A table that is used as a queue starts with many tombstones. Every scan would have to read them,
//! until a merge into the bottom run drops them. So the first scan records the range, and later
//! scans skip it. Each tide removes the keys that it touches from the ranges.

use tidemark_bucket::sst::{Block, KeyRange};

const MAX_RANGES: usize = 32;

/// Half-open ranges of keys, sorted and disjoint.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct EmptyRanges(Vec<(Vec<u8>, Vec<u8>)>);

impl EmptyRanges {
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
        self.0.truncate(MAX_RANGES);
    }

    fn range_of(&self, key: &[u8]) -> Option<usize> {
        let at = self.0.partition_point(|(_, until)| **until <= *key);
        self.0.get(at).is_some_and(|(from, _)| **from <= *key).then_some(at)
    }

    /// Where the range that `key` lies in ends, if it lies in one.
    pub fn end_of(&self, key: &[u8]) -> Option<&[u8]> {
        self.range_of(key).map(|at| &self.0[at].1[..])
    }

    /// `keys`, without the empty range that it starts in, if any.
    pub fn skip(&self, keys: &KeyRange) -> KeyRange {
        KeyRange { from: self.end_of(&keys.from).unwrap_or(&keys.from).to_vec(), ..keys.clone() }
    }

    /// Notes that `key` may have a row after all.
    pub fn exclude(&mut self, key: &[u8]) {
        let Some(at) = self.range_of(key) else { return };
        let (from, until) = self.0.remove(at);
        let pieces = [(from, key.to_vec()), ([key, &[0]].concat(), until)];
        self.0.splice(at..at, pieces.into_iter().filter(|(from, until)| from < until));
        self.0.truncate(MAX_RANGES);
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
    fn a_touched_key_splits_its_range_and_overlapping_ranges_merge() {
        let mut empty_ranges = EmptyRanges::of(b"b".into(), b"f".into());
        empty_ranges.merge(EmptyRanges::of(b"e".into(), b"k".into()));
        empty_ranges.exclude(b"d");
        let ends = ["a", "b", "d", "da", "j", "k"].map(|key| empty_ranges.end_of(key.as_bytes()));
        assert_eq!(ends, [None, Some(&b"d"[..]), None, Some(b"k"), Some(b"k"), None]);
    }
}
