//! What must hold beyond the checksums. No I/O.
//!
//! A checksum shows that bytes are as they were written. These rules show that what was written
//! made sense.

use tidemark_bucket::format::{Header, Manifest};
use tidemark_bucket::table::{
    Continuation, Directory, Filter, KeyHash, Resident, RowSize, Source, TableMeta, Value,
};
use tidemark_bucket::{Error, Result};
use tidemark_crdt::{ElementKey, RowKey, WriteKey};

fn require(holds: bool, otherwise: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}

/// For every key, the runs must cover each tide exactly once.
pub(super) fn manifest(manifest: &Manifest) -> Result<(), String> {
    header(&manifest.header)?;
    for run in &manifest.runs {
        let in_order = run.files.is_sorted_by(|a, b| follows(&a.meta, &b.meta))
            && run.files.first().is_none_or(|first| first.meta.continuation.is_none());
        require(in_order, "the files of a run overlap, or are out of order")?;
        require(run.tidemark <= run.span.upto, "a run's tidemark is above its newest tide")?;
    }
    // Which runs count changes only where the range of one begins or ends.
    let ends = manifest.runs.iter().flat_map(|run| [Some(&run.keys.from), run.keys.until.as_ref()]);
    for key in ends.flatten().map(Vec::as_slice).chain([&[][..]]) {
        let mut runs = manifest.runs.iter().filter(|run| run.keys.contains(key));
        let reached = runs.try_fold(0, |reached, run| {
            (run.span.after == reached && run.span.upto >= reached).then_some(run.span.upto)
        });
        if reached != Some(manifest.header.tide) {
            return Err(format!(
                "for the keys from \"{}\", its runs do not cover each tide up to {} exactly once",
                key.escape_ascii(),
                manifest.header.tide
            ));
        }
    }
    Ok(())
}

/// Whether `next` may come after `table` in a run.
fn follows(table: &TableMeta, next: &TableMeta) -> bool {
    match &next.continuation {
        None => table.last < next.first,
        Some(rest) => {
            let is_later = table.continuation.as_ref().is_none_or(|it| it.from < rest.from);
            is_later && next.continues(&table.last)
        }
    }
}

fn header(header: &Header) -> Result<(), String> {
    let Header { vector, owners, .. } = header;
    require(vector.logs.keys().eq(owners.keys()), "its live logs and their owners differ")?;
    require(vector.logs.keys().all(|&log| log < vector.next_log), "it lists an unborn log")?;
    let lowest = owners.values().map(|owner| owner.floor).fold(header.tide, u64::min);
    require(header.tidemark <= lowest, "its tidemark is above a live log's floor, or itself")
}

/// `next` must go on from `before`, and take nothing back.
pub(super) fn succession(before: &Header, next: &Header) -> Result<(), String> {
    header(next)?;
    require(next.descends_from(before.id()), "its lineage does not have the tide before it")?;
    require(next.vector.descends_from(&before.vector), "its version vector goes backward")?;
    require(next.tidemark >= before.tidemark, "its tidemark falls")?;
    require(next.clock_ms >= before.clock_ms, "its clock falls")?;
    require(next.highest >= before.highest, "its highest timestamp falls")
}

/// Every row must decode, be found where a reader will look, and be as the metadata says.
pub(super) fn table(table: &Resident) -> Result<()> {
    let (index, filter) = (table.resident_index(), table.filter()?);
    let (object, meta) = (table.table().key, &table.table().meta);
    let corrupt = |why: String| Error::corrupt(object, why);
    let mut found = TableMeta {
        blocks_size: meta.blocks_size,
        index_size: meta.index_size,
        filter_size: meta.filter_size,
        // It may be too early, but not too late.
        earliest_deadline_ms: meta.earliest_deadline_ms,
        ..TableMeta::default()
    };
    for number in 0..index.blocks() {
        let block = table.decode(number..number + 1)?.remove(0);
        for (key, encoded) in block.entries() {
            count(&mut found, table, key, &encoded).map_err(corrupt)?;
            let admitted = !Filter::covers(object, key)
                || filter.as_ref().is_none_or(|it| it.may_contain(KeyHash::of(key)));
            require(admitted, "its filter denies a key that it has").map_err(corrupt)?;
        }
        let indexed = [0, block.count() - 1].iter().all(|&at| index.find(block.key(at)) == number);
        require(indexed, "its index points to the wrong block").map_err(corrupt)?;
    }
    require(found == *meta, "its rows are not as they are described").map_err(corrupt)
}

/// Adds one entry of `table` to the description `found`.
fn count(
    found: &mut TableMeta,
    table: &Resident,
    key: &[u8],
    encoded: &[u8],
) -> Result<(), String> {
    if found.first.is_empty() {
        found.first = key.to_vec();
    } else {
        require(*found.last < *key, "its keys are out of order")?;
    }
    key.clone_into(&mut found.last);
    let valid = RowKey::from_bytes(key).is_ok_and(|row| match RowKey::is_receipt(key) {
        true => row.key().parse().is_ok_and(|it: WriteKey| *it.receipt_row() == row),
        false => RowKey::new(row.table(), row.key()).is_ok(),
    });
    require(valid, "it holds a key that is not valid")?;
    let (tombstone, is_bare) = match Value::decode(encoded).map_err(|why| why.to_string())? {
        Value::Whole(row) => {
            let deadlines = row.possible_deadlines_ms();
            found.earliest_deadline_ms = deadlines.fold(found.earliest_deadline_ms, u64::min);
            (row.tombstone(), row.is_bare())
        }
        Value::Split(directory) => {
            let is_bare = parts(table, &directory, found)?;
            if let Some(from) = directory.lowest_key(0).filter(|from| **from != ElementKey::MIN) {
                found.continuation =
                    Some(Continuation { from: from.clone(), size: directory.size });
            }
            (directory.tombstone, is_bare)
        }
    };
    found.unsettled += u32::from(!is_bare);
    if found.continuation.is_none() {
        found.rows += 1;
        found.tombstones += u32::from(tombstone.is_some());
    }
    require(found.continuation.is_none() || found.first == key, "it continues a row among others")
}

/// The parts of `directory` must be as it says. Adds their bytes to `found`, and says whether they
/// are bare.
fn parts(table: &Resident, directory: &Directory, found: &mut TableMeta) -> Result<bool, String> {
    let (object, table) = (table.object(), table.table());
    let range = table.parts_range(directory, 0..directory.count());
    found.parts_size = found.parts_size.saturating_add((range.end - range.start) as u32);
    let (mut size, mut is_bare) = (RowSize::default(), true);
    for number in 0..directory.count() {
        let stored = table.parts_in(object, table.parts_range(directory, number..number + 1));
        let row = match stored.as_deref() {
            Ok([part]) => table.decode_part(part).ok(),
            _ => None,
        };
        let row = row.ok_or("it lists a part that cannot be read")?;
        require(row.tombstone() == directory.tombstone, "the parts of a row differ in tombstone")?;
        is_bare &= row.is_bare();
        let (from, until) = (directory.lowest_key(number), directory.lowest_key(number + 1));
        for element in row.into_elements() {
            let key = element.key();
            let in_place = from <= Some(key) && until.is_none_or(|until| key < until);
            require(in_place, "it has an element in the wrong part")?;
            size = size + RowSize::of(&element);
        }
    }
    require(size == directory.size, "the parts of a row do not have the sizes listed")?;
    Ok(is_bare)
}
