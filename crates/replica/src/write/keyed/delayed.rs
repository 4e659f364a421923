//! A write that was delayed on its way, and would bring back a row that was deleted meanwhile (rule
//! W10 in `docs/protocol.md`).
//!
//! A dated key tells when its write was first sent. That is only a client's word, so it can have the
//! write refused, and never changes what a saved write does. Nothing is fetched: a delete whose tide
//! has left the memory goes unnoticed.

use tidemark_crdt::{Delete, Past, RowKey, changed_rows};

use super::KeyedAttempt;
use crate::write::WriteRequest;

impl KeyedAttempt<'_> {
    /// A row whose delete this attempt has seen, although that came clearly after the write's first
    /// sending, and no token covers it.
    pub(super) fn deleted_on_the_way<F>(&self, request: &WriteRequest<'_, F>) -> Option<RowKey> {
        let (sent_by_ms, arrival) = (self.key.sent_by_ms()?, request.arrival.held.as_ref()?);
        let date_ms = arrival.header.clocks.store.time_s.saturating_mul(1000);
        let is_late = arrival.stamp.moment.times.store_ms.max(date_ms) >= sent_by_ms;
        // A conditional write is judged on the rows as they are.
        if !is_late || request.is_conditional() {
            return None;
        }
        let mut known = Past::of_tides(0);
        for session in request.options.sessions() {
            known.seen = known.seen.max(session.tide().tide);
            known = session.own_segment().into_iter().fold(known, Past::with);
        }
        // A delete that came after the arrival overrules the write. A checked one would have let it count.
        let would_be_undone = |it: &Delete| {
            let is_seen = arrival.stamp.past.sees(it.tide, it.position);
            it.timestamp >= sent_by_ms && is_seen && it.overrules(false)
        };
        let mut rows = changed_rows(&self.ops);
        for required in request.precondition.required_rows(&self.ops) {
            rows.remove(required);
        }

        let state = self.shared.lock();
        let after = state.tide_dates().tide_before(sent_by_ms).max(known.seen);
        let is_deleted = |row: &&RowKey| {
            let own = state.shown_layer(row).and_then(|layer| layer.tombstone());
            let mut tombstones =
                own.into_iter().chain(state.layers().recent_tombstones(row, after));
            tombstones.any(|it| it.unseen_by(&known).any(would_be_undone))
        };
        rows.into_iter().find(is_deleted).cloned()
    }
}
