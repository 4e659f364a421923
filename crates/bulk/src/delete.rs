//! Deleting every row under a prefix.

use std::pin::pin;

use futures::TryStreamExt;
use futures::future::try_join_all;
use tidemark_client::{Client, RowId};
use tidemark_crdt::limits;

use crate::conditional::{MAX_ATTEMPTS, Verdict, WRITE_CONCURRENCY, unchanged, write_if};
use crate::live::{self, Live, LivePage, scan};
use crate::{Error, Start};

const PAGE_CONCURRENCY: usize = WRITE_CONCURRENCY * limits::GUARDED_ROWS / limits::ROWS;

/// What [`delete_prefix`] has done, or would do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Deleted {
    /// The rows that are deleted.
    pub rows: u64,
    /// The rows that stay, because they were written to after the call began.
    pub kept: u64,
}

/// Counts the rows of `table` whose keys start with `prefix`, and deletes them if `apply` says so.
/// A row that has been written to since the call began stays, and is passed to `on_kept`.
pub async fn delete_prefix(
    client: Client,
    table: &str,
    prefix: &str,
    apply: bool,
    on_kept: impl Fn(&str),
) -> Result<Deleted, Error> {
    let start = &Start::now(client, table, prefix, apply).await?;
    let delete_page = |LivePage { rows, upto, session, .. }| async move {
        let rows = Vec::from_iter(rows.into_iter().map(|(key, _)| RowId::new(table, key)));
        let groups = rows.chunks(limits::GUARDED_ROWS).filter(|_| apply);
        let deletes = groups.map(|rows| delete(start.client.resume(&session), rows, start));
        Ok((rows.len(), try_join_all(deletes).await?.concat(), upto))
    };
    let pages = scan(start.client.clone(), table, prefix).map_ok(delete_page);
    let (mut pages, mut done) = (pin!(pages.try_buffered(PAGE_CONCURRENCY)), Deleted::default());
    while let Some((count, kept, upto)) = pages.try_next().await? {
        kept.iter().for_each(|row| on_kept(&row.key));
        done.rows += (count - kept.len()) as u64;
        done.kept += kept.len() as u64;
        upto.inspect(|key| start.forget_upto(key));
    }
    Ok(done)
}

/// Deletes those of `rows` that have not been written to since the `start`, and returns the others.
async fn delete(mut client: Client, rows: &[RowId], start: &Start) -> Result<Vec<RowId>, Error> {
    let (mut untouched, mut written, mut failures) = (rows.to_vec(), Vec::new(), 0);
    loop {
        let mut conditions = Vec::new();
        written.extend(untouched.extract_if(.., |row| {
            let tide = start.untouched_until(&row.key);
            conditions.extend(tide.map(|tide| unchanged(row, tide)));
            tide.is_none()
        }));
        if untouched.is_empty() {
            break;
        }
        if failures == MAX_ATTEMPTS + rows.len() {
            let key = &untouched[0].key;
            return Err(Error::InDoubt(format!(
                "the replica cannot tell whether {key:?} has changed, since it has too little \
                 memory for the recent tides"
            )));
        }
        let deletes = untouched.iter().map(RowId::delete).collect();
        match write_if(&mut client, conditions, deletes).await? {
            Verdict::Saved(_) => break,
            Verdict::False { tide, .. } => start.reach(tide).await?,
            Verdict::Contended => {}
        }
        failures += 1;
    }
    // That write may have been another delete.
    let mut kept = Vec::new();
    for row in written {
        if !matches!(live::get(&mut client, &row).await?.0, Live::Row(None)) {
            kept.push(row);
        }
    }
    Ok(kept)
}
