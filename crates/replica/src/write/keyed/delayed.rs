//! A write that was delayed on its way, and would bring back a row that was deleted meanwhile (rule
//! W10 in `docs/protocol.md`).
//!
//! A dated key tells when its write was first sent. That is only a client's word, so it can have the
//! write refused, and never changes what a saved write does. Only a late write looks for deletes.

use tidemark_bucket::format::LastDelete;
use tidemark_crdt::{Past, Row, RowKey, changed_rows};

use super::KeyedAttempt;
use crate::Error;
use crate::rows::with_rows;
use crate::write::WriteRequest;

impl KeyedAttempt<'_> {
    /// A row whose delete this attempt has seen, although that came clearly after the write's first
    /// sending, and no token covers it.
    pub(super) async fn deleted_on_the_way<F>(
        &self,
        request: &WriteRequest<'_, F>,
    ) -> Result<Option<RowKey>, Error> {
        let (Some(sent_by_ms), Some(arrival)) = (self.key.sent_by_ms(), &request.arrival.held)
        else {
            return Ok(None);
        };
        let date_ms = arrival.header.clocks.store.time_s.saturating_mul(1000);
        let is_late = arrival.stamp.moment.times.store_ms.max(date_ms) >= sent_by_ms;
        // A conditional write is judged on the rows as they are.
        if !is_late || request.is_conditional() {
            return Ok(None);
        }
        let mut known = Past::of_tides(0);
        for session in request.options.sessions() {
            known.seen = known.seen.max(session.tide().tide);
            known = session.own_segment().into_iter().fold(known, Past::with);
        }
        // A delete that came after the arrival overrules the write.
        let would_be_undone = |LastDelete { timestamp, tide, position }| {
            timestamp >= sent_by_ms
                && arrival.stamp.past.sees(tide, position)
                && !known.sees(tide, position)
        };
        let mut rows = changed_rows(&self.ops);
        for required in request.precondition.required_rows(&self.ops) {
            rows.remove(required);
        }

        let keys = Vec::from_iter(rows.iter().map(|row| LastDelete::key(row)));
        let fetch = with_rows(self.shared, &keys, request.stamp_by, |state, found| {
            let is_deleted = |row: &RowKey, stored: &Row| {
                let own = state.shown_layer(row).and_then(|layer| layer.tombstone());
                let own = own.iter().flat_map(|it| it.deletes());
                let own = own.map(|it| LastDelete {
                    timestamp: it.timestamp,
                    tide: it.tide,
                    position: it.position,
                });
                own.chain(LastDelete::from_row(stored)).any(would_be_undone)
            };
            let mut found = rows.into_iter().zip(found.into_iter().map(|it| it.into_row()));
            found.find(|(row, stored)| is_deleted(row, stored)).map(|(row, _)| row.clone())
        });
        Box::pin(fetch).await
    }
}
