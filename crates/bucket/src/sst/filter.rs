//! Approximate membership filters, used like Bloom filters: a reader skips the SSTs that cannot
//! have its key.
//!
//! The filter of a snapshot file is also a prefix filter. It holds these *prefixes* of each key:
//! the table name, and the key up to each of its first few separators. Applications nearly always
//! scan such a prefix, as in `user:17:` or `orders/2031/`, so a scan too can skip most of the runs
//! that have nothing for it.

use serde::{Deserialize, Serialize};
use tidemark_crdt::RowKey;
use xorf::{BinaryFuse8, Descriptor, Filter as _};

use super::KeyRange;
use super::block::shared_length;
use crate::ObjectKey;

/// A prefix ends with one of these bytes. The first one ends the table name.
const SEPARATORS: &[u8] = b"\0/:#|";
/// A key has at most this many prefixes, which bounds the size of a filter.
const MAX_PREFIXES: usize = 4;

/// The prefixes of `key`, shortest first. A receipt has none.
fn prefixes(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = (0..key.len()).filter(|&at| SEPARATORS.contains(&key[at]));
    ends.map(|end| &key[..=end]).take(if RowKey::is_receipt(key) { 0 } else { MAX_PREFIXES })
}

/// A key, hashed once for all the filters that it is looked up in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyHash(u64);

impl KeyHash {
    /// Hashes `key`.
    pub fn of(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key))
    }

    /// Hashes the longest prefix that all of `keys` have, if there is one. Only the filter of a
    /// snapshot file may be asked for it.
    pub fn of_common_prefix(keys: &KeyRange) -> Option<Self> {
        let common = shared_length(&keys.from, keys.until.as_ref()?);
        prefixes(&keys.from[..common]).last().map(Self::of)
    }
}

impl From<KeyHash> for u64 {
    fn from(hash: KeyHash) -> Self {
        hash.0
    }
}

/// A binary fuse filter: about 9 bits per key, with a false positive rate of 1 in 256.
#[derive(Debug)]
pub struct Filter(BinaryFuse8);

impl Filter {
    /// Whether the filter of an SST in `object` says anything about `key`.
    ///
    /// Most receipts of dated keys are left out. In a snapshot they would fill the replicas'
    /// memory, although a fresh key lies beyond the files anyway. A key with a home is looked up
    /// only if it is resent.
    pub fn covers(object: ObjectKey, key: &[u8]) -> bool {
        !RowKey::is_dated_receipt(key)
            || matches!(object, ObjectKey::Tide(..)) && !key.contains(&b'@')
    }

    /// The hashes to add for `key` to the filter of an SST in `object`. Prefixes that `key` shares
    /// with the previous key, `before`, are already there.
    pub fn hashes_for(
        object: ObjectKey,
        key: &[u8],
        before: &[u8],
    ) -> impl Iterator<Item = KeyHash> {
        let known = matches!(object, ObjectKey::File(_)).then(|| shared_length(key, before));
        let new_prefixes =
            known.into_iter().flat_map(|known| prefixes(key).filter(move |it| it.len() > known));
        new_prefixes.chain(Self::covers(object, key).then_some(key)).map(KeyHash::of)
    }

    /// Appends a filter of `keys`, or nothing in the very rare case that none can be built.
    pub(super) fn encode(mut keys: Vec<KeyHash>, out: &mut Vec<u8>) {
        if keys.is_empty() {
            return;
        }
        keys.sort_unstable();
        keys.dedup();
        let Ok(filter) = BinaryFuse8::try_from_iterator(keys.iter().map(|key| key.0)) else {
            return;
        };
        out.extend(filter.descriptor.seed.to_le_bytes());
        out.extend(filter.descriptor.segment_length.to_le_bytes());
        out.extend(filter.fingerprints);
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self, &'static str> {
        const MALFORMED: &str = "it has a malformed filter";
        let (seed, bytes) = bytes.split_first_chunk().ok_or(MALFORMED)?;
        let (segment_length, fingerprints) = bytes.split_first_chunk().ok_or(MALFORMED)?;
        let segment_length = u32::from_le_bytes(*segment_length);
        // A lookup touches three consecutive segments of the filter, and assumes that they exist.
        let length = u32::try_from(fingerprints.len()).map_err(|_| MALFORMED)?;
        if !segment_length.is_power_of_two()
            || !length.is_multiple_of(segment_length)
            || length / segment_length < 3
        {
            return Err(MALFORMED);
        }
        let descriptor = Descriptor {
            seed: u64::from_le_bytes(*seed),
            segment_length,
            segment_length_mask: segment_length - 1,
            segment_count_length: length - 2 * segment_length,
        };
        Ok(Self(BinaryFuse8 { descriptor, fingerprints: fingerprints.into() }))
    }

    /// False only if the SST does not have the key.
    pub fn may_contain(&self, key: KeyHash) -> bool {
        self.0.contains(&key.0)
    }
}
