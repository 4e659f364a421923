//! Blocks: the unit of compression, checksumming and fetching.
//!
//! Before compression a block is three columns, since like compresses well beside like:
//!
//! ```text
//! for each entry: (bytes shared with the key before, bytes that follow, bytes of value)
//! the rest of each key
//! each value
//! ```

use crate::format::frame;

/// A table name, a separator and a key.
pub(crate) const LONGEST_KEY: usize = tidemark_crdt::limits::NAME + 1 + tidemark_crdt::limits::KEY;

type Lengths = Vec<(u16, u16, u32)>;

/// A decoded block: keys in order, each with its encoded row.
#[derive(Debug)]
pub struct Block {
    keys: Vec<u8>,
    plain: Vec<u8>,
    /// Where each key starts in `keys` and each value in `plain`, and then where the last end.
    starts: Vec<(u32, u32)>,
}

impl Block {
    pub(super) fn decode(bytes: &[u8]) -> Result<Self, &'static str> {
        const WHY: &str = "it has a malformed block";
        let plain = frame::inflate(bytes)?;
        let (lengths, mut rests) = postcard::take_from_bytes::<Lengths>(&plain).map_err(|_| WHY)?;
        let sum = |of: fn(&(u16, u16, u32)) -> usize| lengths.iter().map(of).sum::<usize>();
        let (shared, own) = (sum(|entry| entry.0.into()), sum(|entry| entry.1.into()));
        let fits = shared + own <= (lengths.len() * LONGEST_KEY).min(u32::MAX as usize);
        if lengths.is_empty() || !fits || own + sum(|entry| entry.2 as usize) != rests.len() {
            return Err(WHY);
        }

        let mut keys = Vec::with_capacity(shared + own);
        let mut starts = Vec::with_capacity(lengths.len() + 1);
        let (mut previous, mut value) = (0..0, (plain.len() - rests.len() + own) as u32);
        for (shared, own, value_length) in lengths {
            let start = keys.len();
            if usize::from(shared) > previous.len() {
                return Err(WHY);
            }
            starts.push((start as u32, value));
            keys.extend_from_within(previous.start..previous.start + usize::from(shared));
            keys.extend_from_slice(rests.split_off(..own.into()).ok_or(WHY)?);
            (previous, value) = (start..keys.len(), value + value_length);
        }
        starts.push((keys.len() as u32, value));
        Ok(Self { keys, plain, starts })
    }

    /// How many entries it has: at least one.
    pub fn count(&self) -> usize {
        self.starts.len() - 1
    }

    /// The key of entry `at`.
    pub fn key(&self, at: usize) -> &[u8] {
        &self.keys[self.starts[at].0 as usize..self.starts[at + 1].0 as usize]
    }

    /// The value of entry `at`.
    pub fn value(&self, at: usize) -> &[u8] {
        &self.plain[self.starts[at].1 as usize..self.starts[at + 1].1 as usize]
    }

    /// Every key and value, in order.
    pub fn entries(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        (0..self.count()).map(|at| (self.key(at), self.value(at)))
    }

    /// The first entry whose key is not below `key`.
    pub fn seek(&self, key: &[u8]) -> usize {
        partition_point(self.count(), |at| self.key(at) < key)
    }

    /// The value under `key`.
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let at = self.seek(key);
        (at < self.count() && self.key(at) == key).then(|| self.value(at))
    }

    /// The memory that it takes.
    pub fn memory(&self) -> usize {
        size_of::<Self>() + self.keys.len() + self.plain.len() + size_of_val(&self.starts[..])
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
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

#[derive(Default)]
pub(super) struct BlockWriter {
    lengths: Lengths,
    rests: Vec<u8>,
    values: Vec<u8>,
    /// The last key pushed, even if its block is finished.
    pub last_key: Vec<u8>,
}

impl BlockWriter {
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        let shared = if self.is_empty() { 0 } else { shared_length(&self.last_key, key) };
        self.lengths.push((shared as u16, (key.len() - shared) as u16, value.len() as u32));
        self.rests.extend_from_slice(&key[shared..]);
        self.values.extend_from_slice(value);
        key.clone_into(&mut self.last_key);
    }

    pub fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    pub fn size(&self) -> usize {
        3 * self.lengths.len() + self.rests.len() + self.values.len()
    }

    /// Appends the compressed block to `out`, and starts another.
    pub fn finish(&mut self, level: i32, out: &mut Vec<u8>) {
        let plain = Vec::with_capacity(self.size() + 2 * self.lengths.len());
        let mut plain =
            postcard::to_extend(&self.lengths, plain).expect("a vector takes any bytes");
        plain.append(&mut self.rests);
        plain.append(&mut self.values);
        self.lengths.clear();
        frame::compress(&plain, level, out);
    }
}
