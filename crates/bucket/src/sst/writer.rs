//! The SST builder.

use tidemark_crdt::{ElementKey, Row, RowKey};

use super::block::{BlockWriter, MAX_KEY_SIZE, PlainWriter, shared_length};
use super::part::{self, Continuation, Directory, Part, RowSize, Splitter};
use super::{Filter, Joined, KeyHash, SstMeta, possible_deadlines_ms, section_salt};
use crate::format::frame;
use crate::{ObjectKey, Result};

/// A filter is small if the blocks have this many stored bytes for each of its entries.
const MIN_BYTES_PER_FILTER_ENTRY: usize = 128;
/// A cache soon holds all of an SST whose blocks have fewer bytes, so it needs no small filter.
const MIN_FILTERED_SIZE: usize = 1 << 20;

/// Options for writing an SST. A reader needs none of them.
#[derive(Clone, Copy, Debug)]
pub struct SstOptions {
    /// The bytes in a block before compression.
    pub block_size: usize,
    /// A row of more bytes than this is stored as parts of about this size.
    pub part_size: usize,
    /// The zstd level.
    pub level: i32,
    /// Whether to add a filter.
    pub filter: bool,
    /// Whether to add a filter anyway if the rows are so large that it takes about 1% or less.
    pub small_filter: bool,
}

impl SstOptions {
    /// A tide is on the path of every write, so it is compressed lightly. Its blocks have columns,
    /// in which the same number of bytes holds more rows.
    pub const TIDE: Self = Self { level: 1, filter: true, small_filter: false, ..Self::BOTTOM };
    /// For a file with other runs beneath it.
    pub const UPPER: Self = Self { block_size: 24 << 10, ..Self::TIDE };
    /// The bottom run has nearly every key, so a filter helps only reads of new and absent rows.
    pub const BOTTOM: Self = Self {
        block_size: 32 << 10,
        part_size: 128 << 10,
        level: 3,
        filter: false,
        small_filter: true,
    };

    /// For a bottom run of about this many stored bytes. A cold read is one round trip only while a
    /// replica's memory has an index entry for each block, so a large run gets larger blocks. Up to
    /// 96 GiB its index then takes about 60 MB at most. See journal/billions-of-rows.md.
    pub fn bottom_of_size(run_size: u64) -> Self {
        let factor = match run_size >> 30 {
            ..24 => 1,
            24..48 => 2,
            48.. => 4,
        };
        Self { block_size: factor * Self::BOTTOM.block_size, ..Self::BOTTOM }
    }
}

/// Builds an SST in memory from rows in ascending key order.
pub struct SstWriter {
    object: ObjectKey,
    salt: u32,
    options: SstOptions,
    out: Vec<u8>,
    block: BlockWriter,
    /// The index key that separates the open block from the previous one.
    separator: Vec<u8>,
    /// The separator and the stored size of each finished block.
    index: Vec<(Vec<u8>, u32)>,
    hashes: Vec<KeyHash>,
    meta: SstMeta,
    encoded: Vec<u8>,
    parts: Vec<u8>,
    /// The bytes in `parts` before compression.
    parts_plain_size: usize,
    split: Option<OpenRow>,
}

/// A split row whose last part has yet to come.
struct OpenRow {
    key: Vec<u8>,
    directory: Directory,
    is_value_only: bool,
}

impl SstWriter {
    /// Starts an SST that will be stored in the object `key`, and is valid nowhere else.
    pub fn new(key: ObjectKey, options: SstOptions) -> Self {
        Self {
            object: key,
            salt: key.salt(),
            options,
            out: Vec::new(),
            block: BlockWriter::new(key),
            separator: Vec::new(),
            index: Vec::new(),
            hashes: Vec::new(),
            meta: SstMeta {
                earliest_deadline_ms: if matches!(key, ObjectKey::File(_)) { u64::MAX } else { 0 },
                ..SstMeta::default()
            },
            encoded: Vec::new(),
            parts: Vec::new(),
            parts_plain_size: 0,
            split: None,
        }
    }

    /// Adds `row`, unless it is empty.
    pub fn push(&mut self, key: &[u8], row: &Row) {
        if row.is_empty() {
            return;
        }
        let mut encoded = std::mem::take(&mut self.encoded);
        encoded.clear();
        row.encode(&mut encoded);
        if self.needs_parts(key, &encoded) {
            self.push_split(key, row.clone());
        } else {
            self.meta.tombstones += u32::from(row.has_tombstone());
            self.meta.rows_with_metadata += u32::from(!row.is_value_only());
            if self.meta.earliest_deadline_ms > 0 {
                self.note_deadlines(row.possible_deadlines_ms());
            }
            self.push_entry(key, &encoded);
        }
        self.encoded = encoded;
    }

    /// A receipt is never split, since a merge finds its expiry in its entry.
    fn needs_parts(&self, key: &[u8], encoded: &[u8]) -> bool {
        encoded.len() > self.options.part_size && !RowKey::is_receipt(key)
    }

    /// Adds a row that is already encoded, and known to be [value-only](Row::is_value_only).
    pub fn push_encoded(&mut self, key: &[u8], encoded: &[u8]) {
        if self.needs_parts(key, encoded)
            && let Ok(row) = Row::decode(encoded)
        {
            return self.push_split(key, row);
        }
        self.note_deadlines(possible_deadlines_ms(encoded));
        self.push_entry(key, encoded);
    }

    /// Adds a row that is already encoded, fits in a part, and has metadata but no tombstone.
    pub fn push_with_metadata(&mut self, key: &[u8], encoded: &[u8]) {
        self.meta.rows_with_metadata += 1;
        self.note_deadlines(possible_deadlines_ms(encoded));
        self.push_entry(key, encoded);
    }

    /// Adds an entry whose value is not a row. Only a reader of whole entries can use it.
    pub fn push_opaque(&mut self, key: &[u8], value: &[u8]) {
        self.push_entry(key, value);
    }

    /// Adds the next part of the row `key`. An SST may be finished after any part. If it starts
    /// with a part other than a row's first, it is a continuation and takes no other row.
    pub fn push_part(&mut self, key: &[u8], part: Part) {
        if part.is_first() && part.is_last {
            return self.push(key, &part.row);
        }
        self.append_part(key, part);
    }

    /// Adds all of `joined` to this SST, without holding it decoded.
    pub async fn push_joined(&mut self, key: &[u8], joined: Joined) -> Result<()> {
        let mut splitter = Splitter::new(joined.tombstone(), self.options.part_size);
        let mut reader = joined.read_from(ElementKey::MIN);
        while let Some(chunk) = reader.next().await? {
            let parts = chunk.row.into_elements().filter_map(|element| splitter.push(element));
            parts.for_each(|part| self.push_part(key, part));
        }
        self.push_part(key, splitter.finish());
        Ok(())
    }

    /// Adds the rows of `next`, a writer for the same object whose keys are all higher, without
    /// compressing them again. If both have parts it adds nothing and returns false, because the
    /// blocks of `next` say where its parts lie.
    #[must_use]
    pub(crate) fn append(&mut self, mut next: Self) -> bool {
        assert!(self.object == next.object && self.split.is_none() && next.split.is_none());
        if !self.parts.is_empty() && !next.parts.is_empty() {
            return false;
        }
        if self.meta.rows == 0 {
            *self = next;
        } else if next.meta.rows > 0 {
            assert!(next.meta.first > self.meta.last, "keys must be strictly ascending");
            self.finish_block();
            next.finish_block();
            let mut blocks = &next.out[..];
            for (separator, size) in next.index {
                let stored = blocks.split_off(..size as usize).expect("the index is of `out`");
                // A checksum covers the offset of its block, so it must be computed again.
                let (block, _checksum) = stored.split_last_chunk::<4>().expect("it has a checksum");
                append_section(&mut self.out, self.salt, |out| out.extend_from_slice(block));
                self.index.push((separator, size));
            }
            self.hashes.extend(next.hashes);
            self.options.small_filter &= next.options.small_filter;
            self.parts.extend(next.parts);
            self.parts_plain_size += next.parts_plain_size;
            self.note_deadlines([next.meta.earliest_deadline_ms]);
            self.meta.last = next.meta.last;
            self.meta.rows += next.meta.rows;
            self.meta.receipts += next.meta.receipts;
            self.meta.latest_until = self.meta.latest_until.max(next.meta.latest_until);
            self.meta.tombstones += next.meta.tombstones;
            self.meta.rows_with_metadata += next.meta.rows_with_metadata;
        }
        true
    }

    /// The SST's size so far. Parts count before compression, which limits the size of a directory.
    pub fn size(&self) -> usize {
        self.out.len() + self.parts_plain_size
    }

    /// Whether the SST should be finished now, given that SSTs should have `target_size`.
    pub fn is_full(&self, target_size: usize) -> bool {
        self.size() >= target_size || self.meta.continuation.is_some()
    }

    /// Whether a snapshot file should be finished before `key`. The receipts of plain keys have
    /// files of their own, which have a filter in every run, and expire without rewriting any row.
    pub fn ends_before(&self, key: &[u8]) -> bool {
        !self.meta.last.is_empty()
            && RowKey::is_plain_receipt(key) != RowKey::is_plain_receipt(&self.meta.last)
    }

    /// The SST and its metadata, unless it has no rows.
    pub(crate) fn finish(mut self) -> Option<(SstMeta, Vec<u8>)> {
        self.finish_split();
        if self.meta.last.is_empty() {
            return None;
        }
        self.finish_block();
        let Self { salt, mut out, hashes, mut meta, parts, .. } = self;
        let mut index = PlainWriter::default();
        self.index.iter().for_each(|(separator, size)| index.push(separator, &size.to_le_bytes()));
        meta.blocks_size = offset_of_end(&out);
        meta.index_size = append_section(&mut out, salt, |out| index.finish(1, out));
        if self.options.filter || self.options.small_filter && out.len() >= MIN_FILTERED_SIZE {
            meta.filter_size = append_section(&mut out, salt, |out| Filter::encode(hashes, out));
        }
        meta.parts_size = offset_of_end(&parts);
        out.extend(parts);
        assert_eq!(meta.size(), out.len() as u64, "the sections must cover the whole SST");
        Some((meta, out))
    }

    /// Adds `row` in parts, whatever its size.
    pub fn push_split(&mut self, key: &[u8], row: Row) {
        let mut splitter = Splitter::new(row.tombstone(), self.options.part_size);
        for element in row.into_elements() {
            if let Some(part) = splitter.push(element) {
                self.append_part(key, part);
            }
        }
        self.append_part(key, splitter.finish());
    }

    fn append_part(&mut self, key: &[u8], Part { from, row, size, is_last }: Part) {
        self.note_deadlines(row.possible_deadlines_ms());
        let open = self.split.get_or_insert_with(|| {
            let (tombstone, start) = (row.tombstone(), offset_of_end(&self.parts));
            let directory = Directory { tombstone, size: RowSize::default(), start, parts: vec![] };
            OpenRow { key: key.to_vec(), directory, is_value_only: true }
        });
        assert!(open.key == key, "a row must end before the next starts");
        let mut encoded = Vec::new();
        row.encode(&mut encoded);
        part::append(&mut self.parts, self.salt, &encoded, self.options.level);
        self.parts_plain_size += size.encoded as usize;
        open.directory.parts.push((from, offset_of_end(&self.parts)));
        open.directory.size = open.directory.size + size;
        open.is_value_only &= row.is_value_only();
        if is_last {
            self.finish_split();
        }
    }

    fn note_deadlines(&mut self, deadlines_ms: impl IntoIterator<Item = u64>) {
        let earliest = &mut self.meta.earliest_deadline_ms;
        *earliest = deadlines_ms.into_iter().fold(*earliest, u64::min);
    }

    fn finish_split(&mut self) {
        let Some(OpenRow { key, directory, is_value_only }) = self.split.take() else { return };
        self.push_entry(&key, &directory.encode());
        self.meta.rows_with_metadata += u32::from(!is_value_only);
        let (from, _) = &directory.parts[0];
        if *from == ElementKey::MIN {
            self.meta.tombstones += u32::from(directory.tombstone.is_some());
        } else {
            assert!(self.meta.rows == 1, "a continuation starts an SST");
            self.meta.rows = 0;
            self.meta.continuation =
                Some(Continuation { from: from.clone(), size: directory.size });
        }
    }

    fn push_entry(&mut self, key: &[u8], value: &[u8]) {
        // Receipts start a block of their own, which most readers need not decode.
        if RowKey::is_receipt(key) && !RowKey::is_receipt(&self.meta.last) {
            self.finish_block();
        }
        let last = &self.meta.last[..];
        assert!(key > last, "keys must be strictly ascending");
        assert!(key.len() <= MAX_KEY_SIZE, "no reader would take this key");
        assert!(self.meta.continuation.is_none(), "a continuation has one row");
        if self.meta.rows == 0 {
            self.meta.first = key.to_vec();
            self.separator = key.to_vec();
            // Nearly every plain key that is looked up is new, and in no run.
            self.options.filter |= RowKey::is_plain_receipt(key);
        } else if self.block.size() == 0 {
            self.separator = key[..=shared_length(last, key)].to_vec();
        }
        self.meta.rows += 1;
        self.meta.note_receipt(key, value);
        if self.options.filter || self.options.small_filter {
            self.hashes.extend(Filter::hashes_for(self.object, key, &self.meta.last));
        }
        self.block.push(key, value);
        key.clone_into(&mut self.meta.last);
        if self.block.size() >= self.options.block_size {
            self.finish_block();
        }
    }

    fn finish_block(&mut self) {
        if self.block.size() > 0 {
            let (out, level) = (&mut self.out, self.options.level);
            let size = append_section(out, self.salt, |out| self.block.finish(level, out));
            self.index.push((std::mem::take(&mut self.separator), size));
            // Small rows may come first, so the filter is given up only once there are many.
            let needed = self.hashes.len() * MIN_BYTES_PER_FILTER_ENTRY;
            self.options.small_filter &= needed <= self.out.len().max(MIN_FILTERED_SIZE);
        }
    }
}

fn offset_of_end(bytes: &[u8]) -> u32 {
    frame::stored_length(bytes.len())
}

/// Checksums whatever `write` appends, and returns the size of the section.
fn append_section(out: &mut Vec<u8>, salt: u32, write: impl FnOnce(&mut Vec<u8>)) -> u32 {
    let start = out.len();
    write(out);
    if out.len() > start {
        frame::append_checksum(out, start, section_salt(salt, start as u64));
    }
    frame::stored_length(out.len() - start)
}
