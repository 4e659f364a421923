//! A write that was delayed on its way, while one of its rows was deleted (rule W10 in
//! `docs/protocol.md`). It would bring that row back, or change or erase a new one.
//!
//! A dated key tells when its write was first sent. That is only a client's word, so it can have the
//! write refused, and never changes what a saved write does.
//!
//! The check is made in the step that stamps the write, so no wait or pull can go round it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use tidemark_bucket::format::RecentDeletes;
use tidemark_bucket::sst::KeyHash;
use tidemark_crdt::{
    Change, Delete, Past, Position, RowKey, Span, TideNo, Timestamp, changed_rows,
};

use super::KeyedAttempt;
use super::step::Step;
use crate::Error;
use crate::drain::drain;
use crate::rows::{TideSummary, Wanted, check_existence, search_old_tides};
use crate::state::{State, Times};
use crate::write::WriteRequest;
use crate::write::intents::{had_intent, wait_for_earlier_intents};

/// The deletes of an attempt's rows that came clearly after its write's first sending, and that no
/// token covers.
pub(super) struct LaterDeletes {
    sent_by_ms: Timestamp,
    /// What the tokens cover, and the tides that have been searched or are too old to matter.
    known: Past,
    rows: BTreeMap<KeyHash, RowKey>,
    /// Each as its row, its tide and its segment.
    found: Vec<(RowKey, TideNo, Position)>,
}

impl LaterDeletes {
    fn add(&mut self, deletes: &RecentDeletes, known: &Past) {
        let of_rows = |(row, tide, at)| Some((self.rows.get(&row)?.clone(), tide, at));
        self.found.extend(deletes.since(self.sent_by_ms, known).filter_map(of_rows));
    }
}

/// Tides whose deletes the replica's list lacks.
pub(super) struct Unlisted {
    upto: TideNo,
    /// What was known before the list was searched.
    known: Past,
}

impl KeyedAttempt<'_> {
    /// Sets `deleted` if the write must be refused for a delete, were it stamped now. Returns the step
    /// that is needed before that can be told.
    pub(super) fn check_for_later_deletes<F>(
        &mut self,
        state: &State,
        request: &WriteRequest<'_, F>,
        now: Times,
    ) -> Result<Option<Step>, Error> {
        let date_ms = state.header().clocks.store.time_s.saturating_mul(1000);
        let is_late = |&sent_by_ms: &Timestamp| now.store_ms.max(date_ms) >= sent_by_ms;
        // A conditional write is judged on the rows as they are.
        let sent_by_ms =
            self.key.sent_by_ms().filter(is_late).filter(|_| !request.is_conditional());
        let Some(sent_by_ms) = sent_by_ms.filter(|_| self.deleted.is_none()) else {
            return Ok(None);
        };
        let stamp = request.stamp_of_unconditional(state)?;
        let later = self.later_deletes.get_or_insert_with(|| {
            let mut known = Past::of_tides(state.tide_dates().tide_before(sent_by_ms));
            for session in request.options.sessions() {
                known.seen = known.seen.max(session.tide().tide);
                known = session.own_segment().into_iter().fold(known, Past::with);
            }
            let rows = request.precondition.named_rows(&self.ops);
            let rows = rows.map(|row| (KeyHash::of(row.as_bytes()), row.clone())).collect();
            LaterDeletes { sent_by_ms, known, rows, found: Vec::new() }
        });
        let (known, list) = (later.known.clone(), state.recent_deletes());
        later.add(list, &known);
        later.known.seen = known.seen.max(state.header().tide);

        // A delete that the write has not seen is concurrent with its changes, and the join decides. But
        // nothing overrules the write's own deletes, which would erase a new row. Nor does a checked delete
        // overrule anything, and one that had begun before the write arrived may be saved already.
        let arrived_late = stamp.moment.times.store_ms >= sent_by_ms;
        let changed = changed_rows(&self.ops);
        let arrival = request.arrival.held.as_ref().filter(|_| arrived_late);
        let has_intent = |row: &RowKey| arrival.is_some_and(|it| had_intent(state, row, it));
        let counts = |row: &RowKey, tide, at| {
            stamp.past.sees(tide, at) || !changed.contains(row) || has_intent(row)
        };
        let in_tides = later.found.iter().find(|(row, tide, at)| counts(row, *tide, *at));
        let is_deleted_in_own_log = |row: &&RowKey| {
            let own = state.shown_layer(row).and_then(|layer| layer.tombstone());
            let mut deletes = own.iter().flat_map(|it| it.unseen_by(&known));
            let is_later = |it: &Delete| it.timestamp.max(state.complete_ms()) >= sent_by_ms;
            deletes.any(|it| is_later(it) && counts(row, it.tide, it.position))
        };
        let deleted = in_tides.map(|(row, ..)| row);
        self.deleted = deleted.or_else(|| later.rows.values().find(is_deleted_in_own_log)).cloned();
        if self.deleted.is_some() {
            return Ok(None);
        }
        if let Some(upto) = list.incomplete_up_to(sent_by_ms, &known) {
            return Ok(Some(Step::SearchOldTides(Unlisted { upto, known })));
        }
        let deletes = self.ops.iter().any(|op| op.change == Change::Delete);
        let may_miss_one = || {
            arrived_late && deletes && !self.has_drained || changed.iter().any(|it| has_intent(it))
        };
        Ok((!self.has_caught_up && may_miss_one()).then_some(Step::CatchUp))
    }

    /// Waits until the replica has every delete that the write could undo. A checked one that is in progress
    /// may be stamped after a drain, and still be gathered before the write.
    pub(super) async fn catch_up<F>(&mut self, request: &WriteRequest<'_, F>) -> Result<(), Error> {
        wait_for_earlier_intents(self.shared, request, &self.ops).await?;
        drain(self.shared, request.stamp_by).await?;
        self.has_caught_up = true;
        Ok(())
    }

    /// Looks for the deletes that the replica's list lacks.
    pub(super) async fn search_for_later_deletes<F>(
        &mut self,
        request: &WriteRequest<'_, F>,
        Unlisted { upto, known }: Unlisted,
    ) -> Result<(), Error> {
        let later = self.later_deletes.as_mut().expect("the list has been searched");
        let found_before = later.found.len();
        let visit = |tide: &TideSummary| {
            later.add(&tide.deletes, &known);
            let is_earlier = tide.latest_write_ms.is_some_and(|ms| ms < later.sent_by_ms);
            if is_earlier { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let span = Span { after: known.seen, upto };
        let is_complete =
            search_old_tides(self.shared, span, Wanted::Deletes, request.stamp_by, visit).await?;
        if is_complete || later.found.len() > found_before {
            return Ok(());
        }
        self.check_is_harmless(request).await
    }

    /// For a write that is older than the tides which are kept. Fails unless it brings no row back, and
    /// erases none. Another replica may know more, so the failure is not recorded.
    async fn check_is_harmless<F>(&self, request: &WriteRequest<'_, F>) -> Result<(), Error> {
        let (shared, deadline) = (self.shared, request.stamp_by);
        let changed = Vec::from_iter(changed_rows(&self.ops).into_iter().cloned());
        if let Some(row) = check_existence(shared, &changed, deadline, |_, it| it.cloned()).await? {
            return Err(Error::MayBeDeleted(row));
        }
        for op in self.ops.iter().filter(|op| op.change == Change::Delete) {
            let row = std::slice::from_ref(&op.row);
            if check_existence(shared, row, deadline, |_, missing| missing.is_none()).await? {
                return Err(Error::MayBeDeleted(op.row.clone()));
            }
        }
        Ok(())
    }
}
