//! The second pass, which finds what only the database can say against a load. It changes no row.

use std::path::Path;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_client::{Client, Pull};
use tidemark_crdt::{Change, DEADLINE_FIELD, Json, TideNo};
use tidemark_formats::Spool;

use super::file::batches;
use super::first::{ask, existing_counter};
use super::{Checked, Existing, unexplained};
use crate::ops::{Ops, is_due};
use crate::{Error, live};

/// Most of these are of 16 rows, and may wait for a tide.
pub(super) const READ_CONCURRENCY: usize = 128;

/// Rows that may be written.
pub struct Surveyed {
    /// A session that has seen every write which was saved before, so no such delete wins over the load.
    pub(super) client: Client,
    /// The last tide that had been saved by then.
    pub(super) began: TideNo,
    pub(super) file: Checked,
    pub(super) existing: Existing,
}

/// Fails if the token may not write all rows, if a counter might count twice, or if a live row would get
/// a deadline that has passed at `now_ms`. The rows are copied within the folder `temp`.
pub async fn survey(
    mut client: Client,
    mut file: Checked,
    existing: Existing,
    now_ms: u64,
    temp: &Path,
) -> Result<Surveyed, Error> {
    // A token's limit is a prefix, which all keys have if the first and the last do.
    let probes = stream::iter(&file.bounds).map(|row| {
        let mut client = client.clone();
        async move { ask(&mut client, std::slice::from_ref(row), None).await }
    });
    probes.buffer_unordered(READ_CONCURRENCY).try_for_each(async |_| Ok(())).await?;
    let began = client.fields(&file.bounds[0], None, 1, Pull::Strong).await?.version.tide;

    let mut copy = Spool::new(temp).map_err(Error::Temp)?;
    let rows = file.rows.into_rows().map_err(Error::Temp)?;
    let rows = rows.map(|row| row.and_then(|row| copy.push(&row).map(drop).map(|()| row)));
    let surveys = stream::iter(batches(rows).zip(0..)).map(|(ops, number)| {
        let (client, key) = (client.clone(), existing.key(file.digest, number));
        async move { survey_write(client, ops?, key, existing, now_ms).await }
    });
    let record = |overdue| {
        file.counts.overdue += overdue;
        std::future::ready(Ok::<_, Error>(()))
    };
    surveys.buffer_unordered(READ_CONCURRENCY).try_for_each(record).await?;
    Ok(Surveyed { client, began, file: Checked { rows: copy, ..file }, existing })
}

/// Checks the write that has `key`, and returns how many of its rows are overdue.
async fn survey_write(
    mut client: Client,
    ops: Ops,
    key: String,
    existing: Existing,
    now_ms: u64,
) -> Result<u64, Error> {
    let counts = existing != Existing::Keep && ops.counts();
    let mut changes = ops.rows.iter().flat_map(|(_, changes)| changes);
    if !counts && !changes.any(|it| passed_deadline(it, now_ms).is_some()) {
        return Ok(0);
    }
    let (found, mut overdue) = (live::read(&mut client, &ops.ids()).await?.0, 0);
    for ((id, changes), row) in ops.rows.iter().zip(&found) {
        let deadline = changes.iter().find_map(|change| passed_deadline(change, now_ms));
        overdue += u64::from(deadline.is_some());
        let Some(row) = row else { continue };
        if deadline.is_some_and(|it| row.registers.get(DEADLINE_FIELD) != Some(it)) {
            return Err(Error::InDoubt(format!(
                "the row {:?} of {} exists, and would be deleted, since its `{DEADLINE_FIELD}` in \
                 the file has passed. Remove the deadlines that have passed, or their rows",
                id.key, id.table
            )));
        }
    }
    // Asking also keeps the receipt from expiring during this run, so `--add` asks too.
    if let Some((row, field)) = existing_counter(&ops.rows, &found).filter(|_| counts)
        && ask(&mut client, &ops.ids(), Some(&key)).await?.is_none()
        && existing == Existing::Refuse
    {
        return Err(unexplained(row, field));
    }
    Ok(overdue)
}

fn passed_deadline(change: &Change, now_ms: u64) -> Option<&Json> {
    let (field, value, _) = change.as_set()?;
    (field == DEADLINE_FIELD && is_due(value, now_ms)).then_some(value)
}
