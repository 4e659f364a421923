//! The framing of all stored bytes: magic number, version, compression and checksum.
//!
//! ```text
//! envelope    "TDMK"  kind:u8  version:u8  length:u32  payload  checksum:u32
//! compressed  size before compression:u32  zstd frame
//! packed      compressed(required features  value  extensions), each in postcard's encoding
//! ```
//!
//! Integers are little-endian. Checksums are CRC-32, salted with the object's key. A reader ignores
//! the extensions that it does not know.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zstd::bulk::{Compressor, Decompressor};

use super::Features;
use crate::{Error, ObjectKey, Result};

const MAGIC: &[u8; 4] = b"TDMK";
/// The stored format that this program writes.
pub const VERSION: u8 = 5;
const FORMAT_4: u8 = 4;
/// See [`super::format3`].
const FORMAT_3: u8 = 3;
const HEADER_SIZE: usize = 10;
/// The bytes that an envelope adds to its payload.
pub(crate) const OVERHEAD: usize = HEADER_SIZE + 4;
/// The limit for everything but a part of a row. Writers end a segment, a block or a chunk long before it.
const MAX_DECOMPRESSED_SIZE: usize = 1 << 30;
/// A block of zstd takes at least 4 bytes, and holds at most 128 KiB.
const MAX_ZSTD_RATIO: u64 = 32 << 10;
const CANNOT_DECOMPRESS: &str = "it cannot be decompressed";

const MIGRATE_FROM_EARLIER_FORMAT: &str = "this database has an earlier format of Tidemark. To \
    migrate it, follow the runbook: stop its replicas, wait until none has a live log, run \
    `tidemark export` with the old program, and run `tidemark init` and `tidemark import` with \
    this one on an empty prefix";

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Kind {
    Manifest = b'M',
    Mirror = b'R',
    Join = b'J',
    Segment = b'S',
    Seal = b'X',
    Tide = b'T',
    File = b'F',
    Signal = b'L',
    SavedMark = b'K',
    Vote = b'V',
    RestorePlan = b'P',
    Continuity = b'C',
    Cuts = b'U',
    Mark = b'N',
}

impl Kind {
    /// The format in which this kind of object last changed. So a seal has the same bytes whoever
    /// stores it, and an old process stops at the first join request, segment or tide of a new one.
    fn version(self) -> u8 {
        match self {
            Self::Seal | Self::Signal => FORMAT_3,
            Self::Mirror | Self::Vote | Self::RestorePlan => FORMAT_4,
            Self::File | Self::SavedMark | Self::Continuity => FORMAT_4,
            _ => VERSION,
        }
    }

    /// Whether `bytes` have this kind's tag. Nothing else is checked.
    pub fn is_tag_of(self, bytes: &[u8]) -> bool {
        bytes.get(MAGIC.len()) == Some(&(self as u8))
    }
}

pub(crate) fn wrap(key: ObjectKey, kind: Kind, payload: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(payload.len() + OVERHEAD);
    out.extend(MAGIC);
    out.extend([kind as u8, kind.version()]);
    out.extend(stored_length(payload.len()).to_le_bytes());
    out.extend(payload);
    append_checksum(&mut out, 0, key.salt());
    out
}

/// The payload of the envelope at the start of `bytes`.
pub(crate) fn unwrap(key: ObjectKey, kind: Kind, bytes: &[u8]) -> Result<&[u8]> {
    let corrupt = |why| Error::corrupt(key, why);
    let head = bytes.first_chunk::<HEADER_SIZE>().ok_or_else(|| corrupt("it is truncated"))?;
    let [.., version, a, b, c, d] = *head;
    if !head.starts_with(MAGIC) || !kind.is_tag_of(head) {
        return Err(corrupt("it is not the kind of object that belongs there"));
    }
    let length = u32::from_le_bytes([a, b, c, d]) as usize + OVERHEAD;
    let envelope = bytes.get(..length).ok_or_else(|| corrupt("it is truncated"))?;
    let checked = strip_checksum(envelope, key.salt()).map_err(corrupt)?;
    match version {
        FORMAT_3..=VERSION => Ok(&checked[HEADER_SIZE..]),
        1 | 2 => Err(Error::Incompatible(MIGRATE_FROM_EARLIER_FORMAT.into())),
        _ => Err(Error::Incompatible(format!("{key} has format {version}; upgrade Tidemark"))),
    }
}

/// The envelope at the start of `bytes`, or all of them if there is none. Nothing is checked.
pub(crate) fn envelope(bytes: &[u8]) -> &[u8] {
    let head = bytes.first_chunk::<HEADER_SIZE>().filter(|head| head.starts_with(MAGIC));
    let length = head.map(|&[.., a, b, c, d]| u32::from_le_bytes([a, b, c, d]) as usize);
    length.and_then(|length| bytes.get(..length + OVERHEAD)).unwrap_or(bytes)
}

/// Whether the envelope at the start of `bytes` says that it has format 3. Nothing is checked.
pub(super) fn is_format_3(bytes: &[u8]) -> bool {
    bytes.get(MAGIC.len() + 1) == Some(&FORMAT_3)
}

/// The optional parts of the object at `key`, by their tags.
pub(super) struct Extensions {
    pub key: ObjectKey,
    pub by_tag: BTreeMap<u16, Vec<u8>>,
}

impl Extensions {
    /// The value under `tag`, or else the default.
    pub fn get<T: DeserializeOwned + Default>(&self, tag: u16) -> Result<T> {
        let Some(bytes) = self.by_tag.get(&tag) else { return Ok(T::default()) };
        postcard::from_bytes(bytes).map_err(|why| Error::corrupt(self.key, why))
    }
}

/// An envelope around `value`, compressed. A reader must understand the features `required`.
pub(crate) fn pack(
    key: ObjectKey,
    kind: Kind,
    required: Features,
    value: &impl Serialize,
) -> Bytes {
    pack_serialized(key, kind, &serialize(required, value))
}

/// As [`pack`], for a value that is serialized already.
pub(super) fn pack_serialized(key: ObjectKey, kind: Kind, plain: &[u8]) -> Bytes {
    let mut payload = Vec::new();
    compress(plain, 1, &mut payload);
    wrap(key, kind, &payload).into()
}

/// What [`pack`] compresses.
pub(super) fn serialize(required: Features, value: &impl Serialize) -> Vec<u8> {
    serialize_with(required, value, [])
}

/// As [`serialize`], with those of the `extensions` that are present.
pub(super) fn serialize_with<const N: usize>(
    required: Features,
    value: &impl Serialize,
    extensions: [Option<(u16, Vec<u8>)>; N],
) -> Vec<u8> {
    to_bytes(&(required, value, BTreeMap::from_iter(extensions.into_iter().flatten())))
}

/// The extension `tag`. It is absent if `value` is the default.
pub(super) fn extension<T>(tag: u16, value: &T) -> Option<(u16, Vec<u8>)>
where
    T: Serialize + Default + PartialEq,
{
    (*value != T::default()).then(|| (tag, to_bytes(value)))
}

fn to_bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector takes any bytes")
}

/// The value that was packed into the envelope at the start of `bytes`.
pub(crate) fn unpack<T: DeserializeOwned>(key: ObjectKey, kind: Kind, bytes: &[u8]) -> Result<T> {
    deserialize(key, &open(key, kind, bytes)?.0)
}

/// The decompressed payload of the envelope at the start of `bytes`, and the envelope's length.
pub(super) fn open(key: ObjectKey, kind: Kind, bytes: &[u8]) -> Result<(Vec<u8>, usize)> {
    let payload = unwrap(key, kind, bytes)?;
    let plain = decompress(payload).map_err(|why| Error::corrupt(key, why))?;
    Ok((plain, payload.len() + OVERHEAD))
}

/// The inverse of [`serialize`], for bytes from the object at `key`.
pub(super) fn deserialize<T: DeserializeOwned>(key: ObjectKey, plain: &[u8]) -> Result<T> {
    let malformed = |why| Error::corrupt(key, why);
    // A feature may change the layout of everything that follows the set of features.
    let (required, rest) = postcard::take_from_bytes::<Features>(plain).map_err(malformed)?;
    required.check_known(key)?;
    postcard::from_bytes(rest).map_err(malformed)
}

/// As [`deserialize`], with the extensions.
pub(super) fn deserialize_extended<T: DeserializeOwned>(
    key: ObjectKey,
    plain: &[u8],
) -> Result<(T, Extensions)> {
    deserialize(key, plain).map(|(value, by_tag)| (value, Extensions { key, by_tag }))
}

pub(crate) fn checksum(bytes: &[u8], salt: u32) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(bytes);
    hasher.finalize()
}

/// Appends the checksum of `out[from..]`.
pub(crate) fn append_checksum(out: &mut Vec<u8>, from: usize, salt: u32) {
    let sum = checksum(&out[from..], salt);
    out.extend(sum.to_le_bytes());
}

pub(crate) fn strip_checksum(bytes: &[u8], salt: u32) -> Result<&[u8], &'static str> {
    match bytes.split_last_chunk() {
        Some((body, sum)) if checksum(body, salt) == u32::from_le_bytes(*sum) => Ok(body),
        _ => Err("it fails its checksum"),
    }
}

// Setting up a context costs more than compressing a block with it.
thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(crate) fn compress(plain: &[u8], level: i32, out: &mut Vec<u8>) {
    out.extend((plain.len() as u32).to_le_bytes());
    out.extend(zstd(plain, level));
}

/// `length` as it is stored. Cutting it off would make an object that nobody can read.
pub(crate) fn stored_length(length: usize) -> u32 {
    u32::try_from(length).expect("no object or section has 4 GiB")
}

/// As [`compress`], for a part of a row. That has no limit, since one register may fill it. Only the
/// zstd frame has all bits of its size.
pub(crate) fn compress_any_size(plain: &[u8], level: i32, out: &mut Vec<u8>) {
    out.extend((plain.len() as u32).to_le_bytes());
    out.extend(zstd_any_size(plain, level));
}

/// The inverse of [`compress_any_size`].
pub(crate) fn decompress_any_size(bytes: &[u8]) -> Result<Vec<u8>, &'static str> {
    let (low_bits, frame) = bytes.split_first_chunk().ok_or(CANNOT_DECOMPRESS)?;
    let size = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten();
    let is_possible = |&size: &u64| {
        size as u32 == u32::from_le_bytes(*low_bits) && size / MAX_ZSTD_RATIO <= frame.len() as u64
    };
    let size = size.filter(is_possible).and_then(|size| size.try_into().ok());
    unzstd_any_size(frame, size.ok_or(CANNOT_DECOMPRESS)?)
}

/// A zstd frame alone.
pub(crate) fn zstd(plain: &[u8], level: i32) -> Vec<u8> {
    assert!(plain.len() <= MAX_DECOMPRESSED_SIZE, "no reader would decompress this");
    zstd_any_size(plain, level)
}

fn zstd_any_size(plain: &[u8], level: i32) -> Vec<u8> {
    let compressed = COMPRESSOR.with_borrow_mut(|zstd| {
        zstd.set_compression_level(level)?;
        zstd.compress(plain)
    });
    compressed.expect("zstd can compress any bytes")
}

pub(crate) fn decompress(bytes: &[u8]) -> Result<Vec<u8>, &'static str> {
    let (size, frame) = bytes.split_first_chunk().ok_or(CANNOT_DECOMPRESS)?;
    unzstd(frame, u32::from_le_bytes(*size) as usize)
}

/// The inverse of [`zstd()`], for bytes whose size was `size`.
pub(crate) fn unzstd(frame: &[u8], size: usize) -> Result<Vec<u8>, &'static str> {
    if size > MAX_DECOMPRESSED_SIZE {
        return Err(CANNOT_DECOMPRESS);
    }
    unzstd_any_size(frame, size)
}

fn unzstd_any_size(frame: &[u8], size: usize) -> Result<Vec<u8>, &'static str> {
    let mut plain = Vec::new();
    plain.try_reserve_exact(size).map_err(|_| CANNOT_DECOMPRESS)?;
    match DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(frame, &mut plain)) {
        Ok(got) if got == size => Ok(plain),
        _ => Err(CANNOT_DECOMPRESS),
    }
}
