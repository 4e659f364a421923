//! The key columns of a block. A key omits the prefix and suffix that it shares with the previous
//! key.
//!
//! ```text
//! strings  for each key: the lengths of its shared prefix, its own bytes and its shared suffix
//! bytes    the own bytes of each key
//! ```

use crate::format::column::{
    Strings, StringsWriter, put_bytes, put_integer, take_bytes, take_size,
};
use crate::sst::block::{MAX_KEY_SIZE, shared_length};

/// A shorter common suffix is mostly accidental, and would only make the lengths compress worse.
const MIN_SHARED_END: usize = 2;

#[derive(Default)]
pub(super) struct KeysWriter {
    lengths: StringsWriter,
    own_bytes: Vec<u8>,
    previous: Vec<u8>,
    scratch: Vec<u8>,
}

impl KeysWriter {
    pub fn push(&mut self, key: &[u8]) {
        let start = shared_length(&self.previous, key);
        let ends = self.previous[start..].iter().rev().zip(key[start..].iter().rev());
        let end = ends.take_while(|(a, b)| a == b).count();
        let end = if end < MIN_SHARED_END { 0 } else { end };
        let own = &key[start..key.len() - end];
        self.scratch.clear();
        for length in [start, own.len(), end] {
            put_integer(&mut self.scratch, length as u64);
        }
        self.lengths.push(&self.scratch);
        self.own_bytes.extend_from_slice(own);
        key.clone_into(&mut self.previous);
    }

    pub fn count(&self) -> usize {
        self.lengths.count()
    }

    pub fn size(&self) -> usize {
        self.lengths.size() + self.own_bytes.len()
    }

    pub fn finish(&mut self, level: i32, out: &mut Vec<u8>) {
        self.lengths.finish(level, out);
        put_bytes(out, &self.own_bytes, level);
        self.own_bytes.clear();
        self.previous.clear();
    }
}

/// Decodes the keys, of which there is at least one. Returns them concatenated, with the offset of
/// each and of the end.
pub(super) fn take_keys(bytes: &mut &[u8]) -> Option<(Vec<u8>, Vec<u32>)> {
    let (lengths, own_bytes) = (Strings::take(bytes)?, take_bytes(bytes)?);
    let (mut parts, mut starts) =
        (Vec::with_capacity(lengths.count()), Vec::with_capacity(lengths.count() + 1));
    let (mut size, mut previous_size) = (0u32, 0);
    starts.push(0);
    for at in 0..lengths.count() {
        let three = &mut lengths.get(at)?;
        let (start, own, end) = (take_size(three)?, take_size(three)?, take_size(three)?);
        if start + end > previous_size || start + own + end > MAX_KEY_SIZE {
            return None;
        }
        previous_size = start + own + end;
        size = size.checked_add(previous_size as u32)?;
        starts.push(size);
        parts.push([start, own, end].map(|length| length as u16));
    }
    // Growing the keys, and shrinking them afterwards, would take longer than decoding them.
    let mut keys = Vec::new();
    keys.try_reserve_exact(size as usize).ok()?;
    let (mut own_bytes, mut previous) = (&own_bytes[..], 0..0);
    for [start, own, end] in parts.into_iter().map(|lengths| lengths.map(usize::from)) {
        keys.extend_from_within(previous.start..previous.start + start);
        keys.extend_from_slice(own_bytes.split_off(..own)?);
        if end > 0 {
            keys.extend_from_within(previous.end - end..previous.end);
        }
        previous = previous.end..keys.len();
    }
    (lengths.count() > 0).then_some((keys, starts))
}
