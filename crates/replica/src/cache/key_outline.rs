//! A short list of how a tide's keys begin, which stays in memory after the tide has left it.
//!
//! Filters say nothing about a range of keys. Without an outline, a scan would need a GET for every
//! tide that is not in memory.

use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::RowKey;

/// All keys are cut to one length: the longest with which the outline fits in this many bytes.
const MAX_SIZE: usize = 1 << 10;
const MAX_LENGTH: u8 = u8::MAX;

/// The distinct prefixes of a tide's rows, in order. Each is stored as the number of bytes that it
/// shares with the one before, the number of its other bytes, and those bytes.
pub(crate) struct KeyOutline(Box<[u8]>);

pub(crate) struct KeyOutlineBuilder {
    bytes: Vec<u8>,
    length: u8,
    last: Vec<u8>,
}

impl KeyOutlineBuilder {
    pub fn new() -> Self {
        Self { bytes: Vec::new(), length: MAX_LENGTH, last: Vec::new() }
    }

    /// Adds a key that is not below any added before.
    pub fn add(&mut self, key: &[u8]) {
        self.append(key);
        while self.bytes.len() > MAX_SIZE {
            let bytes = std::mem::take(&mut self.bytes);
            let mut longest = 0;
            find_prefix(&bytes, |prefix| {
                longest = longest.max(prefix.len() as u8);
                false
            });
            self.length = longest - (longest / 16).max(1);
            self.last.clear();
            find_prefix(&bytes, |prefix| {
                self.append(prefix);
                false
            });
        }
    }

    fn append(&mut self, key: &[u8]) {
        let prefix = &key[..key.len().min(self.length.into())];
        // Once the keys have been cut, most of them add nothing.
        if *prefix == *self.last && !self.bytes.is_empty() {
            return;
        }
        let shared = prefix.iter().zip(&self.last).take_while(|(a, b)| a == b).count();
        let rest = &prefix[shared..];
        if !rest.is_empty() || self.bytes.is_empty() {
            self.bytes.extend([shared as u8, rest.len() as u8]);
            self.bytes.extend(rest);
            prefix.clone_into(&mut self.last);
        }
    }

    pub fn finish(self) -> KeyOutline {
        KeyOutline(self.bytes.into())
    }
}

impl KeyOutline {
    /// A lower bound on the tide's keys within `keys`, or `None` if it has none there.
    pub fn first_within(&self, keys: &KeyRange) -> Option<Vec<u8>> {
        let from = &keys.from[..];
        let first = find_prefix(&self.0, |prefix| prefix >= &from[..from.len().min(prefix.len())]);
        // Receipts come after all rows, and may be missing from the outline.
        let receipts = &RowKey::FIRST_RECEIPT[..1];
        let first = first.as_deref().map_or(receipts, |first| first.min(receipts)).max(from);
        (!keys.ends_before(first)).then(|| first.to_vec())
    }
}

/// The first prefix in `bytes` that `is_wanted`.
fn find_prefix(mut bytes: &[u8], mut is_wanted: impl FnMut(&[u8]) -> bool) -> Option<Vec<u8>> {
    let mut prefix = Vec::new();
    while let [shared, count, tail @ ..] = bytes {
        let rest;
        (rest, bytes) = tail.split_at((*count).into());
        prefix.truncate((*shared).into());
        prefix.extend(rest);
        if is_wanted(&prefix) {
            return Some(prefix);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Keys of many lengths, some of which begin with others.
    fn key(seed: u64, padding: usize) -> Vec<u8> {
        let digits = format!("{:o}", seed.wrapping_mul(0x9e37_79b9_7f4a_7c15).reverse_bits());
        format!("t\0{}{}", "x".repeat(padding), &digits[..digits.len().min(seed as usize % 23)])
            .into_bytes()
    }

    #[test]
    fn no_key_is_below_the_bound_however_far_the_keys_are_cut() {
        for (count, padding) in [(0, 0), (1, 0), (30, 0), (5000, 0), (300, 240), (300, 400)] {
            let keys: BTreeSet<_> = (1..=count).map(|seed| key(seed, padding)).collect();
            let mut builder = KeyOutlineBuilder::new();
            keys.iter().for_each(|key| builder.add(key));
            let outline = builder.finish();
            assert!(outline.0.len() <= MAX_SIZE);
            for from in (0..6000).map(|seed| key(seed, padding)) {
                for range in [KeyRange::with_prefix(&from), KeyRange { from, until: None }] {
                    let first = keys.range(range.from.clone()..).next();
                    if let Some(first) = first.filter(|first| !range.ends_before(first)) {
                        assert!(outline.first_within(&range).unwrap() <= *first);
                    }
                }
            }
        }
    }

    #[test]
    fn receipts_are_never_ruled_out() {
        let outline = KeyOutlineBuilder::new().finish();
        let receipts = KeyRange { from: RowKey::FIRST_RECEIPT.to_vec(), until: None };
        assert_eq!(outline.first_within(&receipts), Some(receipts.from));
        assert_eq!(outline.first_within(&KeyRange::with_prefix(b"t\0")), None);
    }
}
