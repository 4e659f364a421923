//! Building an index while the tides go on: an external merge sort of a table's entries.
//!
//! Each task claims a range of keys, and scans it as of the tide of that moment (rule I2 in
//! `docs/protocol.md`). A range takes seconds, so a long build keeps no replaced file on the disk.

use std::sync::Arc;

use tidemark_bucket::sst::{KeyRange, Layer, Merge, Readahead, Source, SstMeta, Value, Versions};
use tidemark_bucket::{Env, Result};
use tidemark_crdt::{Row, RowKey, Text};
use tidemark_index::{Entries, Indexes, Target};

use super::follow::{rows_state, unreadable};
use super::projection::project;
use crate::cache::{Snapshot, View};
use crate::config::INDEX_THREADS;
use crate::shared::Shared;

/// A claim has about this many files' worth of rows.
const FILES_PER_CLAIM: u64 = 8;
const READAHEAD: Readahead = Readahead { first: 1, max: 32, depth: 1 };

/// Scans one claim after another, whenever an index is being built.
pub(super) async fn run_builds(shared: Arc<Shared>, indexes: Arc<Indexes>) {
    loop {
        indexes.claimable().await;
        let Some(claim) = Claim::next(&shared, &indexes).await else { continue };
        let outcome = claim.scan(shared.bucket.env(), &indexes).await.map_err(unreadable);
        for target in &claim.targets {
            match &outcome {
                Ok(()) => indexes.finish_scan(target, claim.share_of_table()),
                Err(problem) => indexes.discard(target, problem),
            }
        }
    }
}

/// Some rows of one table as of one tide, and the indexes that lack their entries.
struct Claim {
    view: View,
    keys: KeyRange,
    targets: Vec<Target>,
}

impl Claim {
    async fn next(shared: &Shared, indexes: &Indexes) -> Option<Self> {
        let _turn = indexes.turn().await;
        let view = {
            let state = shared.lock();
            indexes.align(rows_state(&state)).then(|| state.layers().view())?
        };
        let size = FILES_PER_CLAIM * shared.config.compaction.file_size as u64;
        let (targets, keys) = indexes.claim(|rest| end_after(&view.snapshot, rest, size))?;
        Some(Self { view, keys, targets })
    }

    /// Adds the entries of the claimed rows to the indexes.
    async fn scan(&self, env: &Env, indexes: &Indexes) -> Result<()> {
        let table = self.targets[0].definition.table();
        let fields = indexes.fields_of(table);
        let buffer_size = indexes.sort_memory() / INDEX_THREADS / self.targets.len();
        let mut buffers = vec![Entries::default(); self.targets.len()];

        let tides = self.view.tides.iter().map(|tide| Layer::of_sst(tide.clone()));
        let layers: Vec<_> = self.view.snapshot.layers(&self.keys).chain(tides).collect();
        let mut merge = Merge::open(env, layers, &self.keys, READAHEAD).await?;
        while let Some(versions) = merge.next().await? {
            let row = match stable_projection(&versions, &fields) {
                Some(row) => row,
                None => project(versions.join(0)?, &fields).await?,
            };
            let key = &versions.key()[table.len() + 1..];
            for (target, buffer) in self.targets.iter().zip(&mut buffers) {
                target.definition.add_entry(key, &row, 1, buffer);
                if buffer.memory() > buffer_size {
                    Box::pin(indexes.add_scanned(target, std::mem::take(buffer))).await;
                }
            }
        }
        for (target, buffer) in self.targets.iter().zip(buffers) {
            indexes.add_scanned(target, buffer).await;
        }
        Ok(())
    }

    /// An estimate from the sizes of the files.
    fn share_of_table(&self) -> f64 {
        let size_within = |keys: &KeyRange| -> u64 {
            files_ending_in(&self.view.snapshot, keys).map(SstMeta::size).sum()
        };
        let table =
            RowKey::table_prefix(&self.keys.from).map_or(KeyRange::ALL, KeyRange::with_prefix);
        size_within(&self.keys) as f64 / size_within(&table).max(1) as f64
    }
}

/// The registers `fields` of a row that needs no join, as most rows do not.
fn stable_projection(versions: &Versions, fields: &[Text]) -> Option<Row> {
    let only = (versions.layer_count() == 1).then(|| versions.newest());
    let row = Row::decode_projected(only.filter(|value| !Value::is_split(value))?, fields);
    row.ok().filter(Row::is_value_only)
}

/// The key before which the first `size` bytes of `keys` end, if they have that many.
fn end_after(snapshot: &Snapshot, keys: &KeyRange, size: u64) -> Option<Vec<u8>> {
    let mut files: Vec<_> = files_ending_in(snapshot, keys).collect();
    files.sort_by_key(|file| &file.last);
    let mut total = 0;
    let last = files.into_iter().find(|file| {
        total += file.size();
        total >= size
    })?;
    KeyRange::of_key(&last.last).until
}

fn files_ending_in<'a>(
    snapshot: &'a Snapshot,
    keys: &KeyRange,
) -> impl Iterator<Item = &'a SstMeta> {
    snapshot.files().map(|file| &file.sst().meta).filter(|file| keys.contains(&file.last))
}
