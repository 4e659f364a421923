//! What each tide changed in each row.

use std::collections::BTreeSet;
use std::io::Write;

use serde::Serialize;
use tidemark_bucket::Error as BucketError;
use tidemark_bucket::format::Tide;
use tidemark_bucket::sst::{Block, InMemorySst, Source};
use tidemark_crdt::{ElementRange, RowChanges, RowKey, Span, TideNo};
use tidemark_places::Places;

use super::moment::last_tide;
use super::tides::Tides;
use super::{At, format_time, now_ms};
use crate::{Error, Result, Selection};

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
/// version `to`, or else up to now. Returns the number of lines.
pub async fn print(
    places: &Places,
    from: &At,
    to: Option<&At>,
    rows: &Selection,
    mut out: impl Write,
) -> Result<u64> {
    let (after, _) = last_tide(places, from).await?;
    let (mut tides, mut lines, mut text) = (between(places, after, to).await?, 0, Vec::new());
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
    out.flush().map(|()| lines).map_err(Error::Output)
}

/// Those of `rows` that have been deleted since the tide `after`, whether or not they exist again.
pub async fn deleted_since(
    places: &Places,
    after: TideNo,
    rows: &Selection,
) -> Result<BTreeSet<RowKey>> {
    let (mut tides, mut deleted) = (between(places, after, None).await?, BTreeSet::new());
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

async fn between(places: &Places, after: TideNo, to: Option<&At>) -> Result<Tides> {
    let now_ms = now_ms(places.home());
    let to = to.filter(|to| !matches!(to, &&At::Time(ms) if ms > now_ms));
    let (upto, head) = last_tide(places, to.unwrap_or(&At::Time(now_ms))).await?;
    let upto = if to.is_some() { upto } else { head.tide };
    if upto < after {
        return Err(Error::Refused("`--to` is before `--from`".into()));
    }
    Ok(Tides::of_chain(places, &head, Span { after, upto }))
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
