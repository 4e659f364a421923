//! One slot of a sealed log in a quorum (rules Q1 to Q4 in `docs/protocol.md`).
//!
//! Each place picks its own winner between the owner's entry and a seal. The entry is stored if it
//! wins in two. The slot is sealed if a seal wins in every place that is not silent.
//!
//! A slot of the tides has a twin. In each place the two compete for that too, and only one that has both
//! has won there (rule Q26). Whichever object is then lost, the other shows the entry or stops the owner.
//! In a replica's log the next slot does that work (rule X8).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_bucket::format::{Entry, Seal, Slot, may_be_seal};
use tidemark_bucket::{Backoff, Error, ObjectKey, Result, read_confirmed};
use tokio::time::Instant;

use super::{Answers, Kind, Moment, Place, Purpose, Quorum, Subset};

const PUT_BACKOFF: Backoff = Backoff::from_millis(200);
/// A place that is late with larger tides may lack bandwidth, and each further one would take more.
const MAX_SIZE_FOR_LATE_PLACE: usize = 256 << 10;

/// What has become of an owner's entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Filled {
    /// Two places hold it.
    Stored,
    /// A place holds this seal, or has fenced the owner. The entry may count all the same.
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
        self.fill_slot_timed(key, bytes, first, on_failure).await.0
    }

    /// As [`Self::fill_slot`], and also returns when the first place answered.
    pub async fn fill_slot_timed(
        &self,
        key: ObjectKey,
        bytes: Bytes,
        first: Subset,
        on_failure: impl Fn(),
    ) -> (Filled, Instant) {
        let writer = self.writer_of(key);
        let put = |place: Place| {
            place.note_upload(key.and_any_twin().count() * bytes.len());
            let bytes = bytes.clone();
            async move {
                let puts = key.and_any_twin().map(|at| place.bucket().create_or_get(at, &bytes));
                let held = place.with_lease(try_join_all(puts)).await?;
                let answered = place.now();
                if let Some(seal) = held.iter().find_map(|held| Seal::decode(key, held).ok()) {
                    return Ok((Filled::Sealed(seal), answered));
                }
                if held.iter().any(|held| *held != bytes) {
                    return Ok((Filled::Damaged, answered));
                }
                place.until_covered(answered).await?;
                let is_fenced = place.has_fenced(writer);
                Ok((if is_fenced { Filled::Sealed(Seal::FINAL) } else { Filled::Stored }, answered))
            }
        };
        let outcome = |answers: &Answers<(Filled, Moment)>| {
            let holders = answers.iter().filter(|&(index, &(filled, answered))| {
                filled == Filled::Stored && self.places()[index].vouches_for(writer, answered)
            });
            let is_stored = holders.count() >= answers.majority();
            let seal =
                answers.iter().map(|(_, it)| it.0).find(|it| matches!(it, Filled::Sealed(_)));
            seal.or(is_stored.then_some(Filled::Stored))
        };
        // A region whose place lacks the tides must fetch each over the same slow links, and falls behind.
        let kind = Kind::write_of(key);
        let is_small_tide = kind == Kind::TideWrite && bytes.len() <= MAX_SIZE_FOR_LATE_PLACE;
        let insists = |place: &Place| is_small_tide && place.is_only_late(kind);
        let mut has_met_damage = false;
        loop {
            let asked = self.ask_insisting(kind, first, insists, put, |it| outcome(it).is_some());
            let answers = asked.await.map(|(answers, rest)| {
                rest.finish(drop);
                answers
            });
            let times = answers.iter().flat_map(Answers::iter).map(|(_, it)| it.1.timer);
            let answered = times.fold(Instant::now(), Instant::min);
            match answers.map(|it| (outcome(&it), it.count(|it| it.0 == Filled::Damaged))) {
                Ok((Some(filled), _)) => return (filled, answered),
                Ok((None, 0)) => {
                    tracing::debug!(%key, "a place that has taken a slot is not sound");
                    on_failure();
                }
                Ok((None, _)) if has_met_damage => return (Filled::Damaged, answered),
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

    /// Reads the slot `key` in every place. No log may end at the seals that this finds.
    pub async fn read_slot<T: Entry>(&self, key: ObjectKey) -> Result<Verdict<T>> {
        let read = |place| Held::read(place, key);
        self.ask_for_absence(Kind::read_of(key), Purpose::Decide, read, has_entry)
            .await
            .map(verdict)
    }

    /// As [`Self::read_slot`], for a caller that has found seals there, and would end the log at them.
    pub async fn read_end<T: Entry>(&self, key: ObjectKey) -> Result<Verdict<T>> {
        let (read, purpose) = (|place| Held::read(place, key), Purpose::End(self.writer_of(key)));
        self.ask_for_absence(Kind::read_of(key), purpose, read, has_entry).await.map(verdict)
    }

    /// As [`Self::read_slot`], but waits for no slow place. So it shows no absence.
    pub async fn probe_slot<T: Entry>(&self, key: ObjectKey) -> Result<Verdict<T>> {
        let read = |place| Held::read(place, key);
        self.ask_until(Kind::read_of(key), read, has_entry).await.map(verdict)
    }

    /// Puts `seal` in the slot `key` of every place in which that is free. The caller must have read
    /// the log up to this slot.
    pub async fn seal_slot<T: Entry>(&self, key: ObjectKey, seal: Seal) -> Result<Verdict<T>> {
        let writer = self.writer_of(key);
        self.begin_fence(writer);
        self.put_seal(key, seal, Purpose::End(writer)).await
    }

    /// As [`Self::seal_slot`], for the log's own writer, which has sent no entry for this slot and will
    /// send none. It needs no fence.
    pub async fn seal_own_slot<T: Entry>(&self, key: ObjectKey, seal: Seal) -> Result<Verdict<T>> {
        self.put_seal(key, seal, Purpose::Decide).await
    }

    async fn put_seal<T: Entry>(
        &self,
        key: ObjectKey,
        seal: Seal,
        purpose: Purpose,
    ) -> Result<Verdict<T>> {
        let put = |place| Held::seal(place, key, seal);
        self.ask_for_absence(Kind::Seal, purpose, put, has_entry).await.map(verdict)
    }
}

impl Place {
    /// The size of the slot `key` or of its twin, whichever is larger.
    pub async fn slot_size(self, key: ObjectKey) -> Result<Option<u64>> {
        let sizes = try_join_all(key.and_any_twin().map(|at| self.bucket().head(at))).await?;
        Ok(sizes.into_iter().flatten().max())
    }
}

impl<T: Entry> Held<T> {
    /// The twin is downloaded only if it can tell more than the slot has.
    async fn read(place: Place, key: ObjectKey) -> Result<Self> {
        let Some(twin) = key.twin() else { return Self::read_object(&place, key).await };
        let both = futures::try_join!(Self::read_object(&place, key), place.bucket().head(twin))?;
        Ok(match both {
            (entry @ Self::Entry(..), _) => entry,
            (slot, None) => Self::of_both((slot, Self::Free)),
            (Self::Seal, Some(size)) if may_be_seal(size) => Self::Seal,
            (slot, Some(_)) => {
                place.note_progress();
                Self::of_both((slot, Self::read_object(&place, twin).await?))
            }
        })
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

    async fn seal(place: Place, key: ObjectKey, seal: Seal) -> Result<Self> {
        let puts = key.and_any_twin().map(|at| place.bucket().create(at, seal.encode(key)));
        let created = try_join_all(puts).await?;
        if !created.contains(&false) {
            return Ok(Self::Seal);
        }
        place.note_progress();
        // The place may already have lost the seal that it has just taken.
        let other_is_seal = async || {
            let other = key.with_twin()[usize::from(created[0])];
            matches!(Self::read_object(&place, other).await, Ok(Self::Seal))
        };
        match Self::read(place.clone(), key).await? {
            Self::HalfSealed if created.contains(&true) && other_is_seal().await => Ok(Self::Seal),
            Self::Free | Self::HalfSealed => {
                Err(Error::Unreachable(format!("a conflict at {key} stored nothing")))
            }
            held => Ok(held),
        }
    }

    /// Reads a slot or a twin in `place`. Bytes that fail their checksum are fetched again.
    async fn read_object(place: &Place, key: ObjectKey) -> Result<Self> {
        let (bucket, size) = (place.bucket(), AtomicU64::new(0));
        let decode = |bytes: Bytes| {
            place.note_progress();
            size.store(bytes.len() as u64, Relaxed);
            Slot::decode(key.original(), bytes)
        };
        match read_confirmed(bucket, key, decode).await.inspect_err(|it| bucket.halt_if_fatal(it)) {
            Ok(Some((Slot::Filled(entry), bytes))) => Ok(Self::Entry(entry, bytes)),
            Ok(Some((Slot::Sealed(_), _))) => Ok(Self::Seal),
            Ok(None) => Ok(Self::Free),
            Err(error @ Error::Corrupt { .. }) => Ok(Self::Damaged(error, size.load(Relaxed))),
            Err(error) => Err(error),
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
