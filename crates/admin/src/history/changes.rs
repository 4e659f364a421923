//! What each tide changed in each row.

use std::collections::BTreeSet;
use std::io::Write;

use serde::Serialize;
use tidemark_bucket::Error as BucketError;
use tidemark_bucket::format::Tide;
use tidemark_bucket::sst::{Block, InMemorySst, Source};
use tidemark_crdt::{Delete, Op, Row, RowChanges, RowKey, Span, TideNo, VersionVector};
use tidemark_places::Places;

use super::ahead::Ahead;
use super::gathered::{Gathered, TAKEOVER_TIMEOUT, wait_for_saved};
use super::moment::{Moment, last_tide, read_numbered};
use super::point::Point;
use super::recent::{Recent, deltas_in, joined};
use super::tides::Tides;
use super::{At, format_time};
use crate::import::traces::follows_import;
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
    #[serde(skip_serializing_if = "RowChanges::is_empty")]
    lost: RowChanges,
}

/// What to show of the writes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Show {
    /// Only what took effect.
    Effects,
    /// Also what lost to a rank, to a concurrent delete, or to a concurrent write of an earlier tide.
    AlsoLost,
}

/// Writes a JSON line for each tide and each of its `rows`, from after the version `from` up to the
/// version `to`, or else up to now. Applied in order, the lines lead from the one to the other.
/// Returns the number of lines. If some saved write is in no tide
/// yet, it writes all the lines that there are, and then fails.
pub async fn print(
    places: &Places,
    from: &At,
    to: Option<&At>,
    rows: &Selection,
    show: Show,
    mut out: impl Write,
) -> Result<u64> {
    let start = Point::find(places, from).await?;
    let (after, mut own) = (start.shared, start.own_tides(places));
    start.doubt.map_or(Ok(()), Err)?;
    if after == 1 && matches!(from, At::Time(_)) && Box::pin(is_before_import(places, from)).await?
    {
        return Err(Error::NotKept(format!(
            "{from} may be before the import, whose rows are in no tide; give tide:1 for the \
             changes since the import"
        )));
    }
    let mut ahead = Ahead::after(after);
    while let Some(tide) = own.next().await? {
        ahead.extend_to(&tide.header);
        deltas_in(&tide, rows)?.into_iter().for_each(|(key, delta)| ahead.add(key, delta));
    }
    let (mut tides, is_whole) = between(places, after, to).await?;
    let (mut recent, mut lines) = (Recent::after(after, places, start.head.clone(), rows), 0);
    let mut print_line = |(tide, time): &(TideNo, String), key: &RowKey, (changes, lost)| {
        let lost = if show == Show::AlsoLost { lost } else { RowChanges::default() };
        let line = Line { tide: *tide, time, table: key.table(), key: key.key(), changes, lost };
        if line.changes.is_empty() && line.lost.is_empty() {
            return Ok(());
        }
        let mut text = serde_json::to_vec(&line).expect("a vector takes any bytes");
        text.push(b'\n');
        lines += 1;
        out.write_all(&text).map_err(Error::Output)
    };
    let mut when = (after, String::new());
    while let Some(tide) = tides.next().await? {
        when = (tide.header.tide, format_time(tide.time_ms()));
        let deltas = deltas_in(&tide, rows)?;
        recent.prefetch(&deltas).await?;
        for (key, delta) in deltas.iter().filter(|(key, delta)| !ahead.holds_back(key, delta)) {
            let before = recent.beneath(key, &[delta], tide.header.tide - 1).await?;
            let asked = delta.clone().into_changes();
            print_line(&when, key, asked.split(&before, &joined(&before, delta)))?;
        }
        if show == Show::AlsoLost {
            for Op { row, change } in lost_within(&tide, &deltas, rows)? {
                print_line(&when, &row, (RowChanges::default(), change.into()))?;
            }
        }
        if ahead.is_reached_by(&tide.header) {
            for (key, rest) in ahead.take_rest(&mut recent).await? {
                print_line(&when, &key, rest)?;
            }
        }
        recent.push(&tide.header, deltas);
    }
    // The tide that has reached the snapshot is not read if it has no rows.
    for (key, rest) in ahead.take_rest(&mut recent).await?.into_iter().filter(|_| is_whole.is_ok())
    {
        if to.is_some() {
            let why = format!("`--to` may lack some writes of {from}; give a later one");
            return Err(Error::Refused(why));
        }
        print_line(&when, &key, rest)?;
    }
    out.flush().map_err(Error::Output)?;
    is_whole.map(|()| lines)
}

/// The operations on `rows` that have lost to a rank or a delete of their own `tide`, which has `deltas`.
fn lost_within(tide: &Tide, deltas: &[(RowKey, Row)], rows: &Selection) -> Result<Vec<Op>> {
    let mut lost = Vec::new();
    for (row, delta) in deltas {
        lost.extend(delta.outranked().map(|change| Op { row: row.clone(), change }));
    }
    if let Some(left_out) = &tide.announcements.lost {
        let ops = left_out.unpack(tide.header.id().key())?.into_iter().map(|it| it.op);
        lost.extend(ops.filter(|op| rows.contains(op.row.as_bytes())));
    }
    Ok(lost)
}

/// Whether `from`, which is before tide 2, is also before the history of a database that began with rows.
async fn is_before_import(places: &Places, from: &At) -> Result<bool> {
    match Moment::find(places, from).await {
        Err(Error::NotKept(_)) => {}
        found => return found.map(|_| false),
    }
    match Moment::find(places, &At::Tide(1)).await {
        Err(Error::NotKept(_)) => {}
        first => return Ok(first?.base.files().next().is_some()),
    }
    let (second, head) = last_tide(places, &At::Tide(2)).await?;
    Ok(read_numbered(places, &head, second).await?.is_some_and(|it| follows_import(&it.header)))
}

/// Those of `rows` that have been deleted since the tide `after`, whether or not they exist again. The
/// saved deletes in the segments of `known` are left out: a snapshot may have them ahead of the tides.
#[crate::boxed]
pub async fn deleted_since(
    places: &Places,
    after: TideNo,
    known: &VersionVector,
    rows: &Selection,
) -> Result<BTreeSet<RowKey>> {
    // A proposal has the segment 0, and is saved only by its tide.
    let is_later = |it: &Delete| it.position.seq == 0 || !known.includes(it.position);
    let (mut tides, is_whole) = between(places, after, None).await?;
    is_whole?;
    let mut deleted = BTreeSet::new();
    while let Some(tide) = tides.next().await? {
        for_each_block(&tide, rows, |sst, block| {
            for (key, tombstone) in block.tombstones(|key| rows.contains(key)) {
                if tombstone.deletes().iter().any(is_later) {
                    deleted.insert(row_key(sst, key)?);
                }
            }
            Ok(())
        })?;
    }
    Ok(deleted)
}

/// The tides after `after`, up to `to` or else the newest, and the reason if they lack a saved write.
async fn between(places: &Places, after: TideNo, to: Option<&At>) -> Result<(Between, Result<()>)> {
    let mut own = None;
    let ((upto, head), is_whole) = match to {
        Some(to) => {
            let end = Point::find(places, to).await?;
            own = Some(end.own_tides(places));
            end.doubt.filter(|_| end.shared < after).map_or(Ok(()), Err)?;
            ((end.shared, end.head), Ok(()))
        }
        None => {
            let (walk, is_whole) = Store::from(places).read_across_moves(walk_to_now).await?;
            ((walk.last_stored_tide(), walk.decided().clone()), is_whole)
        }
    };
    if upto < after {
        return Err(Error::Refused("`--to` is before `--from`".into()));
    }
    Ok((Between { shared: Tides::of_chain(places, &head, Span { after, upto }), own }, is_whole))
}

/// Tides of the database, and then those of the version with which they end.
struct Between {
    shared: Tides,
    own: Option<Tides>,
}

impl Between {
    async fn next(&mut self) -> Result<Option<Tide>> {
        match (self.shared.next().await?, &mut self.own) {
            (None, Some(own)) => own.next().await,
            (next, _) => Ok(next),
        }
    }
}

async fn walk_to_now(store: Store) -> Result<(Walk, Result<()>)> {
    let list = store.known_list();
    Ok(match wait_for_saved(&store, &mut (), TAKEOVER_TIMEOUT).await {
        Ok(Gathered::All(walk)) => (walk, Ok(())),
        Ok(Gathered::Partly(walk)) => {
            let why = format!(
                "the changes end with tide:{}, and lack saved writes that wait for a gatherer. \
                 Start a compactor, and run this again",
                walk.last_stored_tide()
            );
            (walk, Err(Error::Refused(why)))
        }
        Err(error) if store.known_list() != list => return Err(error),
        Err(error) => (Walk::to_end(&store, &mut ()).await?, Err(error)),
    })
}

/// Calls `visit` with each block of `tide` that may have some of `rows`.
pub(super) fn for_each_block(
    tide: &Tide,
    rows: &Selection,
    mut visit: impl FnMut(&InMemorySst, &Block) -> Result<()>,
) -> Result<()> {
    let Some(sst) = &tide.rows else { return Ok(()) };
    let blocks = sst.index_in_memory().blocks_of(&rows.range());
    blocks.into_iter().try_for_each(|at| visit(sst, &sst.decode(at..at + 1)?[0]))
}

pub(super) fn row_key(sst: &InMemorySst, key: &[u8]) -> Result<RowKey> {
    Ok(RowKey::from_bytes(key).map_err(|why| BucketError::corrupt(sst.sst().key, why))?)
}
