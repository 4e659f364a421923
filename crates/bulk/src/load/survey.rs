//! The second pass, which finds what only the database can say against a load. It changes no row.

use std::collections::BTreeSet;
use std::path::Path;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_client::{Client, Code, Pull, RowId, WriteError, WriteOptions};
use tidemark_crdt::{Change, DEADLINE_FIELD, Json};
use tidemark_formats::Spool;

use super::file::batches;
use super::{Checked, Existing, plain_key};
use crate::ops::{Ops, is_due};
use crate::{Error, live};

const READ_CONCURRENCY: usize = 32;

/// Rows that may be written.
pub struct Surveyed {
    /// A session that has seen every write which was saved before, so no such delete wins over the load.
    pub(super) client: Client,
    pub(super) file: Checked,
    pub(super) existing: Existing,
    /// The numbers of the writes that are known to have been made.
    pub(super) made: BTreeSet<u64>,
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
    let probes = stream::iter(&file.bounds).map(|row| probe(client.clone(), row, None));
    probes.buffer_unordered(READ_CONCURRENCY).try_for_each(async |_| Ok(())).await?;
    client.fields(&file.bounds[0], None, 1, Pull::Strong).await?;

    let (mut copy, mut made) = (Spool::new(temp).map_err(Error::Temp)?, BTreeSet::new());
    let rows = file.rows.into_rows().map_err(Error::Temp)?;
    let rows = rows.map(|row| row.and_then(|row| copy.push(&row).map(drop).map(|()| row)));
    let surveys = stream::iter(batches(rows).zip(0..)).map(|(ops, number)| {
        let (client, key) = (client.clone(), plain_key(file.digest, number));
        async move { Ok((number, survey_write(client, ops?, key, existing, now_ms).await?)) }
    });
    let record = |(number, (is_made, overdue))| {
        made.extend(Some(number).filter(|_| is_made));
        file.counts.overdue += overdue;
        std::future::ready(Ok::<_, Error>(()))
    };
    surveys.buffered(READ_CONCURRENCY).try_for_each(record).await?;
    Ok(Surveyed { client, file: Checked { rows: copy, ..file }, existing, made })
}

/// Whether the write has been made under `key`, and how many of its rows are overdue.
async fn survey_write(
    mut client: Client,
    ops: Ops,
    key: String,
    existing: Existing,
    now_ms: u64,
) -> Result<(bool, u64), Error> {
    let counts = |it: &Change| existing != Existing::Keep && counter(it).is_some();
    let mut rows = ops.rows;
    rows.retain(|(_, changes)| {
        changes.iter().any(|it| counts(it) || passed_deadline(it, now_ms).is_some())
    });
    if rows.is_empty() {
        return Ok((false, 0));
    }
    let ids = Vec::from_iter(rows.iter().map(|(row, _)| row.clone()));
    let (mut counted, mut overdue) = (None, 0);
    for ((id, changes), row) in rows.iter().zip(live::read(&mut client, &ids).await?.0) {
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
        let mut fields = changes.iter().filter(|it| counts(it)).filter_map(counter);
        counted = counted.or(fields.find(|it| row.counters.contains_key(*it)).map(|it| (id, it)));
    }
    let Some((row, field)) = counted else { return Ok((false, overdue)) };
    let is_made = probe(client, row, Some(key)).await?;
    if !is_made && existing == Existing::Refuse {
        return Err(Error::InDoubt(format!(
            "the counter `{field}` of the row {:?} of {} exists, and nothing shows whether this \
             file has been added to it. If the file was loaded before, wholly or in part, finish \
             that with --keep-counters. To add it to the counters that exist, give --add {}",
            row.key,
            row.table,
            now_ms / 1000
        )));
    }
    Ok((is_made, overdue))
}

/// The counter whose value `change` changes.
fn counter(change: &Change) -> Option<&str> {
    match change {
        Change::Incr { field, by } if *by != 0 => Some(field),
        _ => None,
    }
}

fn passed_deadline(change: &Change, now_ms: u64) -> Option<&Json> {
    match change {
        Change::Set { field, value } if field == DEADLINE_FIELD && is_due(value, now_ms) => {
            Some(value)
        }
        _ => None,
    }
}

/// Sends a write to `row` whose conditions contradict each other. Returns whether another write has
/// used `key`. If none has, none that is still on its way can.
async fn probe(mut client: Client, row: &RowId, key: Option<String>) -> Result<bool, Error> {
    let only_if = Some(vec![row.exists(), row.is_missing()]);
    let how = WriteOptions { key, only_if, pull: Pull::None, ..WriteOptions::default() };
    let failure = match client.write_with([row.unset("none")], how).await {
        Ok(_) => return Err(Error::InDoubt("the replica does not test conditions".into())),
        Err(failure) => failure,
    };
    let (WriteError::Refused(why) | WriteError::Unknown { cause: why, .. }) = &failure else {
        return Err(failure.into());
    };
    match why.code() {
        Some(Code::KeyReused) => Ok(true),
        // A replica tests the token and looks for a receipt before it tests conditions.
        Some(Code::ConditionFailed | Code::Contended) => Ok(false),
        _ => Err(why.clone().into()),
    }
}
