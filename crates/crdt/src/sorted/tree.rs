//! A sorted vector that grows into a copy-on-write B-tree.

use std::borrow::Borrow;
use std::sync::Arc;
use std::{fmt, mem, slice};

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::Keyed;

/// The maximum number of items in a leaf, and of children in a branch.
pub(crate) const NODE_CAPACITY: usize = 32;

/// Items in key order. Clones share all nodes below the root until one of them is changed.
///
/// Nodes split when they are full and are removed when they are empty, but are never merged: the
/// height is at most logarithmic in the number of insertions, and a row is rebuilt whenever it is
/// decoded.
#[derive(Clone)]
pub(crate) enum SortedList<T> {
    Leaf(Vec<T>),
    Branch(Box<Branch<T>>),
}

#[derive(Clone)]
pub(crate) struct Branch<T> {
    /// The number of items in all the children.
    len: usize,
    /// Never empty, and neither is any child.
    children: Vec<Arc<SortedList<T>>>,
}

impl<T> Default for SortedList<T> {
    fn default() -> Self {
        Self::Leaf(Vec::new())
    }
}

impl<T> SortedList<T> {
    /// `items` must be in key order, each key once.
    pub fn from_sorted(items: Vec<T>) -> Self {
        if items.len() <= NODE_CAPACITY {
            return Self::Leaf(items);
        }
        let mut level = into_nodes(items, Self::Leaf);
        while level.len() > NODE_CAPACITY {
            level = into_nodes(level, Self::branch);
        }
        Self::branch(level)
    }

    fn branch(children: Vec<Arc<Self>>) -> Self {
        debug_assert!((1..=NODE_CAPACITY).contains(&children.len()));
        debug_assert!(children.iter().all(|child| !child.is_empty()));
        let len = children.iter().map(|child| child.len()).sum();
        Self::Branch(Box::new(Branch { len, children }))
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Leaf(items) => items.len(),
            Self::Branch(branch) => branch.len,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn first(&self) -> Option<&T> {
        match self {
            Self::Leaf(items) => items.first(),
            Self::Branch(branch) => branch.children[0].first(),
        }
    }

    pub fn iter(&self) -> Iter<'_, T> {
        match self {
            Self::Leaf(items) => Iter::over(items),
            Self::Branch(branch) => Iter { leaf: [].iter(), path: vec![branch.children.iter()] },
        }
    }

    /// The memory of the nodes, without any that the items own.
    pub fn heap_size(&self) -> usize {
        match self {
            Self::Leaf(items) => items.capacity() * size_of::<T>(),
            Self::Branch(branch) => {
                // For each child: the pointer, two reference counts and the node itself.
                let child_size = 3 * size_of::<usize>() + size_of::<Self>();
                let children = branch.children.iter().map(|child| child_size + child.heap_size());
                size_of::<Branch<T>>() + children.sum::<usize>()
            }
        }
    }
}

impl<T: Keyed> SortedList<T> {
    /// The first item whose key is `key` or greater.
    pub fn first_from(&self, key: &T::Key) -> Option<&T> {
        match self {
            Self::Leaf(items) => items.get(search(items, key).unwrap_or_else(|at| at)),
            Self::Branch(branch) => {
                let children = &branch.children[branch.child_for(key)..];
                children.iter().find_map(|child| child.first_from(key))
            }
        }
    }

    /// The caller must not change the item's key.
    pub fn get_mut(&mut self, key: &T::Key) -> Option<&mut T> {
        match self {
            Self::Leaf(items) => search(items, key).ok().map(|at| &mut items[at]),
            Self::Branch(branch) => {
                let at = branch.child_for(key);
                Arc::make_mut(&mut branch.children[at]).get_mut(key)
            }
        }
    }

    /// Adds `item`, in place of any with the same key.
    pub fn insert(&mut self, item: T) {
        if let Some(upper_half) = self.insert_or_split(item) {
            *self = Self::branch(vec![Arc::new(mem::take(self)), Arc::new(upper_half)]);
        }
    }

    /// Returns the upper half of this node, if it had to split.
    fn insert_or_split(&mut self, item: T) -> Option<Self> {
        match self {
            Self::Leaf(items) => {
                let place = search(items, item.key().borrow());
                match place {
                    Ok(at) => items[at] = item,
                    Err(at) => items.insert(at, item),
                }
                split_if_overfull(items).map(Self::Leaf)
            }
            Self::Branch(branch) => {
                let at = branch.child_for(item.key().borrow());
                let child = Arc::make_mut(&mut branch.children[at]);
                branch.len -= child.len();
                let sibling = child.insert_or_split(item);
                branch.len += child.len() + sibling.as_ref().map_or(0, Self::len);
                branch.children.insert(at + 1, Arc::new(sibling?));
                let upper_half = Self::branch(split_if_overfull(&mut branch.children)?);
                branch.len -= upper_half.len();
                Some(upper_half)
            }
        }
    }

    pub fn remove(&mut self, key: &T::Key) -> Option<T> {
        match self {
            Self::Leaf(items) => search(items, key).ok().map(|at| items.remove(at)),
            Self::Branch(branch) => {
                let at = branch.child_for(key);
                let item = Arc::make_mut(&mut branch.children[at]).remove(key)?;
                branch.len -= 1;
                if branch.len == 0 {
                    *self = Self::default();
                } else if branch.children[at].is_empty() {
                    branch.children.remove(at);
                }
                Some(item)
            }
        }
    }

    /// Keeps the items for which `keep` is true. It may change them, but not their order.
    pub fn retain_mut(&mut self, keep: &mut impl FnMut(&mut T) -> bool) {
        match self {
            Self::Leaf(items) => items.retain_mut(keep),
            Self::Branch(branch) => {
                branch.children.retain_mut(|child| {
                    Arc::make_mut(child).retain_mut(keep);
                    !child.is_empty()
                });
                branch.len = branch.children.iter().map(|child| child.len()).sum();
                if branch.len == 0 {
                    *self = Self::default();
                }
            }
        }
    }

    /// Passes each item to `take`, in order.
    pub fn consume(self, take: &mut impl FnMut(T)) {
        match self {
            Self::Leaf(items) => items.into_iter().for_each(take),
            Self::Branch(branch) => {
                for child in branch.children {
                    Arc::unwrap_or_clone(child).consume(take);
                }
            }
        }
    }

    /// The items, in order.
    pub fn into_vec(self) -> Vec<T> {
        let mut items = Vec::with_capacity(self.len());
        self.consume(&mut |item| items.push(item));
        items
    }

    /// As [`Self::from_sorted`], for items that come from stored bytes.
    pub(super) fn from_stored<E: de::Error>(mut items: Vec<T>) -> Result<Self, E> {
        let is_sorted =
            |items: &[T]| items.is_sorted_by(|a, b| a.compare(b.key().borrow()).is_lt());
        if is_sorted(&items) {
            return Ok(Self::from_sorted(items));
        }
        if T::HAD_OTHER_ORDER {
            items.sort_unstable_by(|a, b| a.compare(b.key().borrow()));
        }
        if !is_sorted(&items) {
            return Err(E::custom("the items are not in key order"));
        }
        Ok(Self::from_sorted(items))
    }
}

impl<T: Keyed> Branch<T> {
    /// The index of the child that has `key`, or would have it.
    fn child_for(&self, key: &T::Key) -> usize {
        self.children[1..]
            .partition_point(|child| child.first().is_some_and(|first| first.compare(key).is_le()))
    }
}

fn search<T: Keyed>(items: &[T], key: &T::Key) -> Result<usize, usize> {
    items.binary_search_by(|item| item.compare(key))
}

fn split_if_overfull<E>(entries: &mut Vec<E>) -> Option<Vec<E>> {
    (entries.len() > NODE_CAPACITY).then(|| {
        let upper_half = entries.split_off(NODE_CAPACITY / 2);
        entries.shrink_to_fit();
        upper_half
    })
}

/// Packs `entries` into full nodes.
fn into_nodes<E, N>(entries: Vec<E>, node: fn(Vec<E>) -> N) -> Vec<Arc<N>> {
    let count = entries.len().div_ceil(NODE_CAPACITY);
    let mut entries = entries.into_iter();
    (0..count).map(|_| Arc::new(node(entries.by_ref().take(NODE_CAPACITY).collect()))).collect()
}

/// Yields a list's items in order.
pub(crate) struct Iter<'a, T> {
    leaf: slice::Iter<'a, T>,
    /// The children still to be visited at each level, from the root down.
    path: Vec<slice::Iter<'a, Arc<SortedList<T>>>>,
}

impl<'a, T> Iter<'a, T> {
    pub(super) fn over(items: &'a [T]) -> Self {
        Self { leaf: items.iter(), path: Vec::new() }
    }

    #[cold]
    fn first_of_next_leaf(&mut self) -> Option<&'a T> {
        loop {
            match self.path.last_mut()?.next().map(Arc::as_ref) {
                None => drop(self.path.pop()),
                Some(SortedList::Branch(branch)) => self.path.push(branch.children.iter()),
                Some(SortedList::Leaf(items)) => {
                    self.leaf = items.iter();
                    return self.leaf.next();
                }
            }
        }
    }
}

impl<'a, T> Iterator for Iter<'a, T> {
    type Item = &'a T;

    #[inline]
    fn next(&mut self) -> Option<&'a T> {
        match self.leaf.next() {
            None if !self.path.is_empty() => self.first_of_next_leaf(),
            item => item,
        }
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.leaf.len(), self.path.is_empty().then_some(self.leaf.len()))
    }
}

impl<T: PartialEq> PartialEq for SortedList<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<T: Eq> Eq for SortedList<T> {}

impl<T: fmt::Debug> fmt::Debug for SortedList<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl<T: Serialize> Serialize for SortedList<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Self::Leaf(items) = self {
            return items.serialize(serializer);
        }
        let mut sequence = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|item| sequence.serialize_element(item))?;
        sequence.end()
    }
}

impl<'de, T: Keyed + Deserialize<'de>> Deserialize<'de> for SortedList<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_stored(Vec::deserialize(deserializer)?)
    }
}
