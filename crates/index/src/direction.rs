//! The two orders in which entries can be read.
//!
//! A *boundary* lies just below some bytes, whichever the direction. It divides the entries into
//! those that are read before it and those that are read after it.

use std::cmp::Ordering;
use std::ops::Range;

use crate::entries::{EntryRange, successor};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Direction {
    #[default]
    Ascending,
    Descending,
}

impl Direction {
    /// `Less` if `a` is read before `b`.
    pub fn compare(self, a: &[u8], b: &[u8]) -> Ordering {
        self.pick(a, b).cmp(self.pick(b, a))
    }

    pub fn is_before(self, entry: &[u8], boundary: &[u8]) -> bool {
        (entry < boundary) == (self == Self::Ascending)
    }

    /// The boundary at which reading `range` ends.
    pub fn end_of(self, range: &EntryRange) -> &[u8] {
        self.pick(&range.end, &range.start)
    }

    /// The boundary that follows `entry` at once.
    pub fn boundary_after(self, entry: &[u8]) -> Vec<u8> {
        match self {
            Self::Ascending => successor(entry),
            Self::Descending => entry.to_vec(),
        }
    }

    /// The parts of `range` that are read before and after `boundary`. Either may be empty.
    pub fn split<T: Ord + Clone>(self, range: &Range<T>, boundary: T) -> (Range<T>, Range<T>) {
        let boundary = boundary.min(range.end.clone()).max(range.start.clone());
        let (low, high) = (range.start.clone()..boundary.clone(), boundary..range.end.clone());
        match self {
            Self::Ascending => (low, high),
            Self::Descending => (high, low),
        }
    }

    /// Takes the item that is read first out of the ascending `items`.
    pub fn first<I: DoubleEndedIterator>(self, mut items: I) -> Option<I::Item> {
        match self {
            Self::Ascending => items.next(),
            Self::Descending => items.next_back(),
        }
    }

    /// The item of the ascending `items` that is read last.
    pub fn last<I: DoubleEndedIterator>(self, items: I) -> Option<I::Item> {
        self.first(items.rev())
    }

    pub fn pick<T>(self, if_ascending: T, if_descending: T) -> T {
        match self {
            Self::Ascending => if_ascending,
            Self::Descending => if_descending,
        }
    }
}
