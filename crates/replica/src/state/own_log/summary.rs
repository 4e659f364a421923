//! A summary in fixed memory of the own writes that are too many to remember one by one.
//!
//! It is a Bloom filter of their rows. So it never misses a write, but it may count one too many.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use tidemark_crdt::{Seq, TideNo};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::record::RowHash;

/// The bits that each write to a row sets.
const PROBES: u64 = 8;
/// A filter of this many bytes for each write is wrong about 6 times in a million.
const BYTES_PER_WRITE: usize = 4;

/// Consecutive segments that were summarized together.
struct Group {
    segments: RangeInclusive<Seq>,
    /// The tide that covered the last of them.
    included_in: TideNo,
    /// The most writes that any one row had.
    max_writes: u64,
}

struct Filter {
    bits: Vec<u8>,
    writes: usize,
    groups: Vec<Group>,
}

impl Filter {
    /// The byte and the mask of each bit for the `nth` write to `row` in the group that begins with
    /// the segment `first`.
    fn places(
        &self,
        first: Seq,
        row: RowHash,
        nth: u64,
    ) -> impl Iterator<Item = (usize, u8)> + use<> {
        let key = (u128::from(row) << 64 | u128::from(nth)).to_le_bytes();
        let (hash, bits) = (xxh3_64_with_seed(&key, first), self.bits.len() as u64 * 8);
        (0..PROBES).map(move |probe| {
            let bit = hash.wrapping_add(probe.wrapping_mul(hash.rotate_left(32))) % bits;
            ((bit / 8) as usize, 1 << (bit % 8))
        })
    }

    fn count(&self, group: &Group, row: RowHash) -> u64 {
        let is_set = |(byte, mask): (usize, u8)| self.bits[byte] & mask != 0;
        let is_there = |&nth: &u64| self.places(*group.segments.start(), row, nth).all(is_set);
        (0..group.max_writes).take_while(is_there).count() as u64
    }
}

/// At most two filters, so that the older can be dropped while the newer fills.
#[derive(Default)]
pub(super) struct Summary(VecDeque<Filter>);

impl Summary {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds `segments`, the last of which is in the tide `included_in`. `rows` has an entry for each
    /// write to a row. The whole summary takes about `budget` bytes.
    pub fn add(
        &mut self,
        segments: RangeInclusive<Seq>,
        included_in: TideNo,
        mut rows: Vec<RowHash>,
        budget: usize,
    ) {
        let is_full = |it: &Filter| it.writes * BYTES_PER_WRITE >= it.bits.len();
        if self.0.len() < 2 && self.0.back().is_none_or(is_full) {
            self.0.push_back(Filter { bits: vec![0; budget / 2], writes: 0, groups: Vec::new() });
        }
        let filter = self.0.back_mut().expect("a filter has been added");
        rows.sort_unstable();
        let mut max_writes = 0;
        for same in rows.chunk_by(PartialEq::eq) {
            max_writes = max_writes.max(same.len() as u64);
            for (nth, &row) in (0..).zip(same) {
                for (byte, mask) in filter.places(*segments.start(), row, nth) {
                    filter.bits[byte] |= mask;
                }
            }
        }
        filter.writes += rows.len();
        filter.groups.push(Group { segments, included_in, max_writes });
    }

    /// Forgets the groups that no delete can overrule any more.
    pub fn forget_upto(&mut self, tidemark: TideNo) {
        self.0.retain_mut(|filter| {
            filter.groups.retain(|group| group.included_in > tidemark);
            !filter.groups.is_empty()
        });
    }

    /// The groups that have writes to `row`, with how many, as far as `is_unseen` holds for their
    /// last tide and segment.
    pub fn unseen_writes(
        &self,
        row: RowHash,
        is_unseen: &impl Fn(TideNo, Seq) -> bool,
    ) -> impl Iterator<Item = (RangeInclusive<Seq>, u64)> {
        self.0.iter().flat_map(move |filter| {
            (filter.groups.iter().rev())
                .take_while(move |group| is_unseen(group.included_in, *group.segments.end()))
                .map(move |group| (group.segments.clone(), filter.count(group, row)))
                .filter(|&(_, writes)| writes > 0)
        })
    }
}
