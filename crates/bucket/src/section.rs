//! Compressed bytes with a checksum, as in the sections of an SST, for files outside the bucket.

use crate::format::frame;

/// Such files are rewritten often, so they are compressed lightly.
const LEVEL: i32 = 1;

/// Appends `plain` to `out` as a section. It can be opened only with the same `salt`.
pub fn append(plain: &[u8], salt: u32, out: &mut Vec<u8>) {
    let start = out.len();
    frame::compress(plain, LEVEL, out);
    frame::append_checksum(out, start, salt);
}

/// The inverse of [`append`], unless the section is damaged.
pub fn open(section: &[u8], salt: u32) -> Option<Vec<u8>> {
    frame::strip_checksum(section, salt).and_then(frame::decompress).ok()
}
