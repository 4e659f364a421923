//! Deleting rows that are due, without a race against those who extend them.
//!
//! A row's deadline is checked, and its delete stamped, under one hold of the lock. The delete is a
//! proposal guarded by the row, so it counts only if nobody has touched the row since that check.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tidemark_bucket::table::Chunk;
use tidemark_crdt::{Admission, Change, ElementKey, Op, RowKey, TideNo};
use tokio::time::Instant;

use super::Request;
use crate::state::{Shared, State};
use crate::{Call, Error};

const PURGE_TIMEOUT: Duration = Duration::from_secs(15);
/// The delete of a row that is still being written is dropped each time, however often it is tried.
const MAX_ATTEMPTS: usize = 2;

impl Shared {
    /// Deletes those of `rows` whose deadline is at or before `due_by_ms`. Every write that was
    /// stamped before that time must be in the tides applied. Returns the earliest deadline that may
    /// be left: a later one, or `due_by_ms` if a delete may have been dropped.
    pub(crate) async fn purge(&self, mut rows: Vec<RowKey>, due_by_ms: u64) -> Result<u64, Error> {
        let call = &Call { timeout: PURGE_TIMEOUT, ..Call::default() };
        let request = Request::unconditional(call);
        let mut next_ms = u64::MAX;
        // A row leaves the list only when a read shows that it is not due, for example deleted.
        for _ in 0..MAX_ATTEMPTS {
            let Some((chunks, tide)) = self.read_deadlines(&rows, request.deadline).await? else {
                continue;
            };
            let propose = |state: &mut State, _: Option<&RowKey>| {
                let mut proposed = Vec::new();
                for (key, chunk) in std::mem::take(&mut rows).into_iter().zip(chunks) {
                    let Some(Chunk { row, range }) = chunk else { continue };
                    let Some(row) = state.layers.catch_up(&key, Arc::new(row), &range, tide) else {
                        rows.push(key);
                        continue;
                    };
                    let deadline_ms = row.deadline_ms().unwrap_or(u64::MAX);
                    if deadline_ms > due_by_ms {
                        next_ms = next_ms.min(deadline_ms);
                        continue;
                    }
                    let ops = vec![Op { row: key.clone(), change: Change::Delete }];
                    let admission = |_| Admission { is_proposal: true, receipt: None };
                    proposed.push(self.stamp(state, &request, ops, admission)?.dot);
                    rows.push(key);
                }
                Ok(proposed)
            };
            for dot in self.when_writable(&request, propose).await? {
                self.until_decided(dot, request.deadline).await.ok_or(Error::Timeout)?;
            }
            if rows.is_empty() {
                return Ok(next_ms);
            }
        }
        Ok(due_by_ms)
    }

    /// The part of each of `rows` that has its deadline, and the tide as of which that is. `None`
    /// means that it should be tried again.
    async fn read_deadlines(
        &self,
        rows: &[RowKey],
        deadline: Instant,
    ) -> Result<Option<(Vec<Option<Chunk>>, TideNo)>, Error> {
        let (view, tide) = {
            let state = self.lock();
            (state.layers.view(), state.header.tide)
        };
        let read = async {
            let joined = view.all_joined(&Vec::from_iter(rows)).await?;
            let mut readers: Vec<_> =
                joined.into_iter().map(|row| row.read_from(ElementKey::DEADLINE)).collect();
            try_join_all(readers.iter_mut().map(|reader| reader.next())).await
        };
        Ok(self.read_view(&view, deadline, read).await?.map(|chunks| (chunks, tide)))
    }
}
