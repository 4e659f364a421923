//! Tells the end of a replica's log from a *hole*: a slot whose segment the bucket has lost.
//!
//! A hole is free, or holds a seal that arrived after the loss. Either looks like the end of the
//! log. The next slot normally carries the segment (rule X8 in `docs/protocol.md`). If that is lost
//! too, only the `evidence` in later slots or the `saved_mark` shows the difference (rule X2).
//! No number of probes can rule that evidence out, so it takes a listing.
//!
//! A segment's writes are saved only if the next slot was filled too. So a log may end at a lost or
//! damaged segment if a seal has won the next slot. It may not end at a damaged segment beside a free
//! slot, since that slot may have been lost.

use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use tidemark_bucket::format::{Seal, Segment, Slot};
use tidemark_bucket::timing::EVIDENCE_WINDOW;
use tidemark_bucket::{Bucket, Error, Nonce, ObjectKey, Prefix, Result, read_confirmed};
use tidemark_crdt::Position;
use tokio::time::{sleep, timeout};

use super::evidence::LaterObjects;
use super::saved_mark::read_own_mark;
use super::{Carried, Log};

/// A LIST is sent a second time if it takes this long, besides two round trips.
const LIST_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// After this long, what the mark and the next slot show is reported without a listing.
const LIST_TIMEOUT: Duration = Duration::from_secs(4);
/// Enough to reach a segment that was sent after the slot was acknowledged.
pub(super) const MAX_LISTED: usize = 2 * EVIDENCE_WINDOW as usize;

/// How far to look for later objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    /// Probe the next slot. That is enough if only one object is lost.
    NextSlot,
    /// Also read the log's mark and list the log, which finds a hole of any length. Without a
    /// listing, this reports that the log ends only at its owner's seal.
    Listing,
}

/// Why a reader has found no segment in a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoSegment {
    /// The slot is free.
    Free,
    /// The slot holds this seal.
    Sealed(Seal),
    /// The slot holds a damaged segment or a damaged seal.
    Damaged,
}

/// What is known about a slot at which a replica's log seemed to end.
#[derive(Debug)]
pub enum LogEnd {
    /// Neither this slot nor the next has an intact segment, and nothing suggests that a write
    /// from here on was saved. Only then may they be sealed.
    Open,
    /// The same, and the log is sealed here for good.
    Closed,
    /// The slot must be read again: it has been filled since, or its segment has been swept.
    Filled,
    /// The next slot carries this slot's segment, so the log goes on.
    Carried(Box<Carried>),
    /// The slot may have held a segment that no snapshot covers, and no intact object has it. The
    /// error is for the alarm.
    Lost(Error),
}

/// Examines the slot at `position` in the log of `owner`, which has no segment for this `reason`.
///
/// If an owner died before its last few PUTs were acknowledged, those segments leave no evidence.
pub async fn examine_log_end(
    bucket: &Bucket,
    position: Position,
    owner: Nonce,
    reason: NoSegment,
    search: Search,
) -> Result<LogEnd> {
    // `repair` has reported all that lies behind its seal as lost.
    if reason == NoSegment::Sealed(Seal::BY_REPAIR) {
        return Ok(LogEnd::Closed);
    }
    let bucket = &bucket.persistent();
    let key_of = |seq| Log::Replica(position.log).slot(seq);
    let near = LaterObjects::probe(bucket, key_of, position.seq, vec![1]);
    let mut slot = SeemingEnd { bucket, position, reason, is_saved: false };
    if search == Search::NextSlot {
        return slot.judge(near.await?, search).await;
    }
    let listed = async {
        let is_own_end = reason == NoSegment::Sealed(Seal::BY_OWNER);
        Ok(if is_own_end { Ok(Vec::new()) } else { list_after(bucket, position).await })
    };
    let mark = read_own_mark(bucket, position.log, owner);
    let (mut later, mark, listed) = futures::try_join!(near, mark, listed)?;
    slot.is_saved = mark.is_some_and(|saved| saved >= position.seq);
    later.add(listed.clone().unwrap_or_default());
    match slot.judge(later, search).await? {
        end @ (LogEnd::Open | LogEnd::Closed) => listed.map(|_| end),
        other => Ok(other),
    }
}

/// What the slot after a seeming end holds.
enum NextSlot {
    Free,
    Sealed,
    Damaged(Error),
    Carrier(Box<Carried>),
    /// A seal, or a segment that carries nothing. Either keeps the owner out of its slot.
    FromRepair,
}

/// A slot that was found to have no segment.
struct SeemingEnd<'a> {
    bucket: &'a Bucket,
    position: Position,
    reason: NoSegment,
    /// Whether the log's mark says that this slot's segment was saved.
    is_saved: bool,
}

impl SeemingEnd<'_> {
    /// What the objects that `search` has found `later` in the log show about this slot.
    async fn judge(
        &self,
        mut later: LaterObjects<'_, impl Fn(u64) -> ObjectKey>,
        search: Search,
    ) -> Result<LogEnd> {
        // A seal in the next slot is no evidence. It is read only if the log may end there.
        let is_only_seal = later.found() == [(self.position.seq + 1, Seal::SIZE)];
        let is_last = later.found().is_empty() || is_only_seal && search == Search::NextSlot;
        // Damage is always confirmed, since it may have happened in transit.
        if is_last && !self.is_saved && self.reason != NoSegment::Damaged {
            return Ok(LogEnd::Open);
        }
        let (has_changed, next) = futures::try_join!(self.has_changed(), self.read_next())?;
        // The usual case in a busy log, which so costs no search for evidence.
        if has_changed {
            return Ok(LogEnd::Filled);
        }
        if let NextSlot::Carrier(both) = next {
            return self.carried(both).await;
        }
        if let NextSlot::Damaged(error) = &next {
            error.raise_alarm();
        }
        let is_plain_end = is_only_seal && matches!(next, NextSlot::Sealed);
        if !self.is_saved && (is_plain_end || !self.is_hole(&next, &mut later).await?) {
            let is_open = self.reason == NoSegment::Free || matches!(next, NextSlot::Free);
            return Ok(if is_open { LogEnd::Open } else { LogEnd::Closed });
        }
        // The order matters: either slot may have been filled, or swept, since the last look.
        Ok(match self.read_next().await? {
            NextSlot::Carrier(both) => return self.carried(both).await,
            _ if self.is_lost().await? => LogEnd::Lost(Error::lost(self.key())),
            _ => LogEnd::Filled,
        })
    }

    /// Whether writes from this slot on may have been saved, given that `next` does not carry it.
    async fn is_hole(
        &self,
        next: &NextSlot,
        later: &mut LaterObjects<'_, impl Fn(u64) -> ObjectKey>,
    ) -> Result<bool> {
        let slot = self.position.seq;
        Ok(match (self.reason, next) {
            // They were not, unless that seal has landed in a hole.
            (_, NextSlot::Sealed) => {
                let stored = later.last_stored().await?;
                if stored == slot && self.reason == NoSegment::Free && self.is_lost().await? {
                    Error::lost(self.key()).raise_alarm();
                }
                stored > slot
            }
            // The free slot may have been lost. Only a damaged seal has no part in a saved write.
            (NoSegment::Damaged, NextSlot::Free) | (NoSegment::Free, NextSlot::Damaged(_)) => {
                let damaged = match next {
                    NextSlot::Free => self.position,
                    _ => self.position.next(),
                };
                if !self.is_damaged_seal(damaged).await? {
                    return Ok(true);
                }
                later.probe_more((1..=EVIDENCE_WINDOW).collect()).await?;
                later.found().last().is_some_and(|&(last, _)| last > slot + 1)
            }
            (NoSegment::Damaged, _) => true,
            _ => later.show_stored().await?,
        })
    }

    /// A segment may have been cut to a seal's size, but it then still has its tag.
    async fn is_damaged_seal(&self, slot: Position) -> Result<bool> {
        let held = self.bucket.get(ObjectKey::Segment(slot)).await?;
        Ok(held.is_some_and(|it| it.len() as u64 == Seal::SIZE && !Segment::is_tagged(&it)))
    }

    async fn read_next(&self) -> Result<NextSlot> {
        let next = self.position.next();
        let key = ObjectKey::Segment(next);
        let decode = |bytes| {
            Ok(match Slot::<Segment>::decode(key, bytes)? {
                Slot::Filled(carrier) => match carrier.previous(next)? {
                    Some(previous) => NextSlot::Carrier(Box::new([previous, carrier])),
                    None => NextSlot::FromRepair,
                },
                Slot::Sealed(Seal::BY_REPAIR) => NextSlot::FromRepair,
                Slot::Sealed(_) => NextSlot::Sealed,
            })
        };
        match read_confirmed(self.bucket, key, decode).await {
            Ok(held) => Ok(held.map_or(NextSlot::Free, |(held, _)| held)),
            Err(error @ Error::Corrupt { .. }) => Ok(NextSlot::Damaged(error)),
            Err(error) => {
                self.bucket.halt_if_fatal(&error);
                Err(error)
            }
        }
    }

    async fn carried(&self, both: Box<Carried>) -> Result<LogEnd> {
        // Otherwise the slot's own PUT may be on its way, or have lost to the seal.
        if both[1].acknowledged >= self.position.seq && self.is_lost().await? {
            Error::lost(self.key()).raise_alarm();
        }
        Ok(LogEnd::Carried(both))
    }

    /// Whether the slot, which is known to have held a segment, lacks it and was not swept.
    async fn is_lost(&self) -> Result<bool> {
        Ok(!self.has_changed().await?
            && !self.bucket.manifest().await?.value.header.vector.includes(self.position))
    }

    async fn has_changed(&self) -> Result<bool> {
        let key = self.key();
        if self.reason == NoSegment::Free {
            return Ok(self.bucket.head(key).await?.is_some());
        }
        let decode = |bytes| Slot::<Segment>::decode(key, bytes);
        let now = match read_confirmed(self.bucket, key, decode).await {
            Ok(Some((Slot::Sealed(seal), _))) => NoSegment::Sealed(seal),
            Err(Error::Corrupt { .. }) => NoSegment::Damaged,
            Ok(_) => return Ok(true),
            Err(error) => {
                self.bucket.halt_if_fatal(&error);
                return Err(error);
            }
        };
        Ok(now != self.reason)
    }

    fn key(&self) -> ObjectKey {
        ObjectKey::Segment(self.position)
    }
}

/// Occupied slots, each with the size of its object.
type Occupied = Vec<(u64, u64)>;

/// The first few occupied slots after `position`.
async fn list_after(bucket: &Bucket, position: Position) -> Result<Occupied> {
    let key = ObjectKey::Segment(position);
    let list = || bucket.list_after(Prefix::Log(position.log), key, MAX_LISTED);
    let hedge = sleep(LIST_HEDGE_DELAY + 2 * bucket.min_rtt()).then(|()| list());
    let answer = timeout(LIST_TIMEOUT, select_ok([list().boxed(), hedge.boxed()])).await;
    let (listed, _) = answer.map_err(|_| Error::Unreachable("LIST gives no answer".into()))??;
    let slots = listed.into_iter().filter_map(|object| match object.key {
        ObjectKey::Segment(at) if at.seq > position.seq => Some((at.seq, object.size)),
        _ => None,
    });
    Ok(slots.collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use tidemark_bucket::Env;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_log_does_not_end_at_a_segment_that_was_cut_to_the_size_of_a_seal() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let first = bucket.manifest().await.unwrap().value.header.id();
        let at = Position { log: 1, seq: 1 };
        let cut = Segment::empty(first).encode(at).slice(..Seal::SIZE as usize);
        bucket.put(ObjectKey::Segment(at), cut).await.unwrap();
        let examined =
            examine_log_end(&bucket, at, Nonce(1), NoSegment::Damaged, Search::Listing).await;
        assert!(matches!(examined.unwrap(), LogEnd::Lost(_)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_log_does_not_end_below_its_own_mark_but_ignores_that_of_an_earlier_owner() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let at = |seq| Position { log: 1, seq };
        crate::store_saved_mark(&bucket, at(30), Nonce(1)).await.unwrap();
        for (seq, owner, is_lost) in [(30, 1, true), (31, 1, false), (30, 2, false)] {
            let examined =
                examine_log_end(&bucket, at(seq), Nonce(owner), NoSegment::Free, Search::Listing)
                    .await;
            assert_eq!(matches!(examined.unwrap(), LogEnd::Lost(_)), is_lost);
        }
    }
}
