//! The format of the write-ahead log.
//!
//! A log file is a sequence of frames, one for each synced batch. A frame is a header and some
//! records, and is atomic.
//!
//! ```text
//! header:  "TMS1" | length of the records: u32 | their hash: u64 | hash of all that: u64
//! record:  a `Record` in postcard, and after an `Inline` the object's bytes
//! ```
//!
//! The header's own hash is salted with the frame's place in the log. So an object that happens to
//! contain a frame, such as a copy of another store's log, is never mistaken for one.

use std::io;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MAGIC: &[u8] = b"TMS1";
const HEADER_SIZE: usize = 24;

/// What is known about an object without reading it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meta {
    pub size: u64,
    /// The 128-bit XXH3 of the object's bytes.
    pub hash: u128,
    pub modified_ms: u64,
}

impl Meta {
    pub(super) fn written_now(size: u64, hash: u128) -> Self {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { size, hash, modified_ms: now.as_millis() as u64 }
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Record<'a> {
    Inline { key: &'a str, meta: Meta },
    Blob { key: &'a str, meta: Meta, id: u64 },
    Delete { key: &'a str },
}

/// Where a record lies in its file. An inline object's bytes are at the end of the record.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Span {
    pub start: u64,
    pub end: u64,
}

impl Span {
    pub fn size(self) -> u64 {
        self.end - self.start
    }
}

/// A frame being put together for a known place in the log.
pub struct Frame {
    file: u64,
    offset: u64,
    bytes: Vec<u8>,
}

impl Frame {
    pub fn new(file: u64, offset: u64) -> Self {
        Self { file, offset, bytes: vec![0; HEADER_SIZE] }
    }

    pub fn push(&mut self, record: Record, inline: &[u8]) -> Span {
        let start = self.offset + self.size();
        postcard::to_io(&record, &mut self.bytes).expect("writing to memory cannot fail");
        self.bytes.extend_from_slice(inline);
        Span { start, end: self.offset + self.size() }
    }

    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.len() == HEADER_SIZE
    }

    pub fn finish(mut self) -> Vec<u8> {
        let (header, records) = self.bytes.split_at_mut(HEADER_SIZE);
        let length = u32::try_from(records.len()).expect("a batch is a few megabytes at most");
        header[..4].copy_from_slice(MAGIC);
        header[4..8].copy_from_slice(&length.to_le_bytes());
        header[8..16].copy_from_slice(&xxh3_64(records).to_le_bytes());
        let hash = header_hash(header, self.file, self.offset);
        header[16..].copy_from_slice(&hash);
        self.bytes
    }
}

fn header_hash(header: &[u8], file: u64, offset: u64) -> [u8; 8] {
    xxh3_64_with_seed(&header[..16], file.rotate_left(32) ^ offset).to_le_bytes()
}

/// The records of the frame at `offset`, if an intact frame starts there.
fn frame_at(bytes: &[u8], file: u64, offset: usize) -> Option<&[u8]> {
    let (header, rest) = bytes[offset..].split_at_checked(HEADER_SIZE)?;
    if !header.starts_with(MAGIC) || header[16..] != header_hash(header, file, offset as u64) {
        return None;
    }
    let length = u32::from_le_bytes(header[4..8].try_into().ok()?);
    let records = rest.get(..length as usize)?;
    (header[8..16] == xxh3_64(records).to_le_bytes()).then_some(records)
}

/// Calls `visit` for each record in the `bytes` of log file number `file`, and returns where the
/// intact frames end.
///
/// A crash can tear only the last frame, since a frame is begun only when all before it are synced.
/// A bad frame with an intact one after it was once acknowledged, and that is an error.
pub fn scan<'a>(
    bytes: &'a [u8],
    file: u64,
    mut visit: impl FnMut(Record<'a>, Span),
) -> io::Result<u64> {
    let mut offset = 0;
    while let Some(mut records) = frame_at(bytes, file, offset) {
        offset += HEADER_SIZE;
        while !records.is_empty() {
            let (record, rest) =
                take_record(records).ok_or_else(|| damaged(file, offset as u64))?;
            let end = offset + records.len() - rest.len();
            visit(record, Span { start: offset as u64, end: end as u64 });
            (offset, records) = (end, rest);
        }
    }
    if (offset..bytes.len()).any(|later| frame_at(bytes, file, later).is_some()) {
        return Err(damaged(file, offset as u64));
    }
    Ok(offset as u64)
}

fn take_record(bytes: &[u8]) -> Option<(Record<'_>, &[u8])> {
    match postcard::take_from_bytes(bytes).ok()? {
        (record @ Record::Inline { meta, .. }, rest) => {
            Some((record, rest.get(meta.size as usize..)?))
        }
        other => Some(other),
    }
}

pub fn damaged(file: u64, offset: u64) -> io::Error {
    data_loss(format!("log file {file} is damaged at byte {offset}"))
}

/// The error for having lost something that was acknowledged.
pub fn data_loss(what: String) -> io::Error {
    let message = format!("{what}; restore the directory from a copy, or start with an empty one");
    io::Error::new(io::ErrorKind::InvalidData, message)
}
