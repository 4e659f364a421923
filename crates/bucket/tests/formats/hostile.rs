//! Getting any bytes past the checksums.
//!
//! The envelope, the compression and the checksums are written again here from their descriptions,
//! which also shows that those descriptions are enough.

use tidemark_bucket::format::{File, Manifest, Tide};
use tidemark_bucket::table::TableMeta;
use tidemark_bucket::{Key, Result};

use crate::objects::{self, EMPTY_TIDE, Fixture, JOIN, MANIFEST, SEGMENT, TIDE, UPPER_FILE};

/// The bytes of an envelope before its payload, and those of a checksum.
const HEAD: usize = 10;
const SUM: usize = 4;
pub const VERSION: u8 = 2;

/// Where in an object the hostile bytes go.
#[derive(Clone, Copy, Debug)]
pub enum Decoder {
    /// The manifest, which is then used to read a real file.
    Manifest,
    Join,
    Segment,
    /// A tide's header and description, in front of real rows.
    Tide,
    /// A tide's only block, and so its columns.
    Columns,
    /// The payload of an envelope, before it is decompressed.
    Compressed,
    /// A table's only block, and so its keys and rows.
    Block,
    /// A table's index, behind real blocks.
    Index,
    Filter,
}

impl Decoder {
    pub const ALL: [Self; 9] = [
        Self::Manifest,
        Self::Join,
        Self::Segment,
        Self::Tide,
        Self::Columns,
        Self::Compressed,
        Self::Block,
        Self::Index,
        Self::Filter,
    ];

    /// An input that it accepts.
    pub fn seed(self) -> Vec<u8> {
        let (_, [blocks, index, filter]) = upper_file();
        let unsummed = |part: &[u8]| part[..part.len() - SUM].to_vec();
        match self {
            Self::Manifest => inflate(payload(MANIFEST)),
            Self::Join => inflate(payload(JOIN)),
            Self::Segment => inflate(payload(SEGMENT)),
            Self::Tide => inflate(payload(TIDE)),
            Self::Columns => unsummed(tide_table().1[0]),
            Self::Compressed => payload(EMPTY_TIDE).to_vec(),
            Self::Block => inflate(&unsummed(blocks)),
            Self::Index => inflate(&unsummed(index)),
            Self::Filter => unsummed(filter),
        }
    }

    /// Reads an object that has `input` in its place, and valid checksums.
    pub fn feed(self, input: &[u8]) -> Result<()> {
        let rewrap = |(path, stored): Fixture, new: &[u8]| {
            let (key, rest) = (key(path), &stored[HEAD + payload((path, stored)).len() + SUM..]);
            (key, [&envelope(key, stored[4], VERSION, new), rest].concat())
        };
        let (key, bytes) = match self {
            Self::Manifest => {
                let (_, manifest) = rewrap(MANIFEST, &deflate(input));
                return objects::read_with(&manifest, key(UPPER_FILE.0), UPPER_FILE.1).map(drop);
            }
            Self::Join => rewrap(JOIN, &deflate(input)),
            Self::Segment => rewrap(SEGMENT, &deflate(input)),
            Self::Tide => rewrap(TIDE, &deflate(input)),
            Self::Columns => (key(TIDE.0), tide_with_block(input)),
            Self::Compressed => rewrap(EMPTY_TIDE, input),
            Self::Block | Self::Index | Self::Filter => return self.feed_table(input),
        };
        objects::read(key, &bytes).map(drop)
    }

    fn feed_table(self, input: &[u8]) -> Result<()> {
        let (file, parts) = upper_file();
        let [mut block, mut index, mut filter] = parts.map(|it| it[..it.len() - SUM].to_vec());
        match self {
            Self::Block => {
                block = deflate(input);
                index = index_for(&block, &index);
            }
            Self::Index => index = deflate(input),
            _ => filter = input.to_vec(),
        }
        let (meta, table) = table(file.key(), file.meta.clone(), [block, index, filter]);
        let bytes = [envelope(file.key(), b'F', VERSION, &[]), table].concat();
        objects::read_file(&File { name: file.name, meta }, bytes.into()).map(drop)
    }
}

/// A table of `parts`, each with its checksum, and its description.
fn table(key: Key, meta: TableMeta, parts: [Vec<u8>; 3]) -> (TableMeta, Vec<u8>) {
    let mut table = Vec::new();
    let [blocks_size, index_size, filter_size] = parts.map(|part| {
        let salt = salt(key) ^ table.len() as u32;
        table.extend([&part[..], &checksum(salt, &part)].concat());
        (part.len() + SUM) as u32
    });
    (TableMeta { blocks_size, index_size, filter_size, ..meta }, table)
}

/// The `index` of a table with one block, changed to fit `block`.
fn index_for(block: &[u8], index: &[u8]) -> Vec<u8> {
    // An index ends with the size of its last block.
    let mut entries = inflate(index);
    entries.truncate(entries.len() - 4);
    entries.extend(((block.len() + SUM) as u32).to_le_bytes());
    deflate(&entries)
}

/// The tide's fixture, with `block` in place of its only block.
fn tide_with_block(block: &[u8]) -> Vec<u8> {
    let (key, (meta, parts)) = (key(TIDE.0), tide_table());
    let [_, index, filter] = parts.map(|it| &it[..it.len() - SUM]);
    let (meta, table) = table(key, meta, [block.into(), index_for(block, index), filter.into()]);
    let (header, timing) = Tide::decode_header(key, TIDE.1).unwrap();
    let front = (header, timing.pulse, Some((meta, crc32fast::hash(&table))));
    let (no_features, no_extensions) = (0u8, 0u8);
    let plain = postcard::to_stdvec(&(no_features, front, no_extensions)).unwrap();
    [envelope(key, b'T', VERSION, &deflate(&plain)), table].concat()
}

fn tide_table() -> (TableMeta, [&'static [u8]; 3]) {
    let meta = Tide::decode_meta(key(TIDE.0), TIDE.1).unwrap().unwrap();
    let parts = parts(&meta, &TIDE.1[HEAD + payload(TIDE).len() + SUM..]);
    (meta, parts)
}

fn parts<'a>(meta: &TableMeta, table: &'a [u8]) -> [&'a [u8]; 3] {
    let (blocks, rest) = table.split_at(meta.blocks_size as usize);
    let (index, filter) = rest.split_at(meta.index_size as usize);
    [blocks, index, filter]
}

/// The fixture whose table has a single block, and the parts of that table.
fn upper_file() -> (File, [&'static [u8]; 3]) {
    let file = Manifest::decode(MANIFEST.1).unwrap().runs[1].files[0].clone();
    let parts = parts(&file.meta, &UPPER_FILE.1[HEAD + SUM..]);
    (file, parts)
}

pub fn envelope(key: Key, kind: u8, version: u8, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_le_bytes();
    let body = [b"TDMK", &[kind, version][..], &length, payload].concat();
    [&body[..], &checksum(salt(key), &body)].concat()
}

fn payload((_, stored): Fixture) -> &'static [u8] {
    let length = u32::from_le_bytes(stored[HEAD - 4..HEAD].try_into().unwrap());
    &stored[HEAD..][..length as usize]
}

fn key(path: &str) -> Key {
    Key::parse(path).unwrap()
}

fn salt(key: Key) -> u32 {
    crc32fast::hash(key.to_string().as_bytes())
}

fn checksum(salt: u32, bytes: &[u8]) -> [u8; SUM] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

pub fn deflate(plain: &[u8]) -> Vec<u8> {
    [&(plain.len() as u32).to_le_bytes()[..], &zstd::bulk::compress(plain, 1).unwrap()].concat()
}

fn inflate(compressed: &[u8]) -> Vec<u8> {
    zstd::bulk::decompress(&compressed[4..], 1 << 16).unwrap()
}
