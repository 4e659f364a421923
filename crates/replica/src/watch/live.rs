//! Live queries: watches of the rows that match a query.
//!
//! Such a watch takes its keys from its index's [`EntryLog`], and so never reads a row that has not
//! matched. Where the log cannot say which rows its client may hold, a resumed watch lists all keys of
//! the tides, as any other watch does. A new watch ends instead, and its client resumes it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tidemark_api::Query;
use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::{RowKey, TideNo};
use tidemark_index::{EntryLog, Selection};
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::xxh3_64;

use super::Shard;
use super::catch_up::Listing;
use crate::Error;
use crate::index::projected_rows;
use crate::read::{Found, find_index};
use crate::shared::Shared;
use crate::state::OwnOp;

/// A round takes no further tide once it has this many keys.
const MAX_KEYS_PER_ROUND: usize = 4096;

/// A hash of all that decides which rows `query` selects: the index's fields, the values and the
/// prefix. It is the same on every replica with that index. The query must have no cursor.
pub(super) fn query_id(shared: &Shared, query: &Query) -> Result<u64, Error> {
    let (_, definition) = find_index(shared, &query.table, &query.index)?;
    let selection = Selection::new(definition, query)?;
    let parts = (definition.to_string(), selection.range(), &*query.prefix);
    Ok(xxh3_64(&postcard::to_stdvec(&parts).expect("a vector takes any bytes")))
}

pub(super) struct LiveQuery {
    pub selection: Selection,
    pub log: Arc<EntryLog>,
    /// The log is of no use up to this tide. The client may have seen those tides' rows elsewhere,
    /// with the own writes of another replica on top.
    useful_after: TideNo,
    /// Whether the client may be told of rows that have never matched.
    pub is_resumed: bool,
    /// The last tide of the round that is partly listed, and the keys that are left.
    round: (TideNo, VecDeque<RowKey>),
    round_memory: usize,
}

impl LiveQuery {
    /// Has the index of `query` log each tide after the one that the replica has now.
    pub async fn start(shared: &Shared, query: &Query, deadline: Instant) -> Result<Self, Error> {
        query.check()?;
        let (indexes, definition) = find_index(shared, &query.table, &query.index)?;
        let selection = Selection::new(definition, query)?;
        // Otherwise the changes of the next tide could be on their way without the log.
        let _turn = timeout_at(deadline, indexes.turn()).await.map_err(|_| Error::Timeout)?;
        let state = shared.lock();
        indexes.reader(definition, state.header().id()).map_err(Error::NoIndex)?;
        let log = indexes.entry_logs().share(definition, state.header().tide);
        let (useful_after, is_resumed, round, round_memory) = Default::default();
        Ok(Self { selection, log, useful_after, is_resumed, round, round_memory })
    }

    /// Notes that the watch is resumed, and that its client has seen no tide after `tide`.
    pub fn resume_at(&mut self, tide: TideNo) {
        (self.useful_after, self.is_resumed) = (tide, true);
    }

    /// The memory of the keys that are left of the round.
    pub fn memory(&self) -> usize {
        self.round_memory
    }

    /// Up to `max_keys` of the keys of `shard` that the tides after `listed` concern, if the log can
    /// tell. `newest` is the replica's tide.
    pub fn list(
        &mut self,
        (listed, newest): (TideNo, TideNo),
        shard: Shard,
        max_keys: usize,
    ) -> Option<Listing> {
        if self.round.1.is_empty() {
            let (mut upto, mut keys) = (listed, BTreeSet::new());
            while (self.useful_after..newest).contains(&upto)
                && keys.len() < MAX_KEYS_PER_ROUND
                && let Some(entries) = self.log.get(upto + 1)
            {
                let found = self.selection.rows_in(&entries);
                keys.extend(found.filter(|key| shard.contains(key.as_bytes())));
                upto += 1;
            }
            self.round_memory = keys.iter().map(memory_of).sum();
            self.round = (Some(upto).filter(|&upto| upto > listed)?, keys.into_iter().collect());
        }
        let (upto, left) = &mut self.round;
        let keys = Vec::from_iter(left.drain(..max_keys.min(left.len())));
        self.round_memory -= keys.iter().map(memory_of).sum::<usize>();
        Some(Listing { keys, upto: *upto, is_complete: left.is_empty() })
    }

    /// Forgets the round that is partly listed.
    pub fn restart(&mut self) {
        (self.round, self.round_memory) = Default::default();
    }

    /// Makes each of the rows `found` for `keys` seem absent, unless it matches.
    pub async fn filter(
        &self,
        shared: &Shared,
        keys: &[RowKey],
        found: &mut [Found],
    ) -> tidemark_bucket::Result<()> {
        for (key, found) in keys.iter().zip(found) {
            let matches = match found {
                Found::Row(row) => row.as_ref().is_some_and(|row| self.selection.has_row(row)),
                Found::TooLarge => Box::pin(self.has_large_row(shared, key)).await?,
            };
            if !matches {
                *found = Found::Row(None);
            }
        }
        Ok(())
    }

    /// Whether the row matches now. If that has changed since it was read, another event follows.
    async fn has_large_row(&self, shared: &Shared, key: &RowKey) -> tidemark_bucket::Result<bool> {
        let indexes = shared.indexes.as_ref().expect("a live query has an index");
        let (view, tide, own) = {
            let (state, only_key) = (shared.lock(), KeyRange::of_key(key.as_bytes()));
            (state.layers().view_of([key]), state.header().tide, state.shown_rows(&only_key))
        };
        let fields = indexes.fields_of(key.table());
        let mut rows =
            projected_rows(indexes.recent_rows(), (&view, tide), &[key], &fields).await?;
        let (mut row, _) = rows.next().expect("one row was asked for").await?;
        row.join(OwnOp::layer(own.iter().flat_map(|(_, ops)| ops), tide).projected(&fields), 0);
        Ok(self.selection.has_state(key, &row))
    }
}

fn memory_of(key: &RowKey) -> usize {
    size_of::<RowKey>() + key.as_bytes().len()
}
