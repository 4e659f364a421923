//! The columnar encoding of a tide's blocks.
//!
//! Every replica downloads every tide, and wants few of its rows. So a tide's block is made small,
//! its keys can be decoded without its rows, and each row without the others.
//!
//! ```text
//! the columns of the keys (see `keys`)
//! how many rows have a tombstone
//! numbers  for each such row, twice its distance from the last, plus 1 if it has no field
//! the memory that the decompressed rows take
//! the columns of the rows (see `rows`)
//! ```
//!
//! [`crate::format::column`] describes the kinds of column.

mod keys;
mod positions;
mod rows;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;

use tidemark_crdt::Row;

use self::keys::{KeysWriter, take_keys};
use self::rows::{Rows, RowsWriter};
use super::Value;
use crate::format::column::{Numbers, put_integer, put_numbers, take_size};

/// An entry that has a tombstone.
#[derive(Clone, Copy, Debug)]
pub(super) struct Delete {
    pub entry: u32,
    /// Whether the row has nothing but the tombstone. A scan skips such a row without decompressing
    /// the block's rows.
    pub is_only_tombstone: bool,
}

#[derive(Default)]
pub(super) struct ColumnsWriter {
    keys: KeysWriter,
    deletes: Vec<Delete>,
    rows: RowsWriter,
}

impl ColumnsWriter {
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        if let Ok(Some(_)) = Value::decode_tombstone(value) {
            let entry = self.keys.count() as u32;
            self.deletes.push(Delete { entry, is_only_tombstone: Row::is_only_tombstone(value) });
        }
        self.keys.push(key);
        self.rows.push(value);
    }

    /// The block's approximate size before compression.
    pub fn size(&self) -> usize {
        self.keys.size() + self.rows.size()
    }

    /// Appends the compressed block to `out`, and starts another.
    pub fn finish(&mut self, level: i32, out: &mut Vec<u8>) {
        self.keys.finish(level, out);
        put_integer(out, self.deletes.len() as u64);
        let before = [0].into_iter().chain(self.deletes.iter().map(|delete| delete.entry));
        let number = |(delete, before): (&Delete, u32)| {
            Some(2 * u64::from(delete.entry - before) + u64::from(delete.is_only_tombstone))
        };
        put_numbers(out, self.deletes.iter().zip(before).map(number), level);
        self.deletes.clear();
        let mut rows = Vec::new();
        put_integer(out, self.rows.finish(level, &mut rows) as u64);
        out.extend(rows);
    }
}

/// The rows of a block, which are decompressed when the first of them is wanted.
#[derive(Debug)]
pub(super) struct LazyRows {
    /// In the order of the entries.
    pub deletes: Vec<Delete>,
    stored: Box<[u8]>,
    decoded: OnceLock<Option<Rows>>,
    decoded_memory: usize,
}

impl LazyRows {
    /// The encoded row `at`, unless the columns are malformed.
    pub fn get(&self, at: usize) -> Option<Vec<u8>> {
        self.decoded.get_or_init(|| Rows::decode(&self.stored)).as_ref()?.get(at)
    }

    /// The delete of the entry `at`, if that has a tombstone.
    pub fn delete(&self, at: usize) -> Option<Delete> {
        let found = self.deletes.binary_search_by_key(&at, |delete| delete.entry as usize);
        found.ok().map(|found| self.deletes[found])
    }

    /// The memory of the rows once they are decompressed, in bytes.
    pub fn memory(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.deletes[..]) + self.stored.len() + self.decoded_memory
    }
}

/// Decodes a block into its concatenated keys, their offsets, and its still compressed rows.
pub(super) fn decode(mut bytes: &[u8]) -> Option<(Vec<u8>, Vec<u32>, LazyRows)> {
    let (keys, starts) = take_keys(&mut bytes)?;
    let count = starts.len() - 1;
    let delete_count = take_size(&mut bytes).filter(|&deletes| deletes <= count)?;
    let (numbers, mut entry) = (Numbers::take(&mut bytes)?, 0u32);
    let next_delete = |at| {
        let number = numbers.get(at)?;
        entry = entry.checked_add((number / 2).try_into().ok()?)?;
        ((entry as usize) < count).then_some(Delete { entry, is_only_tombstone: number % 2 == 1 })
    };
    let deletes = (0..delete_count).map(next_delete).collect::<Option<_>>()?;
    let decoded_memory = take_size(&mut bytes)?;
    let rows = LazyRows { deletes, stored: bytes.into(), decoded: OnceLock::new(), decoded_memory };
    Some((keys, starts, rows))
}
