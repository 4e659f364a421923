//! Finding the receipt of an attempt's key, and keeping that knowledge current as tides arrive.

use tidemark_crdt::{Dot, ElementRange, KeyWindow, LogId, Receipt, Row, RowKey};
use tokio::time::Instant;

use super::KeyedAttempt;
use crate::rows::with_rows;
use crate::state::State;
use crate::write::WriteRequest;
use crate::{Error, WriteError};

/// What is known about a key's receipt as of the last tide applied.
pub(super) enum ReceiptLookup {
    /// The receipt's row has not been fetched, or cannot be brought up to date from memory.
    NeedsFetch,
    /// There is no receipt, or it has expired.
    Absent,
    Found(Receipt),
}

pub(super) fn unexpired(row: &Row, window: &KeyWindow) -> Option<Receipt> {
    Receipt::from_row(row).filter(|receipt| !receipt.has_expired(window))
}

impl KeyedAttempt<'_> {
    fn receipt_rows(&self) -> impl Iterator<Item = &RowKey> {
        self.key.receipt_rows().map(|(row, _)| row)
    }

    /// Fetches the receipt's row, and those of the aliases.
    pub(super) async fn look_up(&mut self, deadline: Instant) -> Result<(), Error> {
        let rows = Vec::from_iter(self.receipt_rows().cloned());
        let found = with_rows(self.shared, &rows, deadline, |state, rows| {
            (rows.into_iter().map(|row| row.into_row()).collect(), state.header().tide)
        });
        self.looked_up = Some(found.await?);
        Ok(())
    }

    /// The receipt that format 3 stored under the key that it took this one for, and that key's home.
    /// A replica that takes writes has all of those, and none is added, so one look is enough.
    pub(super) async fn former_receipt(
        &self,
        request: &WriteRequest<'_, impl Fn() -> bool>,
    ) -> Result<Option<(Option<LogId>, Receipt)>, Error> {
        let Some(receipts) = self.format_3 else { return Ok(None) };
        let Some(key) = receipts.former_key(self.key) else { return Ok(None) };
        self.shared.may_write(&mut self.shared.lock(), request.arrival.at)?;
        let rows = std::slice::from_ref(key.receipt_row());
        let found = with_rows(self.shared, rows, request.stamp_by, |_, mut rows| {
            Receipt::from_row(&rows.remove(0).into_row())
        });
        let is_former = |it: &Receipt| {
            receipts.includes(it.proposal.map(|dot| dot.position.log).or(key.home()))
        };
        Ok(Box::pin(found).await?.filter(is_former).map(|receipt| (key.home(), receipt)))
    }

    /// Brings the fetched row of the receipt up to the last tide applied, and reads the receipt.
    pub(super) fn current_receipt(&mut self, state: &State) -> ReceiptLookup {
        let header = state.header();
        let current = self.looked_up.take().and_then(|(rows, tide)| {
            let catch_up = |(key, row)| state.layers().catch_up(key, row, &ElementRange::ALL, tide);
            self.receipt_rows().zip(rows).map(catch_up).collect::<Option<Vec<_>>>()
        });
        let Some(rows) = current else { return ReceiptLookup::NeedsFetch };
        let found = rows.iter().map(|row| unexpired(row, &header.keys));
        let chosen = self.key.choose_receipt(found, |it| self.checksums.matches(it));
        self.looked_up = Some((rows, header.tide));
        chosen.map_or(ReceiptLookup::Absent, |(_, receipt)| ReceiptLookup::Found(receipt))
    }

    /// Waits for the tide that decides the proposal at `dot`, and returns the key's receipt. If
    /// there is none, the proposal was dropped or will be, and never appears.
    pub(super) async fn decided(
        &mut self,
        dot: Dot,
        deadline: Instant,
    ) -> Result<Option<Receipt>, WriteError> {
        let shared = self.shared;
        let is_decided = |state: &mut State| {
            // Once another attempt has left its receipt, this proposal can only be dropped.
            let has_receipt = matches!(self.current_receipt(state), ReceiptLookup::Found(_));
            let is_settled = has_receipt || state.header().vector.includes(dot.position);
            (is_settled || self.guards.give_up_if_overtaken(state, &self.ops, dot)).then_some(())
        };
        shared.wait_until(deadline, is_decided).await.ok_or_else(|| self.timed_out())?;
        loop {
            let (lookup, is_expired) = {
                let state = shared.lock();
                (self.current_receipt(&state), self.is_expired(state.header()))
            };
            let receipt = match lookup {
                ReceiptLookup::NeedsFetch => {
                    self.look_up(deadline).await.map_err(WriteError::unknown)?;
                    continue;
                }
                ReceiptLookup::Absent => None,
                ReceiptLookup::Found(receipt) => Some(receipt),
            };
            // `KeyExpired` would tell the client that this attempt was not stored. And the receipt
            // of a plain key may by now belong to a later use of the key.
            if is_expired && receipt.is_none_or(|it| it.until.is_some()) {
                return Err(WriteError::unknown(Error::Timeout));
            }
            return Ok(receipt);
        }
    }
}
