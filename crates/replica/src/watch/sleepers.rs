//! Lets idle watches sleep through the tides that do not concern them.
//!
//! A watch that has nothing left to do names its range, of keys or of an index's entries. One task
//! lists what each tide and each own segment has changed, and walks through that and the ranges side
//! by side, as in a merge join. It wakes only the watches whose ranges it hits.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tidemark_bucket::Task;
use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::{Position, RowKey, TideNo};
use tidemark_index::EntryLog;
use tokio::sync::oneshot;

use super::backlog::keys_in;
use super::{Shard, must_end};
use crate::shared::Shared;
use crate::state::State;

/// With fewer watches, each looks at every tide for itself. They then need only the blocks of their
/// own ranges, and an event waits for no other task.
const MIN_WATCHES: usize = 8;
/// Tides with more keys than this wake every watch.
const MAX_KEYS: usize = 1 << 15;

/// What the watches of a replica share. It exists only while there are any.
#[derive(Default)]
pub(crate) struct Sleepers {
    registry: Arc<Mutex<Registry>>,
    task: OnceLock<Task<()>>,
}

/// Its lock may be taken while the state's is held.
#[derive(Default)]
struct Registry {
    /// No tide up to this one concerns a watch that still sleeps.
    checked: TideNo,
    next_number: u64,
    /// The live queries by the names of their indexes, and all other watches under `None`.
    groups: BTreeMap<Option<String>, Group>,
}

struct Group {
    log: Option<Arc<EntryLog>>,
    /// By the starts of their ranges, and their numbers.
    sleepers: BTreeMap<(Vec<u8>, u64), Sleeper>,
}

struct Sleeper {
    end: Vec<u8>,
    /// The last tide that the watch has listed.
    listed: TideNo,
    /// Takes the last tide that is known not to concern the watch.
    wake: oneshot::Sender<TideNo>,
}

/// One watch's sleep, which ends when this is dropped.
pub(super) struct Sleep {
    registry: Arc<Mutex<Registry>>,
    group: Option<String>,
    place: (Vec<u8>, u64),
    woken: oneshot::Receiver<TideNo>,
}

impl Sleepers {
    pub(super) fn share(slot: &Mutex<Weak<Self>>) -> Arc<Self> {
        let mut slot = slot.lock();
        let shared = slot.upgrade().unwrap_or_default();
        *slot = Arc::downgrade(&shared);
        shared
    }

    /// Puts a watch to sleep that has listed all that `state` shows, unless there are few watches.
    /// Its `range` is one of the entries in `log`, or else of keys.
    pub(super) fn add(
        self: &Arc<Self>,
        (shared, state): (&Arc<Shared>, &State),
        log: Option<&Arc<EntryLog>>,
        range: Range<Vec<u8>>,
    ) -> Option<Sleep> {
        if Arc::strong_count(self) < MIN_WATCHES || must_end(state) {
            return None;
        }
        let (mut registry, listed) = (self.registry.lock(), state.header().tide);
        self.task.get_or_init(|| {
            registry.checked = listed;
            let own = state.version().own_segment;
            shared.bucket.env().spawn(run_wake_ups(shared.clone(), self.registry.clone(), own))
        });
        registry.next_number += 1;
        let (place, (wake, woken)) = ((range.start, registry.next_number), oneshot::channel());
        let group = log.map(|log| log.definition.full_name());
        let new_group = || Group { log: log.cloned(), sleepers: BTreeMap::new() };
        let sleepers = &mut registry.groups.entry(group.clone()).or_insert_with(new_group).sleepers;
        sleepers.insert(place.clone(), Sleeper { end: range.end, listed, wake });
        Some(Sleep { registry: self.registry.clone(), group, place, woken })
    }
}

impl Sleep {
    /// Waits until the watch has work. Returns the last tide that has none for it. Safe to cancel.
    pub async fn woken(&mut self) -> TideNo {
        (&mut self.woken).await.expect("a sleeper leaves the registry by being woken")
    }

    /// The last tide that is known not to concern the watch, unless it has been woken.
    pub fn quiet_upto(&self) -> Option<TideNo> {
        let registry = self.registry.lock();
        Some(
            registry
                .groups
                .get(&self.group)?
                .sleepers
                .get(&self.place)?
                .listed
                .max(registry.checked),
        )
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let groups = &mut self.registry.lock().groups;
        if let Some(group) = groups.get_mut(&self.group) {
            group.sleepers.remove(&self.place);
            // An index keeps its log for as long as anything holds it.
            if group.sleepers.is_empty() {
                groups.remove(&self.group);
            }
        }
    }
}

impl Group {
    /// Wakes the sleepers whose ranges have one of the ascending `changes`.
    fn wake_for<'a>(&mut self, changes: impl Iterator<Item = &'a [u8]>, checked: TideNo) {
        let (mut changes, mut hit) = (changes.peekable(), Vec::new());
        for (place @ (start, _), sleeper) in &self.sleepers {
            while changes.next_if(|change| *change < &start[..]).is_some() {}
            match changes.peek() {
                Some(&change) if change < &sleeper.end[..] => hit.push(place.clone()),
                Some(_) => {}
                None => break,
            }
        }
        hit.iter().filter_map(|place| self.sleepers.remove(place)).for_each(|it| it.wake(checked));
    }

    fn wake_all(&mut self, checked: TideNo) {
        std::mem::take(&mut self.sleepers).into_values().for_each(|it| it.wake(checked));
    }

    /// A range that has those of all sleepers.
    fn hull(&self) -> Option<KeyRange> {
        let ((from, _), _) = self.sleepers.first_key_value()?;
        let until = self.sleepers.values().map(|sleeper| &sleeper.end).max().cloned();
        Some(KeyRange { from: from.clone(), until })
    }
}

impl Sleeper {
    fn wake(self, checked: TideNo) {
        self.wake.send(self.listed.max(checked)).ok();
    }
}

/// Wakes the sleepers that each new tide concerns, and each own segment after `own`.
async fn run_wake_ups(
    shared: Arc<Shared>,
    registry: Arc<Mutex<Registry>>,
    mut own: Option<Position>,
) {
    loop {
        let checked = registry.lock().checked;
        let look = |state: &mut State| {
            let (mut registry, shown) = (registry.lock(), state.version().own_segment);
            if must_end(state) {
                registry.groups.values_mut().for_each(|group| group.wake_all(checked));
            }
            (state.header().tide > checked || shown > own).then_some(())?;
            // A watch that goes to sleep later has listed all of this itself.
            let keys = registry.groups.get(&None).and_then(Group::hull);
            let log = state.own_log().filter(|_| shown > own);
            let own_rows = log.zip(keys.as_ref()).map(|(log, keys)| {
                log.shown_rows(keys, own.filter(|at| at.log == log.id()).map_or(0, |at| at.seq))
            });
            own = own.max(shown);
            let tides = state.layers().tides_after(checked);
            let tides = tides.map(|tides| Vec::from_iter(tides.map(|(_, rows)| rows.clone())));
            Some((state.header().tide, keys, tides, own_rows.unwrap_or_default()))
        };
        let (newest, keys, tides, own_rows) = shared.wait(look).await;
        let changed = match (keys, tides) {
            (None, _) => Some(Vec::new()),
            (_, None) => None,
            (Some(keys), Some(tides)) => {
                keys_in(&shared, &tides, &keys, Shard::ALL, MAX_KEYS).await.ok()
            }
        };
        let changed = changed.filter(|keys| keys.len() < MAX_KEYS);

        let mut registry = registry.lock();
        for group in registry.groups.values_mut() {
            match (group.log.clone(), &changed) {
                (Some(log), _) => wake_live_queries(group, &log, checked, newest),
                (None, Some(changed)) => {
                    group.wake_for(bytes_of(changed), checked);
                    group.wake_for(bytes_of(&own_rows), checked);
                }
                (None, None) => group.wake_all(checked),
            }
        }
        registry.checked = newest;
    }
}

fn wake_live_queries(group: &mut Group, log: &EntryLog, checked: TideNo, newest: TideNo) {
    for tide in checked + 1..=newest {
        match log.get(tide) {
            Some(entries) => group.wake_for(entries.iter(), checked),
            None => return group.wake_all(checked),
        }
    }
}

fn bytes_of<T>(rows: &[(RowKey, T)]) -> impl Iterator<Item = &[u8]> {
    rows.iter().map(|(key, _)| key.as_bytes())
}
