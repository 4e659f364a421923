//! The rows in which an attempt stores a receipt, if its key has aliases.
//!
//! No attempt is answered from a receipt until all of its key's own rows have one. So a client that has
//! had an answer finds it again through any of them.

use tidemark_bucket::format::Features;
use tidemark_crdt::{AliasKind, Change, CommitMode, Dot, Op, Receipt, RowKey};

use super::KeyedAttempt;
use super::receipt::unexpired;
use crate::Error;
use crate::state::{Stamped, State};
use crate::write::{WriteRequest, stamp};

fn has_copies(state: &State) -> bool {
    state.manifest().features.contains(Features::RECEIPT_COPIES)
}

impl KeyedAttempt<'_> {
    /// Without its notice, another load would not see the write of one with `--add`.
    pub(super) fn check_has_copies_for_add(&self) -> Result<(), Error> {
        let is_of_add = self.key.load_checksum().and(self.key.born()).is_some();
        if is_of_add && !has_copies(&self.shared.lock()) {
            return Err(Error::Invalid("run `tidemark upgrade` before `load --add`".into()));
        }
        Ok(())
    }

    /// Whether the receipt that was `found` must be copied before it is the answer.
    pub(super) fn lacks_copy(&self, state: &State, found: Receipt, is_fast: bool) -> bool {
        self.checksums.matches(found) && self.has_free_row(state, is_fast)
    }

    /// Whether the receipt that was `found` refuses this attempt, although a later tide may have a
    /// copy that answers it.
    pub(super) fn may_refuse_wrongly(&self, state: &State, found: Receipt) -> bool {
        !self.has_drained && !self.checksums.matches(found) && self.has_free_row(state, false)
    }

    fn has_free_row(&self, state: &State, is_fast: bool) -> bool {
        has_copies(state) && self.own_rows().any(|row| !self.is_taken(state, row, is_fast))
    }

    /// Stamps `ops` with a receipt in each of the key's own rows that has none. It `is_copy` if another
    /// attempt has decided the write.
    pub(super) fn stamp_with_receipt(
        &self,
        state: &mut State,
        request: &WriteRequest<'_, impl Fn() -> bool>,
        ops: Vec<Op>,
        Stamping { is_fast, is_copy }: Stamping,
        receipt_at: impl Fn(Dot) -> Receipt,
    ) -> Result<Stamped, Error> {
        let is_free = |row: &&RowKey| !self.is_taken(state, row, is_fast);
        let mut rows = Vec::from_iter(self.own_rows().filter(is_free).cloned());
        // Two notices from the fast path would be added up. Those of proposals have different names.
        let notices =
            self.key.notice_rows(!is_fast).filter(|row| !(is_fast || is_copy) || is_free(row));
        let mut notices = Vec::from_iter(notices.cloned());
        if !has_copies(state) {
            rows.truncate(1);
            notices.clear();
        }
        let aliases = (self.key.receipt_rows())
            .filter(|&(row, kind)| !is_fast && kind != AliasKind::Unrelated && !rows.contains(row))
            .map(|(row, _)| row);
        let stamped = stamp(self.shared, state, request, ops, |dot| {
            let receipt = Some((rows[0].clone(), receipt_at(dot)));
            let guards = aliases.filter(|_| !is_copy).cloned().collect();
            let checks = self.guards.checks.iter().filter(|_| !is_copy).cloned().collect();
            CommitMode { is_proposal: !is_fast, receipt, guards, checks, ..CommitMode::default() }
                .with_copies(&rows[1..], &notices)
        })?;
        if is_fast {
            rows.extend(notices);
            state.record_fast_path(self.key, rows, stamped.dot.position, receipt_at(stamped.dot));
        }
        Ok(stamped)
    }

    fn own_rows(&self) -> impl Iterator<Item = &RowKey> {
        self.key.receipt_rows().filter(|&(_, kind)| kind == AliasKind::Own).map(|(row, _)| row)
    }

    /// The checksum for a copy of `found`. A load that has sent its increments goes on to make those
    /// that the rows lack, so the receipt becomes its own.
    pub(super) fn checksum_of_copy(&self, found: Receipt) -> u64 {
        let counts = || self.ops.iter().any(|op| matches!(op.change, Change::Incr { .. }));
        self.key.load_checksum().filter(|_| counts()).unwrap_or(found.checksum)
    }

    /// Whether this attempt has found a receipt in `row`, which needs no renewal.
    fn is_taken(&self, state: &State, row: &RowKey, is_fast: bool) -> bool {
        if is_fast {
            return state.recent_keys().has_receipt(self.key, row);
        }
        let needs_renewal = |it: Receipt| {
            let is_taken_over = it.checksum != self.checksum_of_copy(it);
            it.until.is_some_and(|until| until < self.renew_until || is_taken_over)
        };
        let found = self.looked_up.iter().flat_map(|(rows, _)| rows);
        let mut found = self.key.receipt_rows().zip(found).filter(|((it, _), _)| *it == row);
        found.any(|((_, kind), found)| {
            let receipt = unexpired(found, &state.header().keys);
            receipt.is_some_and(|it| kind != AliasKind::Own || !needs_renewal(it))
        })
    }
}

/// How a receipt enters the own log.
#[derive(Clone, Copy)]
pub(super) struct Stamping {
    pub is_fast: bool,
    pub is_copy: bool,
}
