//! Reading many layers as one.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use futures::future::try_join_all;
use tidemark_crdt::{Row, RowKey, TideNo};

use super::cursor::Cursor;
use super::{Delta, Joined, KeyRange, Layer, Readahead, Value};
use crate::{Env, Error, Result};

/// A long merge lets other tasks run after this many bytes of rows.
const BYTES_PER_TURN: usize = 256 << 10;
/// Each layer's entry for a key counts as this many bytes more than it has.
const ENTRY_OVERHEAD: usize = 256;

/// Yields each key of some layers once, in order, with what each layer has for it.
///
/// After an error it must not be used again.
pub struct Merge {
    /// Oldest layer first.
    cursors: Vec<Cursor>,
    /// The cursors that have rows left, each with its key. The lowest key and layer is on top.
    waiting: BinaryHeap<Reverse<(Vec<u8>, usize)>>,
    /// Buffers for those keys, so that a row costs no allocation.
    spare_keys: Vec<Vec<u8>>,
    /// The cursors that stand on the key last yielded, oldest first.
    current: Vec<usize>,
    bytes_this_turn: usize,
}

impl Merge {
    /// Reads the `keys` of `layers`, which come oldest first. All are opened side by side.
    pub async fn open(
        env: &Env,
        layers: impl IntoIterator<Item = Layer>,
        keys: &KeyRange,
        readahead: Readahead,
    ) -> Result<Self> {
        let opening: Vec<_> =
            layers.into_iter().map(|layer| Cursor::open(env, layer, keys, readahead)).collect();
        let cursors: Vec<_> = try_join_all(opening).await?.into_iter().flatten().collect();
        let mut merge = Self {
            cursors,
            waiting: BinaryHeap::new(),
            spare_keys: Vec::new(),
            current: Vec::new(),
            bytes_this_turn: 0,
        };
        (0..merge.cursors.len()).for_each(|cursor| merge.enqueue(cursor));
        Ok(merge)
    }

    /// The next key.
    pub async fn next(&mut self) -> Result<Option<Versions<'_>>> {
        if self.bytes_this_turn >= BYTES_PER_TURN {
            self.bytes_this_turn = 0;
            tokio::task::yield_now().await;
        }
        while let Some(cursor) = self.current.pop() {
            self.bytes_this_turn += ENTRY_OVERHEAD + self.cursors[cursor].value().len();
            if !self.cursors[cursor].advance().await? {
                continue;
            }
            // Most keys are in the bottom layer alone, and follow one another without the heap.
            let key = self.cursors[cursor].key();
            if self.current.is_empty() && self.waiting.peek().is_none_or(|top| *key < *top.0.0) {
                self.current.push(cursor);
                return Ok(Some(Versions(self)));
            }
            self.enqueue(cursor);
        }
        let Some(&Reverse((_, lowest))) = self.waiting.peek() else { return Ok(None) };
        let key = self.cursors[lowest].key();
        while let Some(top) = self.waiting.peek_mut().filter(|top| top.0.0 == key) {
            let Reverse((buffer, cursor)) = PeekMut::pop(top);
            self.spare_keys.push(buffer);
            self.current.push(cursor);
        }
        Ok(Some(Versions(self)))
    }

    fn enqueue(&mut self, cursor: usize) {
        let mut key = self.spare_keys.pop().unwrap_or_default();
        self.cursors[cursor].key().clone_into(&mut key);
        self.waiting.push(Reverse((key, cursor)));
    }
}

/// What the layers of a [`Merge`] have for one key.
pub struct Versions<'a>(&'a mut Merge);

impl Versions<'_> {
    fn cursors(&self) -> impl Iterator<Item = &Cursor> {
        self.0.current.iter().map(|&cursor| &self.0.cursors[cursor])
    }

    fn oldest(&self) -> &Cursor {
        &self.0.cursors[self.0.current[0]]
    }

    /// The key, as stored.
    pub fn key(&self) -> &[u8] {
        self.oldest().key()
    }

    /// The key, decoded.
    pub fn row_key(&self) -> Result<RowKey> {
        let object = self.oldest().source().table().key;
        RowKey::from_bytes(self.key()).map_err(|why| Error::corrupt(object, why))
    }

    /// The encoded row, if only one layer has the key, whole, in a table whose rows are all bare.
    /// It can then be copied without being decoded.
    pub fn only_bare(&self) -> Option<&[u8]> {
        let bare = self.0.current.len() == 1 && self.oldest().source().table().meta.unsettled == 0;
        bare.then(|| self.oldest().value()).filter(|value| !Value::is_split(value))
    }

    /// The bytes of the layers' entries, without the parts that they list.
    pub fn size(&self) -> usize {
        self.cursors().map(|cursor| cursor.value().len()).sum()
    }

    /// The layers' rows joined, as part of a layer that starts after tide `after`.
    pub fn join(&self, after: TideNo) -> Result<Joined> {
        let mut joined = Joined::new(Row::default(), after);
        for (number, cursor) in self.cursors().enumerate() {
            match cursor.delta()? {
                // Joining would only copy a bare row.
                Delta::Whole(row) if number == 0 && cursor.source().table().meta.unsettled == 0 => {
                    joined = Joined::new(row, after);
                }
                delta => joined.push(delta),
            }
        }
        Ok(joined)
    }
}
