//! A k-way merge of runs and batches, which sums the weights of equal entries.

use std::cmp::Ordering;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;

use crate::entries::{Entries, EntryRange};
use crate::files::{Directory, FileWriter, Files, Result, StoredBlock};
use crate::run::{Run, Slice};

/// A cursor's requests double in size, up to this many blocks and about this many bytes.
const MAX_READAHEAD: usize = 16;
const MAX_READAHEAD_BYTES: u64 = 512 << 10;
/// Each read that has to wait takes a thread, which has its own heap.
const CONCURRENT_OPENS: usize = 4;
/// A skip may decode a block, and so counts as this many entries.
const ENTRIES_PER_SKIP: u64 = 64;
/// A long merge lets other tasks run after this many entries.
const ENTRIES_PER_TURN: u64 = 4096;

/// Yields each entry within a range once, in order.
pub(crate) struct Merge<'a> {
    files: &'a Files,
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
    ) -> Result<Self> {
        let mut cursors: Vec<_> = runs.iter().map(|run| Cursor::of_run(run, range)).collect();
        for cursors in cursors.chunks_mut(CONCURRENT_OPENS) {
            try_join_all(cursors.iter_mut().map(|cursor| cursor.fill(files))).await?;
        }
        cursors.extend(batches.iter().map(|batch| Cursor::of_batch(batch, range)));
        cursors.retain(|cursor| !cursor.positions.is_empty());
        Ok(Self { files, cursors: cursors.into(), entry: Vec::new(), entries_this_turn: 0 })
    }

    /// The entry that [`Self::next`] will yield.
    pub fn peek(&self) -> Option<&[u8]> {
        self.cursors.peek().map(Cursor::entry)
    }

    /// The next entry and the sum of its weights, which may be zero.
    pub async fn next(&mut self) -> Result<Option<(&[u8], i32)>> {
        let Some(lowest) = self.cursors.peek() else { return Ok(None) };
        lowest.entry().clone_into(&mut self.entry);
        let mut weight = 0;
        while self.peek() == Some(&self.entry) {
            if let Some(mut used_up) = self.advance(&mut weight)
                && Box::pin(used_up.fill(self.files)).await?
            {
                self.cursors.push(used_up);
            }
        }
        self.entries_this_turn += 1;
        if self.entries_this_turn >= ENTRIES_PER_TURN {
            self.entries_this_turn = 0;
            tokio::task::yield_now().await;
        }
        Ok(Some((&self.entry, weight)))
    }

    /// Adds the lowest cursor's weight to `sum`, and moves that cursor on. Takes it out of the heap
    /// if its block is used up.
    fn advance(&mut self, sum: &mut i32) -> Option<Cursor> {
        let mut cursor = self.cursors.peek_mut()?;
        *sum += cursor.block.weight(cursor.positions.start);
        cursor.positions.start += 1;
        cursor.positions.is_empty().then(|| PeekMut::pop(cursor))
    }

    /// Skips the entries below `bound`, without reading the blocks that have only such entries.
    pub async fn skip_to(&mut self, bound: &[u8]) -> Result<()> {
        while self.peek().is_some_and(|next| next < bound) {
            let mut cursor = self.cursors.pop().expect("there is a next entry");
            self.entries_this_turn += ENTRIES_PER_SKIP;
            if cursor.skip_to(bound, self.files).await? {
                self.cursors.push(cursor);
            }
        }
        Ok(())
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

/// A position in a batch or a run. The cursor with the lowest entry is the greatest.
struct Cursor {
    block: Arc<Entries>,
    /// What is left of `block`.
    positions: Range<usize>,
    rest: Option<Box<LaterBlocks>>,
}

/// The blocks of a run that a cursor has not reached.
#[derive(Default)]
struct LaterBlocks {
    slices: VecDeque<Slice>,
    /// The directory of the first slice, and the first of its blocks that has not been read.
    open: Option<(Directory, usize)>,
    read: VecDeque<StoredBlock>,
    last_request: usize,
}

impl Cursor {
    fn of_batch(batch: &Arc<Entries>, range: &EntryRange) -> Self {
        Self { block: batch.clone(), positions: batch.positions(range), rest: None }
    }

    fn of_run(run: &Run, range: &EntryRange) -> Self {
        let rest = LaterBlocks { slices: run.within(range).into(), ..LaterBlocks::default() };
        Self { block: Arc::default(), positions: 0..0, rest: Some(Box::new(rest)) }
    }

    fn entry(&self) -> &[u8] {
        self.block.entry(self.positions.start)
    }

    /// Moves on to the next block if this one is used up. Returns whether an entry is left.
    async fn fill(&mut self, files: &Files) -> Result<bool> {
        while self.positions.is_empty() {
            let Some(rest) = &mut self.rest else { return Ok(false) };
            let Some(block) = rest.next(files).await? else { return Ok(false) };
            self.positions = block.positions(&rest.slices[0].range);
            self.block = Arc::new(block);
        }
        Ok(true)
    }

    async fn skip_to(&mut self, bound: &[u8], files: &Files) -> Result<bool> {
        self.positions.start = self.block.seek(bound);
        if let Some(rest) = self.rest.as_mut().filter(|_| self.positions.is_empty()) {
            rest.skip_to(bound);
        }
        self.fill(files).await
    }
}

impl LaterBlocks {
    /// The next block. It belongs to the slice that is then the first.
    async fn next(&mut self, files: &Files) -> Result<Option<Entries>> {
        while let Some(Slice { file, range, .. }) = self.slices.front() {
            if let Some(stored) = self.read.pop_front() {
                return stored.decode().map(Some);
            }
            let Some((directory, next)) = &mut self.open else {
                let directory = files.directory(file).await?;
                let first = directory.blocks.seek(&range.start);
                self.open = Some((directory, first));
                continue;
            };
            let end = directory.blocks.len().min(directory.blocks.seek(&range.end) + 1);
            if *next >= end {
                self.close_slice();
                continue;
            }
            self.last_request = (2 * self.last_request).clamp(1, MAX_READAHEAD);
            let end = end.min(directory.end_within(*next, MAX_READAHEAD_BYTES));
            let numbers = *next..end.min(*next + self.last_request);
            *next = numbers.end;
            self.read = files.blocks(file, directory, numbers).await?.into();
        }
        Ok(None)
    }

    fn close_slice(&mut self) {
        self.slices.pop_front();
        self.read.clear();
        self.open = None;
    }

    fn skip_to(&mut self, bound: &[u8]) {
        while self.slices.front().is_some_and(|slice| *slice.range.end <= *bound) {
            self.close_slice();
        }
        if let Some(slice) = self.slices.front_mut().filter(|slice| *slice.range.start < *bound) {
            bound.clone_into(&mut slice.range.start);
        }
        if let Some((directory, next)) = &mut self.open {
            let wanted = directory.blocks.seek(bound);
            let still_needed = next.saturating_sub(wanted).min(self.read.len());
            self.read.drain(..self.read.len() - still_needed);
            if wanted > *next {
                (*next, self.last_request) = (wanted, 0);
            }
        }
    }
}

impl Ord for Cursor {
    fn cmp(&self, other: &Self) -> Ordering {
        other.entry().cmp(self.entry())
    }
}

impl PartialOrd for Cursor {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cursor {
    fn eq(&self, other: &Self) -> bool {
        self.entry() == other.entry()
    }
}

impl Eq for Cursor {}
