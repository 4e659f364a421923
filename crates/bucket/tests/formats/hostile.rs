//! A fuzzing harness: wraps arbitrary bytes in valid checksums, so that they reach the decoders.
//!
//! The envelope, the compression and the checksums are written again here from their descriptions,
//! which also shows that those descriptions are enough.

use std::collections::BTreeMap;

use tidemark_bucket::format::{File, Manifest, Pack, Tide, Vote};
use tidemark_bucket::sst::{InMemorySst, SstMeta, SstOptions, SstWriter};
use tidemark_bucket::{Error, ObjectKey, Result};
use tidemark_crdt::limits;
use tidemark_history::{pack, pin};

use crate::objects::{self, Fixture, MANIFEST, TIDE, UPPER_FILE, VOTE};

/// The size of an envelope's header, and the size of a checksum.
const HEADER_SIZE: usize = 10;
const CHECKSUM_SIZE: usize = 4;
pub const VERSION: u8 = 5;

/// Where in an object the hostile bytes go.
#[derive(Clone, Copy, Debug)]
pub enum Decoder {
    /// What this object packs into its envelope. A tide's is in front of real rows.
    Packed(Fixture),
    /// The payload of this object's envelope, before it is decompressed.
    Payload(Fixture),
    /// The manifest, which is then used to read a real file of each kind.
    Manifest,
    /// The manifest in a vote, which has terms and two lists of places.
    QuorumManifest,
    /// The keys and values of this pin or pack.
    Entries(Fixture),
    /// A tide's only block, and so its columns.
    Columns,
    /// An SST's only block, and so its keys and rows.
    Block,
    /// An SST's index, behind real blocks.
    Index,
    Filter,
}

impl Decoder {
    pub const ALL: [Self; 25] = [
        Self::Packed(objects::MIRROR_MANIFEST),
        Self::Packed(VOTE),
        Self::Packed(objects::JOIN),
        Self::Packed(objects::SEGMENT),
        Self::Packed(objects::KEYED_SEGMENT),
        Self::Packed(objects::CARRIER),
        Self::Packed(TIDE),
        Self::Packed(objects::SIGNAL),
        Self::Packed(objects::SAVED_MARK),
        Self::Packed(objects::RESTORE_PLAN),
        Self::Packed(objects::OLD_MANIFEST),
        Self::Packed(objects::OLD_SEGMENT),
        Self::Packed(objects::OLD_CARRIER),
        Self::Packed(objects::OLD_TIDE),
        Self::Packed(objects::OLD_SAVED_MARK),
        Self::Payload(objects::EMPTY_TIDE),
        Self::Payload(objects::TERM_SEAL),
        Self::Manifest,
        Self::QuorumManifest,
        Self::Entries(objects::PIN),
        Self::Entries(objects::PACK),
        Self::Columns,
        Self::Block,
        Self::Index,
        Self::Filter,
    ];

    /// An input that this decoder accepts.
    pub fn seed(self) -> Vec<u8> {
        let without_checksum = |part: &[u8]| part[..part.len() - CHECKSUM_SIZE].to_vec();
        let part_of_file = |at: usize| without_checksum(upper_file().1[at]);
        match self {
            Self::Packed(fixture) => decompress(payload(fixture.bytes)),
            Self::Payload(fixture) => payload(fixture.bytes).to_vec(),
            Self::Manifest => decompress(payload(MANIFEST.bytes)),
            Self::QuorumManifest => {
                let vote = Vote::decode(VOTE.key(), VOTE.bytes).unwrap();
                decompress(payload(&vote.accepted.unwrap().1.encode()))
            }
            Self::Entries(fixture) => {
                let sst = InMemorySst::new(listed(fixture).sst(), fixture.bytes.into());
                let blocks = sst.unwrap().decode_all().unwrap();
                postcard::to_stdvec(&Vec::from_iter(blocks.iter().flat_map(|it| it.entries())))
                    .unwrap()
            }
            Self::Columns => without_checksum(tide_sst().1[0]),
            Self::Block => decompress(&part_of_file(0)),
            Self::Index => decompress(&part_of_file(1)),
            Self::Filter => part_of_file(2),
        }
    }

    /// Reads an object that has `input` in its place, and valid checksums.
    pub fn feed(self, input: &[u8]) -> Result<()> {
        match self {
            Self::Packed(fixture) => Self::Payload(fixture).feed(&deflate(input)),
            Self::Payload(fixture) => {
                objects::read(fixture.key(), &rewrap(fixture, input)).map(drop)
            }
            Self::Manifest => {
                let manifest = rewrap(MANIFEST, &deflate(input));
                let read =
                    |it: Fixture| objects::read_with(&manifest, it.key(), it.bytes).map(drop);
                [UPPER_FILE, objects::PIN, objects::PACK].map(read).into_iter().collect()
            }
            Self::QuorumManifest => {
                let manifest = Manifest::decode_valid(&rewrap(MANIFEST, &deflate(input)))?;
                let version = manifest.version_of(manifest.terms.last_id(), &manifest.header);
                let terms = manifest.terms.after_snapshot(manifest.header.tide);
                std::hint::black_box((manifest.covers_move(), manifest.places.at(version), terms));
                Ok(())
            }
            Self::Entries(fixture) => feed_entries(fixture, input),
            Self::Columns => objects::read(TIDE.key(), &tide_with_block(input)).map(drop),
            Self::Block | Self::Index | Self::Filter => self.feed_sst(input),
        }
    }

    fn feed_sst(self, input: &[u8]) -> Result<()> {
        let (file, parts) = upper_file();
        let [mut block, mut index, mut filter] =
            parts.map(|it| it[..it.len() - CHECKSUM_SIZE].to_vec());
        match self {
            Self::Block => {
                block = deflate(input);
                index = index_for(&block, &index);
            }
            Self::Index => index = deflate(input),
            _ => filter = input.to_vec(),
        }
        let (meta, sst) = build_sst(file.key(), file.meta.clone(), [block, index, filter]);
        let bytes = [envelope(file.key(), b'F', VERSION, &[]), sst].concat();
        objects::read_file(&File { name: file.name, meta }, bytes.into()).map(drop)
    }
}

/// `fixture` with another payload in its envelope.
pub fn rewrap(fixture: Fixture, new: &[u8]) -> Vec<u8> {
    let stored = fixture.bytes;
    let rest = &stored[HEADER_SIZE + payload(stored).len() + CHECKSUM_SIZE..];
    [&envelope(fixture.key(), stored[4], stored[5], new), rest].concat()
}

/// Reads a pin or a pack whose entries are the map in `input`.
fn feed_entries(fixture: Fixture, input: &[u8]) -> Result<()> {
    let entries: BTreeMap<Vec<u8>, Vec<u8>> = postcard::from_bytes(input).unwrap_or_default();
    let mut writer =
        SstWriter::new(fixture.key(), SstOptions { filter: false, ..SstOptions::TIDE });
    for (key, value) in entries.iter().filter(|(key, _)| (1..=limits::KEY).contains(&key.len())) {
        writer.push_opaque(key, value);
    }
    let (file, bytes) =
        File::encode(listed(fixture).name, writer).ok_or(Error::Gone(fixture.key()))?;
    match Manifest::decode(MANIFEST.bytes)?
        .history
        .packs
        .pop()
        .filter(|it| it.file.name == file.name)
    {
        Some(listed) => pack::decode(&Pack { file, ..listed }, bytes).map(drop),
        None => pin::decode(&file, bytes).map(drop),
    }
}

/// The manifest's description of `fixture`.
fn listed(fixture: Fixture) -> File {
    let manifest = Manifest::decode(MANIFEST.bytes).unwrap();
    manifest.all_files().find(|file| file.key() == fixture.key()).unwrap().clone()
}

/// An SST made of `parts`, each with its checksum, and the SST's description.
fn build_sst(key: ObjectKey, meta: SstMeta, parts: [Vec<u8>; 3]) -> (SstMeta, Vec<u8>) {
    let mut sst = Vec::new();
    let [blocks_size, index_size, filter_size] = parts.map(|part| {
        let salt = salt(key) ^ sst.len() as u32;
        sst.extend([&part[..], &checksum(salt, &part)].concat());
        (part.len() + CHECKSUM_SIZE) as u32
    });
    (SstMeta { blocks_size, index_size, filter_size, ..meta }, sst)
}

/// The `index` of an SST with one block, changed to fit `block`.
fn index_for(block: &[u8], index: &[u8]) -> Vec<u8> {
    // An index ends with the size of its last block.
    let mut entries = decompress(index);
    entries.truncate(entries.len() - 4);
    entries.extend(((block.len() + CHECKSUM_SIZE) as u32).to_le_bytes());
    deflate(&entries)
}

/// The tide's fixture, with `block` in place of its only block.
fn tide_with_block(block: &[u8]) -> Vec<u8> {
    let (key, (meta, parts)) = (TIDE.key(), tide_sst());
    let [_, index, filter] = parts.map(|it| &it[..it.len() - CHECKSUM_SIZE]);
    let (meta, sst) = build_sst(key, meta, [block.into(), index_for(block, index), filter.into()]);
    let (header, announcements) = Tide::decode_header(key, TIDE.bytes).unwrap();
    let front = (header, announcements, Some((meta, crc32fast::hash(&sst))));
    let (no_features, no_extensions) = (0u8, 0u8);
    let plain = postcard::to_stdvec(&(no_features, front, no_extensions)).unwrap();
    [envelope(key, b'T', VERSION, &deflate(&plain)), sst].concat()
}

fn tide_sst() -> (SstMeta, [&'static [u8]; 3]) {
    let meta = Tide::decode_meta(TIDE.key(), TIDE.bytes).unwrap().unwrap();
    let parts =
        parts(&meta, &TIDE.bytes[HEADER_SIZE + payload(TIDE.bytes).len() + CHECKSUM_SIZE..]);
    (meta, parts)
}

fn parts<'a>(meta: &SstMeta, sst: &'a [u8]) -> [&'a [u8]; 3] {
    let (blocks, rest) = sst.split_at(meta.blocks_size as usize);
    let (index, filter) = rest.split_at(meta.index_size as usize);
    [blocks, index, filter]
}

/// The fixture whose SST has a single block, and the parts of that SST.
fn upper_file() -> (File, [&'static [u8]; 3]) {
    let file = listed(UPPER_FILE);
    let parts = parts(&file.meta, &UPPER_FILE.bytes[HEADER_SIZE + CHECKSUM_SIZE..]);
    (file, parts)
}

pub fn envelope(key: ObjectKey, kind: u8, version: u8, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_le_bytes();
    let body = [b"TDMK", &[kind, version][..], &length, payload].concat();
    [&body[..], &checksum(salt(key), &body)].concat()
}

fn payload(stored: &[u8]) -> &[u8] {
    let length = u32::from_le_bytes(stored[HEADER_SIZE - 4..HEADER_SIZE].try_into().unwrap());
    &stored[HEADER_SIZE..][..length as usize]
}

fn salt(key: ObjectKey) -> u32 {
    crc32fast::hash(key.to_string().as_bytes())
}

fn checksum(salt: u32, bytes: &[u8]) -> [u8; CHECKSUM_SIZE] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

pub fn deflate(plain: &[u8]) -> Vec<u8> {
    [&(plain.len() as u32).to_le_bytes()[..], &zstd::bulk::compress(plain, 1).unwrap()].concat()
}

fn decompress(compressed: &[u8]) -> Vec<u8> {
    zstd::bulk::decompress(&compressed[4..], 1 << 16).unwrap()
}
