//! Leaving out the rows whose writes have all lost to a higher rank, and so have changed nothing.

use tidemark_bucket::sst::KeyHash;
use tidemark_crdt::{ElementRange, Rank, Row, RowKey, Text};

use super::Watch;
use crate::read::Found;
use crate::state::State;

impl Watch {
    /// Whether the writes to the row `key` that are still to be delivered are known to have lost.
    pub(super) fn is_outranked(&self, key: &RowKey, found: &Found) -> bool {
        let Some(row) = found.row().filter(|row| !row.ranks.is_empty()) else { return false };
        let state = self.replica.shared.lock();
        !self.delivered_early.contains_key(key)
            && self.has_only_lower_ranks(&state, key, |field| row.ranks.get(field).copied())
    }

    /// The same for a watch that reads no rows. It can tell only if the row is cached.
    pub(super) fn is_cached_row_outranked(&self, key: &RowKey) -> bool {
        let mut state = self.replica.shared.lock();
        state.row_cache().has_ranks(key)
            && (state.cached_row(key))
                .is_some_and(|row| self.has_only_lower_ranks(&state, key, |field| row.rank(field)))
    }

    /// Whether every write to the row since the bookmark has a rank below the one that is `shown` for its
    /// register. That one is then older, and nothing has replaced it. The tides must be in memory.
    fn has_only_lower_ranks(
        &self,
        state: &State,
        key: &RowKey,
        shown: impl Fn(&Text) -> Option<Rank>,
    ) -> bool {
        let Some(tides) = state.layers().tides_after(self.delivered.tide) else { return false };
        let has_lost = |delta: Option<Row>| delta.is_none_or(|it| it.has_only_lower_ranks(&shown));
        let hash = KeyHash::of(key.as_bytes());
        let with_row = Vec::from_iter(tides.filter(|(_, tide)| tide.may_contain(key, hash)));
        // The newest write has usually won, which ends the search.
        has_lost(state.shown_layer(key))
            && with_row.into_iter().rev().all(|(_, tide)| {
                !tide.has_resident_split(key)
                    && (tide.resident_row(key, &ElementRange::ALL))
                        .is_some_and(|delta| delta.is_ok_and(has_lost))
            })
    }
}
