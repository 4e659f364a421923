//! Filters, which spare a reader the tables that do not have its key.

use tidemark_crdt::RowKey;
use xorf::{BinaryFuse8, Descriptor, Filter as _};

use crate::Key;

/// A key, hashed once for all the filters that it will be shown to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyHash(u64);

impl KeyHash {
    /// Hashes `key`.
    pub fn of(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key))
    }
}

/// A binary fuse filter: about 9 bits a key, and wrong about one absent key in 256.
#[derive(Debug)]
pub struct Filter(BinaryFuse8);

impl Filter {
    /// Whether the filter of a table in `object` says anything about `key`.
    ///
    /// Most receipts are left out. In a snapshot they would fill the replicas' memory, although a
    /// fresh key lies beyond the files anyway. A key with a home is looked up only if it is resent.
    pub fn covers(object: Key, key: &[u8]) -> bool {
        !RowKey::is_receipt(key) || matches!(object, Key::Tide(..)) && !key.contains(&b'@')
    }

    /// Appends a filter of `keys`, or nothing in the vanishingly rare case that none can be built.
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
        const WHY: &str = "it has a malformed filter";
        let (seed, bytes) = bytes.split_first_chunk().ok_or(WHY)?;
        let (segment_length, fingerprints) = bytes.split_first_chunk().ok_or(WHY)?;
        let segment_length = u32::from_le_bytes(*segment_length);
        // A lookup touches three segments in a row, and trusts that they are there.
        let length = u32::try_from(fingerprints.len()).map_err(|_| WHY)?;
        if !segment_length.is_power_of_two()
            || !length.is_multiple_of(segment_length)
            || length / segment_length < 3
        {
            return Err(WHY);
        }
        let descriptor = Descriptor {
            seed: u64::from_le_bytes(*seed),
            segment_length,
            segment_length_mask: segment_length - 1,
            segment_count_length: length - 2 * segment_length,
        };
        Ok(Self(BinaryFuse8 { descriptor, fingerprints: fingerprints.into() }))
    }

    /// False only if the table does not have the key.
    pub fn may_contain(&self, key: KeyHash) -> bool {
        self.0.contains(&key.0)
    }

    /// The memory that it takes.
    pub fn memory(&self) -> usize {
        size_of::<Self>() + self.0.len()
    }
}
