//! The latest deletes, by which a replica tells that a delayed write would bring a row back (rule W10
//! in `docs/protocol.md`). No I/O.
//!
//! A merge drops a tombstone within seconds, and a write may be delayed for much longer. So each
//! replica lists the deletes that it applies, and begins with the list in its snapshot's manifest.
//! A list is bounded, and says how far back it is complete.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidemark_crdt::{Delete, Past, Position, RowKey, TideNo, Timestamp};

use super::{Tide, TideHeader};
use crate::sst::{Block, KeyHash, Source};

/// A time is taken for wrong if it is this far after both the store's and the gatherer's.
const MAX_AHEAD_MS: u64 = 60_000;
/// A gatherer that reports no backlog has read each saved segment within this time.
const MAX_READ_LAG_MS: u64 = 1000;

/// The earlier of a tide's two dates, so that one clock which is ahead has no write refused.
fn date_ms(header: &TideHeader) -> Timestamp {
    header.clocks.store.time_s.min(header.clocks.gatherer.time_s).saturating_mul(1000)
}

/// The deletes in the tides up to some tide.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentDeletes {
    /// In the order of their tides.
    listed: VecDeque<Listed>,
    /// The highest tide and the highest timestamp of all deletes that are not listed.
    forgotten: (TideNo, Timestamp),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Listed {
    row: KeyHash,
    tide: TideNo,
    position: Position,
    timestamp: Timestamp,
}

impl RecentDeletes {
    /// The most that a manifest lists. They take about 5 kB.
    pub const MAX_IN_MANIFEST: usize = 256;
    /// The memory that one delete takes.
    pub const MEMORY_OF_ONE: usize = size_of::<Listed>();

    /// The deletes of consecutive `tides`. Only as many tides are decoded as a manifest has room for.
    pub fn of_tides(tides: &[Tide]) -> Self {
        let mut later = Self::default();
        for (at, tide) in tides.iter().enumerate().rev() {
            let Some(rows) = tide.rows.as_ref().filter(|it| it.sst().meta.tombstones > 0) else {
                continue;
            };
            if later.listed.len() >= Self::MAX_IN_MANIFEST {
                later.add_unread(tide);
                continue;
            }
            let mut all = Self::default();
            for number in 0..rows.index_in_memory().blocks() {
                match rows.decode(number..number + 1) {
                    Ok(blocks) => all.add_block(&blocks[0]),
                    Err(_) => all.add_unread(tide),
                }
            }
            all.date_by_tide(&tide.header, tides[..at].last().map_or(0, Self::complete_ms));
            all.append(&later, 0);
            all.keep_newest(Self::MAX_IN_MANIFEST);
            later = all;
        }
        later
    }

    /// A list of no delete, although the tides up to the one with `header` may have had any.
    pub fn unknown_up_to(header: &TideHeader) -> Self {
        let date_ms = header.clocks.store.time_s.saturating_mul(1000);
        let forgotten = (header.tide, date_ms.saturating_add(Tide::MAX_DATE_LAG_MS));
        Self { listed: VecDeque::new(), forgotten }
    }

    /// Adds a `block` of the next tide.
    pub fn add_block(&mut self, block: &Block) {
        for (key, tombstone) in block.tombstones(|key| !RowKey::is_hidden(key)) {
            let row = KeyHash::of(key);
            let list = |&Delete { tide, position, timestamp, .. }: &Delete| Listed {
                row,
                tide,
                position,
                timestamp,
            };
            self.listed.extend(tombstone.deletes().iter().map(list));
        }
    }

    /// Dates the deletes of the last tide, which has `header`, by when they were saved: a timestamp says only
    /// when a delete arrived. The tides before had every write that was saved by `complete_ms`.
    pub fn date_by_tide(&mut self, header: &TideHeader, complete_ms: Timestamp) {
        for delete in self.listed.iter_mut().rev().take_while(|it| it.tide == header.tide) {
            let is_proposal = delete.position.seq == 0;
            let saved_ms = if is_proposal { date_ms(header) } else { complete_ms };
            delete.timestamp = delete.timestamp.max(saved_ms);
        }
    }

    /// A time by which every saved write is in `tide` or an earlier one, or 0 if that is unknown.
    pub fn complete_ms(Tide { header, announcements, .. }: &Tide) -> Timestamp {
        let has_read_all = header.lineage.last().is_none_or(|end| header.drained > end.tide)
            && header.damaged_logs.is_empty();
        let lag_ms = MAX_READ_LAG_MS + u64::from(announcements.unread_ms);
        if has_read_all { date_ms(header).saturating_sub(lag_ms) } else { 0 }
    }

    /// Notes that `tide` may have deleted any row.
    pub fn add_unread(&mut self, tide: &Tide) {
        self.forget((tide.header.tide, tide.time_ms()));
    }

    /// Adds what `later` has of the tides after `last`, which is the last tide of this list.
    pub fn append(&mut self, later: &Self, last: TideNo) {
        if later.forgotten.0 > last {
            self.forget(later.forgotten);
        }
        self.listed.extend(later.listed.range(later.count_up_to(last)..));
    }

    /// Keeps at most `max` deletes, and none that is older than every key which the tide with `header`
    /// accepts.
    pub fn trim(&mut self, max: usize, header: &TideHeader) {
        let horizon_ms = header.keys.horizon.saturating_mul(1000);
        let expired = self.listed.iter().take_while(|it| it.timestamp < horizon_ms).count();
        self.keep_newest(max.min(self.listed.len() - expired));
        self.listed.shrink_to(2 * max);

        // Otherwise a time from wrong clocks would have writes refused until it comes.
        let clocks = &header.clocks;
        let now_ms = clocks.store.time_s.max(clocks.gatherer.time_s).saturating_mul(1000);
        let latest_ms = self.listed.back().map_or(0, |it| it.timestamp).max(self.forgotten.1);
        // A restored database has no time before its first tide.
        if now_ms > 0 && latest_ms > now_ms.saturating_add(MAX_AHEAD_MS) {
            let times = self.listed.iter_mut().map(|it| &mut it.timestamp);
            times.chain([&mut self.forgotten.1]).for_each(|time| *time = now_ms.min(*time));
        }
    }

    /// The list for a manifest whose snapshot ends with `tide`.
    pub fn for_manifest(&self, tide: TideNo) -> Self {
        let end = self.count_up_to(tide);
        let start = end.saturating_sub(Self::MAX_IN_MANIFEST);
        let listed = self.listed.range(start..end).copied().collect();
        let mut part = Self { listed, forgotten: self.forgotten };
        self.listed.range(..start).for_each(|it| part.forget((it.tide, it.timestamp)));
        part
    }

    /// The listed deletes from `since_ms` on that `known` has not seen, each as its row, its tide and
    /// its segment. The tides up to `known.seen` are not searched.
    pub fn since(
        &self,
        since_ms: Timestamp,
        known: &Past,
    ) -> impl Iterator<Item = (KeyHash, TideNo, Position)> {
        (self.listed.range(self.count_up_to(known.seen)..))
            .filter(move |it| it.timestamp >= since_ms && !known.sees(it.tide, it.position))
            .map(|it| (it.row, it.tide, it.position))
    }

    /// The last tide of which [`Self::since`] may miss a delete, if there is one.
    pub fn incomplete_up_to(&self, since_ms: Timestamp, known: &Past) -> Option<TideNo> {
        let (tide, timestamp) = self.forgotten;
        (tide > known.seen && timestamp >= since_ms).then_some(tide)
    }

    /// The last tide with a delete that is not listed, or 0.
    pub fn last_forgotten_tide(&self) -> TideNo {
        self.forgotten.0
    }

    /// The memory of the listed deletes, in bytes.
    pub fn memory(&self) -> usize {
        self.listed.capacity() * Self::MEMORY_OF_ONE
    }

    fn count_up_to(&self, tide: TideNo) -> usize {
        self.listed.partition_point(|it| it.tide <= tide)
    }

    fn keep_newest(&mut self, max: usize) {
        while self.listed.len() > max
            && let Some(oldest) = self.listed.pop_front()
        {
            self.forget((oldest.tide, oldest.timestamp));
        }
    }

    fn forget(&mut self, (tide, timestamp): (TideNo, Timestamp)) {
        self.forgotten = (self.forgotten.0.max(tide), self.forgotten.1.max(timestamp));
    }
}

#[cfg(test)]
mod tests {
    use tidemark_crdt::{Change, Op, Write, gather};

    use super::*;
    use crate::Nonce;
    use crate::format::{Entry, SendTiming};

    /// The header of a tide that was cut at the second `tide`.
    fn header(tide: TideNo) -> TideHeader {
        let mut header = TideHeader { tide, ..TideHeader::first(Nonce(1)) };
        header.clocks.store.time_s = tide;
        header
    }

    /// That tide, with deletes of so many `rows`.
    fn deleting(tide: TideNo, rows: usize) -> Tide {
        let row = |at| RowKey::new("t", &format!("{tide}-{at}")).unwrap();
        let ops = (0..rows).map(|at| Op { row: row(at), change: Change::Delete }).collect();
        let (header, write) = (header(tide), Write::new(1, tide * 1000, ops));
        let bytes = Tide::encode(&header, SendTiming::default(), gather(tide, [(1, &write)]));
        Tide::decode(header.id().key(), bytes).unwrap()
    }

    /// How many deletes from the second `since_s` on are listed, if that is all of them.
    fn count(deletes: &RecentDeletes, since_s: u64) -> Option<usize> {
        let (since_ms, known) = (since_s * 1000, Past::of_tides(0));
        let is_complete = deletes.incomplete_up_to(since_ms, &known).is_none();
        is_complete.then(|| deletes.since(since_ms, &known).count())
    }

    #[test]
    fn a_list_is_complete_only_after_the_last_delete_that_it_had_no_room_for() {
        let tides = [(10, 5), (11, 0), (12, 100), (13, 200), (14, 1)];
        let deletes = RecentDeletes::of_tides(&tides.map(|(tide, rows)| deleting(tide, rows)));
        let counts = [10, 12, 13, 14, 15].map(|since_s| count(&deletes, since_s));
        assert_eq!(counts, [None, None, Some(201), Some(1), Some(0)]);
        assert_eq!(
            deletes.incomplete_up_to(0, &Past::of_tides(12)),
            None,
            "a token covers the rest"
        );
    }

    #[test]
    fn a_replica_that_skips_tides_keeps_its_list_and_adds_the_manifests() {
        let tides = [(10, 200), (11, 200), (12, 1), (13, 300)].map(|(at, rows)| deleting(at, rows));
        let mut own = RecentDeletes::of_tides(&tides[..1]);
        own.append(&RecentDeletes::of_tides(&tides[..3]), 10);
        assert_eq!(count(&own, 10), Some(401));
        assert_eq!([10, 11].map(|at| count(&own.for_manifest(11), at)), [None, Some(200)]);

        own.append(&RecentDeletes::of_tides(&tides), 12);
        assert_eq!([13, 14].map(|since_s| count(&own, since_s)), [None, Some(0)]);
    }

    #[test]
    fn deletes_go_once_their_keys_have_expired_and_lose_the_times_of_wrong_clocks() {
        let mut deletes = RecentDeletes::of_tides(&[deleting(10, 1), deleting(1000, 2)]);
        let mut now = header(20);
        now.keys.horizon = 11;
        deletes.trim(1, &now);
        assert_eq!([20, 21].map(|since_s| count(&deletes, since_s)), [None, Some(0)]);

        now.keys.horizon = 21;
        deletes.trim(1, &now);
        assert!(deletes.listed.is_empty());
    }
}
