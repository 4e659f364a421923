//! A snapshot that can be read, and a view of it with its tides.
//!
//! Rows that are read have often been written lately, so they are in several young runs, and each
//! run would cost a GET. But a run is the join of its tides, and the replica has downloaded those.
//! While they are in memory, a lookup that passes the run's filter goes to them instead.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use futures::future::join_all;
use tidemark_bucket::Result;
use tidemark_bucket::format::{Manifest, Run};
use tidemark_bucket::table::{Joined, KeyHash, Layer, Source};
use tidemark_crdt::{Row, RowKey, Span, TideNo};

use super::{Caches, Handle, SharedFilter};
use crate::memory::cooperate;

/// A row is read from a run's tides if at most this many may have it. Each costs the decompression
/// of a block, so for a row that changes in nearly every tide one GET is cheaper.
const MAX_TIDES_PER_LOOKUP: usize = 12;

/// The runs of a snapshot, either in the bucket or on this replica's disk.
pub(crate) struct Snapshot {
    /// The last tide in it.
    pub tide: TideNo,
    pub on_disk: bool,
    /// Oldest first.
    runs: Vec<OpenRun>,
}

struct OpenRun {
    span: Span,
    files: Vec<Arc<Handle>>,
    /// Its sources are the same handles as `files`.
    layer: Layer,
    /// The tides with rows that were folded into it, if the replica had them all when it began to
    /// use the snapshot.
    tides: OnceLock<Vec<LinkedTide>>,
}

/// One of a run's tides. Only its filter is kept alive from here, until the next snapshot.
pub(super) struct LinkedTide {
    handle: Weak<Handle>,
    filter: SharedFilter,
}

impl LinkedTide {
    pub fn new(handle: &Arc<Handle>, filter: SharedFilter) -> Self {
        Self { handle: Arc::downgrade(handle), filter }
    }
}

/// A key, and its place in the list of keys that are being read.
type Wanted<'a> = (usize, &'a RowKey);

/// A table, the tables from it to the end of its layer, and the keys to look for.
type Lookup<'a> = (Arc<Handle>, Cow<'a, [Arc<dyn Source>]>, Vec<Wanted<'a>>);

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
            let layer = Layer { sources, keys: run.keys.clone() };
            OpenRun { span: run.span, files, layer, tides: OnceLock::new() }
        };
        Self { tide, on_disk, runs: runs.iter().map(open).collect() }
    }

    /// Oldest run first.
    pub fn files(&self) -> impl DoubleEndedIterator<Item = &Arc<Handle>> {
        self.runs.iter().flat_map(|run| &run.files)
    }

    /// Lets reads use tides in place of the runs that were made of them. `tides_in` gives the tides
    /// with rows in a span, if it knows them all.
    pub(super) fn link_tides(&self, tides_in: impl Fn(Span) -> Option<Vec<LinkedTide>>) {
        for run in self.replaceable_runs() {
            if let Some(tides) = tides_in(run.span) {
                run.tides.set(tides).ok();
            }
        }
    }

    /// Whether a run that tides can replace begins just after one of `tides`.
    pub(super) fn has_run_starting_in(&self, tides: Range<TideNo>) -> bool {
        self.replaceable_runs().any(|run| tides.contains(&run.span.after))
    }

    /// The bottom run may have imported rows, and a run on disk costs no request.
    fn replaceable_runs(&self) -> impl Iterator<Item = &OpenRun> {
        self.runs.iter().filter(|run| !self.on_disk && !run.span.is_bottom())
    }
}

impl OpenRun {
    /// Adds the lookups that find what the run has for `keys`, oldest table first.
    fn plan<'a>(&'a self, keys: &[&'a RowKey], hashes: &[KeyHash], out: &mut Vec<Lookup<'a>>) {
        let (mut by_file, mut by_tide) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (at, key) in keys.iter().copied().enumerate() {
            let file = self.files.partition_point(|it| *it.table().meta.last < *key.as_bytes());
            let may_contain = |table: &Arc<Handle>| table.may_contain(key, hashes[at]);
            if !self.layer.keys.contains(key.as_bytes())
                || !self.files.get(file).is_some_and(may_contain)
            {
                continue;
            }
            let Some(tides) = self.tides_with(key, hashes[at]) else {
                by_file.entry(file).or_default().push((at, key));
                continue;
            };
            for (place, tide) in tides {
                by_tide.entry(place).or_insert((tide, Vec::new())).1.push((at, key));
            }
        }
        for (file, wanted) in by_file {
            out.push((self.files[file].clone(), self.layer.sources[file..].into(), wanted));
        }
        out.extend(by_tide.into_values().map(|(tide, wanted)| tide_lookup(&tide, wanted)));
    }

    /// The run's tides that may have `key`, with their places, if they are few and all in memory.
    fn tides_with(&self, key: &RowKey, hash: KeyHash) -> Option<Vec<(usize, Arc<Handle>)>> {
        let (tides, mut found) = (self.tides.get()?.iter().enumerate(), Vec::new());
        for (place, tide) in tides.filter(|(_, tide)| tide.filter.may_contain(key, hash)) {
            let tide = tide.handle.upgrade().filter(|it| it.resident_size() > 0)?;
            if tide.may_contain(key, hash) {
                found.push((place, tide));
            }
            if found.len() > MAX_TIDES_PER_LOOKUP {
                return None;
            }
        }
        Some(found)
    }
}

fn tide_lookup<'a>(tide: &Arc<Handle>, wanted: Vec<Wanted<'a>>) -> Lookup<'a> {
    (tide.clone(), vec![tide.clone() as Arc<dyn Source>].into(), wanted)
}

/// The whole database at the end of one tide. It pins nothing in the bucket.
pub(crate) struct View {
    pub snapshot: Arc<Snapshot>,
    pub tides: Vec<Arc<Handle>>,
}

impl View {
    /// Oldest first.
    pub fn layers(&self) -> Vec<Layer> {
        let runs = self.snapshot.runs.iter().map(|run| run.layer.clone());
        runs.chain(self.tides.iter().map(|tide| Layer::of_table(tide.clone()))).collect()
    }

    /// The layers of each of `keys`, joined. Every table that may have one is asked at the same time.
    ///
    /// If a table fails, the rows that did not need it are still returned, beside its error.
    pub async fn joined(&self, keys: &[&RowKey]) -> (Vec<Option<Joined>>, Result<()>) {
        let hashes: Vec<_> = keys.iter().map(|key| KeyHash::of(key.as_bytes())).collect();
        let numbered = || keys.iter().copied().enumerate();
        let mut lookups = Vec::new();
        self.snapshot.runs.iter().for_each(|run| run.plan(keys, &hashes, &mut lookups));
        for tide in &self.tides {
            let wanted: Vec<_> =
                numbered().filter(|&(at, key)| tide.may_contain(key, hashes[at])).collect();
            if !wanted.is_empty() {
                lookups.push(tide_lookup(tide, wanted));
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
