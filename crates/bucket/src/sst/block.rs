//! Blocks: the unit of compression, checksumming and fetching.
//!
//! A tide's blocks are described in `columns`. All other blocks use prefix compression for their
//! keys. Lengths, keys and values are grouped, because similar bytes compress better together:
//!
//! ```text
//! for each entry: (length of shared key prefix, length of key suffix, length of value)
//! each key suffix
//! each value
//! ```

use std::borrow::Cow;

use tidemark_crdt::{Row, Tombstone};

use super::Value;
use super::columns::{self, ColumnsWriter, LazyRows};
use crate::ObjectKey;
use crate::format::frame;

const MALFORMED: &str = "it has a malformed block";
/// The value returned for a row whose columns are malformed. No row or directory starts with this
/// byte.
const UNDECODABLE_VALUE: &[u8] = &[u8::MAX];

/// The maximum length of a key.
pub(crate) const MAX_KEY_SIZE: usize = tidemark_crdt::RowKey::MAX_SIZE;

type Lengths = Vec<(u16, u16, u32)>;

/// A decoded block: keys in order, each with its encoded row.
#[derive(Debug)]
pub struct Block {
    keys: Vec<u8>,
    /// Where each key starts in `keys`, and then where the last ends.
    starts: Vec<u32>,
    values: Values,
}

#[derive(Debug)]
enum Values {
    /// Where each value starts in the bytes, and then where the last ends.
    Plain(Vec<u8>, Vec<u32>),
    Columns(Box<LazyRows>),
}

/// Whether the rows of the SST in `object` are stored in columns.
pub(super) fn has_columns(object: ObjectKey) -> bool {
    matches!(object, ObjectKey::Tide(..))
}

impl Block {
    pub(super) fn decode_columns(bytes: &[u8]) -> Result<Self, &'static str> {
        let (keys, starts, rows) = columns::decode(bytes).ok_or(MALFORMED)?;
        Ok(Self { keys, starts, values: Values::Columns(rows.into()) })
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self, &'static str> {
        let plain = frame::decompress(bytes)?;
        let (lengths, mut suffixes) =
            postcard::take_from_bytes::<Lengths>(&plain).map_err(|_| MALFORMED)?;
        let sum = |of: fn(&(u16, u16, u32)) -> usize| lengths.iter().map(of).sum::<usize>();
        let (shared, own) = (sum(|entry| entry.0.into()), sum(|entry| entry.1.into()));
        let fits = shared + own <= (lengths.len() * MAX_KEY_SIZE).min(u32::MAX as usize);
        if lengths.is_empty() || !fits || own + sum(|entry| entry.2 as usize) != suffixes.len() {
            return Err(MALFORMED);
        }

        let mut keys = Vec::with_capacity(shared + own);
        let mut starts = Vec::with_capacity(lengths.len() + 1);
        let mut value_starts = Vec::with_capacity(lengths.len() + 1);
        let (mut previous, mut value) = (0..0, (plain.len() - suffixes.len() + own) as u32);
        for (shared, own, value_length) in lengths {
            let start = keys.len();
            if usize::from(shared) > previous.len() {
                return Err(MALFORMED);
            }
            starts.push(start as u32);
            value_starts.push(value);
            keys.extend_from_within(previous.start..previous.start + usize::from(shared));
            keys.extend_from_slice(suffixes.split_off(..own.into()).ok_or(MALFORMED)?);
            (previous, value) = (start..keys.len(), value + value_length);
        }
        starts.push(keys.len() as u32);
        value_starts.push(value);
        Ok(Self { keys, starts, values: Values::Plain(plain, value_starts) })
    }

    /// The number of entries, which is at least one.
    pub fn count(&self) -> usize {
        self.starts.len() - 1
    }

    /// The key of entry `at`.
    pub fn key(&self, at: usize) -> &[u8] {
        &self.keys[self.starts[at] as usize..self.starts[at + 1] as usize]
    }

    /// The value of entry `at`. A tide's block must reassemble it from columns, so ask only for the
    /// values that are needed.
    pub fn value(&self, at: usize) -> Cow<'_, [u8]> {
        match &self.values {
            Values::Plain(plain, starts) => {
                plain[starts[at] as usize..starts[at + 1] as usize].into()
            }
            Values::Columns(rows) => rows.get(at).map_or(UNDECODABLE_VALUE.into(), Cow::Owned),
        }
    }

    /// Every key, in order.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.count()).map(|at| self.key(at))
    }

    /// Whether entry `at` has a tombstone, or cannot be decoded. No row is decompressed.
    pub(super) fn may_have_tombstone(&self, at: usize) -> bool {
        match &self.values {
            Values::Plain(..) => !matches!(Value::decode_tombstone(&self.value(at)), Ok(None)),
            Values::Columns(rows) => rows.delete(at).is_some(),
        }
    }

    /// Whether entry `at` has a tombstone and nothing else. No row is decompressed.
    pub fn is_only_tombstone(&self, at: usize) -> bool {
        match &self.values {
            Values::Plain(..) => Row::is_only_tombstone(&self.value(at)),
            Values::Columns(rows) => rows.delete(at).is_some_and(|it| it.is_only_tombstone),
        }
    }

    /// The entries that may have a tombstone, in order. No row is decompressed.
    pub fn deleted_entries(&self) -> Vec<usize> {
        match &self.values {
            Values::Plain(..) => (0..self.count()).collect(),
            Values::Columns(rows) => rows.deletes.iter().map(|it| it.entry as usize).collect(),
        }
    }

    /// The tombstones of those rows for whose keys `is_wanted` holds, in order.
    pub fn tombstones(&self, is_wanted: impl Fn(&[u8]) -> bool) -> Vec<(&[u8], Tombstone)> {
        let decode = |at| Some((self.key(at), Value::decode_tombstone(&self.value(at)).ok()??));
        let wanted = self.deleted_entries().into_iter().filter(|&at| is_wanted(self.key(at)));
        wanted.filter_map(decode).collect()
    }

    /// Every key and value, in order.
    pub fn entries(&self) -> impl Iterator<Item = (&[u8], Cow<'_, [u8]>)> {
        (0..self.count()).map(|at| (self.key(at), self.value(at)))
    }

    /// The first entry whose key is not below `key`.
    pub fn seek(&self, key: &[u8]) -> usize {
        partition_point(self.count(), |at| self.key(at) < key)
    }

    /// The value under `key`.
    pub fn get(&self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        let at = self.seek(key);
        (at < self.count() && self.key(at) == key).then(|| self.value(at))
    }

    /// The block's memory, in bytes.
    pub fn memory(&self) -> usize {
        let values = match &self.values {
            Values::Plain(plain, starts) => plain.len() + size_of_val(&starts[..]),
            Values::Columns(rows) => rows.memory(),
        };
        size_of::<Self>() + self.keys.len() + size_of_val(&self.starts[..]) + values
    }
}

/// The first of `0..count` for which `before` is false.
pub(super) fn partition_point(count: usize, before: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = (0, count);
    while low < high {
        let middle = low.midpoint(high);
        if before(middle) { low = middle + 1 } else { high = middle }
    }
    low
}

pub(super) fn shared_length(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

/// Writes the blocks of an SST's rows, in the layout that its object has.
pub(super) enum BlockWriter {
    Plain(PlainWriter),
    Columns(Box<ColumnsWriter>),
}

impl BlockWriter {
    pub fn new(object: ObjectKey) -> Self {
        match has_columns(object) {
            true => Self::Columns(Box::default()),
            false => Self::Plain(PlainWriter::default()),
        }
    }

    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        match self {
            Self::Plain(writer) => writer.push(key, value),
            Self::Columns(writer) => writer.push(key, value),
        }
    }

    /// The block's approximate size before compression. It is 0 only if the block has no entry.
    pub fn size(&self) -> usize {
        match self {
            Self::Plain(writer) => writer.size(),
            Self::Columns(writer) => writer.size(),
        }
    }

    /// Appends the compressed block to `out`, and starts another.
    pub fn finish(&mut self, level: i32, out: &mut Vec<u8>) {
        match self {
            Self::Plain(writer) => writer.finish(level, out),
            Self::Columns(writer) => writer.finish(level, out),
        }
    }
}

#[derive(Default)]
pub(super) struct PlainWriter {
    lengths: Lengths,
    suffixes: Vec<u8>,
    values: Vec<u8>,
    last_key: Vec<u8>,
}

impl PlainWriter {
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        let shared = if self.is_empty() { 0 } else { shared_length(&self.last_key, key) };
        self.lengths.push((shared as u16, (key.len() - shared) as u16, value.len() as u32));
        self.suffixes.extend_from_slice(&key[shared..]);
        self.values.extend_from_slice(value);
        key.clone_into(&mut self.last_key);
    }

    fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    pub fn size(&self) -> usize {
        3 * self.lengths.len() + self.suffixes.len() + self.values.len()
    }

    /// Appends the compressed block to `out`, and starts another.
    pub fn finish(&mut self, level: i32, out: &mut Vec<u8>) {
        let plain = Vec::with_capacity(self.size() + 2 * self.lengths.len());
        let mut plain =
            postcard::to_extend(&self.lengths, plain).expect("a vector takes any bytes");
        plain.append(&mut self.suffixes);
        plain.append(&mut self.values);
        self.lengths.clear();
        frame::compress(&plain, level, out);
    }
}
