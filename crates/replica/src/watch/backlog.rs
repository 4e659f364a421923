//! A watch's queue of changed keys that are not delivered yet, and the prefetching of their rows.
//!
//! A cold row takes a round trip to the bucket, so a watch must fetch thousands at once to keep up.
//! Each batch of keys has a task that loads its rows into the row cache and keeps nothing itself.
//! The watch then reads the batches in order, from the cache. So its events never go back in
//! version, and a client that stops reading holds memory only for keys.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::FutureExt;
use tidemark_bucket::Task;
use tidemark_bucket::sst::{KeyRange, Layer, Merge, Readahead, Source};
use tidemark_crdt::{Position, RowKey, Span, TideNo};
use tokio::time::Instant;

use super::catch_up::{CatchUp, Listing, NotListed};
use super::event::PartialRound;
use super::live::LiveQuery;
use super::sleepers::{Sleep, Sleepers};
use super::{Content, RETRY, STALL_TIMEOUT, Shard};
use crate::admission::memory::{MemoryEstimate, Priority};
use crate::cache::{CachedSst, Metered};
use crate::read::batch_estimate;
use crate::rows::with_rows;
use crate::shared::Shared;
use crate::state::State;
use crate::{Error, Reservation};

/// The maximum number of tides whose keys are listed together. A row that changes in several is
/// delivered once.
const MAX_TIDES_PER_ROUND: usize = 20;
/// The maximum number of batches that are prefetched at once.
const MAX_BATCHES: usize = 128;
/// Prefetched rows may fill this fraction of the row cache, so that they stay until they are read.
const ROW_CACHE_DIVISOR: usize = 2;
/// A prefetch stops when it has loaded this much. Its rows are then read in smaller groups.
const MAX_PREFETCH_MEMORY: usize = 4 << 20;
const READAHEAD: Readahead = Readahead { first: 1, max: 8, depth: 1 };

/// The hashes of the rows that were delivered ahead of their tide, so that the tide need not
/// repeat them.
///
/// A listing removes each row that may have changed again. Even if it has changed back, a client
/// may have read it in between.
pub(super) type DeliveredEarly = BTreeMap<RowKey, u128>;

/// Some changed keys, in key order.
pub(super) struct Batch {
    pub keys: Vec<RowKey>,
    /// As in [`Listing`], or `None` if the keys come from own segments, ahead of their tide.
    pub upto: Option<TideNo>,
    /// Once this batch and those before it are delivered, so is every change up to this tide.
    pub completes: Option<TideNo>,
    /// The task that prefetches the rows, or `None` once it has ended.
    pub prefetch: Option<Task<()>>,
}

pub(super) struct Backlog {
    shared: Arc<Shared>,
    keys: KeyRange,
    pub shard: Shard,
    content: Content,
    /// Present if only the rows that match a query are watched.
    pub live: Option<Box<LiveQuery>>,
    /// Every change up to this tide is in a batch, or has been delivered.
    listed: TideNo,
    /// The last tide of a round that is partly listed, and the key at which it continues.
    unfinished: Option<(TideNo, Vec<u8>)>,
    /// Present while the next tides are older than those that the replica has.
    catch_up: Option<Box<CatchUp>>,
    /// The last of this replica's own segments whose keys were listed.
    own: Option<Position>,
    batches: VecDeque<Batch>,
    /// Covers the keys in `batches`.
    memory: Reservation,
}

impl Backlog {
    /// Starts after the tide `listed`, and after the own segment `own`.
    pub fn new(
        shared: Arc<Shared>,
        keys: KeyRange,
        content: Content,
        listed: TideNo,
        own: Option<Position>,
    ) -> Self {
        let memory = shared.answers.empty(Priority::Backlog);
        Self {
            shared,
            keys,
            shard: Shard::ALL,
            content,
            live: None,
            listed,
            unfinished: None,
            catch_up: None,
            own,
            batches: VecDeque::new(),
            memory,
        }
    }

    /// The place after `key`, in a round that ends with the tide `upto`.
    pub fn place_after(&self, upto: TideNo, key: &RowKey) -> PartialRound {
        let last_key = key.as_bytes()[self.keys.from.len()..].to_vec();
        PartialRound { upto, checksum: self.checksum(upto, &last_key), last_key }
    }

    /// Makes a new backlog begin after `place`, if that is from a watch of the same rows.
    pub fn begin_after(&mut self, place: Option<&PartialRound>) {
        let place = place.filter(|it| it.checksum == self.checksum(it.upto, &it.last_key));
        self.unfinished =
            place.map(|it| (it.upto, [&self.keys.from[..], &it.last_key, &[0]].concat()));
    }

    fn checksum(&self, upto: TideNo, last_key: &[u8]) -> [u8; 4] {
        let bytes = postcard::to_stdvec(&(&self.keys.from, self.shard.numbers(), upto, last_key));
        crc32fast::hash(&bytes.expect("a vector takes any bytes")).to_le_bytes()
    }

    /// Whether every change up to `tide` is in a batch, or has been delivered.
    pub fn has_listed(&self, tide: TideNo) -> bool {
        self.listed >= tide
    }

    /// The batch that is to be delivered next.
    pub fn front(&mut self) -> Option<&mut Batch> {
        self.batches.front_mut()
    }

    /// Whether the front batch can be read without waiting for its prefetch.
    pub fn is_front_ready(&mut self) -> bool {
        self.front().is_some_and(|batch| {
            batch.prefetch.take_if(|prefetch| prefetch.now_or_never().is_some());
            batch.prefetch.is_none()
        })
    }

    /// Removes the front batch if all its keys are delivered. Returns the tide that this completes.
    pub fn pop_delivered(&mut self) -> Option<TideNo> {
        self.batches.pop_front_if(|batch| batch.keys.is_empty())?.completes
    }

    /// Drops all batches, and continues after `tide`.
    pub fn restart(&mut self, tide: TideNo) {
        (self.listed, self.unfinished, self.catch_up) = (tide, None, None);
        self.live.iter_mut().for_each(|live| live.restart());
        self.batches.clear();
    }

    /// Whether the keys of old tides are being fetched.
    pub fn is_in_a_round(&self) -> bool {
        self.catch_up.as_ref().is_some_and(|it| it.is_fetching())
    }

    /// Whether another batch may be added, if each row takes `row_memory` bytes.
    pub fn has_room(&mut self, row_memory: usize) -> bool {
        let keys = || self.batches.iter().flat_map(|batch| &batch.keys);
        let key_memory: usize = keys().map(|key| size_of::<RowKey>() + key.as_bytes().len()).sum();
        let key_memory = key_memory + self.live.as_ref().map_or(0, |live| live.memory());
        let max_rows = self.shared.budget.rows / ROW_CACHE_DIVISOR / row_memory;
        // Without rows, there is nothing to prefetch.
        let max_batches = if self.content == Content::Rows { MAX_BATCHES } else { 1 };
        let fits = self.batches.len() < max_batches && keys().count() < max_rows;
        self.memory.resize(key_memory) && fits || self.batches.is_empty()
    }

    /// Whether the replica's own writes are delivered ahead of their tides. Without the row, a watch
    /// could not tell whether the tide brings a further change to it. And a live query learns only
    /// from the tide whether the row has matched.
    pub fn lists_own_writes(&self) -> bool {
        self.content == Content::Rows && self.live.is_none()
    }

    /// Goes to sleep among `sleepers`, if nothing is left to list or to deliver.
    pub fn sleep(&self, sleepers: &Arc<Sleepers>, state: &State) -> Option<Sleep> {
        if !self.batches.is_empty() || self.catch_up.is_some() || self.has_unlisted_changes()(state)
        {
            return None;
        }
        let range = match &self.live {
            Some(live) => live.selection.range().clone(),
            None => self.keys.from.clone()..self.keys.until.clone()?,
        };
        sleepers.add((&self.shared, state), self.live.as_ref().map(|live| &live.log), range)
    }

    /// Passes the tides up to `tide`, which the watch has slept through.
    pub fn skip_to(&mut self, tide: TideNo) {
        self.listed = tide;
    }

    /// Returns a predicate for whether the replica has changes that are not listed yet.
    pub fn has_unlisted_changes(&self) -> impl Fn(&State) -> bool + use<> {
        let (listed, own, lists_own) = (self.listed, self.own, self.lists_own_writes());
        move |state| state.header().tide > listed || lists_own && state.version().own_segment > own
    }

    /// Adds up to `max_keys` of the keys that own segments have changed. The remaining keys are
    /// listed later, from the tides.
    pub fn list_own(&mut self, max_keys: usize, early: &mut DeliveredEarly) {
        let state = self.shared.lock();
        let has_missed_writes = |at: Position| {
            let own = state.own_log().filter(|own| own.id() == at.log);
            own.is_none_or(|own| own.may_have_covered_writes_after(at.seq))
        };
        if self.own.is_some_and(has_missed_writes) {
            early.clear();
        }
        let shown = state.version().own_segment;
        let Some(own) = state.own_log().filter(|_| shown > self.own) else {
            self.own = self.own.max(shown);
            return;
        };
        let after = self.own.filter(|at| at.log == own.id()).map_or(0, |at| at.seq);
        let mut rows = own.shown_rows(&self.keys, after);
        drop(state);
        rows.retain(|(key, _)| self.shard.contains(key.as_bytes()));
        for (key, _) in &rows {
            early.remove(key);
        }
        self.own = shown;
        self.push(rows.into_iter().map(|(key, _)| key).take(max_keys).collect(), None, None);
    }

    /// Adds up to `max_keys` of the keys that the next tides have changed. Safe to cancel.
    pub async fn list_tides(
        &mut self,
        max_keys: usize,
        early: &mut DeliveredEarly,
    ) -> Result<(), NotListed> {
        if let (Some(live), None, None) = (&mut self.live, &self.catch_up, &self.unfinished) {
            let newest = self.shared.lock().header().tide;
            match live.list((self.listed, newest), self.shard, max_keys) {
                Some(listing) => {
                    self.push_listing(listing);
                    return Ok(());
                }
                None if live.is_resumed => {}
                None => return Err(NotListed::NotLogged),
            }
        }
        if self.catch_up.is_none() {
            match self.list_known_tides(max_keys, early).await {
                Err(NotListed::TidesLost) => {}
                listed => return listed,
            }
            // The replica may know the next tide, but have left it to a bucket that has swept it.
            let upto = self.shared.lock().layers().known_after().max(self.listed + 1);
            let (span, keys) = (Span { after: self.listed, upto }, self.keys.clone());
            let mut catch_up = CatchUp::new(&self.shared, span, keys, self.shard);
            if let Some((upto, from)) = self.unfinished.take() {
                catch_up.skip(upto, from);
            }
            self.catch_up = Some(catch_up.into());
        }
        let catch_up = self.catch_up.as_mut().expect("it has just been started");
        let listing = catch_up.next(max_keys).await?;
        self.catch_up.take_if(|it| it.is_over());
        // A round does not say how often a row has changed.
        listing.keys.iter().for_each(|key| _ = early.remove(key));
        self.push_listing(listing);
        Ok(())
    }

    async fn list_known_tides(
        &mut self,
        max_keys: usize,
        early: &mut DeliveredEarly,
    ) -> Result<(), NotListed> {
        let mut range = self.keys.clone();
        let (tides, last) = {
            let state = self.shared.lock();
            let mut last = state.header().tide;
            if last <= self.listed {
                return Ok(());
            }
            if let Some((tide, from)) = &self.unfinished {
                (last, range.from) = (*tide, from.clone());
            }
            let tides = state.layers().tides_after(self.listed).ok_or(NotListed::TidesLost)?;
            let tides: Vec<_> =
                tides.take_while(|(tide, _)| *tide <= last).take(MAX_TIDES_PER_ROUND).collect();
            last = tides.get(MAX_TIDES_PER_ROUND - 1).map_or(last, |(tide, _)| *tide);
            (tides.into_iter().map(|(_, rows)| rows.clone()).collect::<Vec<_>>(), last)
        };
        let keys = keys_in(&self.shared, &tides, &range, self.shard, max_keys + 1).await?;
        for (key, _) in keys.iter().filter(|&&(_, tides)| tides > 1) {
            early.remove(key);
        }
        let mut keys = Vec::from_iter(keys.into_iter().map(|(key, _)| key));
        let next = if keys.len() > max_keys { keys.pop() } else { None };
        self.unfinished = next.map(|next| (last, next.as_bytes().to_vec()));
        self.push_listing(Listing { keys, upto: last, is_complete: self.unfinished.is_none() });
        Ok(())
    }

    fn push_listing(&mut self, Listing { keys, upto, is_complete }: Listing) {
        let completes = is_complete.then_some(upto);
        self.listed = completes.unwrap_or(self.listed);
        self.push(keys, Some(upto), completes);
    }

    /// Of many watches of the same rows, all but the first few find them cached.
    fn needs_prefetch(&self, keys: &[RowKey]) -> bool {
        let state = self.shared.lock();
        self.content == Content::Rows && !keys.iter().all(|key| state.row_cache().contains(key))
    }

    fn push(&mut self, keys: Vec<RowKey>, upto: Option<TideNo>, completes: Option<TideNo>) {
        if let (true, Some(last)) = (keys.is_empty(), self.batches.back_mut()) {
            last.completes = last.completes.max(completes);
            return;
        }
        let start = || self.shared.bucket.env().spawn(prefetch(self.shared.clone(), keys.clone()));
        let prefetch = self.needs_prefetch(&keys).then(start);
        self.batches.push_back(Batch { keys, upto, completes, prefetch });
    }
}

/// The first `max_keys` keys of `shard` that `tides` have within `range`, and how many tides have each.
pub(super) async fn keys_in(
    shared: &Shared,
    tides: &[Arc<CachedSst>],
    range: &KeyRange,
    shard: Shard,
    max_keys: usize,
) -> Result<Vec<(RowKey, usize)>, NotListed> {
    let list = || async {
        let layer = |tide: &Arc<CachedSst>| Layer::of_sst(Metered::source(tide.clone()));
        let layers: Vec<_> = tides.iter().map(layer).collect();
        let mut merge = Merge::open(shared.bucket.env(), layers, range, READAHEAD).await?;
        let mut keys = Vec::new();
        while keys.len() < max_keys
            && let Some(versions) = merge.next().await?
        {
            if shard.contains(versions.key()) {
                keys.push((versions.row_key()?, versions.layer_count()));
            }
        }
        Ok(keys)
    };
    // Blocks take memory for long only if the listing has to wait for the bucket.
    let estimate =
        MemoryEstimate { buffers: 0, expected: 0, max: usize::MAX, priority: Priority::Background };
    let estimate = tides.iter().any(|tide| !tide.is_in_memory()).then_some(estimate);
    let listed = shared.answers.run(estimate, Instant::now() + STALL_TIMEOUT, || list().map(Ok));
    listed.await.map_err(|_| NotListed::TryAgain)?.value.map_err(|error| match error {
        tidemark_bucket::Error::Unreachable(_) => NotListed::TryAgain,
        _ => NotListed::TidesLost,
    })
}

/// Loads the rows `keys` into the row cache. If that fails, the watch's own read meets the error.
///
/// It tries again while cold reads are being refused. Otherwise one such moment would leave the
/// whole backlog to be fetched a batch at a time.
async fn prefetch(shared: Arc<Shared>, keys: Vec<RowKey>) {
    let estimate = batch_estimate(keys.len(), MAX_PREFETCH_MEMORY, Priority::Background);
    loop {
        let deadline = Instant::now() + STALL_TIMEOUT / 2;
        let load = || async { Ok(with_rows(&shared, &keys, deadline, |_, _| ()).await) };
        let loaded = shared.answers.run(Some(estimate), deadline, load).await;
        if !loaded.is_ok_and(|loaded| loaded.value == Err(Error::Overloaded)) {
            return;
        }
        RETRY.wait(shared.bucket.env()).await;
    }
}
