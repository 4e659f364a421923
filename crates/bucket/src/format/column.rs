//! Columns of bytes, of numbers and of strings.
//!
//! ```text
//! bytes    size  compressed size, or 0 if it is stored as it is  the bytes
//! numbers  least  width  for each of `width` bytes of (number - least), lowest first: bytes
//! strings  size of the dictionary  bytes(a code for each string)  bytes(length and text of each)
//! ```
//!
//! Sizes and lengths are variable-length integers. Each column of bytes is compressed separately,
//! so that zstd fits its entropy coding to that column.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use super::frame;

/// For fewer bytes than this, a zstd frame costs more than it saves.
const MIN_COMPRESSED_SIZE: usize = 32;
/// A longer string stays out of the dictionary. That bounds the size to which one code can expand.
const MAX_DICTIONARY_STRING: usize = 96;

#[inline]
pub(crate) fn put_integer(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

#[inline]
pub(crate) fn take_integer(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[inline]
pub(crate) fn take_size(bytes: &mut &[u8]) -> Option<usize> {
    u32::try_from(take_integer(bytes)?).ok().map(|size| size as usize)
}

pub(crate) fn put_bytes(out: &mut Vec<u8>, plain: &[u8], level: i32) {
    let compressed = (plain.len() >= MIN_COMPRESSED_SIZE).then(|| frame::zstd(plain, level));
    let compressed = compressed.filter(|compressed| compressed.len() < plain.len());
    put_integer(out, plain.len() as u64);
    put_integer(out, compressed.as_ref().map_or(0, Vec::len) as u64);
    out.extend_from_slice(compressed.as_deref().unwrap_or(plain));
}

pub(crate) fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<Cow<'a, [u8]>> {
    match (take_size(bytes)?, take_size(bytes)?) {
        (size, 0) => bytes.split_off(..size).map(Cow::Borrowed),
        (size, stored) => frame::unzstd(bytes.split_off(..stored)?, size).ok().map(Cow::Owned),
    }
}

/// Appends a column of `numbers`. An absent number is never read, and is stored as the minimum.
/// Returns the memory that the column takes as [`Numbers`].
pub(crate) fn put_numbers(
    out: &mut Vec<u8>,
    numbers: impl Iterator<Item = Option<u64>> + Clone,
    level: i32,
) -> usize {
    let least = numbers.clone().flatten().min().unwrap_or(0);
    let offsets: Vec<_> = numbers.map(|number| number.map_or(0, |it| it - least)).collect();
    let bits = u64::BITS - offsets.iter().max().unwrap_or(&0).leading_zeros();
    put_integer(out, least);
    put_integer(out, bits.div_ceil(8).into());
    for shift in (0..bits).step_by(8) {
        let plane: Vec<_> = offsets.iter().map(|offset| (offset >> shift) as u8).collect();
        put_bytes(out, &plane, level);
    }
    offsets.len() * bits.div_ceil(8) as usize
}

/// A decompressed column of numbers.
#[derive(Debug, Default)]
pub(crate) struct Numbers {
    least: u64,
    planes: Vec<Vec<u8>>,
}

impl Numbers {
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let least = take_integer(bytes)?;
        let width = take_size(bytes).filter(|&width| width <= size_of::<u64>())?;
        let planes = (0..width).map(|_| take_bytes(bytes).map(Cow::into_owned));
        Some(Self { least, planes: planes.collect::<Option<_>>()? })
    }

    pub fn get(&self, at: usize) -> Option<u64> {
        let add_byte = |high: u64, plane: &Vec<u8>| Some(high << 8 | u64::from(*plane.get(at)?));
        self.planes.iter().rev().try_fold(0, add_byte)?.checked_add(self.least)
    }
}

/// Builds a dictionary-encoded column of strings. The 255 most frequent strings go into the
/// dictionary, and have the codes from 1. Every other string has the code 0, and is stored after
/// the dictionary, in order.
#[derive(Default)]
pub(crate) struct StringsWriter {
    text: Vec<u8>,
    /// Where each distinct string lies in `text`, and how often it was pushed.
    distinct: Vec<(Range<usize>, u32)>,
    #[allow(clippy::disallowed_types, reason = "it is never iterated")]
    by_hash: std::collections::HashMap<u64, usize, foldhash::fast::RandomState>,
    /// An index into `distinct` for each string.
    pushed: Vec<usize>,
}

impl StringsWriter {
    pub fn push(&mut self, string: &[u8]) {
        let new = self.distinct.len();
        let is_same = |&at: &usize| at < new && self.text[self.distinct[at].0.clone()] == *string;
        let known = (string.len() <= MAX_DICTIONARY_STRING).then(|| {
            self.pushed.last().copied().filter(is_same).or_else(|| {
                Some(*self.by_hash.entry(xxh3_64(string)).or_insert(new)).filter(is_same)
            })
        });
        let known = known.flatten();
        match known {
            Some(at) => self.distinct[at].1 += 1,
            None => {
                self.distinct.push((self.text.len()..self.text.len() + string.len(), 1));
                self.text.extend_from_slice(string);
            }
        }
        self.pushed.push(known.unwrap_or(new));
    }

    pub fn count(&self) -> usize {
        self.pushed.len()
    }

    /// Roughly the column's size before compression.
    pub fn size(&self) -> usize {
        self.text.len() + self.pushed.len()
    }

    /// Appends the column to `out`, and starts another. Returns the memory that the column takes as
    /// [`Strings`].
    pub fn finish(&mut self, level: i32, out: &mut Vec<u8>) -> usize {
        let times = |at: usize| self.distinct[at].1;
        let mut dictionary: Vec<_> = (0..self.distinct.len()).filter(|&at| times(at) > 1).collect();
        dictionary.sort_by_key(|&at| Reverse(times(at)));
        dictionary.truncate(u8::MAX.into());
        let mut code_of = vec![0; self.distinct.len()];
        (1..=u8::MAX).zip(&dictionary).for_each(|(code, &at)| code_of[at] = code);

        let codes: Vec<_> = self.pushed.iter().map(|&at| code_of[at]).collect();
        let mut text = Vec::with_capacity(self.size());
        for &at in dictionary.iter().chain(self.pushed.iter().filter(|&&at| code_of[at] == 0)) {
            let string = &self.text[self.distinct[at].0.clone()];
            put_integer(&mut text, string.len() as u64);
            text.extend_from_slice(string);
        }
        put_integer(out, dictionary.len() as u64);
        put_bytes(out, &codes, level);
        put_bytes(out, &text, level);
        self.text.clear();
        self.distinct.clear();
        self.by_hash.clear();
        self.pushed.clear();
        text.len() + codes.len() * size_of::<u32>()
    }
}

/// A decompressed column of strings.
#[derive(Debug)]
pub(crate) struct Strings {
    text: Vec<u8>,
    /// Where the length of each string lies in `text`.
    starts: Vec<u32>,
}

impl Strings {
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let dictionary_size = take_size(bytes).filter(|&size| size <= u8::MAX.into())?;
        let (codes, text) = (take_bytes(bytes)?, take_bytes(bytes)?.into_owned());
        let mut rest = &text[..];
        let mut next = |max_length: usize| {
            let start = (text.len() - rest.len()) as u32;
            let length = take_size(&mut rest).filter(|&length| length <= max_length)?;
            rest.split_off(..length).map(|_| start)
        };
        let dictionary: Vec<_> =
            (0..dictionary_size).map(|_| next(MAX_DICTIONARY_STRING)).collect::<Option<_>>()?;
        let mut starts = Vec::with_capacity(codes.len());
        for &code in &*codes {
            starts.push(match usize::from(code).checked_sub(1) {
                Some(at) => *dictionary.get(at)?,
                None => next(usize::MAX)?,
            });
        }
        Some(Self { text, starts })
    }

    pub fn count(&self) -> usize {
        self.starts.len()
    }

    #[inline]
    pub fn get(&self, at: usize) -> Option<&[u8]> {
        let mut rest = &self.text[*self.starts.get(at)? as usize..];
        let length = take_size(&mut rest)?;
        rest.get(..length)
    }
}
