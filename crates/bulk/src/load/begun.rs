//! Choosing between two readings of a file, of which an earlier version may have begun to load one.

use std::path::Path;

use futures::{StreamExt, TryStreamExt, future, stream};
use tidemark_client::{Client, Pull};
use tidemark_formats::Spool;

use super::file::batches;
use super::first::ask;
use super::survey::READ_CONCURRENCY;
use super::{Checked, Existing};
use crate::Error;
use crate::conditional::WRITE_CONCURRENCY;

/// Replaces the rows of `file` with the `earlier` ones, if a load of those has begun, and says so. Each
/// has its own keys, so a load of the other would add to its counters again.
pub async fn resume_earlier(
    client: &mut Client,
    file: &mut Checked,
    mut earlier: Checked,
    existing: Existing,
    temp: &Path,
) -> Result<bool, Error> {
    client.fields(&file.bounds[0], None, 1, Pull::Strong).await?;
    if !has_begun(client, &mut earlier, existing, temp).await? {
        return Ok(false);
    }
    if has_begun(client, file, existing, temp).await? {
        return Err(Error::InDoubt(
            "two versions of this program have each loaded this file or a part of it, so some \
             counters may have got it twice. Compare them with the file, and load the differences"
                .into(),
        ));
    }
    *file = earlier;
    Ok(true)
}

/// Whether a write of `file` has a receipt. A load has only so many in flight, so it sends no later one
/// until one of the first is saved.
async fn has_begun(
    client: &Client,
    file: &mut Checked,
    existing: Existing,
    temp: &Path,
) -> Result<bool, Error> {
    let copy = Spool::new(temp).map_err(Error::Temp)?;
    let rows = std::mem::replace(&mut file.rows, copy).into_rows().map_err(Error::Temp)?;
    let rows = rows.map(|row| row.and_then(|row| file.rows.push(&row).map(drop).map(|()| row)));
    let mut first = Vec::new();
    for (ops, number) in batches(rows).zip(0..) {
        let ops = ops?;
        if ops.counts() && first.len() < WRITE_CONCURRENCY {
            first.push((ops.ids(), existing.key(file.digest, number)));
        }
    }
    let answers = stream::iter(first).map(|(rows, key)| {
        let mut client = client.clone();
        async move { ask(&mut client, &rows, Some(&key)).await }
    });
    answers.buffer_unordered(READ_CONCURRENCY).try_any(|tide| future::ready(tide.is_some())).await
}
