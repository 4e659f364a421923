//! An in-memory Bloom filter of a tide's keys, which the replica builds while it applies the tide.
//!
//! A cold read checks hundreds of tides. The stored filter is as small as possible, since every
//! replica downloads it. But a query touches four memory locations, and 1 in 256 is a false
//! positive, for which a block is decompressed. So the summary is checked first. It touches one
//! word, and excludes 99% of absent keys.

use std::sync::Arc;

use tidemark_bucket::sst::KeyHash;
use tidemark_crdt::RowKey;

/// Each key sets [`BITS_PER_KEY`] bits in one word, and this many keys share a word on average.
const KEYS_PER_WORD: usize = 5;
const BITS_PER_KEY: u32 = 5;

/// A blocked Bloom filter. Every receipt passes it, since blocks of receipts are not decoded. Every
/// key passes the default value.
#[derive(Clone, Default)]
pub(crate) struct KeySummary(Arc<[u64]>);

impl KeySummary {
    /// The summary of a tide whose rows, apart from the receipts, have the keys `hashes`.
    pub fn of(hashes: &[KeyHash]) -> Self {
        let mut words = vec![0; hashes.len() / KEYS_PER_WORD + 1];
        for &hash in hashes {
            let (word, bits) = word_and_bits(hash, words.len());
            words[word] |= bits;
        }
        Self(words.into())
    }

    /// False only if the tide does not have `key`.
    pub fn may_contain(&self, key: &RowKey, hash: KeyHash) -> bool {
        let (word, bits) = word_and_bits(hash, self.0.len());
        self.0.get(word).is_none_or(|word| word & bits == bits)
            || RowKey::is_receipt(key.as_bytes())
    }

    pub fn memory(&self) -> usize {
        size_of_val(&*self.0)
    }
}

/// The high half of the hash chooses one of `words`, and the low half chooses the bits.
fn word_and_bits(hash: KeyHash, words: usize) -> (usize, u64) {
    let hash = u64::from(hash);
    let bits = (0..BITS_PER_KEY).fold(0, |bits, nth| bits | 1 << ((hash >> (6 * nth)) % 64));
    ((((hash >> 32) * words as u64) >> 32) as usize, bits)
}

#[cfg(test)]
mod tests {
    use tidemark_crdt::WriteKey;

    use super::*;

    fn key(number: usize) -> RowKey {
        RowKey::new("t", &number.to_string()).unwrap()
    }

    fn passes(summary: &KeySummary, key: &RowKey) -> bool {
        summary.may_contain(key, KeyHash::of(key.as_bytes()))
    }

    #[test]
    fn every_key_of_the_tide_passes_and_few_others_do() {
        for count in [0, 1, 5, 2000] {
            let hashes: Vec<_> = (0..count).map(|it| KeyHash::of(key(it).as_bytes())).collect();
            let summary = KeySummary::of(&hashes);
            assert!((0..count).all(|it| passes(&summary, &key(it))));
            let false_positives =
                (count..count + 100_000).filter(|&it| passes(&summary, &key(it))).count();
            assert!(
                false_positives < 1000,
                "{false_positives} absent keys passed the summary of {count}"
            );
        }
    }

    #[test]
    fn what_was_not_summarised_passes() {
        let write_key = WriteKey::new(1_800_000_000, "name").unwrap();
        assert!(passes(&KeySummary::of(&[]), write_key.receipt_row()));
        assert!(passes(&KeySummary::default(), &key(1)));
    }
}
