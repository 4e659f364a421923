//! Deleting every row under a prefix.

use futures::TryStreamExt;
use tidemark_client::{Client, RowId};

use crate::Error;
use crate::scan::scan;

const WRITE_CONCURRENCY: usize = 32;

/// Counts the rows of `table` whose keys start with `prefix`, and deletes them if `apply` says so.
/// That takes every write which was saved before the call. A row that is written meanwhile may stay.
pub async fn delete_prefix(
    client: &Client,
    table: &str,
    prefix: &str,
    apply: bool,
) -> Result<u64, Error> {
    let delete = |(rows, session): (Vec<(String, _)>, String)| async move {
        if apply && !rows.is_empty() {
            let ops = rows.iter().map(|(key, _)| RowId::new(table, key).delete());
            client.resume(session).write(Vec::from_iter(ops)).await?;
        }
        Ok(rows.len() as u64)
    };
    let counts = scan(client.clone(), table, prefix).map_ok(delete);
    counts
        .try_buffer_unordered(WRITE_CONCURRENCY)
        .try_fold(0, async |sum, rows| Ok(sum + rows))
        .await
}
