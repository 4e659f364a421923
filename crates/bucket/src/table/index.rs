//! Block indexes.
//!
//! A stored index is itself a block. Each key is the shortest that divides a block from the one
//! before, and each value is that block's size.

use super::TableMeta;
use super::block::{Block, partition_point, shared_length};

/// Says which block may hold a key. A replica keeps millions of entries, at about 12 bytes each.
#[derive(Debug)]
pub struct Index {
    /// What all keys of the table start with, which `dividers` leaves out.
    prefix: Box<[u8]>,
    dividers: Box<[u8]>,
    /// Where each block's divider and bytes start, and then where the last end.
    starts: Box<[(u32, u32)]>,
}

impl Index {
    pub(super) fn new(stored: &Block, meta: &TableMeta) -> Result<Self, &'static str> {
        const WHY: &str = "it has a malformed index";
        let prefix = &meta.first[..shared_length(&meta.first, &meta.last)];
        let (mut dividers, mut starts, mut offset) = (Vec::new(), Vec::new(), 0u32);
        for (divider, size) in stored.entries() {
            starts.push((dividers.len() as u32, offset));
            dividers.extend_from_slice(divider.strip_prefix(prefix).ok_or(WHY)?);
            let size = u32::from_le_bytes(size[..].try_into().map_err(|_| WHY)?);
            offset = offset.checked_add(size).ok_or(WHY)?;
        }
        starts.push((dividers.len() as u32, offset));
        let index =
            Self { prefix: prefix.into(), dividers: dividers.into(), starts: starts.into() };
        (offset == meta.blocks_size).then_some(index).ok_or(WHY)
    }

    /// How many blocks the table has.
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

    /// A key above all in the blocks before `block`, and not above any in it.
    pub fn divider(&self, block: usize) -> Vec<u8> {
        [&self.prefix, self.rest(block)].concat()
    }

    fn rest(&self, block: usize) -> &[u8] {
        &self.dividers[self.starts[block].0 as usize..self.starts[block + 1].0 as usize]
    }

    /// The memory that it takes.
    pub fn memory(&self) -> usize {
        size_of::<Self>() + self.prefix.len() + self.dividers.len() + size_of_val(&*self.starts)
    }

    pub(super) fn offset(&self, block: usize) -> u64 {
        self.starts[block].1.into()
    }
}
