//! Reading a batch as JSON, in groups if its rows would take too much memory together.

use tidemark_crdt::{RowKey, RowValue, limits};
use tokio::time::Instant;

use super::large::LargeRows;
use super::{Found, JsonRows, MAX_BATCH_MEMORY, answer, batch_estimate, read_when_fresh};
use crate::admission::memory::{Priority, cooperate, set_charge_or_stop};
use crate::shared::Shared;
use crate::{Error, ReadResult, Replica, RequestOptions};

const GROUPS: usize = 8;

impl Replica {
    /// As [`Self::read`], with the rows as JSON.
    pub async fn read_as_json(
        &self,
        keys: &[RowKey],
        options: &RequestOptions,
    ) -> Result<ReadResult<JsonRows>, Error> {
        let deadline = options.deadline();
        let mut answer = match self.read(keys, options).await {
            Err(Error::TooLarge) => {
                return Box::pin(self.read_in_groups(keys, options, deadline)).await;
            }
            other => other?,
        };
        let mut rows = JsonRows::default();
        for row in std::mem::take(&mut answer.value) {
            append(&self.shared, &mut rows, row).await;
        }
        Ok(answer.map(|_| rows))
    }

    /// Reads a batch that may be too large for [`Self::read`] only because it has millions of short
    /// members. It reads and encodes a part at a time, in more round trips.
    async fn read_in_groups(
        &self,
        keys: &[RowKey],
        options: &RequestOptions,
        deadline: Instant,
    ) -> Result<ReadResult<JsonRows>, Error> {
        let shared = &*self.shared;
        let attempt = || async {
            let (groups, answer) = {
                let state = shared.lock();
                let groups = keys.chunks(keys.len().div_ceil(GROUPS).max(1));
                let groups =
                    groups.map(|keys| (keys, LargeRows::new(&state, Vec::from_iter(keys))));
                (Vec::from_iter(groups), answer(shared, &state, options, ()))
            };
            let Some(answer) = answer else { return Ok(None) };
            Ok(encode(shared, &groups, deadline).await?.map(|rows| answer.map(|()| rows)))
        };
        let estimate = batch_estimate(keys.len(), MAX_BATCH_MEMORY, Priority::Request);
        read_when_fresh(shared, options, deadline, Some(estimate), attempt).await
    }
}

/// `None` means that the read must start again at a newer version.
async fn encode(
    shared: &Shared,
    groups: &[(&[RowKey], LargeRows<'_>)],
    deadline: Instant,
) -> Result<Option<JsonRows>, Error> {
    let (mut rows, mut size) = (JsonRows::default(), 0);
    for (keys, group) in groups {
        let Some(mut found) = group.read(shared, deadline).await? else { return Ok(None) };
        for (index, key) in keys.iter().enumerate() {
            if size > limits::ANSWER {
                return Err(Error::TooLarge);
            }
            let is_repeated = keys[index + 1..].contains(key);
            let row = if is_repeated { found.get(key).cloned() } else { found.remove(key) };
            let Found::Row(row) = row.expect("each row was read") else {
                return Err(Error::RowTooLarge(key.clone()));
            };
            size += row.as_ref().map_or(0, RowValue::answer_size);
            append(shared, &mut rows, row).await;
        }
        set_charge_or_stop(size).await;
    }
    Ok(Some(rows))
}

async fn append(shared: &Shared, rows: &mut JsonRows, row: Option<RowValue>) {
    let Some(row) = row else { return rows.add_null() };
    cooperate(row.size()).await;
    rows.add_or_keep(row, shared.bucket.env()).await;
}
