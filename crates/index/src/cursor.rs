//! A position in one run or batch, which moves in one direction and reads ahead.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use crate::direction::Direction;
use crate::entries::{Entries, EntryRange};
use crate::files::{Directory, Files, Result, StoredBlock};
use crate::run::{Run, Slice};

/// A cursor's requests double in size, up to this many blocks and about this many bytes.
const MAX_READAHEAD: usize = 16;
const MAX_READAHEAD_BYTES: u64 = 512 << 10;

/// The cursor whose entry is read first is the greatest.
pub(crate) struct Cursor {
    direction: Direction,
    pub block: Arc<Entries>,
    /// What is left of `block`.
    positions: Range<usize>,
    rest: Option<Box<LaterBlocks>>,
}

/// The blocks of a run that a cursor has not reached, in its direction.
#[derive(Default)]
struct LaterBlocks {
    direction: Direction,
    slices: VecDeque<Slice>,
    /// The directory of the first slice, and the numbers of its blocks that have not been read.
    open: Option<(Directory, Range<usize>)>,
    read: VecDeque<(usize, StoredBlock)>,
    last_request: usize,
}

impl Cursor {
    pub fn of_batch(batch: &Arc<Entries>, range: &EntryRange, direction: Direction) -> Self {
        Self { direction, block: batch.clone(), positions: batch.positions(range), rest: None }
    }

    /// The cursor has no entry until it has been [filled](Self::fill).
    pub fn of_run(run: &Run, range: &EntryRange, direction: Direction) -> Self {
        let slices = in_direction(run.within(range), direction);
        let rest = LaterBlocks { direction, slices, ..LaterBlocks::default() };
        Self { direction, block: Arc::default(), positions: 0..0, rest: Some(Box::new(rest)) }
    }

    pub fn is_block_used_up(&self) -> bool {
        self.positions.is_empty()
    }

    pub fn entry(&self) -> &[u8] {
        self.block.entry(self.direction.pick(self.positions.start, self.positions.end - 1))
    }

    /// Passes the entry, and returns its weight.
    pub fn advance(&mut self) -> i32 {
        self.block.weight(self.direction.first(&mut self.positions).expect("it has an entry"))
    }

    /// Passes the entries of this block that come before `boundary`, and returns their positions.
    pub fn advance_in_block(&mut self, boundary: &[u8]) -> Range<usize> {
        let (passed, left) = self.direction.split(&self.positions, self.block.seek(boundary));
        self.positions = left;
        passed
    }

    /// Moves on to the next block if this one is used up. Returns whether an entry is left.
    pub async fn fill(&mut self, files: &Files) -> Result<bool> {
        while self.is_block_used_up() {
            let Some(rest) = &mut self.rest else { return Ok(false) };
            let Some(block) = rest.next(files).await? else { return Ok(false) };
            self.positions = block.positions(&rest.slices[0].range);
            self.block = Arc::new(block);
        }
        Ok(true)
    }

    /// Passes the entries before `boundary`, without reading the blocks that have only such entries.
    /// Returns whether an entry is left.
    pub async fn skip_to(&mut self, boundary: &[u8], files: &Files) -> Result<bool> {
        self.advance_in_block(boundary);
        if let Some(rest) = self.rest.as_mut().filter(|_| self.positions.is_empty()) {
            rest.skip_to(boundary);
        }
        self.fill(files).await
    }

    /// The total weight of the run's entries within `range`, which must lie ahead.
    pub async fn weight_ahead(&self, range: &EntryRange, files: &Files) -> Result<i64> {
        let mut weight = 0;
        for slice in self.rest.iter().flat_map(|rest| &rest.slices) {
            if let Some(part) = slice.clipped(&range.start, &range.end) {
                weight += part.weight(files).await?;
            }
        }
        Ok(weight)
    }
}

fn in_direction<T>(mut ascending: Vec<T>, direction: Direction) -> VecDeque<T> {
    if direction == Direction::Descending {
        ascending.reverse();
    }
    ascending.into()
}

impl LaterBlocks {
    /// The next block. It belongs to the slice that is then the first.
    async fn next(&mut self, files: &Files) -> Result<Option<Entries>> {
        while let Some(Slice { file, range, .. }) = self.slices.front() {
            if let Some((_, stored)) = self.read.pop_front() {
                return stored.decode().map(Some);
            }
            let Some((directory, unread)) = &mut self.open else {
                let directory = files.directory(file).await?;
                let Directory { blocks, .. } = &directory;
                let unread =
                    blocks.seek(&range.start)..blocks.len().min(blocks.seek(&range.end) + 1);
                self.open = Some((directory, unread));
                continue;
            };
            if Range::is_empty(unread) {
                self.close_slice();
                continue;
            }
            self.last_request = (2 * self.last_request).clamp(1, MAX_READAHEAD);
            let end = match self.direction {
                Direction::Ascending => (unread.start + self.last_request)
                    .min(directory.end_within(unread.start, MAX_READAHEAD_BYTES)),
                Direction::Descending => (unread.end.saturating_sub(self.last_request))
                    .max(directory.start_within(unread.end, MAX_READAHEAD_BYTES)),
            };
            let numbers;
            (numbers, *unread) = self.direction.split(unread, end);
            let blocks = files.blocks(file, directory, numbers.clone()).await?;
            self.read = in_direction(numbers.zip(blocks).collect(), self.direction);
        }
        Ok(None)
    }

    fn close_slice(&mut self) {
        self.slices.pop_front();
        self.read.clear();
        self.open = None;
    }

    fn skip_to(&mut self, boundary: &[u8]) {
        while let Some(slice) = self.slices.front_mut() {
            let (start, end) = self.direction.pick((boundary, &*slice.range.end), (&[], boundary));
            match slice.clipped(start, end) {
                Some(rest) => {
                    *slice = rest;
                    break;
                }
                None => self.close_slice(),
            }
        }
        if let Some((directory, unread)) = &mut self.open {
            let at_boundary = directory.blocks.seek(boundary);
            let wanted = self.direction.pick(at_boundary..usize::MAX, 0..at_boundary + 1);
            self.read.retain(|(number, _)| wanted.contains(number));
            let left = unread.start.max(wanted.start)..unread.end.min(wanted.end);
            if left != *unread {
                (*unread, self.last_request) = (left, 0);
            }
        }
    }
}

impl Ord for Cursor {
    fn cmp(&self, other: &Self) -> Ordering {
        self.direction.compare(other.entry(), self.entry())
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
