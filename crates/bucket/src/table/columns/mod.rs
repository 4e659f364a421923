//! The blocks of a tide, which store their rows in columns.
//!
//! Every replica downloads every tide, and wants few of its rows. So a tide's block is made small,
//! its keys can be decoded without its rows, and each row without the others.
//!
//! ```text
//! the columns of the keys (see `keys`)
//! how many rows have a tombstone, and numbers(how far each lies after the one before)
//! the memory that the decompressed rows take
//! the columns of the rows (see `rows`)
//! ```
//!
//! [`crate::format::column`] describes the kinds of column.

mod keys;
mod rows;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;

use self::keys::{KeysWriter, take_keys};
use self::rows::{Rows, RowsWriter};
use super::Value;
use crate::format::column::{Numbers, put_integer, put_numbers, take_size};

#[derive(Default)]
pub(super) struct ColumnsWriter {
    keys: KeysWriter,
    /// The entries that have a tombstone.
    deletes: Vec<u64>,
    rows: RowsWriter,
}

impl ColumnsWriter {
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        if let Ok(Some(_)) = Value::decode_tombstone(value) {
            self.deletes.push(self.keys.count() as u64);
        }
        self.keys.push(key);
        self.rows.push(value);
    }

    /// Roughly its size before compression.
    pub fn size(&self) -> usize {
        self.keys.size() + self.rows.size()
    }

    /// Appends the compressed block to `out`, and starts another.
    pub fn finish(&mut self, level: i32, out: &mut Vec<u8>) {
        self.keys.finish(level, out);
        put_integer(out, self.deletes.len() as u64);
        let before = [0].iter().chain(&self.deletes);
        put_numbers(out, self.deletes.iter().zip(before).map(|(at, it)| Some(at - it)), level);
        self.deletes.clear();
        let mut rows = Vec::new();
        put_integer(out, self.rows.finish(level, &mut rows) as u64);
        out.extend(rows);
    }
}

/// The rows of a block, which are decompressed when the first of them is wanted.
#[derive(Debug)]
pub(super) struct LazyRows {
    /// The entries that have a tombstone, in order.
    pub deletes: Vec<usize>,
    stored: Box<[u8]>,
    decoded: OnceLock<Option<Rows>>,
    decoded_memory: usize,
}

impl LazyRows {
    /// The encoded row `at`, unless the columns are malformed.
    pub fn get(&self, at: usize) -> Option<Vec<u8>> {
        self.decoded.get_or_init(|| Rows::decode(&self.stored)).as_ref()?.get(at)
    }

    /// The memory that it takes once it is decompressed.
    pub fn memory(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.deletes[..]) + self.stored.len() + self.decoded_memory
    }
}

/// A block's keys end to end, where each starts and the last ends, and its rows.
pub(super) fn decode(mut bytes: &[u8]) -> Option<(Vec<u8>, Vec<u32>, LazyRows)> {
    let (keys, starts) = take_keys(&mut bytes)?;
    let count = starts.len() - 1;
    let delete_count = take_size(&mut bytes).filter(|&deletes| deletes <= count)?;
    let (steps, mut entry) = (Numbers::take(&mut bytes)?, 0usize);
    let next_delete = |at| {
        entry = entry.checked_add(steps.get(at)?.try_into().ok()?)?;
        (entry < count).then_some(entry)
    };
    let deletes = (0..delete_count).map(next_delete).collect::<Option<_>>()?;
    let decoded_memory = take_size(&mut bytes)?;
    let rows = LazyRows { deletes, stored: bytes.into(), decoded: OnceLock::new(), decoded_memory };
    Some((keys, starts, rows))
}
