//! Reading the intact rows of a damaged snapshot file.
//!
//! Each block has a checksum of its own, so while the index can be read, damage costs only the keys
//! of the blocks that it hit. A damaged part of a large row costs that row. The index, each block
//! and each large row are taken from the file or its twin, whichever has them intact.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use tidemark_bucket::format::File;
use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::{ElementRange, Row, RowKey};

/// Keys whose rows cannot be known, because a part of their history is damaged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostRange(pub KeyRange);

impl fmt::Display for LostRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if RowKey::is_receipt(&self.0.from) {
            return f.write_str("some idempotency keys, whose writes must not be sent again");
        }
        let show =
            |key: &[u8]| format!("{:?}", String::from_utf8_lossy(key).replacen('\0', "/", 1));
        write!(f, "any rows from {}", show(&self.0.from))?;
        match self.0.until.as_deref() {
            None => Ok(()),
            // The lowest key after `last`, if that is a whole key: a table, a 0 and a row's key.
            Some([last @ .., 0]) if last.contains(&0) => write!(f, " through {}", show(last)),
            Some(until) => write!(f, " to just before {}", show(until)),
        }
    }
}

/// Passes the good rows in the damaged `copies` of `file` to `keep`, each with its stored value.
/// Returns the other keys.
pub(crate) fn salvage(
    file: &File,
    copies: &[Bytes],
    mut keep: impl FnMut(&[u8], &[u8], Row),
) -> Vec<KeyRange> {
    if file.meta.continuation.is_some() {
        return vec![KeyRange::of_key(&file.meta.first)];
    }
    let sst = file.sst();
    let parts = |at: Range<u64>| {
        copies.iter().filter_map(move |bytes| bytes.get(at.start as usize..at.end as usize))
    };
    let end = [&file.meta.last[..], &[0]].concat();
    let Some(index) = parts(sst.index_range()).find_map(|part| sst.decode_index(part).ok()) else {
        return vec![KeyRange { from: file.meta.first.clone(), until: Some(end) }];
    };
    let mut lost: Vec<KeyRange> = Vec::new();
    let mut lose = |keys: KeyRange| match lost.last_mut() {
        Some(last) if last.until.as_ref() == Some(&keys.from) => last.until = keys.until,
        _ => lost.push(keys),
    };
    for block in 0..index.blocks() {
        let (from, next) = (index.separator(block), block + 1);
        let decode = |stored| sst.decode_blocks(&index, block..next, stored).ok();
        let Some(good) = parts(sst.blocks_range(&index, block..next)).find_map(decode) else {
            let until = if next < index.blocks() { index.separator(next) } else { end.clone() };
            lose(KeyRange { from, until: Some(until) });
            continue;
        };
        for (key, value) in good[0].entries() {
            match copies.iter().find_map(|it| sst.row_in(it, &value, &ElementRange::ALL).ok()) {
                Some(row) => keep(key, &value, row),
                None => lose(KeyRange::of_key(key)),
            }
        }
    }
    lost
}

/// The parts of `lost` that lie in `keys`, the range for which their run counts.
pub(crate) fn lost_within(lost: &[KeyRange], keys: &KeyRange) -> Vec<LostRange> {
    lost.iter().filter_map(|range| overlap(range, keys)).map(LostRange).collect()
}

/// The keys in both ranges, if there are any.
pub(crate) fn overlap(one: &KeyRange, other: &KeyRange) -> Option<KeyRange> {
    Some(one.intersect(other)).filter(|both| both.contains(&both.from))
}
