//! Writing a table.

use tidemark_crdt::Row;

use super::block::{BlockWriter, shared_length};
use super::{Filter, KeyHash, TableMeta, part_salt};
use crate::Key;
use crate::format::frame;

/// How to lay a table out. A reader needs none of this.
#[derive(Clone, Copy, Debug)]
pub struct TableOptions {
    /// The bytes in a block before compression.
    pub block_size: usize,
    /// The zstd level.
    pub level: i32,
    /// Whether to add a filter.
    pub filter: bool,
}

impl TableOptions {
    /// A tide is on the path of every write, so it is compressed lightly.
    pub const TIDE: Self = Self { block_size: 32 << 10, level: 1, filter: true };
    /// A file with other runs beneath it.
    pub const UPPER: Self = Self { block_size: 24 << 10, level: 1, filter: true };
    /// The bottom run has nearly every key, so a filter would rarely say no.
    pub const BOTTOM: Self = Self { block_size: 32 << 10, level: 3, filter: false };
}

/// Builds a table in memory from rows in rising key order.
pub struct TableWriter {
    salt: u32,
    options: TableOptions,
    out: Vec<u8>,
    block: BlockWriter,
    /// Divides the open block from the one before.
    divider: Vec<u8>,
    index: BlockWriter,
    hashes: Vec<KeyHash>,
    meta: TableMeta,
    encoded: Vec<u8>,
}

impl TableWriter {
    /// Starts a table that will be stored in the object `key`, and is valid nowhere else.
    pub fn new(key: Key, options: TableOptions) -> Self {
        Self {
            salt: key.salt(),
            options,
            out: Vec::new(),
            block: BlockWriter::default(),
            divider: Vec::new(),
            index: BlockWriter::default(),
            hashes: Vec::new(),
            meta: TableMeta::default(),
            encoded: Vec::new(),
        }
    }

    /// Adds `row`, unless it is empty.
    pub fn push(&mut self, key: &[u8], row: &Row) {
        if row.is_empty() {
            return;
        }
        self.meta.tombstones += u32::from(row.tombstone().is_some());
        self.meta.unsettled += u32::from(!row.is_bare());
        let mut encoded = std::mem::take(&mut self.encoded);
        encoded.clear();
        row.encode(&mut encoded);
        self.push_bare(key, &encoded);
        self.encoded = encoded;
    }

    /// Adds a row that is already encoded, and known to be [bare](Row::is_bare).
    pub fn push_bare(&mut self, key: &[u8], encoded: &[u8]) {
        let last = &self.block.last_key[..];
        assert!(key > last, "keys must rise");
        if self.meta.rows == 0 {
            self.meta.first = key.to_vec();
            self.divider = key.to_vec();
        } else if self.block.is_empty() {
            self.divider = key[..=shared_length(last, key)].to_vec();
        }
        self.meta.rows += 1;
        if self.options.filter {
            self.hashes.push(KeyHash::of(key));
        }
        self.block.push(key, encoded);
        if self.block.size() >= self.options.block_size {
            self.finish_block();
        }
    }

    /// The stored bytes so far.
    pub fn size(&self) -> usize {
        self.out.len()
    }

    /// The table and its description, unless it has no rows.
    pub(crate) fn finish(mut self) -> Option<(TableMeta, Vec<u8>)> {
        if self.meta.rows == 0 {
            return None;
        }
        self.finish_block();
        let Self { salt, mut out, mut index, hashes, mut meta, .. } = self;
        meta.last = self.block.last_key;
        meta.blocks_size = u32::try_from(out.len()).expect("a table is far smaller than 4 GiB");
        meta.index_size = append_part(&mut out, salt, |out| index.finish(1, out));
        if self.options.filter {
            meta.filter_size = append_part(&mut out, salt, |out| Filter::encode(hashes, out));
        }
        Some((meta, out))
    }

    fn finish_block(&mut self) {
        if !self.block.is_empty() {
            let level = self.options.level;
            let size = append_part(&mut self.out, self.salt, |out| self.block.finish(level, out));
            self.index.push(&self.divider, &size.to_le_bytes());
        }
    }
}

/// Checksums whatever `write` appends, and returns the size of the part.
fn append_part(out: &mut Vec<u8>, salt: u32, write: impl FnOnce(&mut Vec<u8>)) -> u32 {
    let start = out.len();
    write(out);
    if out.len() > start {
        frame::append_checksum(out, start, part_salt(salt, start as u64));
    }
    (out.len() - start) as u32
}
