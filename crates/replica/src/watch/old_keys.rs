//! Finding the keys that changed in tides which the replica no longer has, or never had.
//!
//! They come from the history's packs, or else from the tides that `keep` has left in the bucket. One
//! *round* fetches the key lists of many tides at once, and merges them on the background threads. It
//! never waits for a client, so a few rounds at a time serve all watches, in bounded memory. It ends early, at
//! some key, if one list is too large or if other watches hold most of the memory for keys.

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use hashlink::LinkedHashMap;
use parking_lot::Mutex;
use tidemark_bucket::format::{Manifest, Pack, TideId};
use tidemark_bucket::sst::KeyRange;
use tidemark_bucket::{Error, Priority, Result};
use tidemark_crdt::{Span, TideNo};
use tidemark_history::keys::{ChangedKeys, KeyList, StoredList};
use tidemark_history::{pack, unswept};
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};

use super::Shard;
use crate::Reservation;
use crate::shared::Shared;

const MAX_ROUNDS: usize = 8;
const MAX_PACKS_PER_ROUND: usize = 32;
const MAX_TIDES_PER_ROUND: u64 = 256;
/// About what a short key takes in a pack's list.
const LISTED_KEY_SIZE: usize = 5;
/// The GETs in flight for all watches together.
const MAX_FETCHES: usize = 32;
/// The GET of a tide counts once for each this many bytes of the last one.
const BYTES_PER_FETCH: usize = 1 << 20;
/// The limits on the lists that are kept for other watches.
const MAX_CACHED_BYTES: usize = 8 << 20;
const MAX_CACHED_TIDES: usize = 4096;

/// What the watches share that are catching up. It exists only while there are any.
pub(crate) struct OldKeys {
    rounds: Semaphore,
    fetches: Semaphore,
    last_tide_size: AtomicUsize,
    tides: Mutex<Cache>,
}

/// The lists of single tides, oldest entry first. The shards of one consumer read the same tides, as
/// do all the watches of a replica that has restarted.
#[derive(Default)]
struct Cache {
    lists: LinkedHashMap<TideNo, Arc<OnceCell<Option<KeyList>>>>,
}

/// What a watch asks of a round.
#[derive(Clone)]
pub(super) struct Wanted {
    /// A round may go beyond these tides.
    pub span: Span,
    /// No later tide is of any use.
    pub last_useful: TideNo,
    pub keys: KeyRange,
    pub shard: Shard,
    /// About how many bytes of lists to read.
    pub size: usize,
}

/// The input of a round. `upto` and `until` are as in [`Round`].
struct Lists {
    lists: Vec<KeyList>,
    upto: TideNo,
    until: Option<Vec<u8>>,
}

/// The result of a round.
pub(super) struct Round {
    pub keys: ChangedKeys,
    /// Every change up to this tide is among the keys.
    pub upto: TideNo,
    /// If present, that holds only below this key.
    pub until: Option<Vec<u8>>,
    /// Whether there was no room for all the keys that the round had read.
    pub lacked_memory: bool,
    _memory: Reservation,
}

impl OldKeys {
    pub(super) fn share(slot: &Mutex<Weak<Self>>) -> Arc<Self> {
        let mut slot = slot.lock();
        let shared = slot.upgrade().unwrap_or_else(|| {
            let (rounds, fetches) = (Semaphore::new(MAX_ROUNDS), Semaphore::new(MAX_FETCHES));
            Arc::new(Self { rounds, fetches, last_tide_size: 0.into(), tides: Mutex::default() })
        });
        *slot = Arc::downgrade(&shared);
        shared
    }

    /// The first of the `wanted` keys that changed in the first tides of its span, which the replica
    /// has applied. `None` means that the first tide is not kept.
    pub(super) async fn round(
        self: Arc<Self>,
        shared: Arc<Shared>,
        wanted: Wanted,
        mut memory: Reservation,
    ) -> Result<Option<Round>> {
        let turn = self.rounds.acquire().await;
        let known = shared.lock().manifest().clone();
        let lists = match self.lists(&shared, &known, &wanted).await {
            // A newer manifest may have the tide in a pack, or the pack in a pin.
            Ok(None) | Err(Error::Gone(_) | Error::Corrupt { .. }) => {
                self.lists(&shared, &*shared.refresh_manifest().await?, &wanted).await
            }
            found => found,
        };
        let Some(Lists { mut lists, upto, until }) = lists? else { return Ok(None) };
        let Wanted { span, keys, shard, .. } = wanted;
        let keys = keys.intersect(&KeyRange { from: Vec::new(), until: until.clone() });
        if shard != Shard::ALL {
            for list in std::mem::take(&mut lists) {
                lists.extend(list.filter(&keys, |key| shard.contains(key)).await?);
            }
        }
        // A slow client keeps its round for long. So a round leaves as much room as it takes.
        let has_room = |size| memory.resize(2 * size);
        let (keys, next) =
            ChangedKeys::merge(shared.bucket.env(), lists, &keys, span.after, has_room).await?;
        let lacked_memory = !memory.resize(keys.size()) || next.is_some();
        drop(turn);
        // An event's version must include its change.
        shared.wait(|state| (state.header().tide >= upto).then_some(())).await;
        Ok(Some(Round { keys, upto, until: next.or(until), lacked_memory, _memory: memory }))
    }

    /// Whether so many watches are catching up that they wait for rounds, and the cache can hold the
    /// tides that this one needs. Each would read a pack for itself, but all share a tide's list.
    fn prefers_tides(self: &Arc<Self>, wanted: &Wanted) -> bool {
        // A watch holds this once, and its round once more.
        let watches = Arc::strong_count(self) / 2;
        let tides = wanted.span.upto.saturating_sub(wanted.span.after);
        watches > MAX_ROUNDS && tides <= MAX_CACHED_TIDES as u64 / 2
    }

    async fn lists(
        self: &Arc<Self>,
        shared: &Shared,
        manifest: &Manifest,
        wanted: &Wanted,
    ) -> Result<Option<Lists>> {
        let Some(listed) = pack::after(&shared.places, manifest, wanted.span.after).await? else {
            return self.lists_of_tides(shared, wanted).await;
        };
        if self.prefers_tides(wanted)
            && let Ok(Some(lists)) = self.lists_of_tides(shared, wanted).await
        {
            return Ok(Some(lists));
        }
        let find = async |pack| {
            let _turn = self.fetch_turn(shared, 1).await;
            StoredList::find(&shared.places, pack, &wanted.keys).await
        };
        let packs = &listed.packs[..most_packs_in_round(&listed.packs, wanted)];
        let mut stored = try_join_all(Vec::from_iter(packs.iter().map(find))).await?;
        let mut size = 0;
        let fits = |list: &&StoredList| {
            size += list.size();
            size <= wanted.size
        };
        stored.truncate(stored.iter().take_while(fits).count().max(1));
        let until = stored.first_mut().and_then(|first| first.truncate(wanted.size));
        let later = &listed.packs[stored.len()..];

        let fetch = async |list: StoredList| {
            let _turn = self.fetch_turn(shared, 1).await;
            list.fetch(&shared.places).await
        };
        let lists = try_join_all(Vec::from_iter(stored.into_iter().map(fetch))).await?;
        let upto = later.first().map_or(listed.upto, |next| next.span.after);
        Ok(Some(Lists { lists, upto, until }))
    }

    async fn lists_of_tides(&self, shared: &Shared, wanted: &Wanted) -> Result<Option<Lists>> {
        let span = wanted.span;
        let newest = shared.lock().header().clone();
        let Some(header) = unswept::header_for(&shared.places, newest, span.after + 1).await?
        else {
            return Ok(None);
        };
        let last = span
            .upto
            .min(wanted.last_useful)
            .min(header.tide)
            .min(span.after + MAX_TIDES_PER_ROUND);
        let id = |tide| TideId { term: header.term_of(tide).expect("the lineage has it"), tide };
        // If the tides are gone, each watch would take every fetch to learn that, one after another.
        let has_rivals = self.rounds.available_permits() + 1 < MAX_ROUNDS;
        if has_rivals && let Err(Error::Gone(_)) = self.list_of(shared, id(span.after + 1)).await {
            return Ok(None);
        }
        let reads = stream::iter(span.after + 1..=last).map(|tide| self.list_of(shared, id(tide)));
        let mut reads = pin!(reads.buffered(MAX_FETCHES));
        let (mut lists, mut size, mut upto) = (Vec::new(), 0, span.after);
        while size < wanted.size
            && let Some(read) = reads.next().await
        {
            match read {
                Ok(list) => {
                    size += list.as_ref().map_or(0, KeyList::size);
                    lists.extend(list);
                    upto += 1;
                }
                Err(Error::Gone(_)) => break,
                Err(error) if upto == span.after => return Err(error),
                Err(_) => break,
            }
        }
        Ok((upto > span.after).then_some(Lists { lists, upto, until: None }))
    }

    async fn list_of(&self, shared: &Shared, id: TideId) -> Result<Option<KeyList>> {
        let cell = self.tides.lock().entry(id.tide);
        let fetch = || async {
            let weight = self.last_tide_size.load(Relaxed).div_ceil(BYTES_PER_FETCH);
            let _turn = self.fetch_turn(shared, weight).await;
            let tide = unswept::read(&shared.places, id).await?.ok_or(Error::Gone(id.key()))?;
            let size = tide.rows.as_ref().map_or(0, |rows| rows.object().len());
            self.last_tide_size.store(size, Relaxed);
            KeyList::of_tide(&tide)
        };
        cell.get_or_try_init(fetch).await.cloned()
    }

    /// Waits until a GET may be sent that counts as `weight` of them. While the store throttles, one
    /// is sent at a time.
    async fn fetch_turn(&self, shared: &Shared, weight: usize) -> SemaphorePermit<'_> {
        let weight = if shared.bucket.limits(Priority::Background) { MAX_FETCHES } else { weight };
        let turn = self.fetches.acquire_many(weight.clamp(1, MAX_FETCHES) as u32).await;
        turn.expect("the semaphore is never closed")
    }
}

/// How many of `packs` the next round takes if their keys are short. Only a pack's index has the size.
fn most_packs_in_round(packs: &[Pack], wanted: &Wanted) -> usize {
    let mut size = 0;
    let has_room = |pack: &&Pack| {
        let is_full = size >= wanted.size || pack.span.after >= wanted.last_useful;
        size += pack.file.meta.rows as usize * LISTED_KEY_SIZE;
        !is_full
    };
    packs.iter().take(MAX_PACKS_PER_ROUND).take_while(has_room).count()
}

impl Cache {
    fn entry(&mut self, tide: TideNo) -> Arc<OnceCell<Option<KeyList>>> {
        /// The size is added up only once for this many new entries.
        const TRIM_EVERY: u64 = 32;
        if tide.is_multiple_of(TRIM_EVERY) || self.lists.len() > MAX_CACHED_TIDES {
            let size_of = |cell: &Arc<OnceCell<Option<KeyList>>>| {
                cell.get().and_then(Option::as_ref).map_or(0, KeyList::size)
            };
            let mut size: usize = self.lists.values().map(size_of).sum();
            while (size > MAX_CACHED_BYTES || self.lists.len() > MAX_CACHED_TIDES / 2)
                && let Some((_, oldest)) = self.lists.pop_front()
            {
                size = size.saturating_sub(size_of(&oldest));
            }
        }
        self.lists.entry(tide).or_insert_with(Arc::default).clone()
    }
}
