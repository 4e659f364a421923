//! Which of the places' objects under one key stands for all. No I/O.
//!
//! A command must see a slot as a gatherer or a standby would (rules Q4 and Q7 in `docs/protocol.md`).

use bytes::Bytes;
use tidemark_bucket::format::{Cuts, Entry, Seal, Segment, Slot, Tide};
use tidemark_bucket::{Error, ObjectKey, Result, Versioned};

/// What one place has under a key.
pub(crate) struct Object {
    pub holding: Holding,
    pub stored: Versioned<Bytes>,
}

/// The kinds of object. Of two that differ, the earlier kind stands for both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Holding {
    /// A segment, a tide, or any object outside the logs.
    Entry,
    RepairSeal,
    Seal,
    Damage,
}

impl Object {
    pub fn size(&self) -> u64 {
        self.stored.value.len() as u64
    }
}

impl Holding {
    /// What the `bytes` under `key` are. Damage is an error.
    pub(super) fn of(key: ObjectKey, bytes: &Bytes) -> Result<Self> {
        let key = key.original();
        match key {
            ObjectKey::Segment(_) => Self::of_slot::<Segment>(key, bytes),
            ObjectKey::Tide(term, tide) | ObjectKey::TideCopy(tide, term) => {
                Self::of_slot::<Tide>(ObjectKey::Tide(term, tide), bytes)
            }
            ObjectKey::Cuts(..) => Cuts::decode(key, bytes).map(|_| Self::Entry),
            _ => Ok(Self::Entry),
        }
    }

    fn of_slot<T: Entry>(key: ObjectKey, bytes: &Bytes) -> Result<Self> {
        match Slot::<T>::decode(key, bytes.clone()) {
            Ok(Slot::Sealed(Seal::BY_REPAIR)) => Ok(Self::RepairSeal),
            Ok(Slot::Sealed(_)) => Ok(Self::Seal),
            Err(damage @ Error::Corrupt { .. }) => Err(damage),
            // The caller meets any other error when it decodes the object.
            Ok(Slot::Filled(_)) | Err(_) => Ok(Self::Entry),
        }
    }
}

/// The object that stands for the `answers` of two or three places.
///
/// Two entries differ only if `repair` has put an empty segment in some places. That one is chosen,
/// so that the repair never calls a write kept which a gatherer may skip.
pub(super) fn merged<'a>(answers: &[Option<&'a Object>], majority: usize) -> Option<&'a Object> {
    let (damaged, intact): (Vec<_>, Vec<_>) =
        answers.iter().flatten().copied().partition(|it| it.holding == Holding::Damage);
    let best = intact.into_iter().min_by_key(|it| (it.holding, it.size()));
    // A stored entry would be in one of any two places.
    let is_decided = answers.len() - damaged.len() >= majority
        || best.is_some_and(|it| it.holding == Holding::Entry);
    if is_decided { best } else { damaged.into_iter().max_by_key(|it| it.size()) }
}

/// Whether a place has damage, or only one has the entry.
pub(super) fn is_weak(answers: &[Option<&Object>]) -> bool {
    let count = |holding| answers.iter().flatten().filter(|it| it.holding == holding).count();
    count(Holding::Damage) > 0 || count(Holding::Entry) == 1
}
