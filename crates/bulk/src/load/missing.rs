//! Writing what the live rows lack of a write that may have been made before.

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_client::{Client, Row, RowId};
use tidemark_crdt::{Change, limits};

use crate::conditional::{MAX_ATTEMPTS, Verdict, unchanged, write_if};
use crate::ops::{changes_counter, encode};
use crate::{Error, live};

/// For each of the writes that a load has in flight.
const WRITE_CONCURRENCY: usize = 8;

/// Makes the changes that do not show. A counter is incremented only if it does not exist. Returns how
/// many of the others differ from their increment.
pub(super) async fn write_missing(
    mut client: Client,
    mut rows: Vec<(RowId, Vec<Change>)>,
) -> Result<u64, Error> {
    let mut other_counters = 0;
    for attempt in 0..MAX_ATTEMPTS {
        let ids = Vec::from_iter(rows.iter().map(|(row, _)| row.clone()));
        let (found, tide) = live::read(&mut client, &ids).await?;
        for ((_, changes), row) in rows.iter_mut().zip(found) {
            let Some(row) = row else { continue };
            other_counters += changes.iter().filter(|it| has_other_count(&row, it)).count() as u64;
            changes.retain(|change| !shows(&row, change));
        }
        let (counting, others): (Vec<_>, Vec<_>) =
            rows.into_iter().partition(|(_, changes)| changes.iter().any(changes_counter));
        let others = encode(&others);
        if !others.is_empty() {
            client.write(others).await?;
        }
        // After a conflict each row is written alone, so that a busy one holds up no other.
        let groups = counting.chunks(if attempt == 0 { limits::GUARDED_ROWS } else { 1 });
        let writes = Vec::from_iter(groups.map(|group| {
            let (mut client, group) = (client.clone(), group.to_vec());
            async move {
                let conditions = group.iter().map(|(row, _)| unchanged(row, tide)).collect();
                let verdict = write_if(&mut client, conditions, encode(&group)).await?;
                let is_saved = matches!(verdict, Verdict::Saved(_));
                Ok::<_, Error>(if is_saved { Vec::new() } else { group })
            }
        }));
        rows = stream::iter(writes).buffer_unordered(WRITE_CONCURRENCY).try_concat().await?;
        if rows.is_empty() {
            return Ok(other_counters);
        }
    }
    let RowId { table, key } = &rows[0].0;
    Err(Error::InDoubt(format!(
        "the row {key:?} of {table} lacks a counter, and changes too often to be given it safely"
    )))
}

fn shows(row: &Row, change: &Change) -> bool {
    match change {
        Change::Set { field, value } => row.registers.get(field.as_str()) == Some(value),
        Change::SetRanked { field, ranked } => {
            row.registers.get(field.as_str()) == Some(&ranked.value)
                && row.ranks.get(field.as_str()) == Some(&ranked.rank)
        }
        Change::Incr { field, .. } => row.counters.contains_key(field.as_str()),
        Change::Add { field, member } => {
            row.sets.get(field.as_str()).is_some_and(|set| set.contains(member.as_str()))
        }
        _ => false,
    }
}

fn has_other_count(row: &Row, change: &Change) -> bool {
    matches!(change, Change::Incr { field, by }
        if row.counters.get(field.as_str()).is_some_and(|&count| count != i128::from(*by)))
}
