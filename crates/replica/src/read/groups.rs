//! Reading a batch whose rows would take too much memory together, although their JSON does not.

use tidemark_crdt::{RowKey, limits};
use tokio::time::Instant;

use super::large::LargeRows;
use super::{Found, JsonRows, MAX_BATCH_MEMORY, RowList, answer, batch_estimate, read_when_fresh};
use crate::admission::memory::{Priority, cooperate, set_charge_or_stop};
use crate::shared::Shared;
use crate::{Error, ReadResult, Replica, RequestOptions};

const GROUPS: usize = 8;

impl Replica {
    /// As [`Self::read`], for a batch that is [too large](Error::TooLarge) for that because it has
    /// millions of short members. It reads and encodes a part at a time, in more round trips.
    pub async fn read_in_groups(
        &self,
        keys: &[RowKey],
        options: &RequestOptions,
    ) -> Result<ReadResult<JsonRows>, Error> {
        if keys.len() > limits::ROWS {
            return Err(super::too_many_rows());
        }
        let (shared, deadline) = (&*self.shared, options.deadline());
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
            match row.expect("each row was read") {
                Found::TooLarge => return Err(Error::RowTooLarge(key.clone())),
                Found::Row(None) => rows.add_null(),
                Found::Row(Some(row)) => {
                    size += row.json_size();
                    cooperate(row.size()).await;
                    rows.add(row, shared.bucket.env()).await;
                }
            }
        }
        set_charge_or_stop(size).await;
    }
    Ok(Some(rows))
}
