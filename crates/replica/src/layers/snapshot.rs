//! A snapshot that can be read, and a view of it with its tides.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use tidemark_bucket::Result;
use tidemark_bucket::format::{Manifest, Run};
use tidemark_bucket::table::{Joined, KeyHash, Layer, Source};
use tidemark_crdt::{Row, RowKey, TideNo};

use super::{Caches, Handle};
use crate::memory::cooperate;

/// The runs of a snapshot, either in the bucket or on this replica's disk.
pub(crate) struct Snapshot {
    /// The last tide in it.
    pub tide: TideNo,
    pub on_disk: bool,
    /// Oldest first. The layer's sources are the same handles.
    runs: Vec<(Vec<Arc<Handle>>, Layer)>,
}

impl Snapshot {
    /// The snapshot that `manifest` names. What is known of the files of `previous` is kept.
    pub fn in_bucket(manifest: &Manifest, caches: &Arc<Caches>, previous: Option<&Self>) -> Self {
        Self::new(manifest.header.tide, &manifest.runs, false, caches, previous)
    }

    pub fn new(
        tide: TideNo,
        runs: &[Run],
        on_disk: bool,
        caches: &Arc<Caches>,
        previous: Option<&Self>,
    ) -> Self {
        let previous = previous.filter(|previous| previous.on_disk == on_disk);
        let known: BTreeMap<_, _> =
            previous.iter().flat_map(|p| p.files()).map(|file| (file.table().key, file)).collect();
        let open = |run: &Run| {
            let files: Vec<_> = (run.files.iter())
                .map(|file| match known.get(&file.key()) {
                    Some(&handle) => handle.clone(),
                    None => Handle::of_file(file, on_disk, caches),
                })
                .collect();
            let sources = files.iter().map(|file| file.clone() as Arc<dyn Source>).collect();
            (files, Layer { sources, keys: run.keys.clone() })
        };
        Self { tide, on_disk, runs: runs.iter().map(open).collect() }
    }

    /// Oldest run first.
    pub fn files(&self) -> impl DoubleEndedIterator<Item = &Arc<Handle>> {
        self.runs.iter().flat_map(|(files, _)| files)
    }
}

/// The whole database at the end of one tide. It pins nothing in the bucket.
pub(crate) struct View {
    pub snapshot: Arc<Snapshot>,
    pub tides: Vec<Arc<Handle>>,
}

impl View {
    /// Oldest first.
    pub fn layers(&self) -> Vec<Layer> {
        let runs = self.snapshot.runs.iter().map(|(_, layer)| layer.clone());
        runs.chain(self.tides.iter().map(|tide| Layer::of_table(tide.clone()))).collect()
    }

    /// The layers of each of `keys`, joined. Every table that may have one is asked at the same time.
    ///
    /// If a table fails, the rows that did not need it are still returned, beside its error.
    pub async fn joined(&self, keys: &[&RowKey]) -> (Vec<Option<Joined>>, Result<()>) {
        let hashes: Vec<_> = keys.iter().map(|key| KeyHash::of(key.as_bytes())).collect();
        let numbered = || keys.iter().copied().enumerate();
        let mut lookups = Vec::new();
        for (files, layer) in &self.snapshot.runs {
            let mut by_file: BTreeMap<usize, Vec<_>> = BTreeMap::new();
            for (at, key) in numbered().filter(|(_, key)| layer.keys.contains(key.as_bytes())) {
                let file = files.partition_point(|file| *file.table().meta.last < *key.as_bytes());
                if files.get(file).is_some_and(|file| file.may_contain(key, hashes[at])) {
                    by_file.entry(file).or_default().push((at, key));
                }
            }
            for (file, wanted) in by_file {
                lookups.push((&files[file], Cow::Borrowed(&layer.sources[file..]), wanted));
            }
        }
        for tide in &self.tides {
            let wanted: Vec<_> =
                numbered().filter(|&(at, key)| tide.may_contain(key, hashes[at])).collect();
            if !wanted.is_empty() {
                lookups.push((tide, vec![tide.clone() as Arc<dyn Source>].into(), wanted));
            }
        }

        let fetches: Vec<_> = lookups
            .iter()
            .map(|(table, rest, wanted)| table.deltas(wanted.clone(), rest))
            .collect();
        let (mut rows, mut outcome) =
            (vec![Some(Joined::new(Row::default(), 0)); keys.len()], Ok(()));
        for (fetched, (.., wanted)) in join_all(fetches).await.into_iter().zip(&lookups) {
            if fetched.is_err() {
                wanted.iter().for_each(|&(at, _)| rows[at] = None);
            }
            let deltas = fetched.unwrap_or_else(|error| {
                outcome = Err(error);
                Vec::new()
            });
            for (at, delta) in deltas {
                if let Some(row) = &mut rows[at] {
                    cooperate(delta.memory()).await;
                    row.push(delta);
                }
            }
        }
        (rows, outcome)
    }

    /// As [`Self::joined`], but all or nothing.
    pub async fn all_joined(&self, keys: &[&RowKey]) -> Result<Vec<Joined>> {
        let (rows, outcome) = self.joined(keys).await;
        outcome.map(|()| rows.into_iter().flatten().collect())
    }
}
