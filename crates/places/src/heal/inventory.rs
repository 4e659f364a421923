//! What a mirror has and what it should have. No I/O.
//!
//! The healer is nearly the only writer of a mirror, so it knows the contents from its own requests.
//! A rare listing finds what the store has lost, and what was stored late.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{File, Manifest};
use tidemark_bucket::{FileName, Listed, ObjectKey};
use tokio::time::Instant;

/// Under heavy traffic a manifest is replaced before its files have crossed an ocean. So this many
/// are remembered, and the mirror gets the newest that it has the files of.
const MAX_MANIFESTS: usize = 32;
/// A file that could not be copied is left alone for this long, so that it blocks no other.
const RETRY_DELAY: Duration = Duration::from_secs(3);

pub(super) struct Inventory {
    /// The size of each file in the mirror, and when that was learned.
    stored: BTreeMap<FileName, (u64, Instant)>,
    /// The twins in the last listing. They are swept with their files.
    pub twins: Vec<Listed>,
    /// When the last listing began, unless the mirror has been changed by others since.
    pub listed_at: Option<Instant>,
    /// Published manifests. The last is the newest.
    manifests: VecDeque<Arc<Manifest>>,
    /// The files that this process has stored at home and not copied yet. The last is the newest.
    fresh: Vec<File>,
    /// The files that only the history names, and that the last listing lacked. The last is the newest.
    history: Vec<File>,
    copying: BTreeSet<FileName>,
    retry_at: BTreeMap<FileName, Instant>,
}

impl Inventory {
    pub fn new(manifest: Arc<Manifest>) -> Self {
        let (stored, twins, fresh, history, copying, retry_at) = Default::default();
        let manifests = [manifest].into();
        Self { stored, twins, listed_at: None, manifests, fresh, history, copying, retry_at }
    }

    pub fn newest(&self) -> &Arc<Manifest> {
        self.manifests.back().expect("there is always a manifest")
    }

    pub fn add_manifest(&mut self, manifest: Arc<Manifest>) {
        if manifest.generation > self.newest().generation {
            self.manifests.push_back(manifest);
            self.manifests.drain(..self.manifests.len().saturating_sub(MAX_MANIFESTS));
        }
    }

    /// Adds a file that was just stored at home. Those that are not `live` any more are dropped.
    pub fn add_fresh(&mut self, file: File, live: &BTreeSet<FileName>) {
        self.fresh.push(file);
        self.fresh.retain(|file| live.contains(&file.name));
    }

    /// Replaces what was known before `began` with a listing that began then.
    pub fn set_listing(&mut self, listed: BTreeMap<FileName, u64>, began: Instant) {
        self.stored.retain(|_, (_, learned)| *learned >= began);
        listed
            .into_iter()
            .for_each(|(name, size)| _ = self.stored.entry(name).or_insert((size, began)));
        self.listed_at = Some(began);
    }

    /// Notes which files the newest manifest has `named`, by itself or through its pins.
    pub fn set_history(&mut self, mut named: Vec<File>) {
        let live = BTreeSet::from_iter(self.newest().files().map(|file| file.name));
        named.retain(|file| !live.contains(&file.name) && !self.has(file));
        self.history = named;
    }

    fn has(&self, file: &File) -> bool {
        self.stored.get(&file.name).is_some_and(|&(size, _)| size == file.size())
    }

    /// The files of the newest manifest that the mirror is not known to have.
    pub fn missing_files(&self) -> usize {
        self.newest().files().chain(&self.history).filter(|file| !self.has(file)).count()
    }

    /// The next file to copy, if it has at most `max_size` bytes. The newest go first, since every
    /// read needs them. Without a listing, only fresh files are known to be missing.
    pub fn begin_copy(&mut self, max_size: u64, now: Instant) -> Option<File> {
        self.retry_at.retain(|_, at| *at > now);
        let runs = self.newest().runs.iter().rev().filter(|_| self.listed_at.is_some());
        let is_due = |file: &&File| {
            !self.has(file)
                && !self.copying.contains(&file.name)
                && !self.retry_at.contains_key(&file.name)
        };
        let named = runs.flat_map(|run| &run.files).chain(self.history.iter().rev());
        let next = self.fresh.iter().rev().chain(named).find(is_due);
        let file = next.filter(|file| file.size() <= max_size)?.clone();
        self.copying.insert(file.name);
        Some(file)
    }

    pub fn end_copy(&mut self, file: &File, is_copied: bool, now: Instant) {
        self.copying.remove(&file.name);
        if is_copied {
            self.stored.insert(file.name, (file.size(), now));
            self.fresh.retain(|fresh| fresh.name != file.name);
            self.history.retain(|kept| kept.name != file.name);
        } else {
            self.retry_at.insert(file.name, now + RETRY_DELAY);
        }
    }

    /// The newest manifest whose files are all in the mirror.
    pub fn newest_complete(&mut self) -> Option<Arc<Manifest>> {
        self.listed_at?;
        let at = self.manifests.iter().rposition(|it| it.files().all(|file| self.has(file)))?;
        self.manifests.drain(..at);
        self.manifests.front().cloned()
    }

    /// The mirror's files, except those that its own manifest, `kept`, names.
    pub fn unnamed_by(&self, kept: Option<&Manifest>) -> Vec<Listed> {
        let named: BTreeSet<_> = kept.iter().flat_map(|it| it.files()).map(|it| it.name).collect();
        let unnamed = self.stored.iter().filter(|(name, _)| !named.contains(name));
        let files = unnamed.map(|(&name, &(size, _))| Listed { key: ObjectKey::File(name), size });
        let twins = self.twins.iter().filter(|twin| kept.is_none_or(|it| !it.names(twin.key)));
        files.chain(twins.copied()).collect()
    }

    pub fn remove(&mut self, keys: &[ObjectKey]) {
        let keys = BTreeSet::from_iter(keys);
        self.stored.retain(|&name, _| !keys.contains(&ObjectKey::File(name)));
        self.twins.retain(|twin| !keys.contains(&twin.key));
    }
}
