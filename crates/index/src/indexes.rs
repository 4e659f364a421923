//! All indexes of a replica, behind one lock. They are always at the same tide.
//!
//! The replica supplies the rows: it scans them for a build, and computes the changes of each tide.
//! Whatever goes wrong with an index, the cure is to discard it and build it again.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_api::{Groups, Totals};
use tidemark_bucket::format::TideId;
use tidemark_bucket::sst::KeyRange;
use tidemark_bucket::{Bucket, Nonce};
use tidemark_crdt::{Text, TideNo};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::changes::Changes;
use crate::definition::IndexDefinition;
use crate::entries::Entries;
use crate::entry_log::EntryLogs;
use crate::files::{Files, Result};
use crate::overlay::{Overlay, PageEntries};
use crate::page_cache::PageCache;
use crate::recent_rows::RecentRows;
use crate::search::{Search, Summed};
use crate::selection::Selection;
use crate::slot::{IndexState, IndexStatus, Slot};
use crate::tree::{Tree, write_run};

/// Tides never wait for a checkpoint. An index is discarded instead, once its unsaved changes take
/// all of the indexes' memory, and at least this much.
const MIN_UNSAVED_MEMORY: usize = 32 << 20;
/// A tide's changes to an index are not spilled while they take less than this.
const MIN_BATCH_MEMORY: usize = 1 << 20;
/// The log of an index that has live queries may take at least this much.
const MIN_LOG_MEMORY: usize = 4 << 20;

/// The resources of a replica's indexes.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The database whose rows are indexed.
    pub database: Nonce,
    /// Bytes of memory: half for [`RecentRows`], a quarter for the changes that are not in runs
    /// yet, and a quarter for a build's sort buffers. An index with live queries takes another quarter.
    pub memory: usize,
    /// A file is finished when it has this many bytes.
    pub file_size: usize,
}

/// What the indexes need to know about the replica's rows.
#[derive(Clone, Copy, Debug)]
pub struct RowsState {
    /// The last tide applied.
    pub tide: TideId,
    /// Whether the replica has a local snapshot.
    pub is_on_disk: bool,
    /// Whether the next tides may be ones that an earlier process has indexed.
    pub may_be_replaying: bool,
}

/// One generation of an index. Work for it has no effect once the index has been discarded.
#[derive(Clone, Debug)]
pub struct Target {
    /// What the index covers.
    pub definition: Arc<IndexDefinition>,
    pub(crate) number: usize,
    pub(crate) generation: u64,
}

/// A replica's indexes.
pub struct Indexes {
    pub(crate) options: Options,
    pub(crate) files: Files,
    definitions: Vec<IndexDefinition>,
    pub(crate) state: Mutex<State>,
    changed: Notify,
    recent_rows: RecentRows,
    entry_logs: EntryLogs,
    turn: tokio::sync::Mutex<()>,
    /// The tide of the last checkpoint. It is locked while the next is made.
    pub(crate) saved_tide: tokio::sync::Mutex<TideNo>,
}

pub(crate) struct State {
    /// The indexes have the changes of this tide and all before it.
    pub tide: Option<TideId>,
    pub slots: Vec<Slot>,
}

impl State {
    /// The indexes that are ready or being built.
    pub fn live(&mut self) -> impl Iterator<Item = (Target, &mut Slot)> {
        self.slots.iter_mut().enumerate().filter_map(|(number, slot)| {
            let (definition, generation) = (slot.definition.clone(), slot.generation()?);
            Some((Target { definition, number, generation }, slot))
        })
    }

    /// The slot of `target`, unless that has been discarded.
    pub fn slot(&mut self, target: &Target) -> Option<&mut Slot> {
        Some(&mut self.slots[target.number]).filter(|it| it.generation() == Some(target.generation))
    }
}

impl Indexes {
    /// Indexes that are not built yet.
    pub fn new(definitions: &[IndexDefinition], disk: Bucket, options: Options) -> Self {
        let slots = definitions.iter().map(|it| Slot::new(it.clone(), Instant::now())).collect();
        Self {
            options,
            files: Files::new(disk, options.file_size),
            definitions: definitions.to_vec(),
            state: Mutex::new(State { tide: None, slots }),
            changed: Notify::new(),
            recent_rows: RecentRows::new(options.memory / 2),
            entry_logs: EntryLogs::new((options.memory / 4).max(MIN_LOG_MEMORY)),
            turn: Default::default(),
            saved_tide: Default::default(),
        }
    }

    /// The definition of the index `name` of `table`, if there is one.
    pub fn definition(&self, table: &str, name: &str) -> Option<&IndexDefinition> {
        self.definitions.iter().find(|it| it.table() == table && it.name() == name)
    }

    /// The registers that any index of `table` covers, in order of name.
    pub fn fields_of(&self, table: &str) -> Vec<Text> {
        let of_table = self.definitions.iter().filter(|it| it.table() == table);
        let mut fields: Vec<_> = of_table.flat_map(IndexDefinition::fields).cloned().collect();
        fields.sort_unstable();
        fields.dedup();
        fields
    }

    /// The cache of those registers.
    pub fn recent_rows(&self) -> &RecentRows {
        &self.recent_rows
    }

    /// What the indexes keep for their live queries.
    pub fn entry_logs(&self) -> &EntryLogs {
        &self.entry_logs
    }

    /// The fast path for reading the indexes' files.
    pub fn page_cache(&self) -> &PageCache {
        &self.files.page_cache
    }

    /// The memory that all sort buffers of a build may take.
    pub fn sort_memory(&self) -> usize {
        self.options.memory / 4
    }

    /// The memory that one tide's changes to one index may take.
    pub(crate) fn max_batch_memory(&self) -> usize {
        (self.options.memory / 8 / self.definitions.len()).max(MIN_BATCH_MEMORY)
    }

    /// Sets the bytes that the files of all indexes may have.
    pub fn set_room(&self, bytes: u64) {
        self.files.set_room(bytes);
    }

    /// The state of each index.
    pub fn status(&self) -> Vec<IndexStatus> {
        self.state.lock().slots.iter().map(Slot::status).collect()
    }

    /// Must be held from [`Self::align`] until [`Self::apply`] or [`Self::claim`]. Otherwise keys
    /// could be claimed while a tide's changes are computed without them.
    pub async fn turn(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.turn.lock().await
    }

    /// Discards the indexes if they cannot follow the `rows` any more, and begins the builds that
    /// are due. Returns false while the indexes are ahead of the rows, as they are after a restart.
    pub fn align(&self, rows: RowsState) -> bool {
        let (State { tide, slots }, now) = (&mut *self.state.lock(), Instant::now());
        if *tide != Some(rows.tide) || !rows.is_on_disk {
            let is_ahead = tide.is_some_and(|it| it.tide > rows.tide.tide);
            let problem = match rows.is_on_disk {
                true if is_ahead && rows.may_be_replaying => return false,
                true => "it was too far from the replica's rows",
                false => "the replica had to download its rows again",
            };
            slots.iter_mut().for_each(|slot| slot.outdate(problem, now));
            self.recent_rows.invalidate();
            *tide = Some(rows.tide);
        }
        for slot in slots {
            if rows.is_on_disk && slot.begin_build(now) {
                self.changed.notify_waiters();
            }
        }
        true
    }

    /// Begins to compute the changes of `tide`. Returns each index that needs them, with the row keys
    /// for which it does, and the last tide that may have changed a row which is not
    /// [recent](Self::recent_rows).
    pub fn begin_tide(&self, tide: TideNo) -> (Vec<(Target, KeyRange)>, TideNo) {
        let mut state = self.state.lock();
        let last_needed = self.recent_rows.begin(tide, state.slots.iter().all(Slot::is_complete));
        (state.live().map(|(target, slot)| (target, slot.claimed())).collect(), last_needed)
    }

    /// Moves on to the next `tide`, given its [consolidated](Changes::consolidate) `changes`.
    pub fn apply(&self, tide: TideId, changes: Vec<(Target, Changes)>) {
        let mut state = self.state.lock();
        state.tide = Some(tide);
        for (target, Changes { batch, spilled, .. }) in changes {
            if let Some(slot) = state.slot(&target) {
                slot.contents.tree.spilled.extend(spilled);
                match slot.contents.tree.memory() < self.options.memory.max(MIN_UNSAVED_MEMORY) {
                    true => slot.contents.tree.add_batch(batch),
                    false => self.discard_slot(slot, "its changes could not be written in time"),
                }
            }
        }
    }

    /// Waits until [`Self::claim`] may find work.
    pub async fn claimable(&self) {
        self.wait(|state| state.slots.iter().find_map(Slot::claimable)).await;
    }

    /// Claims the next keys for a build. `end_of` is given the unclaimed keys, and chooses where the
    /// claim ends. Indexes that have come equally far share a claim, and so a scan.
    pub fn claim(
        &self,
        end_of: impl FnOnce(&KeyRange) -> Option<Vec<u8>>,
    ) -> Option<(Vec<Target>, KeyRange)> {
        let mut state = self.state.lock();
        let claimable = state.slots.iter().filter_map(Slot::claimable);
        let rest = claimable.min_by(|a, b| a.from.cmp(&b.from))?;
        let keys = rest.intersect(&KeyRange { from: Vec::new(), until: end_of(&rest) });
        let mut targets = Vec::new();
        for (target, slot) in state.live().filter(|(_, it)| it.claimable().as_ref() == Some(&rest))
        {
            slot.claim(keys.until.clone());
            targets.push(target);
        }
        Some((targets, keys))
    }

    /// Adds `entries` that a build has found, in any order, as a run.
    pub async fn add_scanned(&self, target: &Target, mut entries: Entries) {
        if self.state.lock().slot(target).is_none() {
            return;
        }
        entries.consolidate();
        match write_run(&self.files, &[Arc::new(entries)]).await {
            Ok(run) => drop(self.update(target, |slot| slot.contents.tree.add_run(run))),
            Err(problem) => self.discard(target, &problem),
        }
    }

    /// Records that a claim, which had this `share` of the table, has been scanned.
    pub fn finish_scan(&self, target: &Target, share: f64) {
        self.update(target, |slot| slot.finish_scan(share));
    }

    /// Discards an index because of `problem`. It is built again.
    pub fn discard(&self, target: &Target, problem: &str) {
        self.update(target, |slot| self.discard_slot(slot, problem));
    }

    fn discard_slot(&self, slot: &mut Slot, problem: &str) {
        slot.discard(problem, Instant::now());
        // Tides no longer keep the rows of its table current.
        self.recent_rows.invalidate();
    }

    /// The index with `definition` as of `tide`, or why it cannot answer.
    pub fn reader(&self, definition: &IndexDefinition, tide: TideId) -> Result<Reader<'_>> {
        let mut state = self.state.lock();
        let is_current = state.tide == Some(tide);
        let found = state.live().find(|(target, _)| *target.definition == *definition);
        match found.filter(|(_, slot)| is_current && slot.state == IndexState::Ready) {
            Some((target, slot)) => {
                Ok(Reader { indexes: self, target, tree: slot.contents.tree.clone() })
            }
            None => Err(excuse(&state, definition)),
        }
    }

    /// Calls `change` unless `target` has been discarded, and wakes the tasks that wait.
    pub(crate) fn update<T>(
        &self,
        target: &Target,
        change: impl FnOnce(&mut Slot) -> T,
    ) -> Option<T> {
        let result = self.state.lock().slot(target).map(change);
        self.changed.notify_waiters();
        result
    }

    /// Calls `check` now and after each [update](Self::update), until it returns a value.
    pub(crate) async fn wait<T>(&self, mut check: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(result) = check(&mut self.state.lock()) {
                return result;
            }
            changed.await;
        }
    }
}

fn excuse(state: &State, definition: &IndexDefinition) -> String {
    let slot = state.slots.iter().find(|slot| *slot.definition == *definition);
    slot.expect("every definition has a slot").status().excuse()
}

/// One index at one tide, for one query. An error says why the query gets no answer.
pub struct Reader<'a> {
    indexes: &'a Indexes,
    target: Target,
    tree: Tree,
}

impl Reader<'_> {
    /// The first entries of the selection of `overlay`, with its changes.
    pub async fn first(&self, overlay: Overlay<'_>) -> Result<PageEntries> {
        let Overlay { selection, moved, added: mut page, .. } = overlay;
        let filled = self.search(selection).fill(&mut page, &moved).await;
        filled.map(|()| page).map_err(|problem| self.discard(&problem))
    }

    /// The number of entries in the selection of `overlay`, with its changes.
    pub async fn count(&self, overlay: Overlay<'_>) -> Result<u64> {
        let counted = self.search(overlay.selection).count(overlay.count_change).await;
        counted.map_err(|problem| self.discard(&problem))
    }

    /// The totals of the selection of `overlay`, with its changes.
    pub async fn totals(&self, overlay: Overlay<'_>) -> Result<Summed<Totals>> {
        let changes = overlay.tallies.expect("the overlay is for totals");
        let totals = self.search(overlay.selection).totals(changes).await;
        totals.map_err(|problem| self.discard(&problem))
    }

    /// The first `limit` groups of the selection of `overlay`, with its changes.
    pub async fn groups(&self, overlay: Overlay<'_>, limit: usize) -> Result<Summed<Groups>> {
        let changes = overlay.tallies.expect("the overlay is for totals");
        let groups = self.search(overlay.selection).groups(changes, limit).await;
        groups.map_err(|problem| self.discard(&problem))
    }

    /// Discards the index because of `problem`, and says why the query gets no answer.
    pub fn discard(&self, problem: &str) -> String {
        self.indexes.discard(&self.target, problem);
        excuse(&self.indexes.state.lock(), &self.target.definition)
    }

    fn search<'a>(&'a self, selection: &'a Selection) -> Search<'a> {
        let on_waste = Box::new(|range| {
            self.indexes.update(&self.target, |slot| slot.contents.wasteful_range = Some(range));
        });
        Search { tree: &self.tree, files: &self.indexes.files, selection, on_waste }
    }
}
