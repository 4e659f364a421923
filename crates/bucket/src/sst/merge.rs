//! A merging iterator: a k-way merge of layers with a binary heap. A layer is opened only when the
//! merge reaches its key range.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use futures::FutureExt;
use futures::future::try_join_all;
use tidemark_crdt::{Number, Row, RowKey, TideNo, visit_cells};

use super::cursor::Cursor;
use super::{Delta, Joined, KeyRange, Layer, Readahead, Value};
use crate::{Env, Error, Result};

/// A long merge yields to other tasks after this many bytes of rows.
const YIELD_INTERVAL_BYTES: usize = 256 << 10;
/// The fixed cost of an entry, counted as bytes towards [`YIELD_INTERVAL_BYTES`].
const ENTRY_OVERHEAD: usize = 256;

/// Yields each key of some layers once, in order, with what each layer has for it.
///
/// After an error the merge must not be used again.
pub struct Merge {
    /// Oldest layer first.
    cursors: Vec<Cursor>,
    /// The cursors that have yet to be opened. The one with the lowest bound is last.
    unopened: Vec<usize>,
    /// The cursors that have rows left, each with its key. The lowest key and layer is on top.
    heap: BinaryHeap<Reverse<(Vec<u8>, usize)>>,
    /// Reusable buffers for the keys in `heap`, so that a row costs no allocation.
    spare_keys: Vec<Vec<u8>>,
    /// The cursors that are at the key last yielded, oldest first.
    current: Vec<usize>,
    bytes_since_yield: usize,
}

impl Merge {
    /// Reads the `keys` of `layers`, which come oldest first. Layers with the same lower bound are
    /// opened concurrently, when the merge reaches that bound.
    pub async fn open(
        env: &Env,
        layers: impl IntoIterator<Item = Layer>,
        keys: &KeyRange,
        readahead: Readahead,
    ) -> Result<Self> {
        let cursors: Vec<_> =
            layers.into_iter().filter_map(|it| Cursor::new(env, it, keys, readahead)).collect();
        let unopened = (0..cursors.len()).collect();
        let mut merge = Self {
            cursors,
            unopened,
            heap: BinaryHeap::new(),
            spare_keys: Vec::new(),
            current: Vec::new(),
            bytes_since_yield: 0,
        };
        merge.sort_unopened();
        merge.open_reached().await?;
        Ok(merge)
    }

    /// Skips the keys below `key`, which must be above the key last yielded. Blocks that have been
    /// fetched are not fetched again.
    pub fn skip_to(&mut self, key: &[u8]) {
        self.unopened.append(&mut self.current);
        self.unopened.extend(self.heap.drain().map(|Reverse((_, cursor))| cursor));
        self.unopened.retain(|&cursor| self.cursors[cursor].skip_to(key));
        self.sort_unopened();
    }

    fn sort_unopened(&mut self) {
        let bound = |cursor: usize| self.cursors[cursor].lower_bound();
        self.unopened.sort_unstable_by_key(|&cursor| Reverse((bound(cursor), cursor)));
    }

    /// Whether a cursor that is not open may have a key up to `key`, or any key if that is `None`.
    fn reaches_unopened(&self, key: Option<&[u8]>) -> bool {
        let next = self.unopened.last().map(|&cursor| self.cursors[cursor].lower_bound());
        next.is_some_and(|bound| key.is_none_or(|key| bound <= key))
    }

    fn lowest_in_heap(&self) -> Option<&[u8]> {
        self.heap.peek().map(|Reverse((key, _))| &key[..])
    }

    /// Takes out the unopened cursors that share the lowest bound, oldest first.
    fn take_lowest_unopened(&mut self) -> Vec<usize> {
        let bound = |cursor: &usize| self.cursors[*cursor].lower_bound();
        let lowest = self.unopened.last().map(bound);
        let higher = self.unopened.partition_point(|cursor| Some(bound(cursor)) > lowest);
        self.unopened.drain(higher..).rev().collect()
    }

    /// Opens cursors until all that may have the next key are open.
    async fn open_reached(&mut self) -> Result<()> {
        while self.reaches_unopened(self.lowest_in_heap()) {
            let numbers = self.take_lowest_unopened().into_iter();
            // The lazy cursors come last, so that they hold no blocks while the others wait.
            let (lazy, others) = numbers.partition(|&number| self.cursors[number].is_lazy());
            self.open_together(others).await?;
            self.open_together(lazy).await?;
        }
        Ok(())
    }

    /// Opens the cursors with these `numbers`, which ascend.
    async fn open_together(&mut self, numbers: Vec<usize>) -> Result<()> {
        let (mut rest, mut passed, mut opening) = (self.cursors.iter_mut(), 0, Vec::new());
        for &number in &numbers {
            opening.extend(rest.nth(number - passed).map(Cursor::open));
            passed = number + 1;
        }
        for (number, has_row) in numbers.into_iter().zip(try_join_all(opening).await?) {
            if has_row {
                self.enqueue(number);
            }
        }
        Ok(())
    }

    /// The next key.
    pub async fn next(&mut self) -> Result<Option<Versions<'_>>> {
        if self.bytes_since_yield >= YIELD_INTERVAL_BYTES {
            self.bytes_since_yield = 0;
            tokio::task::yield_now().await;
        }
        while let Some(cursor) = self.current.pop() {
            self.bytes_since_yield += ENTRY_OVERHEAD + self.cursors[cursor].mean_entry_size();
            if !self.cursors[cursor].advance().await? {
                continue;
            }
            // Most keys are in the bottom layer alone, so this fast path avoids the heap.
            let key = self.cursors[cursor].key();
            if self.current.is_empty()
                && self.lowest_in_heap().is_none_or(|lowest| key < lowest)
                && !self.reaches_unopened(Some(key))
            {
                self.current.push(cursor);
                return Ok(Some(Versions(self)));
            }
            self.enqueue(cursor);
        }
        if self.reaches_unopened(self.lowest_in_heap()) {
            self.open_reached().boxed().await?;
        }
        let Some(&Reverse((_, lowest))) = self.heap.peek() else { return Ok(None) };
        let key = self.cursors[lowest].key();
        while let Some(top) = self.heap.peek_mut().filter(|top| top.0.0 == key) {
            let Reverse((buffer, cursor)) = PeekMut::pop(top);
            self.spare_keys.push(buffer);
            self.current.push(cursor);
        }
        debug_assert!(self.current.is_sorted_by(|a, b| a < b), "each layer once, oldest first");
        Ok(Some(Versions(self)))
    }

    fn enqueue(&mut self, cursor: usize) {
        let mut key = self.spare_keys.pop().unwrap_or_default();
        self.cursors[cursor].key().clone_into(&mut key);
        self.heap.push(Reverse((key, cursor)));
    }
}

/// What the layers of a [`Merge`] have for one key.
pub struct Versions<'a>(&'a mut Merge);

impl Versions<'_> {
    fn cursors(&self) -> impl ExactSizeIterator<Item = &Cursor> + DoubleEndedIterator {
        self.0.current.iter().map(|&cursor| &self.0.cursors[cursor])
    }

    fn oldest(&self) -> &Cursor {
        &self.0.cursors[self.0.current[0]]
    }

    /// How many layers have the key.
    pub fn layer_count(&self) -> usize {
        self.0.current.len()
    }

    /// The key, as stored.
    pub fn key(&self) -> &[u8] {
        self.oldest().key()
    }

    /// The key, decoded.
    pub fn row_key(&self) -> Result<RowKey> {
        let object = self.oldest().source().sst().key;
        RowKey::from_bytes(self.key()).map_err(|why| Error::corrupt(object, why))
    }

    /// The encoded row, if only one layer has the key, whole, in an SST whose rows are all
    /// value-only. It can then be copied without being decoded.
    pub fn single_value_only(&self) -> Option<&[u8]> {
        let is_value_only =
            self.0.current.len() == 1 && self.oldest().source().sst().meta.rows_with_metadata == 0;
        is_value_only.then(|| self.oldest().value()).filter(|value| !Value::is_split(value))
    }

    /// The encoded row, if only one layer has the key, and a join into a layer that starts after tide
    /// `after` would drop none of its causal contexts. The row is whole, and has metadata but no tombstone.
    pub fn single_with_metadata(&self, after: TideNo) -> Option<&[u8]> {
        if self.0.current.len() > 1 || self.oldest().may_have_tombstone() {
            return None;
        }
        let value = Some(self.oldest().value()).filter(|value| !Value::is_split(value))?;
        let (mut has_metadata, mut drops_context) = (false, false);
        let parsed = visit_cells(value, |_, numbers| {
            for (_, number) in numbers {
                has_metadata |= matches!(number, Number::Position(_) | Number::Seen(_));
                drops_context |= matches!(number, Number::Seen(seen) if *seen >= after);
            }
        });
        (parsed.is_ok() && has_metadata && !drops_context).then_some(value)
    }

    /// The entry of the newest layer that has the key.
    pub fn newest(&self) -> &[u8] {
        self.cursors().last().expect("some layer has the key").value()
    }

    /// Whether the newest layer only deletes the row. The row then does not exist, whatever lies
    /// beneath. This decodes no row.
    pub fn is_deleted(&self) -> bool {
        self.cursors().next_back().is_some_and(Cursor::is_only_tombstone)
    }

    /// The bytes of the layers' entries, without the parts that they list.
    pub fn size(&self) -> usize {
        self.cursors().map(|cursor| cursor.value().len()).sum()
    }

    /// The layers' rows joined, as part of a layer that starts after tide `after`.
    pub fn join(&self, after: TideNo) -> Result<Joined> {
        let mut joined = Joined::new(Row::default(), after);
        // Of the layers beneath a delete only the tombstones count, so the rest is not decoded.
        let last_deleted = self.cursors().skip(1).rposition(Cursor::may_have_tombstone);
        let counts = |(number, cursor): &(usize, &Cursor)| {
            last_deleted.is_none_or(|last| *number > last) || cursor.may_have_tombstone()
        };
        for (number, cursor) in self.cursors().enumerate().filter(counts) {
            match cursor.delta()? {
                // Joining would only copy a value-only row.
                Delta::Whole(row)
                    if number == 0 && cursor.source().sst().meta.rows_with_metadata == 0 =>
                {
                    joined = Joined::new(row, after);
                }
                delta => joined.push(delta),
            }
        }
        Ok(joined)
    }
}
