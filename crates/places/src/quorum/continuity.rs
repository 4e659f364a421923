//! Finding a place that has been emptied or rolled back (rule Q27 in `docs/protocol.md`).
//!
//! Each place has a counter that only the sweeper raises, and each of the other two has a value that
//! the counter once had. A place whose counter is below such a value has *gone back*. Its counter then
//! stays as it is until the place has caught up, whatever else is stored there meanwhile.
//!
//! A place that was only down has not gone back, and counts at once when it returns.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tidemark_bucket::format::Continuity;
use tidemark_bucket::{Error, ObjectKey, Result, Revision};
use tokio::time::Instant;

use super::{Kind, Place, Quorum};

/// The decisions of this time share one check, which would otherwise add a round trip to each.
pub(super) const CHECK_TTL: Duration = Duration::from_secs(1);
/// A place whose counter is further behind another's takes no writes.
const MAX_MISSED_ROUNDS: u64 = 2;

/// Why a place that answers reads could not stand in for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unfit {
    /// It has been emptied or rolled back, and has yet to catch up.
    GoneBack,
    /// The sweeper has failed to raise its counter several times in a row.
    TakesNoWrites,
}

/// The checks that two places can do without this one.
#[derive(Default)]
pub(super) struct LastCheck {
    /// Under which list the last that has passed was sent, and when.
    passed: Mutex<Option<(u32, Instant)>>,
    /// Held during a check. All who need a new one meanwhile share it, or the next.
    running: tokio::sync::Mutex<()>,
}

/// What one place holds under the key of its marks and under that key's twin.
pub(super) struct Marks {
    place: Place,
    key: ObjectKey,
    counters: Continuity,
    /// The object with the higher counter comes first, and otherwise one that exists.
    revisions: Vec<(ObjectKey, Option<Revision>)>,
}

impl Marks {
    pub async fn read(place: Place, version: u32) -> Result<Self> {
        let (key, bucket) = (ObjectKey::Continuity(version), place.bucket());
        let read = |at| async move {
            let decode = |bytes: &Bytes| Continuity::decode(key, bytes);
            let found = bucket.get_versioned(at).await?;
            let held = bucket.decode_or_confirm_damage(at, found, decode).await?;
            let counters = held.as_ref().and_then(|it| it.value).unwrap_or_default();
            Ok::<_, Error>((counters, at, held.map(|it| it.revision)))
        };
        let mut both = try_join_all(key.with_twin().map(read)).await?;
        both.sort_by_key(|(counters, _, revision)| {
            (Reverse(counters.0[place.index()]), revision.is_none())
        });
        let counters = both[0].0.join(both[1].0);
        let revisions = both.into_iter().map(|(_, at, revision)| (at, revision)).collect();
        Ok(Self { place, key, counters, revisions })
    }

    pub fn place(&self) -> &Place {
        &self.place
    }

    /// Whether any of `all` shows that this place has gone back.
    pub fn has_gone_back(&self, all: &[Self]) -> bool {
        let index = self.place.index();
        all.iter().any(|other| other.counters.0[index] > self.counters.0[index])
    }

    /// Whether just one of the two objects is gone, as it is when a deletion of all keys passes them.
    pub fn is_half_gone(&self) -> bool {
        self.revisions[0].1.is_some() != self.revisions[1].1.is_some()
    }

    /// Makes sure that the twin exists, with no higher counter, and reads the marks again. Marks that
    /// stayed absent could not show that the place is emptied once more.
    pub async fn pin(&self, all: &[Self], version: u32) -> Result<Self> {
        let ([_, twin], own) = (self.key.with_twin(), self.counters.0[self.place.index()]);
        self.place.bucket().create_or_get(twin, &self.encode_with(own, all)).await?;
        let pinned = Self::read(self.place.clone(), version).await?;
        let gone = || Error::Unreachable(format!("{} is still being emptied", self.place.name()));
        pinned.revisions[0].1.is_some().then_some(pinned).ok_or_else(gone)
    }

    /// The marks with this `own` counter, and the highest in `all` for the others.
    fn encode_with(&self, own: u64, all: &[Self]) -> Bytes {
        let mut next = all.iter().fold(self.counters, |next, it| next.join(it.counters));
        next.0[self.place.index()] = own;
        next.encode(self.key)
    }

    /// Raises this place's counter above any in `all`, and records those of the others. Does nothing if
    /// the marks have changed since they were read, as when the place has gone back meanwhile.
    pub async fn advance(&self, all: &[Self]) -> Result<()> {
        let own = self.counters.0[self.place.index()];
        let next = self.encode_with(own.max(last_round(all)) + 1, all);
        for (at, old) in self.revisions.clone() {
            if self.place.bucket().swap_or_create(at, next.clone(), old).await?.is_none() {
                break;
            }
        }
        Ok(())
    }
}

impl Quorum {
    /// Gives each place of a new database its first marks. Returns whether any lacked them.
    pub async fn begin_continuity(&self) -> Result<bool> {
        let key = ObjectKey::Continuity(self.version);
        let create = |place: &Place, at| {
            let bucket = place.bucket().clone();
            async move {
                let is_lacking = bucket.head(at).await?.is_none();
                bucket.create_or_get(at, &Continuity([1; 3]).encode(key)).await.map(|_| is_lacking)
            }
        };
        let all = self.places().iter().flat_map(|it| key.with_twin().map(|at| create(it, at)));
        Ok(try_join_all(Vec::from_iter(all)).await?.contains(&true))
    }

    /// Fails unless the places other than the one at `index` may decide without it.
    pub async fn check_without(&self, index: usize) -> Result<()> {
        self.check_within(index, CHECK_TTL).await
    }

    /// Begins that check beside a request of this `kind`, if a place is silent. This saves a round trip.
    pub fn check_early(&self, kind: Kind) {
        let is_unchecked =
            |it: &&Place| it.is_silent(kind) && it.last_check().running.try_lock().is_ok();
        if let Some(index) = self.places().iter().find(is_unchecked).map(Place::index) {
            let quorum = self.clone();
            self.env().spawn_detached(async move {
                quorum.check_within(index, CHECK_TTL / 2).await.ok();
            });
        }
    }

    /// As [`Self::check_without`], by a check that was sent at most `max_age` before this call.
    pub(super) async fn check_within(&self, index: usize, max_age: Duration) -> Result<()> {
        let asked = Instant::now();
        let left_out = &self.places()[index];
        let LastCheck { passed, running } = left_out.last_check();
        let is_recent =
            |(version, sent): (u32, Instant)| version == self.version && sent + max_age >= asked;
        let has_passed = || passed.lock().is_some_and(is_recent);
        if has_passed() {
            return Ok(());
        }
        let _running = running.lock().await;
        if has_passed() {
            return Ok(());
        }
        let (sent, others) =
            (Instant::now(), self.places().iter().filter(|it| it.index() != index));
        let both = try_join_all(others.map(|it| Marks::read(it.clone(), self.version))).await?;
        if let Some(old) = both.iter().find(|it| it.has_gone_back(&both)) {
            let (old, left_out) = (old.place.name(), left_out.name());
            return Err(Error::Unreachable(format!(
                "the place {old} has been emptied or rolled back, and {left_out} does not answer; \
                 if {left_out} is lost for good, run `tidemark repair --accept-loss`"
            )));
        }
        *passed.lock() = Some((self.version, sent));
        Ok(())
    }

    /// What the marks show against any place, by its index.
    pub async fn unfit_places(&self) -> Result<BTreeMap<usize, Unfit>> {
        let read = |place| Marks::read(place, self.version);
        let answers = self.ask_all(Kind::Read, read).await?;
        let all = Vec::from_iter(answers.into_pairs().map(|(_, marks)| marks));
        let judge = |it: &Marks| {
            let is_stuck = it.counters.0[it.place.index()] + MAX_MISSED_ROUNDS < last_round(&all);
            let stuck = is_stuck.then_some(Unfit::TakesNoWrites);
            Some((it.place.index(), it.has_gone_back(&all).then_some(Unfit::GoneBack).or(stuck)?))
        };
        Ok(all.iter().filter_map(judge).collect())
    }
}

fn last_round(all: &[Marks]) -> u64 {
    all.iter().flat_map(|it| it.counters.0).max().unwrap_or(0)
}
