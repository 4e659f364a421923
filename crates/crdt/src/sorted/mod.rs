//! The sorted collections that rows are made of.
//!
//! Nearly every row has a few fields, and a few rows have millions. Both kinds use [`SortedList`]:
//! it is a plain vector while it is short, and a copy-on-write B-tree after that. So a change costs
//! O(log n), and so does changing a clone, which is how a replica shows its own writes on top of a
//! cached row. [`InlineList`] is the same for lists that nearly always have one item.
//!
//! Both are stored as a sequence of items in key order, whatever their shape in memory.

mod inline;
#[cfg(test)]
mod tests;
mod tree;

use std::borrow::Borrow;
use std::cmp::Ordering;

pub(crate) use self::inline::InlineList;
pub(crate) use self::tree::{NODE_CAPACITY, SortedList};

/// An item of a sorted list. No two items of one list have the same key.
pub(crate) trait Keyed: Clone {
    type Key: Ord;
    /// Whether format 3 stored such items in another order, so that they are sorted when read.
    const HAD_OTHER_ORDER: bool = false;

    fn key(&self) -> impl Borrow<Self::Key>;

    /// How this item's key compares with `key`. An item whose key is computed can do this faster.
    fn compare(&self, key: &Self::Key) -> Ordering {
        self.key().borrow().cmp(key)
    }
}

impl<K: Ord + Clone, V: Clone> Keyed for (K, V) {
    type Key = K;

    fn key(&self) -> impl Borrow<K> {
        &self.0
    }
}
