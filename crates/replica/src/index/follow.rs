//! Incremental maintenance: what a tide changes in the indexes.
//!
//! A tide's delta does not say what a row's values were or will be: it may lose to an earlier
//! write, or be overruled by a delete. So each row whose indexed registers the tide touches is
//! looked up, and joined with its delta. The old entry is removed, and the new one added.
//!
//! The changes are applied under the same hold of the lock as the tide (rule I1 in
//! `docs/protocol.md`). So a query never waits for the index, and the index is never behind.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryStreamExt;
use futures::stream::FuturesOrdered;
use tidemark_bucket::format::{Tide, TideId};
use tidemark_bucket::sst::{Delta, InMemorySst, Joined, KeyRange, Source, Value};
use tidemark_bucket::{Env, Error, Result};
use tidemark_crdt::{Row, RowKey, Text, TideNo};
use tidemark_index::{Changes, Entries, Indexes, RowsState, Target};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::Instant;

use super::live::LiveChanges;
use super::projection::{project, projected_rows};
use crate::cache::{View, within};
use crate::shared::Shared;
use crate::state::State;

/// The rows that one task looks up. Each may take 128 KiB.
const ROWS_PER_TASK: usize = 16;
/// A task hands its entries over when they take this much.
const MAX_TASK_MEMORY: usize = 256 << 10;
/// The tasks that run or wait at once.
const MAX_TASKS: usize = 16;
/// A tide waits this long for its changes, plus [`TIMEOUT_PER_ROW`] for each of its rows and
/// [`TIMEOUT_PER_MIB`] for the entries made so far. An index can be built again, so a disk that hangs or crawls must not stop the replica for its sake.
const TIMEOUT: Duration = Duration::from_secs(2);
const TIMEOUT_PER_ROW: Duration = Duration::from_millis(1);
const TIMEOUT_PER_MIB: Duration = Duration::from_millis(250);
const TOO_SLOW: &str = "the disk was too slow to keep it current";

/// What the next tide changes in the indexes.
pub(crate) struct IndexChanges<'a> {
    indexes: &'a Indexes,
    tide: TideId,
    changes: Vec<(Target, Changes)>,
    /// For each table that has live queries: what they need, its keys and its indexed registers.
    live: Vec<(LiveChanges, KeyRange, Vec<Text>)>,
    _turn: MutexGuard<'a, ()>,
}

impl<'a> IndexChanges<'a> {
    /// The changes of `tide`, unless there is no index, or the indexes include that tide already.
    /// An index whose changes cannot be computed is discarded.
    pub async fn of(shared: &'a Shared, tide: &Tide) -> Option<Self> {
        let indexes = shared.indexes.as_ref()?;
        let turn = indexes.turn().await;
        let (mut followers, before) = begin(indexes, &shared.lock(), tide)?;
        let (env, mut changes, mut live) = (shared.bucket.env(), Vec::new(), Vec::new());
        followers.sort_by(|(_, a), (_, b)| a.from.cmp(&b.from));
        for followers in followers.chunk_by(|(_, a), (_, b)| a.from == b.from) {
            let name = followers[0].0.definition.table();
            let keys =
                KeyRange::with_prefix(RowKey::prefix(name, "").expect("it was checked").as_bytes());
            // While every index of the table is being built, some of its rows are not looked up.
            let mut logs = indexes.entry_logs().of_table(name);
            logs.retain(|_| followers.iter().any(|(_, claimed)| *claimed == keys));
            let mut for_live = LiveChanges::new(logs, indexes.entry_logs().max_memory());
            let Some(rows) = tide.rows.clone() else {
                live.push((for_live, keys, Vec::new()));
                continue;
            };
            let table = Arc::new(Table {
                indexes: indexes.clone(),
                fields: indexes.fields_of(name),
                live: for_live
                    .is_wanted()
                    .then(|| parking_lot::Mutex::new(std::mem::take(&mut for_live))),
                followers: followers.to_vec(),
                before: before.clone(),
                changes: Mutex::new(followers.iter().map(|_| Changes::default()).collect()),
                new_bytes: AtomicUsize::new(0),
            });
            let targets = followers.iter().map(|(target, _)| target.clone());
            let limit = TIMEOUT + TIMEOUT_PER_ROW * rows.sst().meta.data_rows();
            match table.clone().changes_within(limit, rows, env).await {
                Some(Ok(batches)) => {
                    changes.extend(targets.zip(batches));
                    let for_live = table.live.as_ref().map(|it| std::mem::take(&mut *it.lock()));
                    live.extend(for_live.map(|it| (it, keys, table.fields.clone())));
                }
                Some(Err(problem)) => targets.for_each(|it| indexes.discard(&it, &problem)),
                None => targets.for_each(|it| indexes.discard(&it, TOO_SLOW)),
            }
        }
        Some(Self { indexes, tide: tide.header.id(), changes, live, _turn: turn })
    }

    /// Tells the live queries of the tide. `state` must apply it next, under this hold of the lock.
    pub fn publish(&mut self, state: &State) {
        self.live.drain(..).for_each(|(live, keys, fields)| live.publish(state, &keys, &fields));
    }

    /// Adds the changes to the indexes. `state` must have just applied their tide.
    pub fn apply(self, state: &State) {
        assert_eq!(state.header().id(), self.tide, "the indexes would differ from the rows");
        self.indexes.apply(self.tide, self.changes);
    }
}

/// The problem of an index for which rows could not be read.
pub(super) fn unreadable(error: Error) -> String {
    format!("rows could not be read ({error})")
}

pub(super) fn rows_state(state: &State) -> RowsState {
    RowsState {
        tide: state.header().id(),
        is_on_disk: state.layers().snapshot().on_disk,
        may_be_replaying: state.age(Instant::now()).is_none(),
    }
}

/// The indexes that need the changes of `tide`, each with its keys, and the rows before that tide.
fn begin(indexes: &Indexes, state: &State, tide: &Tide) -> Option<(Vec<Follower>, Arc<Before>)> {
    let mut rows = rows_state(state);
    // An earlier process may have indexed more in the lost tide than `repair` has deduced.
    rows.may_be_replaying &= !tide.announcements.is_deduced;
    if !indexes.align(rows) {
        return None;
    }
    let (followers, last_needed) = indexes.begin_tide(tide.header.tide);
    let snapshot = state.layers().snapshot().clone();
    let tides = state.layers().tides_after(snapshot.tide).expect("they follow the snapshot");
    let tides = tides.take_while(|(number, _)| *number <= last_needed);
    let view = View { snapshot, tides: tides.map(|(_, sst)| sst.clone()).collect() };
    let before = Before { view, tide: rows.tide.tide, tidemark: state.header().tidemark };
    Some((followers, Arc::new(before)))
}

type Follower = (Target, KeyRange);
/// A value, or the problem for which the indexes are discarded.
type Outcome<T> = std::result::Result<T, String>;

/// The state on top of which a tide comes.
struct Before {
    /// It is right only for the indexed registers of the rows that are not recent.
    view: View,
    tide: TideNo,
    tidemark: TideNo,
}

/// The indexes of one table.
struct Table {
    indexes: Arc<Indexes>,
    fields: Vec<Text>,
    followers: Vec<Follower>,
    before: Arc<Before>,
    /// The changes so far, for each follower.
    changes: Mutex<Vec<Changes>>,
    /// Present if the table has live queries.
    live: Option<parking_lot::Mutex<LiveChanges>>,
    /// The size of the entries that have been made, and have not lengthened the timeout yet.
    new_bytes: AtomicUsize,
}

impl Table {
    /// As [`Self::changes`], or `None` if that takes longer than `limit` and the entries' size allow.
    /// A small write can change the entries of many large values, which takes CPU and not the disk.
    async fn changes_within(
        self: Arc<Self>,
        mut limit: Duration,
        rows: Arc<InMemorySst>,
        env: &Env,
    ) -> Option<Outcome<Vec<Changes>>> {
        let mut task = env.spawn_urgent(self.clone().changes(rows, env.clone()));
        while !limit.is_zero() {
            if let Some(changes) = within(limit, &mut task).await {
                return Some(changes);
            }
            limit = TIMEOUT_PER_MIB * (self.new_bytes.swap(0, Relaxed) >> 20) as u32;
        }
        None
    }

    /// The changes that a tide with `rows` makes, for each follower.
    async fn changes(self: Arc<Self>, rows: Arc<InMemorySst>, env: Env) -> Outcome<Vec<Changes>> {
        let all_keys = self.followers.iter().map(|(_, keys)| keys);
        let keys = all_keys.max_by_key(|keys| &keys.until).expect("the table has an index");
        let index = rows.index_in_memory();
        let end = keys.until.as_ref().map_or(index.blocks(), |until| index.find(until) + 1);

        let mut tasks = FuturesOrdered::new();
        for block in index.find(&keys.from)..end {
            let deltas = self.deltas_in(&rows, block, keys).map_err(unreadable)?;
            let mut deltas = deltas.into_iter();
            while deltas.len() > 0 {
                if tasks.len() == MAX_TASKS {
                    tasks.try_next().await?;
                }
                let part = deltas.by_ref().take(ROWS_PER_TASK).collect();
                tasks.push_back(env.spawn_urgent(self.clone().add_changes_by(part)));
            }
        }
        tasks.try_collect::<()>().await?;
        let mut changes = std::mem::take(&mut *self.changes.lock().await);
        changes.iter_mut().for_each(Changes::consolidate);
        self.live.iter().for_each(|live| live.lock().consolidate());
        Ok(changes)
    }

    /// The deltas within `keys` in one block of a tide, if they may change an indexed register or
    /// the table has live queries.
    fn deltas_in(
        &self,
        rows: &Arc<InMemorySst>,
        block: usize,
        keys: &KeyRange,
    ) -> Result<Vec<(RowKey, Delta)>> {
        let corrupt = |why| Error::corrupt(rows.sst().key, why);
        let (block, mut deltas) = (rows.decode(block..block + 1)?.remove(0), Vec::new());
        for (at, key) in block.keys().enumerate().filter(|(_, key)| keys.contains(key)) {
            let value = block.value(at);
            let delta = match Value::is_split(&value) {
                true => Delta::decode(key, &value, &[rows.clone() as Arc<dyn Source>])?,
                false => {
                    Delta::Whole(Row::decode_projected(&value, &self.fields).map_err(corrupt)?)
                }
            };
            if self.live.is_some() || !matches!(&delta, Delta::Whole(row) if row.is_empty()) {
                deltas.push((RowKey::from_bytes(key).map_err(corrupt)?, delta));
            }
        }
        Ok(deltas)
    }

    /// Adds the changes that `deltas` make.
    async fn add_changes_by(self: Arc<Self>, deltas: Vec<(RowKey, Delta)>) -> Outcome<()> {
        let (Before { view, tide, tidemark }, recent) = (&*self.before, self.indexes.recent_rows());
        let keys: Vec<_> = deltas.iter().map(|(key, _)| key).collect();
        let old_rows = projected_rows(recent, (view, *tide), &keys, &self.fields).await;
        let mut batches = vec![Entries::default(); self.followers.len()];
        for ((key, delta), old) in deltas.into_iter().zip(old_rows.map_err(unreadable)?) {
            let (old, _) = old.await.map_err(unreadable)?;
            let mut joined = Joined::new(old.clone(), 0);
            joined.push(delta);
            let mut new = project(joined, &self.fields).await.map_err(unreadable)?;
            for ((target, claimed), batch) in self.followers.iter().zip(&mut batches) {
                if claimed.contains(key.as_bytes()) {
                    target.definition.add_change(&key, &old, &new, batch);
                }
            }
            if let Some(live) = &self.live {
                live.lock().add(&key, old, &new);
            }
            new.drop_stable_metadata(*tidemark, true);
            recent.insert(&key, tide + 1, &new);
            if batches.iter().map(Entries::memory).sum::<usize>() > MAX_TASK_MEMORY {
                self.collect(&mut batches).await?;
            }
        }
        self.collect(&mut batches).await
    }

    /// Moves a task's `batches` into the changes.
    async fn collect(&self, batches: &mut [Entries]) -> Outcome<()> {
        for (changes, batch) in self.changes.lock().await.iter_mut().zip(batches) {
            self.new_bytes.fetch_add(batch.memory(), Relaxed);
            changes.add(&std::mem::take(batch), &self.indexes).await?;
        }
        Ok(())
    }
}
