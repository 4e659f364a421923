//! The one record of a log's own operations, from their stamp until the tidemark has passed them.
//!
//! It is a queue in the order of the log, with hash chains by row, as in a compressor's window. So
//! adding or forgetting an operation takes one lookup, however many its row has. Like a memtable, it
//! lets reads show writes that are in no tide yet (`shown`). It also tells which writes a delete has
//! overruled (`overruled`), and whether a new write depends on the own segments that it has seen.

use std::collections::VecDeque;
use std::collections::hash_map;
use std::iter::successors;
use std::ops::{Range, RangeInclusive};
use std::ptr;
use std::sync::Arc;

use tidemark_crdt::{Change, Dot, LogId, Op, Seq, Write};
use xxhash_rust::xxh3::xxh3_64;

use super::shown::ShownCache;

/// About the memory that an operation takes here, with the spare room of the queue and the map.
pub(super) const ENTRY_MEMORY: usize = 96;

/// The hash of a row's key. Rows with equal hashes share a chain.
pub(super) type RowHash = u64;

pub(super) fn row_hash(key: &[u8]) -> RowHash {
    xxh3_64(key)
}

/// How many operations were added before one.
pub(super) type Place = u64;

/// One operation.
pub(super) struct Entry {
    pub row: RowHash,
    pub seq: Seq,
    /// The write's place in its segment.
    pub index: u32,
    /// The operation's place in its write.
    pub op: u32,
    /// Kept until a tide covers the segment.
    pub write: Option<Arc<Write>>,
    /// The write had seen the own log up to this segment.
    pub own_seen: Seq,
    pub is_proposal: bool,
    pub is_delete: bool,
    pub needs_row: bool,
    /// Whether this or an earlier entry of its row in its segment is a delete.
    has_delete: bool,
    /// The same for any other change.
    has_change: bool,
    /// The distance back to the row's previous entry, or 0.
    previous: u32,
    /// The distance back to the row's last entry in an earlier segment, or 0.
    previous_segment: u32,
}

pub(super) struct Record {
    pub log: LogId,
    entries: VecDeque<Entry>,
    /// The place of the first of `entries`.
    first: Place,
    #[allow(clippy::disallowed_types, reason = "it is never iterated")]
    newest: std::collections::HashMap<RowHash, Place, foldhash::fast::RandomState>,
    pub shown: ShownCache,
}

impl Record {
    pub fn new(log: LogId) -> Self {
        let (entries, first, newest, shown) = Default::default();
        Self { log, entries, first, newest, shown }
    }

    /// Adds the write at `dot`.
    pub fn add(&mut self, dot: Dot, write: &Arc<Write>) {
        let mut effective = write.effective_ops().peekable();
        let ops = (0..).zip(&write.ops);
        for (at, op) in ops.filter(|it| effective.next_if(|&op| ptr::eq(op, it.1)).is_some()) {
            let (row, seq) = (row_hash(op.row.as_bytes()), dot.position.seq);
            let place = self.first + self.entries.len() as Place;
            let previous = self.newest.insert(row, place);
            let in_segment = previous.filter(|&it| self.at(it).seq == seq);
            let previous_segment = in_segment.map_or(previous, |it| self.in_earlier_segment(it));
            let (in_segment, is_delete) =
                (in_segment.map(|it| self.at(it)), op.change == Change::Delete);
            let distance = |to: Option<Place>| to.map_or(0, |to| (place - to) as u32);
            self.entries.push_back(Entry {
                row,
                seq,
                index: dot.index as u32,
                op: at,
                write: Some(write.clone()),
                own_seen: write.past.plus_of(self.log),
                is_proposal: write.is_proposal(),
                is_delete,
                needs_row: write.needs_its_rows(),
                has_delete: is_delete || in_segment.is_some_and(|it| it.has_delete),
                has_change: !is_delete || in_segment.is_some_and(|it| it.has_change),
                previous: distance(previous),
                previous_segment: distance(previous_segment),
            });
        }
    }

    /// Lets go of the writes in the segment `seq`, which a tide has covered.
    pub fn cover(&mut self, seq: Seq) {
        let Range { start, end } = self.indexes_of(seq..=seq);
        self.entries.range_mut(start..end).for_each(|entry| entry.write = None);
        self.shown.forget_segment(seq);
    }

    /// Forgets the segment `seq`, which must be the oldest. Calls `on_write` once for each write and
    /// each row that it changes other than by a delete.
    pub fn forget(&mut self, seq: Seq, mut on_write: impl FnMut(&Entry)) {
        let count = self.indexes_of(seq..=seq).end;
        for place in self.first..self.first + count as Place {
            let entry = self.at(place);
            let is_repeat = self.previous(place).is_some_and(|it| self.at(it).index == entry.index);
            if !entry.is_delete && !is_repeat {
                on_write(entry);
            }
            if let hash_map::Entry::Occupied(newest) = self.newest.entry(entry.row)
                && *newest.get() == place
            {
                newest.remove();
            }
        }
        self.entries.drain(..count);
        self.first += count as Place;
        // A burst must not keep its memory.
        if self.entries.len() < self.entries.capacity() / 8 {
            self.entries.shrink_to(self.entries.capacity() / 4);
            self.newest.shrink_to(self.entries.capacity());
        }
    }

    pub fn at(&self, place: Place) -> &Entry {
        &self.entries[(place - self.first) as usize]
    }

    /// The places of all entries in `segments`.
    pub fn places_of(&self, segments: RangeInclusive<Seq>) -> Range<Place> {
        let Range { start, end } = self.indexes_of(segments);
        self.first + start as Place..self.first + end as Place
    }

    fn indexes_of(&self, segments: RangeInclusive<Seq>) -> Range<usize> {
        let start = self.entries.partition_point(|it| it.seq < *segments.start());
        start..self.entries.partition_point(|it| it.seq <= *segments.end())
    }

    fn back_from(&self, place: Place, distance: u32) -> Option<Place> {
        Some(place - Place::from(distance)).filter(|it| (self.first..place).contains(it))
    }

    fn previous(&self, place: Place) -> Option<Place> {
        self.back_from(place, self.at(place).previous)
    }

    fn in_earlier_segment(&self, place: Place) -> Option<Place> {
        self.back_from(place, self.at(place).previous_segment)
    }

    /// The last entry of `row` in each segment up to `upto`, newest first.
    fn last_of_each_segment(&self, row: RowHash, upto: Seq) -> impl Iterator<Item = Place> {
        successors(self.newest.get(&row).copied(), |&it| self.in_earlier_segment(it))
            .skip_while(move |&it| self.at(it).seq > upto)
    }

    /// The entries of `row` in the segments up to `upto`, newest first.
    pub fn of_row(&self, row: RowHash, upto: Seq) -> impl Iterator<Item = &Entry> {
        let newest = self.last_of_each_segment(row, upto).next();
        successors(newest, |&it| self.previous(it)).map(|it| self.at(it))
    }

    /// Whether the effect of `op` may depend on its having seen the own `segments`.
    pub fn may_affect(&self, op: &Op, segments: &RangeInclusive<Seq>) -> bool {
        // An increment or an add replaces nothing.
        let replaces = !matches!(op.change, Change::Incr { .. } | Change::Add { .. });
        (self.last_of_each_segment(row_hash(op.row.as_bytes()), *segments.end()))
            .map(|it| self.at(it))
            .take_while(|it| it.seq >= *segments.start())
            .any(|it| it.has_delete || replaces && it.has_change)
    }
}
