//! A list of weighted entries in one allocation: a tide's changes, a sort buffer, or a block.

use std::ops::Range;

/// The entries from `start` up to, but not including, `end`.
pub(crate) type EntryRange = Range<Vec<u8>>;

/// Fewer entries than this, and those with more equal bytes than this, are sorted by comparison.
const MIN_RADIX_ITEMS: usize = 8;
const MAX_RADIX_DEPTH: usize = 128;

/// Decoding reserves no more than this in advance, whatever the stored lengths claim.
const MAX_RESERVED_BYTES: usize = 1 << 20;

/// No entry, value or row key starts with this byte, and no row key has it.
pub(crate) const ABOVE_ALL: u8 = 0xff;

/// The entries that continue `prefix` with a value or with a row's key.
pub(crate) fn starting_with(prefix: &[u8]) -> EntryRange {
    prefix.to_vec()..[prefix, &[ABOVE_ALL]].concat()
}

/// The lowest bytes above `entry`.
pub(crate) fn successor(entry: &[u8]) -> Vec<u8> {
    [entry, &[0]].concat()
}

/// Entries, each with its weight.
#[derive(Clone, Debug, Default)]
pub struct Entries {
    bytes: Vec<u8>,
    items: Vec<Item>,
}

#[derive(Clone, Copy, Debug)]
struct Item {
    start: usize,
    length: u32,
    weight: i32,
    /// Scratch space for [`sort`].
    digit: u64,
}

impl Item {
    fn of(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.start..][..self.length as usize]
    }
}

/// Sorts `items`, whose first `depth` bytes are equal, by eight bytes at a time. Entries have long
/// common prefixes, which a comparison sort would read again in every comparison.
fn sort(items: &mut [Item], bytes: &[u8], depth: usize) {
    if items.len() < MIN_RADIX_ITEMS || depth >= MAX_RADIX_DEPTH {
        return items.sort_unstable_by_key(|item| item.of(bytes));
    }
    for item in &mut *items {
        let rest = item.of(bytes).get(depth..).unwrap_or_default();
        let padded = || std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0));
        item.digit = u64::from_be_bytes(rest.first_chunk().copied().unwrap_or_else(padded));
    }
    items.sort_unstable_by_key(|item| item.digit);
    items.chunk_by_mut(|a, b| a.digit == b.digit).for_each(|equal| sort(equal, bytes, depth + 8));
}

/// For each entry: how many bytes it shares with the one before, how many follow, and its weight.
type Lengths = Vec<(u32, u32, i32)>;

impl Entries {
    /// Adds an entry at the end.
    pub fn push(&mut self, entry: &[u8], weight: i32) {
        self.push_with(weight, |bytes| {
            bytes.extend_from_slice(entry);
            Some(())
        });
    }

    /// Adds the entry that `write` appends, unless that returns `None`.
    pub(crate) fn push_with(
        &mut self,
        weight: i32,
        write: impl FnOnce(&mut Vec<u8>) -> Option<()>,
    ) {
        let start = self.bytes.len();
        if write(&mut self.bytes).is_none() {
            return self.bytes.truncate(start);
        }
        self.items.push(Item {
            start,
            length: (self.bytes.len() - start) as u32,
            weight,
            digit: 0,
        });
    }

    /// Adds all of `other` at the end.
    pub fn append(&mut self, other: &Self) {
        (0..other.len()).for_each(|at| self.push(other.entry(at), other.weight(at)));
    }

    /// Sorts the entries, sums the weights of equal ones, and drops those that cancel out.
    pub fn consolidate(&mut self) {
        let Self { bytes, items } = self;
        sort(items, bytes, 0);
        items.dedup_by(|next, kept| {
            let is_same = next.of(bytes) == kept.of(bytes);
            kept.weight += if is_same { next.weight } else { 0 };
            is_same
        });
        items.retain(|item| item.weight != 0);
    }

    /// The approximate memory, in bytes.
    pub fn memory(&self) -> usize {
        self.bytes.len() + size_of_val(&self.items[..])
    }

    /// The entries, without their weights.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.items.iter().map(|item| item.of(&self.bytes))
    }

    pub(crate) fn len(&self) -> usize {
        self.items.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub(crate) fn entry(&self, at: usize) -> &[u8] {
        self.items[at].of(&self.bytes)
    }

    pub(crate) fn last(&self) -> Option<&[u8]> {
        self.items.last().map(|item| item.of(&self.bytes))
    }

    pub(crate) fn weight(&self, at: usize) -> i32 {
        self.items[at].weight
    }

    pub(crate) fn total_weight(&self, positions: Range<usize>) -> i64 {
        self.items[positions].iter().map(|item| i64::from(item.weight)).sum()
    }

    /// The position of the first entry that is not below `bound`. The entries must be sorted.
    pub(crate) fn seek(&self, bound: &[u8]) -> usize {
        self.items.partition_point(|item| item.of(&self.bytes) < bound)
    }

    /// The positions of the entries within `range`. The entries must be sorted.
    pub(crate) fn positions(&self, range: &EntryRange) -> Range<usize> {
        let start = self.seek(&range.start);
        start..self.seek(&range.end).max(start)
    }

    /// The stored form, with prefix compression.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let (mut lengths, mut suffixes) = (Lengths::with_capacity(self.len()), Vec::new());
        let mut previous = &[][..];
        for item in &self.items {
            let entry = item.of(&self.bytes);
            let shared = entry.iter().zip(previous).take_while(|(a, b)| a == b).count();
            lengths.push((shared as u32, item.length - shared as u32, item.weight));
            suffixes.extend_from_slice(&entry[shared..]);
            previous = entry;
        }
        [postcard::to_stdvec(&lengths).expect("a vector takes any bytes"), suffixes].concat()
    }

    /// The inverse of [`Self::encode`].
    pub(crate) fn decode(stored: &[u8]) -> Option<Self> {
        let (lengths, mut suffixes) = postcard::take_from_bytes::<Lengths>(stored).ok()?;
        let size = lengths.iter().map(|&(shared, own, _)| shared as usize + own as usize).sum();
        let mut bytes = Vec::with_capacity(usize::min(size, MAX_RESERVED_BYTES));
        let mut items = Vec::with_capacity(lengths.len());
        let mut previous = 0;
        for (shared, own, weight) in lengths {
            let (start, shared_end) = (bytes.len(), previous + shared as usize);
            if shared_end > start {
                return None;
            }
            bytes.extend_from_within(previous..shared_end);
            bytes.extend_from_slice(suffixes.split_off(..own as usize)?);
            items.push(Item { start, length: shared.checked_add(own)?, weight, digit: 0 });
            previous = start;
        }
        Some(Self { bytes, items })
    }
}
