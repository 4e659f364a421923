//! A k-way merge of runs and batches, which sums the weights of equal entries.

use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;

use futures::future::try_join_all;

use crate::cursor::Cursor;
use crate::direction::Direction;
use crate::entries::{Entries, EntryRange};
use crate::files::{FileWriter, Files, Result};
use crate::run::{Run, Slice};
use crate::selection::Selection;
use crate::tally::Tally;

/// Each read that has to wait takes a thread, which has its own heap.
const CONCURRENT_OPENS: usize = 4;
/// A skip may decode a block, and so counts as this many entries.
const ENTRIES_PER_SKIP: u64 = 64;
/// A long merge lets other tasks run after this many entries.
const ENTRIES_PER_TURN: u64 = 4096;

/// Yields each entry within a range once, in order.
pub(crate) struct Merge<'a> {
    files: &'a Files,
    direction: Direction,
    /// The cursors that have entries left.
    cursors: BinaryHeap<Cursor>,
    entry: Vec<u8>,
    entries_this_turn: u64,
}

impl<'a> Merge<'a> {
    /// Each of `batches` must be sorted.
    pub async fn open(
        files: &'a Files,
        runs: &[&Run],
        batches: &[Arc<Entries>],
        range: &EntryRange,
        direction: Direction,
    ) -> Result<Self> {
        let mut cursors =
            Vec::from_iter(runs.iter().map(|it| Cursor::of_run(it, range, direction)));
        for cursors in cursors.chunks_mut(CONCURRENT_OPENS) {
            try_join_all(cursors.iter_mut().map(|cursor| cursor.fill(files))).await?;
        }
        cursors.extend(batches.iter().map(|batch| Cursor::of_batch(batch, range, direction)));
        cursors.retain(|cursor| !cursor.is_block_used_up());
        Ok(Self {
            files,
            direction,
            cursors: cursors.into(),
            entry: Vec::new(),
            entries_this_turn: 0,
        })
    }

    /// The entry that [`Self::next`] will yield.
    pub fn peek(&self) -> Option<&[u8]> {
        self.cursors.peek().map(Cursor::entry)
    }

    /// The next entry and the sum of its weights, which may be zero.
    pub async fn next(&mut self) -> Result<Option<(&[u8], i32)>> {
        let Some(first) = self.cursors.peek() else { return Ok(None) };
        first.entry().clone_into(&mut self.entry);
        let mut weight = 0;
        while self.peek() == Some(&self.entry) {
            if let Some(mut used_up) = self.advance(&mut weight)
                && Box::pin(used_up.fill(self.files)).await?
            {
                self.cursors.push(used_up);
            }
        }
        if self.is_turn_over_after(1) {
            tokio::task::yield_now().await;
        }
        Ok(Some((&self.entry, weight)))
    }

    fn is_turn_over_after(&mut self, entries: u64) -> bool {
        self.entries_this_turn += entries;
        let is_over = self.entries_this_turn >= ENTRIES_PER_TURN;
        if is_over {
            self.entries_this_turn = 0;
        }
        is_over
    }

    /// Adds the first cursor's weight to `sum`, and moves that cursor on. Takes it out of the heap
    /// if its block is used up.
    fn advance(&mut self, sum: &mut i32) -> Option<Cursor> {
        let mut cursor = self.cursors.peek_mut()?;
        *sum += cursor.advance();
        cursor.is_block_used_up().then(|| PeekMut::pop(cursor))
    }

    /// Takes the first cursor out of the heap, if its entry comes before `boundary`.
    fn pop_before(&mut self, boundary: &[u8]) -> Option<Cursor> {
        let cursor = self.cursors.peek_mut()?;
        self.direction.is_before(cursor.entry(), boundary).then(|| PeekMut::pop(cursor))
    }

    /// Skips the entries before `boundary`, without reading the blocks that have only such entries.
    pub async fn skip_to(&mut self, boundary: &[u8]) -> Result<()> {
        while let Some(mut cursor) = self.pop_before(boundary) {
            self.entries_this_turn += ENTRIES_PER_SKIP;
            if cursor.skip_to(boundary, self.files).await? {
                self.cursors.push(cursor);
            }
        }
        Ok(())
    }

    /// Moves the entries of `selection` that come before `boundary` into `tally`. It takes them a
    /// block at a time, and not in order. Returns false, and stops, once `tally` exceeds `max_memory`.
    pub async fn tally_to(
        &mut self,
        boundary: &[u8],
        selection: &Selection,
        tally: &mut Tally<'_>,
        max_memory: usize,
    ) -> Result<bool> {
        let direction = self.direction;
        while let Some(mut cursor) = self.pop_before(boundary) {
            let passed = cursor.advance_in_block(boundary);
            tally.add_all(&cursor.block, passed.clone());
            let last = direction.last(passed.clone()).expect("its entry is before the boundary");
            let mut next = direction.boundary_after(cursor.block.entry(last));
            if selection.needs_only_weights() && passed.len() == cursor.block.len() {
                // The group is long, so the directories give its weight sooner than its blocks.
                let rest = direction.pick(next.clone()..boundary.to_vec(), boundary.to_vec()..next);
                tally.count += cursor.weight_ahead(&rest, self.files).await?;
                next = boundary.to_vec();
            } else if let Some(selected) = selection.skip_from(cursor.block.entry(last)) {
                next = selected;
            }
            if cursor.skip_to(&next, self.files).await? {
                self.cursors.push(cursor);
            }
            if tally.memory() > max_memory {
                return Ok(false);
            }
            if self.is_turn_over_after(passed.len() as u64 + ENTRIES_PER_SKIP) {
                tokio::task::yield_now().await;
            }
        }
        Ok(true)
    }

    /// As [`Self::tally_to`], but in order and more slowly. An entry that was removed then takes no
    /// memory.
    pub async fn tally_in_order_to(
        &mut self,
        boundary: &[u8],
        selection: &Selection,
        tally: &mut Tally<'_>,
        max_memory: usize,
    ) -> Result<bool> {
        while self.peek().is_some_and(|entry| self.direction.is_before(entry, boundary))
            && let Some((entry, weight)) = self.next().await?
        {
            let values = selection.values_of(entry);
            if selection.has_key(&entry[values.len()..]) {
                tally.add(values, weight.into());
            }
            if tally.memory() > max_memory {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Stores the next entries as one file, if any are left that do not cancel out.
    pub async fn write_file(&mut self) -> Result<Option<Slice>> {
        let mut writer = FileWriter::new(self.files);
        while !writer.is_full()
            && let Some((entry, weight)) = self.next().await?
        {
            if weight != 0 {
                writer.push(entry, weight);
            }
        }
        Ok(writer.finish().await?.map(Slice::whole))
    }
}
