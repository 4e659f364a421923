//! What each tide changed in each row.

use std::collections::BTreeSet;
use std::io::Write;

use serde::Serialize;
use tidemark_bucket::Error as BucketError;
use tidemark_bucket::format::Tide;
use tidemark_bucket::sst::{Block, InMemorySst, Source};
use tidemark_crdt::{ElementRange, RowChanges, RowKey, Span, TideNo};
use tidemark_places::Places;

use super::gathered::{Gathered, TAKEOVER_TIMEOUT, wait_for_saved};
use super::moment::last_tide;
use super::tides::Tides;
use super::{At, format_time};
use crate::walk::Walk;
use crate::{Error, Result, Selection, Store};

/// One line of the output.
#[derive(Serialize)]
struct Line<'a> {
    tide: TideNo,
    time: &'a str,
    table: &'a str,
    key: &'a str,
    #[serde(flatten)]
    changes: RowChanges,
}

/// Writes a JSON line for each tide and each of its `rows`, from after the version `from` up to the
/// version `to`, or else up to now. Returns the number of lines. If some saved write is in no tide
/// yet, it writes all the lines that there are, and then fails.
pub async fn print(
    places: &Places,
    from: &At,
    to: Option<&At>,
    rows: &Selection,
    mut out: impl Write,
) -> Result<u64> {
    let (after, _) = last_tide(places, from).await?;
    let (mut tides, is_whole) = between(places, after, to).await?;
    let (mut lines, mut text) = (0, Vec::new());
    while let Some(tide) = tides.next().await? {
        let time = &format_time(tide.time_ms());
        for_each_block(&tide, rows, |sst, block| {
            for at in (0..block.count()).filter(|&at| rows.contains(block.key(at))) {
                let key = &row_key(sst, block.key(at))?;
                let changes = sst.row(&block.value(at), &ElementRange::ALL)?.into_changes();
                let (tide, table, key) = (tide.header.tide, key.table(), key.key());
                serde_json::to_writer(&mut text, &Line { tide, time, table, key, changes })
                    .expect("a vector takes any bytes");
                text.push(b'\n');
                lines += 1;
            }
            out.write_all(&text).map(|()| text.clear()).map_err(Error::Output)
        })?;
    }
    out.flush().map_err(Error::Output)?;
    is_whole.map(|()| lines)
}

/// Those of `rows` that have been deleted since the tide `after`, whether or not they exist again.
pub async fn deleted_since(
    places: &Places,
    after: TideNo,
    rows: &Selection,
) -> Result<BTreeSet<RowKey>> {
    let (mut tides, is_whole) = between(places, after, None).await?;
    is_whole?;
    let mut deleted = BTreeSet::new();
    while let Some(tide) = tides.next().await? {
        for_each_block(&tide, rows, |sst, block| {
            for (key, _) in block.tombstones(|key| rows.contains(key)) {
                deleted.insert(row_key(sst, key)?);
            }
            Ok(())
        })?;
    }
    Ok(deleted)
}

/// The tides after `after`, up to `to` or else the newest, and the reason if they lack a saved write.
async fn between(places: &Places, after: TideNo, to: Option<&At>) -> Result<(Tides, Result<()>)> {
    let ((upto, head), is_whole) = match to {
        Some(to) => (last_tide(places, to).await?, Ok(())),
        None => {
            let (walk, is_whole) = walk_to_now(&places.into()).await?;
            ((walk.last_stored_tide(), walk.decided().clone()), is_whole)
        }
    };
    if upto < after {
        return Err(Error::Refused("`--to` is before `--from`".into()));
    }
    Ok((Tides::of_chain(places, &head, Span { after, upto }), is_whole))
}

async fn walk_to_now(store: &Store) -> Result<(Walk, Result<()>)> {
    Ok(match wait_for_saved(store, &mut (), TAKEOVER_TIMEOUT).await {
        Ok(Gathered::All(walk)) => (walk, Ok(())),
        Ok(Gathered::Partly(walk)) => {
            let why = format!(
                "the changes end with tide:{}, and lack saved writes that wait for a gatherer. \
                 Start a compactor, and run this again",
                walk.last_stored_tide()
            );
            (walk, Err(Error::Refused(why)))
        }
        Err(error) => (Walk::to_end(store, &mut ()).await?, Err(error)),
    })
}

/// Calls `visit` with each block of `tide` that may have some of `rows`.
fn for_each_block(
    tide: &Tide,
    rows: &Selection,
    mut visit: impl FnMut(&InMemorySst, &Block) -> Result<()>,
) -> Result<()> {
    let Some(sst) = &tide.rows else { return Ok(()) };
    let blocks = sst.index_in_memory().blocks_of(&rows.range());
    blocks.into_iter().try_for_each(|at| visit(sst, &sst.decode(at..at + 1)?[0]))
}

fn row_key(sst: &InMemorySst, key: &[u8]) -> Result<RowKey> {
    Ok(RowKey::from_bytes(key).map_err(|why| BucketError::corrupt(sst.sst().key, why))?)
}
