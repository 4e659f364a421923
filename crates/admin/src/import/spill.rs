//! Spills: the sorted runs of the external merge sort, on the local disk.
//!
//! A spill is a series of compressed blocks, whose first keys stay in memory so that any key range
//! can be read on its own. Blocks are written in extents, and an extent is freed as soon as the
//! merge has passed it. Before compression a block is three columns:
//!
//! ```text
//! the `Lengths` of each row
//! the rest of each key
//! each row
//! ```

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidemark_bucket::sst::KeyRange;
use zstd::bulk::{Compressor, Decompressor};

use crate::Result;
use crate::scratch::Scratch;

/// A merge holds one block of every spill.
pub(super) const BLOCK_SIZE: usize = 32 << 10;
const EXTENT_SIZE: usize = 512 << 10;
const ZSTD_LEVEL: i32 = 1;

/// One row's part of a block's first column.
#[derive(Serialize, Deserialize)]
struct Lengths {
    /// The bytes that the row's key shares with the previous key.
    shared: u16,
    /// The bytes of the key after the shared prefix.
    rest: u16,
    row: u32,
    /// The row's line number minus that of the previous row.
    line_delta: i64,
}

/// A row, and the line that it came from.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    pub key: &'a [u8],
    pub line: u64,
    /// Encoded, or empty if it has no fields. A row from a long line has an entry for each part.
    pub row: &'a [u8],
}

#[derive(Default)]
pub(super) struct Spill {
    pub blocks: Vec<Block>,
    pub extents: Vec<Extent>,
}

impl Spill {
    /// Frees the spill's disk space.
    pub fn release(&self, scratch: &Scratch) {
        self.extents.iter().for_each(|extent| scratch.release(&extent.place));
    }
}

pub(super) struct Block {
    pub first_key: Box<[u8]>,
    offset: u64,
    pub size: u32,
    plain_size: u32,
}

pub(super) struct Extent {
    pub last_key: Box<[u8]>,
    pub place: Range<u64>,
}

pub(super) struct SpillWriter<'a> {
    scratch: &'a Scratch,
    zstd: Compressor<'static>,
    spill: Spill,
    /// The open extent, and its blocks with their offsets in it.
    extent: Vec<u8>,
    unplaced: Vec<Block>,
    /// The columns of the open block.
    lengths: Vec<Lengths>,
    keys: Vec<u8>,
    rows: Vec<u8>,
    last_key: Vec<u8>,
    last_line: u64,
}

impl<'a> SpillWriter<'a> {
    pub fn new(scratch: &'a Scratch) -> Self {
        let mut zstd = Compressor::new(ZSTD_LEVEL).expect("the level is valid");
        // What comes back from the local disk gets a checksum of its own in the bucket.
        zstd.include_checksum(true).expect("zstd has checksums");
        Self {
            scratch,
            zstd,
            spill: Spill::default(),
            extent: Vec::new(),
            unplaced: Vec::new(),
            lengths: Vec::new(),
            keys: Vec::new(),
            rows: Vec::new(),
            last_key: Vec::new(),
            last_line: 0,
        }
    }

    /// Adds `entry`, whose key must not be below the last.
    pub fn push(&mut self, Entry { key, line, row }: Entry) -> Result<()> {
        if self.lengths.is_empty() {
            self.last_key.clear();
            self.last_line = 0;
        }
        let shared = self.last_key.iter().zip(key).take_while(|(a, b)| a == b).count();
        self.lengths.push(Lengths {
            shared: shared as u16,
            rest: (key.len() - shared) as u16,
            row: row.len() as u32,
            line_delta: line.wrapping_sub(self.last_line) as i64,
        });
        self.keys.extend_from_slice(&key[shared..]);
        self.rows.extend_from_slice(row);
        key.clone_into(&mut self.last_key);
        self.last_line = line;
        if size_of_val(&self.lengths[..]) + self.keys.len() + self.rows.len() >= BLOCK_SIZE {
            self.finish_block();
        }
        if self.extent.len() >= EXTENT_SIZE {
            self.finish_extent()?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Spill> {
        self.finish_block();
        self.finish_extent()?;
        self.spill.blocks.shrink_to_fit();
        Ok(self.spill)
    }

    fn finish_block(&mut self) {
        let Some(first) = self.lengths.first() else { return };
        let first_key = self.keys[..first.rest.into()].into();
        let mut plain = postcard::to_stdvec(&self.lengths).expect("a vector takes any bytes");
        plain.append(&mut self.keys);
        plain.append(&mut self.rows);
        self.lengths.clear();
        let compressed = self.zstd.compress(&plain).expect("zstd can compress any bytes");
        self.unplaced.push(Block {
            first_key,
            offset: self.extent.len() as u64,
            size: compressed.len() as u32,
            plain_size: plain.len() as u32,
        });
        self.extent.extend(compressed);
    }

    fn finish_extent(&mut self) -> Result<()> {
        if self.extent.is_empty() {
            return Ok(());
        }
        let place = self.scratch.append(&self.extent)?;
        self.extent.clear();
        let placed = |block: Block| Block { offset: place.start + block.offset, ..block };
        self.spill.blocks.extend(self.unplaced.drain(..).map(placed));
        self.spill.extents.push(Extent { last_key: self.last_key[..].into(), place });
        Ok(())
    }
}

/// Reads blocks back from the disk. The readers on one thread share it.
pub(super) struct BlockReader<'a> {
    scratch: &'a Scratch,
    zstd: Decompressor<'static>,
}

impl<'a> BlockReader<'a> {
    pub fn new(scratch: &'a Scratch) -> Self {
        Self { scratch, zstd: Decompressor::default() }
    }

    fn read(&mut self, block: &Block) -> Result<Vec<u8>> {
        let stored = self.scratch.read(block.offset..block.offset + u64::from(block.size))?;
        let plain = self.zstd.decompress(&stored, block.plain_size as usize);
        plain.map_err(|why| self.scratch.failure(why))
    }
}

/// A cursor over the rows of a spill.
pub(super) struct SpillReader<'a> {
    keys: &'a KeyRange,
    blocks: std::slice::Iter<'a, Block>,
    plain: Vec<u8>,
    lengths: std::vec::IntoIter<Lengths>,
    /// Where in `plain` the rest of the next key lies.
    next_key: usize,
    key: Vec<u8>,
    line: u64,
    row: Range<usize>,
}

impl<'a> SpillReader<'a> {
    /// Opens a cursor at the first row of `spill` within `keys`, if there is one.
    pub fn open(
        spill: &'a Spill,
        keys: &'a KeyRange,
        block_reader: &mut BlockReader,
    ) -> Result<Option<Self>> {
        if spill.extents.last().is_none_or(|last| *last.last_key < *keys.from) {
            return Ok(None);
        }
        let below = spill.blocks.partition_point(|block| *block.first_key < *keys.from);
        let mut first = below.saturating_sub(1);
        // An extent that ends below the range may have been freed.
        let passed = spill.extents.partition_point(|extent| *extent.last_key < *keys.from);
        if passed > 0 && spill.extents[passed - 1].place.contains(&spill.blocks[first].offset) {
            first += 1;
        }
        let mut reader = Self {
            keys,
            blocks: spill.blocks[first..].iter(),
            plain: Vec::new(),
            lengths: Vec::new().into_iter(),
            next_key: 0,
            key: Vec::new(),
            line: 0,
            row: 0..0,
        };
        while reader.advance(block_reader)? {
            if reader.key >= keys.from {
                return Ok(Some(reader));
            }
        }
        Ok(None)
    }

    pub fn entry(&self) -> Entry<'_> {
        Entry { key: &self.key, line: self.line, row: &self.plain[self.row.clone()] }
    }

    /// Moves to the next row, and says whether there is one within the range.
    pub fn advance(&mut self, block_reader: &mut BlockReader) -> Result<bool> {
        loop {
            if let Some(Lengths { shared, rest, row, line_delta }) = self.lengths.next() {
                self.key.truncate(shared.into());
                self.key.extend_from_slice(&self.plain[self.next_key..][..rest.into()]);
                self.next_key += usize::from(rest);
                self.line = self.line.wrapping_add_signed(line_delta);
                self.row = self.row.end..self.row.end + row as usize;
                return Ok(!self.keys.ends_before(&self.key));
            }
            match self.blocks.next() {
                Some(block) if !self.keys.ends_before(&block.first_key) => {
                    self.load(block, block_reader)?
                }
                _ => return Ok(false),
            }
        }
    }

    fn load(&mut self, block: &Block, block_reader: &mut BlockReader) -> Result<()> {
        self.plain = block_reader.read(block)?;
        let (lengths, columns) = postcard::take_from_bytes::<Vec<Lengths>>(&self.plain)
            .map_err(|why| block_reader.scratch.failure(io::Error::other(why)))?;
        let key_bytes: usize = lengths.iter().map(|row| usize::from(row.rest)).sum();
        self.next_key = self.plain.len() - columns.len();
        let first_row = self.next_key + key_bytes;
        self.row = first_row..first_row;
        self.line = 0;
        self.lengths = lengths.into_iter();
        Ok(())
    }
}
