//! One slot of a sealed log in a quorum (rules Q1 to Q4 in `docs/protocol.md`).
//!
//! Each place picks its own winner between the owner's entry and a seal. The entry is stored if it
//! wins in two. The slot is sealed if a seal wins in every place that is not silent.
//!
//! In each place the two compete for the slot's twin too, and only one that has both has won there
//! (rule Q26). Whichever object is then lost, the other shows the entry or stops the owner.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_bucket::format::{Entry, Seal, Slot, may_be_seal};
use tidemark_bucket::{Backoff, Error, ObjectKey, Result, twice_if_corrupt};
use tokio::time::Instant;

use super::{Answers, Kind, Place, Quorum, Subset};

/// An owner whose PUTs have taken this long looks whether the places still have its entry.
const REFILL_DELAY: std::time::Duration = std::time::Duration::from_secs(2);
const PUT_BACKOFF: Backoff = Backoff::from_millis(200);

/// What has become of an owner's entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Filled {
    /// Two places hold it.
    Stored,
    /// A place holds this seal. The entry may count all the same.
    Sealed(Seal),
    /// Damaged bytes keep it out of a second place.
    Damaged,
}

/// What the places together hold in a slot.
#[derive(Debug)]
pub enum Verdict<T> {
    /// A place has the owner's entry, whatever the others hold. This is its index, unless it has only
    /// the twin.
    Entry(Option<usize>, T, Bytes),
    /// No place has anything.
    Free,
    /// The entry is absent, and some places hold a seal.
    PartlySealed,
    /// The entry is absent, and can never be stored.
    Sealed,
    /// No intact entry was found, but a damaged object may be one that was stored.
    Damaged(Error),
}

/// What one place holds in a slot.
enum Held<T> {
    Free,
    /// A seal in one of the two objects, and nothing in the other.
    HalfSealed,
    Seal,
    Entry(T, Bytes),
    /// The entry, in the twin alone.
    Twin(T, Bytes),
    /// Damaged bytes of this size.
    Damaged(Error, u64),
}

impl Quorum {
    /// Tries to put `bytes` in the slot `key`, at first in the places `first`, and retries until the
    /// outcome is known. Calls `on_failure` before each retry.
    ///
    /// The caller must always try a slot with the same bytes.
    pub async fn fill_slot(
        &self,
        key: ObjectKey,
        bytes: Bytes,
        first: Subset,
        on_failure: impl Fn(),
    ) -> Filled {
        let put = |place: Place| {
            place.note_upload(2 * bytes.len());
            let bytes = bytes.clone();
            async move {
                let puts = key.with_twin().map(|at| place.bucket().create_or_get(at, &bytes));
                let held = try_join_all(puts).await?;
                let seal = held.iter().find_map(|held| Seal::decode(key, held).ok());
                let other = seal.map_or(Filled::Damaged, Filled::Sealed);
                Ok(if held.iter().all(|held| *held == bytes) { Filled::Stored } else { other })
            }
        };
        let outcome = |answers: &Answers<Filled>| {
            let is_stored = answers.count(|&it| it == Filled::Stored) >= answers.majority();
            let seal = answers.iter().map(|(_, &it)| it).find(|it| matches!(it, Filled::Sealed(_)));
            seal.or(is_stored.then_some(Filled::Stored))
        };
        let mut has_met_damage = false;
        loop {
            let sent = Instant::now();
            let answers =
                self.ask_first(Kind::write_of(key), first, put, |it| outcome(it).is_some());
            match answers.await.map(|it| (outcome(&it), it)) {
                Ok((Some(Filled::Stored), answers)) if sent.elapsed() >= REFILL_DELAY => {
                    if self.is_still_held(key, bytes.len() as u64, &answers).await {
                        return Filled::Stored;
                    }
                }
                Ok((Some(filled), _)) => return filled,
                Ok((None, _)) if has_met_damage => return Filled::Damaged,
                // The bytes may have been damaged in transit.
                Ok((None, _)) => has_met_damage = true,
                Err(error) => {
                    tracing::debug!(%key, %error, "retrying the PUT of a slot");
                    on_failure();
                }
            }
            PUT_BACKOFF.wait(self.env()).await;
        }
    }

    /// Whether both places that have `taken` an entry of this `size` still have both its objects.
    async fn is_still_held(&self, key: ObjectKey, size: u64, taken: &Answers<Filled>) -> bool {
        let holders = taken.iter().filter(|it| *it.1 == Filled::Stored);
        let holders = Subset::from_iter(holders.map(|(index, _)| index));
        let look = |place: Place| async move {
            let sizes = try_join_all(key.with_twin().map(|at| place.bucket().head(at))).await?;
            Ok(sizes == [Some(size); 2])
        };
        let is_held = |answers: &Answers<bool>| {
            answers.iter().filter(|it| holders.contains(it.0) && *it.1).count()
                >= answers.majority()
        };
        let answers = self.ask_first(Kind::read_of(key), holders, look, is_held);
        answers.await.is_ok_and(|it| is_held(&it))
    }

    /// Whether any place has a seal in the slot `key` or its twin. Retries until that is decided, and
    /// calls `on_failure` before each retry.
    ///
    /// As with a reader's proof, two places that have not gone back are enough (rule Q30). A wait for a
    /// slow place would make the tide so late that its gatherer is replaced.
    pub async fn has_seal(&self, key: ObjectKey, on_failure: impl Fn()) -> bool {
        let look = |place: Place| async move {
            let sizes = try_join_all(key.with_twin().map(|at| place.bucket().head(at))).await?;
            Ok(sizes.into_iter().flatten().any(may_be_seal))
        };
        let is_found = |answers: &Answers<bool>| answers.count(|&it| it) > 0;
        let attempt = || async {
            let answers = self.ask_until(Kind::read_of(key), look, is_found).await?;
            if let Some(index) = answers.unheard().filter(|_| !is_found(&answers)) {
                self.check_without(index).await?;
            }
            Result::<_>::Ok(is_found(&answers))
        };
        loop {
            if let Ok(has_seal) = attempt().await {
                return has_seal;
            }
            on_failure();
            PUT_BACKOFF.wait(self.env()).await;
        }
    }

    /// Reads the slot `key` in every place.
    pub async fn read_slot<T: Entry>(&self, key: ObjectKey) -> Result<Verdict<T>> {
        let read = |place| Held::read(place, key);
        self.ask_to_decide(Kind::read_of(key), read, has_entry).await.map(verdict)
    }

    /// As [`Self::read_slot`], but waits for no slow place. So it shows no absence.
    pub async fn probe_slot<T: Entry>(&self, key: ObjectKey) -> Result<Verdict<T>> {
        let read = |place| Held::read(place, key);
        self.ask_until(Kind::read_of(key), read, has_entry).await.map(verdict)
    }

    /// Puts `seal` in the slot `key` of every place in which that is free. The caller must have read
    /// the log up to this slot.
    pub async fn seal_slot<T: Entry>(&self, key: ObjectKey, seal: Seal) -> Result<Verdict<T>> {
        let put = |place: Place| async move {
            let [slot, twin] = key.with_twin().map(|at| Held::seal_object(&place, at, seal));
            futures::try_join!(slot, twin).map(Held::of_both)
        };
        self.ask_to_decide(Kind::Seal, put, has_entry).await.map(verdict)
    }
}

impl Place {
    /// The size of the slot `key` or of its twin, whichever is larger.
    pub async fn slot_size(self, key: ObjectKey) -> Result<Option<u64>> {
        let [slot, twin] = key.with_twin().map(|at| self.bucket().head(at));
        futures::try_join!(slot, twin).map(|(slot, twin)| slot.max(twin))
    }
}

impl<T: Entry> Held<T> {
    async fn read(place: Place, key: ObjectKey) -> Result<Self> {
        let [slot, twin] = key.with_twin().map(|at| Self::read_object(&place, at));
        futures::try_join!(slot, twin).map(Self::of_both)
    }

    /// What a place holds, given what its slot and the slot's twin do.
    fn of_both(both: (Self, Self)) -> Self {
        match both {
            (entry @ Self::Entry(..), _) => entry,
            (_, Self::Entry(entry, bytes)) => Self::Twin(entry, bytes),
            (Self::Damaged(_, size), Self::Seal) if may_be_seal(size) => Self::Seal,
            // It may be an entry of a release that stored no twins.
            (damage @ Self::Damaged(..), _) => damage,
            (Self::Seal, Self::Seal | Self::Damaged(..)) => Self::Seal,
            (Self::Seal, _) | (_, Self::Seal) => Self::HalfSealed,
            _ => Self::Free,
        }
    }

    async fn seal_object(place: &Place, key: ObjectKey, seal: Seal) -> Result<Self> {
        if place.bucket().create(key, seal.encode(key.original())).await? {
            return Ok(Self::Seal);
        }
        place.note_progress();
        match Self::read_object(place, key).await? {
            Self::Free => Err(Error::Unreachable(format!("a conflict at {key} stored nothing"))),
            held => Ok(held),
        }
    }

    /// Reads a slot or a twin in `place`. Bytes that fail their checksum are fetched again.
    async fn read_object(place: &Place, key: ObjectKey) -> Result<Self> {
        let (bucket, size) = (place.bucket(), AtomicU64::new(0));
        let on_found = |found| {
            place.note_progress();
            size.store(found, Relaxed);
            true
        };
        let attempt = || async {
            let Some(bytes) = bucket.get_if(key, on_found).await? else { return Ok(Self::Free) };
            Ok(match Slot::decode(key.original(), bytes.clone())? {
                Slot::Filled(entry) => Self::Entry(entry, bytes),
                Slot::Sealed(_) => Self::Seal,
            })
        };
        match twice_if_corrupt(attempt).await {
            Err(error @ Error::Corrupt { .. }) => Ok(Self::Damaged(error, size.load(Relaxed))),
            held => held.inspect_err(|error| bucket.halt_if_fatal(error)),
        }
    }
}

fn has_entry<T>(answers: &Answers<Held<T>>) -> bool {
    answers.count(|held| matches!(held, Held::Entry(..) | Held::Twin(..))) > 0
}

fn verdict<T>(answers: Answers<Held<T>>) -> Verdict<T> {
    let seals = answers.count(|held| matches!(held, Held::Seal));
    let free = answers.count(|held| matches!(held, Held::Free));
    let half = answers.count(|held| matches!(held, Held::HalfSealed));
    let (majority, mut damage) = (answers.majority(), None);
    for (index, held) in answers.into_pairs() {
        match held {
            Held::Entry(entry, bytes) => return Verdict::Entry(Some(index), entry, bytes),
            Held::Twin(entry, bytes) => return Verdict::Entry(None, entry, bytes),
            Held::Damaged(error, _) => damage = Some(error),
            Held::Free | Held::HalfSealed | Held::Seal => {}
        }
    }
    match damage {
        // A stored entry would be in one of the two other places too.
        Some(error) if seals + free + half < majority => Verdict::Damaged(error),
        _ if seals + half == 0 => Verdict::Free,
        _ if free + half > 0 => Verdict::PartlySealed,
        _ => Verdict::Sealed,
    }
}
