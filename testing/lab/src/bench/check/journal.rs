//! An in-memory record of all that clients sent and were told, compactly encoded and sharded by
//! row.
//!
//! Half an hour at peak is 54 million writes. At some 80 bytes each they fit in memory, and only a
//! few of the shards are ever unpacked at once.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::history::{Answer, Dot, Version};
use super::row::{Change, Row, RowId};
use crate::bench::clock::Micros;

pub const SHARDS: usize = 128;

/// Shards grow by chunks, because copying one large buffer would stall the load.
const CHUNK_BYTES: usize = 64 * 1024;

/// One fact about a row.
#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    Preloaded(Row),
    Wrote(WriteRecord, Vec<Change>),
    /// A write to the row was refused. The row is read at the end, to check that the write never
    /// appeared.
    Refused,
    Answered(Answer),
}

/// A write that was saved, or may have been.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteRecord {
    /// The replica that stamped the write. `None` if attempts went to several, since any of them
    /// may have.
    pub replica: Option<usize>,
    /// What the replica must have reached before it stamped the write.
    pub after: Version,
    pub saved: Option<Dot>,
    /// When the write was answered, on the clock that timed the answers of `replica`.
    /// [`Micros::MAX`] if that is another machine's.
    pub answered_at: Micros,
    /// A time before the first attempt, on the same clock. 0 if that is another machine's.
    pub sent_at: Micros,
    /// Whether `replica` gave the answer. Another may get the write in a tide, and answer a resend
    /// before `replica` has learned that it is saved.
    pub is_answered_by_replica: bool,
    /// Set for one of the write's rows, so that a write to several is counted once.
    pub first_row: bool,
}

impl WriteRecord {
    /// A time by which the replica that stamped the write knew that it was saved.
    pub fn known_saved_at(&self) -> Micros {
        if self.is_answered_by_replica { self.answered_at } else { Micros::MAX }
    }

    /// The slots of other logs that the session knew, given where this write was `saved`: those
    /// that its token's tide includes, and the one segment that the token names beyond that tide.
    pub fn foreign_past(&self, saved: Dot) -> (Vec<Dot>, Option<Dot>) {
        // Another log's segment can only have reached this replica in a tide.
        // Which log is the replica's own is not told for a write that is saved in a tide.
        let is_foreign =
            |other: &Dot| other.is_tide() || other.log != saved.log && !saved.is_tide();
        let mut in_tides: Vec<Dot> = self.after.plus.iter().copied().filter(is_foreign).collect();
        let in_token = in_tides.pop_if(|it| !it.is_tide() && self.after.plus.last() == Some(it));
        (in_tides, in_token)
    }
}

/// Entries, in shards that share no row.
#[derive(Debug)]
pub struct Journal {
    shards: Vec<Shard>,
}

/// The entries for some of the rows.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Shard {
    chunks: Vec<Vec<u8>>,
}

impl Default for Journal {
    fn default() -> Journal {
        Journal { shards: std::iter::repeat_with(Shard::default).take(SHARDS).collect() }
    }
}

impl Journal {
    pub fn push(&mut self, row: &RowId, entry: &Entry) {
        // Neighbouring keys share a shard, so that reading it back fetches each block only once.
        let neighbourhood = &row.key.as_bytes()[..row.key.len().saturating_sub(3)];
        let chunks = &mut self.shards[xxh3_64(neighbourhood) as usize % SHARDS].chunks;
        let chunk = chunks.pop_if(|chunk| chunk.len() < CHUNK_BYTES - 1024);
        let chunk = chunk.unwrap_or_else(|| Vec::with_capacity(CHUNK_BYTES));
        chunks.push(postcard::to_extend(&(row, entry), chunk).expect("entries can be encoded"));
    }

    pub fn merge(&mut self, other: Journal) {
        for (index, shard) in other.shards.into_iter().enumerate() {
            self.add_shard(index, shard);
        }
    }

    pub fn take_shard(&mut self, index: usize) -> Shard {
        std::mem::take(&mut self.shards[index])
    }

    /// Adds the entries that another journal had in its shard of that number.
    pub fn add_shard(&mut self, index: usize, shard: Shard) {
        self.shards[index].chunks.extend(shard.chunks);
    }

    pub fn entries(&self) -> impl Iterator<Item = (RowId, Entry)> {
        self.shards.iter().flat_map(Shard::entries)
    }

    pub fn into_shards(self) -> Vec<Shard> {
        self.shards
    }
}

impl Shard {
    pub fn entries(&self) -> impl Iterator<Item = (RowId, Entry)> {
        self.chunks.iter().flat_map(|chunk| {
            let mut rest = chunk.as_slice();
            std::iter::from_fn(move || {
                if rest.is_empty() {
                    return None;
                }
                let entry;
                (entry, rest) = postcard::take_from_bytes(rest).expect("we encoded this entry");
                Some(entry)
            })
        })
    }
}
