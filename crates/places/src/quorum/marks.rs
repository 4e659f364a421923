//! Reading and changing one place's mark (rule Q27 in `docs/protocol.md`).
//!
//! Each place has a mark and its twin for each list that it is in. They are created before the list is
//! first used, and then changed only by compare-and-swap, so nothing brings them back once they are
//! gone. A place is *sound* while either has a counter above 0 that no other place's record exceeds, and
//! is at most one step behind each other place in the count of their pair.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use tidemark_bucket::format::{Mark, PlaceInfo};
use tidemark_bucket::{Bucket, Error, Identity, ListId, Nonce, ObjectKey, Result, Versioned};

use super::Place;
use super::checks::Checks;
use super::fence::Fencing;

/// A change is given up after this many lost races.
const MAX_ATTEMPTS: usize = 8;

/// The mark that was last read in each place of one list, by its index.
type Known = BTreeMap<usize, Arc<Mark>>;
pub(super) type Records = Mutex<Known>;

/// The mark or its twin. It has no value if it is damaged, or is another place's.
type Object = Versioned<Option<Arc<Mark>>>;

/// What this process has seen of one place's mark, in one list.
pub(super) struct View {
    list: ListId,
    index: usize,
    place: PlaceInfo,
    records: Arc<Records>,
    /// This saves the read before a change.
    last_seen: Mutex<BTreeMap<ObjectKey, Object>>,
    /// What the last read has shown, if there has been one.
    was_sound: Mutex<Option<bool>>,
    /// The requests that wait for a check of the place's identity share the outcome of one.
    identity_check: tokio::sync::Mutex<Result<()>>,
    identity_checks: AtomicU64,
    pub checks: Checks,
    pub fencing: Fencing,
}

impl View {
    pub fn new(list: ListId, index: usize, place: PlaceInfo, records: Arc<Records>) -> Self {
        Self {
            list,
            index,
            place,
            records,
            last_seen: Mutex::default(),
            was_sound: Mutex::default(),
            identity_check: Ok(()).into(),
            identity_checks: AtomicU64::default(),
            checks: Checks::default(),
            fencing: Fencing::default(),
        }
    }

    /// Whether the last read has found the place unsound.
    pub fn is_unsound(&self) -> bool {
        *self.was_sound.lock() == Some(false)
    }

    /// Notes what a read of both objects has `found`, or of the first if that is sound.
    fn conclude<T>(&self, found: Option<T>) -> Result<T> {
        let was_sound = self.was_sound.lock().replace(found.is_some());
        if found.is_none() && was_sound == Some(true) {
            tracing::warn!(
                place = self.place.name,
                version = self.list.version,
                "{}",
                self.unsound()
            );
        }
        found.ok_or_else(|| self.unsound())
    }

    /// The keys of the mark and of its twin.
    pub fn keys(&self) -> [ObjectKey; 2] {
        ObjectKey::Mark(self.list).with_twin()
    }

    /// The highest counter that the other places have recorded for this one.
    pub fn record(&self) -> u64 {
        self.record_in(&self.records.lock())
    }

    fn record_in(&self, known: &Known) -> u64 {
        let others = known.iter().filter(|(index, _)| **index != self.index);
        others.map(|(_, mark)| mark.counter(self.index)).max().unwrap_or(0)
    }

    fn known(&self) -> Known {
        self.records.lock().clone()
    }

    fn is_sound(&self, mark: &Mark) -> bool {
        self.is_sound_by(&self.records.lock(), mark)
    }

    /// Only what was `known` before the read of `mark` was sent proves a place unsound. The marks go on
    /// advancing while an answer is on its way, or waits for that of a slow place.
    fn is_sound_by(&self, known: &Known, mark: &Mark) -> bool {
        // Each count of a pair is raised to one more than the lower of the two.
        let is_ahead = |(other, theirs): (&usize, &Arc<Mark>)| {
            theirs.pair_count(self.index) > mark.pair_count(*other) + 1
        };
        // A PUT that created the mark may land again after the place has been emptied.
        mark.counter(self.index) >= self.record_in(known).max(1) && !known.iter().any(is_ahead)
    }

    fn unsound(&self) -> Error {
        let (name, prefix) = (&self.place.name, PlaceInfo::variable_prefix(&self.place.name));
        Error::Unreachable(format!(
            "{name} has been emptied or rolled back, or this is not its bucket, so it does not \
             count. Check the variables {prefix}*, above all the endpoint. If they are right, a \
             compactor replaces {name} once all places answer. If another is lost for good, run \
             `tidemark repair --accept-loss`"
        ))
    }

    fn note(&self, key: ObjectKey, object: Option<&Object>) {
        let Some(object) = object else { return drop(self.last_seen.lock().remove(&key)) };
        self.last_seen.lock().insert(key, object.clone());
        if let Some(mark) = object.value.as_ref().filter(|it| it.counter(self.index) > 0) {
            self.records.lock().insert(self.index, mark.clone());
        }
    }

    async fn read(&self, bucket: &Bucket, key: ObjectKey) -> Result<Option<Object>> {
        let found = bucket.get_versioned(key).await?;
        let decode = |bytes: &Bytes| Mark::decode(self.list, bytes);
        let object = bucket.decode_or_confirm_damage(key, found, decode).await?.map(|held| {
            let value = held.value.filter(|mark| mark.place == self.index).map(Arc::new);
            Object { value, revision: held.revision }
        });
        self.note(key, object.as_ref());
        Ok(object)
    }

    async fn read_sound(&self, bucket: &Bucket) -> Result<Arc<Mark>> {
        for key in self.keys() {
            let read = async || {
                let known = self.known();
                let mark = self.read(bucket, key).await?.and_then(|it| it.value);
                Ok::<_, Error>(mark.filter(|it| self.is_sound_by(&known, it)))
            };
            let mut mark = read().await?;
            if mark.as_ref().is_some_and(|it| !self.is_sound(it)) {
                mark = read().await?;
            }
            if let Some(mark) = mark {
                return self.conclude(Some(mark));
            }
        }
        self.conclude(None)
    }

    /// Returns what `key` holds once `change` leaves that as it is, unless it is missing or damaged.
    async fn update(
        &self,
        bucket: &Bucket,
        key: ObjectKey,
        change: &impl Fn(&mut Mark),
    ) -> Result<Option<Arc<Mark>>> {
        let changed = |old: &Mark| {
            let mut new = old.clone();
            change(&mut new);
            (new != *old).then(|| Arc::new(new))
        };
        // Only a swap that succeeds shows that the object is still as it was last seen.
        let needs_swap = |it: &Object| {
            it.value.as_ref().is_some_and(|it| self.is_sound(it) && changed(it).is_some())
        };
        let mut last_seen = self.last_seen.lock().get(&key).cloned().filter(needs_swap);
        for _ in 0..MAX_ATTEMPTS {
            let held = match last_seen.take() {
                None => self.read(bucket, key).await?,
                last_seen => last_seen,
            };
            let Some(Object { value: Some(old), revision }) = held else { return Ok(None) };
            let Some(new) = changed(&old) else { return Ok(Some(old)) };
            if let Some(revision) = bucket.swap(key, new.encode(self.list), &revision).await? {
                self.note(key, Some(&Object { value: Some(new.clone()), revision }));
                return Ok(Some(new));
            }
        }
        Err(Error::Unreachable(format!("{key} changes each time that it is read")))
    }
}

impl Identity for View {
    fn is_known(&self) -> bool {
        *self.was_sound.lock() == Some(true)
    }

    fn check(&self, unchecked: Bucket) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let ended_before = self.identity_checks.load(Relaxed);
            let mut outcome = self.identity_check.lock().await;
            if self.identity_checks.load(Relaxed) == ended_before {
                *outcome = self.read_sound(&unchecked).await.map(drop);
                self.identity_checks.fetch_add(1, Relaxed);
            }
            outcome.clone()
        })
    }
}

impl Place {
    /// Applies `change` to the mark and its twin, and then makes only the twin sound, with this `counter`.
    /// So the compactor replaces the place as soon as it can.
    pub(super) async fn readmit(&self, counter: u64, change: impl Fn(&mut Mark)) -> Result<()> {
        let (view, bucket) = (self.view(), self.bucket().unchecked());
        try_join_all(view.keys().map(|key| view.update(&bucket, key, &change))).await?;
        let raise = |mark: &mut Mark| {
            mark.raise(view.index, counter);
            for (other, theirs) in view.records.lock().iter() {
                mark.raise_pair_count(*other, theirs.pair_count(view.index));
            }
        };
        view.conclude(view.update(&bucket, view.keys()[1], &raise).await?).map(drop)
    }

    /// Reads the place's mark, or its twin if that is of no use. Fails if the place is unsound.
    pub async fn check_mark(&self) -> Result<Arc<Mark>> {
        self.view().read_sound(&self.bucket().unchecked()).await
    }

    /// Whether the last read of the mark has found the place unsound.
    pub fn is_unsound(&self) -> bool {
        self.view().is_unsound()
    }

    /// Whether `mark`, which was just read here, is not behind what the other places showed when they
    /// were last read. A process knows no record before its first read of another place.
    pub fn is_sound(&self, mark: &Mark) -> bool {
        self.view().is_sound(mark)
    }

    /// Makes the mark and its twin show `change`, if they exist and are intact. Fails if the place is
    /// unsound. The change may be applied more than once.
    pub async fn update_mark(&self, change: impl Fn(&mut Mark)) -> Result<Arc<Mark>> {
        let (view, bucket) = (self.view(), self.bucket().unchecked());
        let both = try_join_all(view.keys().map(|key| view.update(&bucket, key, &change)));
        view.conclude(both.await?.into_iter().flatten().find(|it| view.is_sound(it)))
    }
}

/// What one place holds under the key of its mark, and under its twin's.
pub(super) struct Marks {
    place: Place,
    objects: Vec<Option<Object>>,
    /// The records by which they are judged, if not the latest.
    judged_by: Option<Known>,
}

impl Marks {
    pub async fn read(place: Place) -> Result<Self> {
        let (view, bucket) = (place.view(), place.bucket().unchecked());
        let objects = try_join_all(view.keys().map(|key| view.read(&bucket, key))).await?;
        Ok(Self { place, objects, judged_by: None })
    }

    /// Gives each of `all` a judgement that later rounds do not change, and makes its place's client act on
    /// that. A mark that seems to have gone back is read again.
    pub async fn judge(all: Vec<Self>) -> Result<Vec<Self>> {
        let judge = async |marks: Self| {
            let judged_by = Some(marks.place.view().known());
            let is_in_doubt = marks.sound().count() < marks.intact().count();
            let marks = if is_in_doubt { Self::read(marks.place).await? } else { marks };
            let marks = Self { judged_by, ..marks };
            marks.conclude();
            Ok(marks)
        };
        try_join_all(Vec::from_iter(all.into_iter().map(judge))).await
    }

    /// What this process last read or stored in `place`.
    pub fn last_seen(place: Place) -> Self {
        let view = place.view();
        let objects = view.keys().map(|key| view.last_seen.lock().get(&key).cloned()).into();
        Self { place, objects, judged_by: None }
    }

    /// Makes the place's client act on these marks. The other places' should have been read by now.
    pub fn conclude(&self) {
        self.place.view().conclude(self.counter()).ok();
    }

    pub fn place(&self) -> &Place {
        &self.place
    }

    pub fn intact(&self) -> impl Iterator<Item = &Mark> {
        self.objects.iter().filter_map(|it| it.as_ref()?.value.as_deref())
    }

    fn sound(&self) -> impl Iterator<Item = &Mark> {
        self.intact().filter(|it| match &self.judged_by {
            Some(known) => self.place.view().is_sound_by(known, it),
            None => self.place.is_sound(it),
        })
    }

    /// The counter that the place keeps whichever object it loses, unless it is unsound.
    pub fn counter(&self) -> Option<u64> {
        self.sound().map(|it| it.counter(self.place.index())).min()
    }

    /// Likewise its count of the pair with the place at `other`.
    pub fn pair_count(&self, other: usize) -> Option<u64> {
        self.sound().map(|it| it.pair_count(other)).min()
    }

    pub fn is_sound(&self) -> bool {
        self.counter().is_some()
    }

    /// Whether the place would still be sound without either object.
    pub fn is_whole(&self) -> bool {
        self.sound().count() == self.objects.len()
    }

    /// Whether any of `all` shows that a sound place has been at the address of this one's client.
    /// Otherwise a wrong endpoint may have led to a bucket that only has the same name.
    pub fn has_known_address(&self, all: &[Self]) -> bool {
        let is_known =
            |it| all.iter().flat_map(Self::intact).any(|mark| mark.addresses.contains(&it));
        self.place.bucket().address_hash().is_none_or(is_known)
    }

    /// Stores a new mark in place of each object that is missing or damaged. That makes no place sound.
    pub async fn create(&self) -> Result<()> {
        let (view, bucket) = (self.place.view(), self.place.bucket().unchecked());
        let new =
            Mark { place: view.index, creator: Nonce(bucket.env().random()), ..Mark::default() };
        let objects = view.keys().into_iter().zip(&self.objects);
        let lacking =
            objects.filter(|(_, object)| object.as_ref().is_none_or(|it| it.value.is_none()));
        let creations = lacking.map(|(key, damaged)| {
            let old = damaged.as_ref().map(|it| it.revision.clone());
            bucket.swap_or_create(key, new.encode(view.list), old)
        });
        try_join_all(Vec::from_iter(creations)).await.map(drop)
    }
}
