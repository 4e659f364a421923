//! Deciding the ends of the logs, where the buckets do not show whether a write counts.
//!
//! An entry that only one place of a quorum shows may have been saved and then lost. It may also never
//! have been stored, and a takeover that misses that place then ends the log without it. In one bucket,
//! a tide that has only its copy counts unless that copy is lost too.
//!
//! A running gatherer soon decides both. If none runs, the command stores the entry where it is missing,
//! as its owner's own late PUT could have done (rule H7 in `docs/protocol.md`).

use std::time::Duration;

use tidemark_bucket::format::{Segment, TideId};
use tidemark_bucket::{Error as BucketError, ObjectKey};
use tidemark_crdt::{Position, VersionVector};
use tidemark_log::{FreeSlot, restore_slot, store_from_copies};
use tidemark_places::Quorum;
use tokio::time::timeout;

use super::ungathered::{Found, Slots};
use crate::store::Holding;
use crate::walk::Walk;
use crate::{Result, Store};

/// A store that refuses writes is retried for ever, so storing one entry gets this long.
const STORING_TIMEOUT: Duration = Duration::from_secs(10);

/// What has been read after the last tide that is sure to count.
pub(super) struct Ends<'a> {
    pub walk: &'a Walk,
    /// The slots that the last decided tide does not include.
    pub slots: &'a Slots,
    /// The segments of the version.
    pub vector: &'a VersionVector,
    /// The segments that fewer than two places are known to have.
    pub weak: Vec<Position>,
}

impl Ends<'_> {
    /// The objects on which it depends whether some write of the version counts, in the order of each
    /// log.
    pub fn doubts(&self) -> Vec<ObjectKey> {
        let mut doubts = Vec::new();
        if self.walk.has_undecided_rows() && !self.segments_suffice() {
            doubts.extend(self.walk.undecided_slots().map(|slot| slot.key()));
        }
        let weak = self.weak.iter().filter(|&&at| self.is_needed(at) && !self.is_acknowledged(at));
        doubts.extend(weak.map(|&at| ObjectKey::Segment(at)));
        doubts
    }

    /// Whether any tides in place of the undecided ones would have the same writes. A proposal counts
    /// only if its tide does.
    fn segments_suffice(&self) -> bool {
        let (decided, head) = (&self.walk.decided().vector, &self.walk.head.vector);
        let is_plain = |segment: &Segment| !segment.writes.iter().any(|write| write.is_proposal());
        decided.logs.keys().eq(head.logs.keys())
            && decided.logs.iter().all(|(&log, &included)| {
                (included + 1..=head.logs[&log]).all(|seq| {
                    matches!(self.slots.get(&Position { log, seq }),
                        Some(Found::Segment(segment)) if is_plain(segment))
                })
            })
    }

    /// Whether the version has a write in the segment `at`, or after it in the same log.
    fn is_needed(&self, at: Position) -> bool {
        self.segments_from(at).any(|(position, segment)| {
            self.vector.includes(position)
                && segment.writes.iter().any(|write| !write.is_proposal())
        })
    }

    /// Whether a later segment shows that `at` was stored in two places.
    fn is_acknowledged(&self, at: Position) -> bool {
        self.segments_from(at).any(|(_, later)| later.acknowledged >= at.seq)
    }

    fn segments_from(&self, first: Position) -> impl Iterator<Item = (Position, &Segment)> {
        let of_log = self.slots.range(first..).take_while(move |(at, _)| at.log == first.log);
        of_log.filter_map(|(&at, found)| match found {
            Found::Segment(segment) => Some((at, segment)),
            _ => None,
        })
    }
}

/// Stores the entry `key` where it is missing. It then counts. Fails if a seal or damage is in the
/// way, or the store takes no writes.
pub(super) async fn make_count(store: &Store, key: ObjectKey) -> Result<()> {
    let store = &store.checking_at_once();
    let stored = async {
        match (store.quorum(), key) {
            (Some(_), _) => store_in_each_list(store, key).await,
            (None, ObjectKey::Tide(term, tide)) => {
                let (home, slot) = (store.home(), TideId { term, tide });
                Ok(store_from_copies(home, &[slot]).await?[0].is_some()
                    || !matches!(restore_slot(home, slot, false).await?, FreeSlot::Lost))
            }
            (None, _) => Ok(false),
        }
    };
    let why = match timeout(STORING_TIMEOUT, stored).await {
        Ok(Ok(true)) => return Ok(()),
        Ok(Ok(false)) => "a seal or damage is in its way",
        Ok(Err(error)) => return Err(error.into()),
        Err(_) => "the store has not taken it",
    };
    Err(BucketError::Unreachable(why.into()).into())
}

/// During a move the entry may belong to either list, so it counts once it does in both. The first
/// round brings it to the places that they share.
async fn store_in_each_list(store: &Store, key: ObjectKey) -> Result<bool, BucketError> {
    let (lists, mut counts) = (store.each_list(), true);
    for _ in &lists {
        counts = true;
        for list in &lists {
            let quorum = list.quorum().expect("only a quorum is read beside a quorum");
            counts &= store_in_second_place(list, quorum, key).await?;
        }
    }
    Ok(counts)
}

async fn store_in_second_place(
    store: &Store,
    quorum: &Quorum,
    key: ObjectKey,
) -> Result<bool, BucketError> {
    let held = async |key| {
        let objects = store.read_each(quorum, key).await?.into_iter().filter_map(|(_, it)| it);
        Ok::<_, BucketError>(Vec::from_iter(objects.filter(|it| it.holding != Holding::Damage)))
    };
    let mut objects = held(key).await?;
    // One twin may be all that is left, and it stands for its slot.
    if let Some(twin) = key.twin().filter(|_| objects.is_empty()) {
        objects = held(twin).await?;
        if objects.len() > 1 {
            return Ok(false);
        }
    }
    // Beside a seal, the log may have ended without the entry (rule Q4).
    if let [only] = &objects[..]
        && only.holding == Holding::Entry
    {
        store.create(key, only.stored.value.clone()).await?;
        objects = held(key).await?;
    }
    Ok(objects.iter().filter(|it| it.holding == Holding::Entry).count() >= quorum.majority())
}
