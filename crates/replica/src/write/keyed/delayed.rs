//! A write that was delayed on its way, and would bring back a row that was deleted meanwhile (rule
//! W10 in `docs/protocol.md`).
//!
//! A dated key tells when its write was first sent. That is only a client's word, so it can have the
//! write refused, and never changes what a saved write does.

use std::collections::BTreeMap;

use tidemark_bucket::sst::KeyHash;
use tidemark_crdt::{Delete, Past, RowKey, changed_rows};

use super::KeyedAttempt;
use crate::Error;
use crate::rows::check_existence;
use crate::write::WriteRequest;

impl KeyedAttempt<'_> {
    /// Looks for a delete of one of the rows that this attempt has seen, although it came clearly
    /// after the write's first sending, and no token covers it. Sets `deleted` or `may_be_deleted`.
    pub(super) fn look_for_deletes_on_the_way<F>(&mut self, request: &WriteRequest<'_, F>) {
        let Some((sent_by_ms, arrival)) = self.key.sent_by_ms().zip(request.arrival.held.as_ref())
        else {
            return;
        };
        let date_ms = arrival.header.clocks.store.time_s.saturating_mul(1000);
        let is_late = arrival.stamp.moment.times.store_ms.max(date_ms) >= sent_by_ms;
        // A conditional write is judged on the rows as they are.
        if !is_late || request.is_conditional() {
            return;
        }
        let mut known = Past::of_tides(0);
        for session in request.options.sessions() {
            known.seen = known.seen.max(session.tide().tide);
            known = session.own_segment().into_iter().fold(known, Past::with);
        }
        let mut rows = changed_rows(&self.ops);
        for required in request.precondition.required_rows(&self.ops) {
            rows.remove(required);
        }
        let by_hash = BTreeMap::from_iter(rows.iter().map(|&it| (KeyHash::of(it.as_bytes()), it)));

        let state = self.shared.lock();
        known.seen = known.seen.max(state.tide_dates().tide_before(sent_by_ms));
        // A delete that came after the arrival overrules the write. A checked one would have let it count.
        let has_seen = |tide, position| arrival.stamp.past.sees(tide, position);
        let would_be_undone = |it: &Delete| {
            it.timestamp >= sent_by_ms && has_seen(it.tide, it.position) && !it.is_checked()
        };
        let is_deleted_in_own_log = |row: &&RowKey| {
            let own = state.shown_layer(row).and_then(|layer| layer.tombstone());
            own.is_some_and(|it| it.unseen_by(&known).any(would_be_undone))
        };
        let in_tides = state
            .recent_deletes()
            .since(sent_by_ms, &known)
            .find_map(|(row, tide, at)| by_hash.get(&row).copied().filter(|_| has_seen(tide, at)));
        self.deleted = in_tides.or(rows.iter().copied().find(is_deleted_in_own_log)).cloned();
        if !state.recent_deletes().is_complete_since(sent_by_ms, &known) {
            self.may_be_deleted = rows.into_iter().cloned().collect();
        }
    }

    /// Fails unless all the rows in `may_be_deleted` exist, so that the write brings none back.
    /// Another replica may know more, so the failure is not recorded.
    pub(super) async fn check_none_comes_back<F>(
        &mut self,
        request: &WriteRequest<'_, F>,
    ) -> Result<(), Error> {
        let rows = std::mem::take(&mut self.may_be_deleted);
        let missing = check_existence(self.shared, &rows, request.stamp_by, |_, it| it.cloned());
        missing.await?.map_or(Ok(()), |row| Err(Error::MayBeDeleted(row)))
    }
}
