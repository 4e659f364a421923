//! The block index of an SST: a sparse index with one separator key for each block.
//!
//! A stored index is itself a block. Each key is the shortest separator between a block and the
//! previous one, and each value is that block's size.

use std::ops::Range;

use super::block::{Block, partition_point, shared_length};
use super::{KeyRange, SstMeta};

/// Says which block may hold a key. A replica keeps millions of entries, at about 12 bytes each.
#[derive(Debug)]
pub struct Index {
    /// The common prefix of all keys in the SST. `separators` omits it.
    prefix: Box<[u8]>,
    separators: Box<[u8]>,
    /// For each block, its offset in `separators` and its offset in the SST. A last entry marks the
    /// ends.
    starts: Box<[(u32, u32)]>,
}

impl Index {
    pub(super) fn new(stored: &Block, meta: &SstMeta) -> Result<Self, &'static str> {
        const MALFORMED: &str = "it has a malformed index";
        let prefix = &meta.first[..shared_length(&meta.first, &meta.last)];
        // A vector that has grown keeps its spare capacity, even as a boxed slice.
        let size = stored.keys().map(|key| key.len().saturating_sub(prefix.len())).sum();
        let mut separators = Vec::with_capacity(size);
        let (mut starts, mut offset) = (Vec::with_capacity(stored.count() + 1), 0u32);
        for (separator, size) in stored.entries() {
            starts.push((separators.len() as u32, offset));
            separators.extend_from_slice(separator.strip_prefix(prefix).ok_or(MALFORMED)?);
            let size = u32::from_le_bytes(size[..].try_into().map_err(|_| MALFORMED)?);
            offset = offset.checked_add(size).ok_or(MALFORMED)?;
        }
        starts.push((separators.len() as u32, offset));
        let index =
            Self { prefix: prefix.into(), separators: separators.into(), starts: starts.into() };
        (offset == meta.blocks_size).then_some(index).ok_or(MALFORMED)
    }

    /// How many blocks the SST has.
    pub fn blocks(&self) -> usize {
        self.starts.len() - 1
    }

    /// The only block that can hold `key`. Earlier blocks hold only lower keys.
    pub fn find(&self, key: &[u8]) -> usize {
        let Some(rest) = key.strip_prefix(&*self.prefix) else {
            return if *key < *self.prefix { 0 } else { self.blocks() - 1 };
        };
        partition_point(self.blocks(), |block| self.rest(block) <= rest).saturating_sub(1)
    }

    /// The blocks that can hold any of `keys`.
    pub fn blocks_of(&self, keys: &KeyRange) -> Range<usize> {
        let end = keys.until.as_ref().map_or(self.blocks(), |until| self.find(until) + 1);
        self.find(&keys.from)..end
    }

    /// A key that is above all keys of earlier blocks, and not above any key of `block`.
    pub fn separator(&self, block: usize) -> Vec<u8> {
        [&self.prefix, self.rest(block)].concat()
    }

    fn rest(&self, block: usize) -> &[u8] {
        &self.separators[self.starts[block].0 as usize..self.starts[block + 1].0 as usize]
    }

    /// The index's memory, in bytes.
    pub fn memory(&self) -> usize {
        size_of::<Self>() + self.prefix.len() + self.separators.len() + size_of_val(&*self.starts)
    }

    pub(super) fn offset(&self, block: usize) -> u64 {
        self.starts[block].1.into()
    }
}
