//! Tells the end of a replica's log from a *hole*: a slot whose segment the bucket has lost.
//!
//! A hole is free, or holds a seal that arrived after the loss. Either looks like the end of the
//! log. The next slot normally carries the segment (rule X8 in `docs/protocol.md`). If that is lost
//! too, only the `evidence` in later slots or the `saved_mark` shows the difference (rule X2).
//!
//! A segment's writes are saved only if the next slot was filled too. So a log may end at a lost or
//! damaged segment if a seal has won the next slot. It may not end at a damaged segment beside a free
//! slot, since that slot may have been lost.

use std::time::Duration;

use tidemark_bucket::format::{Seal, Segment, Slot};
use tidemark_bucket::timing::EVIDENCE_WINDOW;
use tidemark_bucket::{Backoff, Bucket, Error, Nonce, ObjectKey, Prefix, Result, read_confirmed};
use tidemark_crdt::Position;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::evidence::LaterObjects;
use super::saved_mark::read_saved_mark;
use super::{Carried, Log};

/// Nothing may depend on LIST, so after this long probes are sent in its place.
const HEAD_START: Duration = Duration::from_secs(1);
/// The same for [`Search::Listing`], which a read waits for, besides two round trips.
const PROMPT_HEAD_START: Duration = Duration::from_millis(400);
/// The same for [`Search::Hasty`], besides one round trip.
const HASTY_HEAD_START: Duration = Duration::from_millis(100);
/// While the probes go on, a LIST that has failed or has taken this long is sent again.
const LIST_TIMEOUT: Duration = Duration::from_secs(3);
const LIST_BACKOFF: Backoff = Backoff::from_millis(400);
/// Many logs may be ending at once, so each probes only this many slots at a time. That is enough
/// for all of [`distances_without_list`], so that a strong read waits for only one round of probes.
const MAX_PROBES_AT_ONCE: usize = 88;
/// The pause before each probe of a log while the store throttles.
const THROTTLED_PROBE_BACKOFF: Backoff = Backoff::from_millis(500);
/// Probes that were sent together are given up this soon after the store begins to throttle.
const THROTTLING_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Enough to reach a segment that was sent after the slot was acknowledged.
const MAX_LISTED: usize = 2 * EVIDENCE_WINDOW as usize;
/// Before a slot is sealed, every slot that can have been in flight is probed, and those at these
/// distances, whatever a listing shows.
const FAR_DISTANCES: [u64; 2] = [64, 256];
/// Without a listing, every so many slots are probed, as far as the last of [`FAR_DISTANCES`].
const FAR_PROBE_STRIDE: usize = 4;

/// How far to look for later objects. All but [`Self::NextSlot`] also read the log's mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    /// Probe the next slot. That is enough if only one object is lost.
    NextSlot,
    /// List the log, which finds a hole of any length. If LIST does not work, probe at most this
    /// many slots, the nearest first. The next slot is left out: the caller must also search with
    /// [`Self::NextSlot`], whose result comes sooner.
    Listing(usize),
    /// The same, but the probes hardly wait for LIST.
    Hasty(usize),
    /// List the log and probe many slots, and more if LIST does not work. This is for the decisions
    /// that end a log.
    Thorough,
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

/// The result of [`examine_log_end`].
#[derive(Debug)]
pub struct Examined {
    /// What is known about the slot.
    pub found: LogEnd,
    /// Whether the log was to be listed, and LIST failed or was too slow.
    pub has_list_failed: bool,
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
) -> Result<Examined> {
    // `repair` has reported all that lies behind its seal as lost.
    if reason == NoSegment::Sealed(Seal::BY_REPAIR) {
        return Ok(Examined { found: LogEnd::Closed, has_list_failed: false });
    }
    let bucket = &bucket.persistent();
    let key_of = |seq| Log::Replica(position.log).slot(seq);
    let distances = match (search, reason) {
        (Search::Thorough, NoSegment::Free) => (1..=EVIDENCE_WINDOW).chain(FAR_DISTANCES).collect(),
        (Search::Thorough | Search::NextSlot, _) => vec![1],
        (Search::Listing(_) | Search::Hasty(_), _) => Vec::new(),
    };
    let list = |head_start, most| {
        let mut in_place = distances_without_list(most);
        in_place.retain(|it| *it > 1 && !distances.contains(it));
        look_far(bucket, position, head_start, in_place)
    };
    let far = async {
        match search {
            Search::NextSlot => Ok(Far::default()),
            Search::Listing(most) => list(PROMPT_HEAD_START + 2 * bucket.min_rtt(), most).await,
            Search::Hasty(most) => list(HASTY_HEAD_START + bucket.min_rtt(), most).await,
            Search::Thorough => list(HEAD_START, usize::MAX).await,
        }
    };
    let near = LaterObjects::probe(bucket, key_of, position.seq, distances.clone());
    let mark = async {
        match search {
            Search::NextSlot => Ok(None),
            _ => read_saved_mark(bucket, position.log).await,
        }
    };
    let (mut later, Far { occupied, has_list_failed }, mark) = futures::try_join!(near, far, mark)?;
    later.add(occupied);

    let is_saved = mark.is_some_and(|mark| mark.saved_by(owner) >= position.seq);
    let slot = SeemingEnd { bucket, position, reason, is_saved };
    Ok(Examined { found: slot.judge(later, search).await?, has_list_failed })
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
        let is_last = later.found().is_empty() || is_only_seal && search != Search::Thorough;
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

/// The nearest of the slots that are probed in place of a listing, at `most` so many.
fn distances_without_list(most: usize) -> Vec<u64> {
    let far = (EVIDENCE_WINDOW..=FAR_DISTANCES[1]).step_by(FAR_PROBE_STRIDE);
    (1..EVIDENCE_WINDOW).chain(far).take(most).collect()
}

/// Occupied slots, each with the size of its object.
type Occupied = Vec<(u64, u64)>;

/// What [`look_far`] has found.
#[derive(Default)]
struct Far {
    occupied: Occupied,
    has_list_failed: bool,
}

/// Finds occupied slots after `position`, by LIST or else by probes at these `distances`, whichever
/// is done first. The probes begin when LIST has failed or has had its `head_start`.
async fn look_far(
    bucket: &Bucket,
    position: Position,
    head_start: Duration,
    distances: Vec<u64>,
) -> Result<Far> {
    let has_failed = Notify::new();
    let list = async {
        loop {
            match timeout(LIST_TIMEOUT, list_after(bucket, position)).await {
                Ok(Ok(listed)) => return listed,
                _ => has_failed.notify_one(),
            }
            LIST_BACKOFF.wait(bucket.env()).await;
        }
    };
    let probe = async {
        timeout(head_start, has_failed.notified()).await.ok();
        probe_without_list(bucket, position, &distances).await
    };
    tokio::select! {
        biased;
        occupied = list => Ok(Far { occupied, has_list_failed: false }),
        probed = probe => probed.map(|occupied| Far { occupied, has_list_failed: true }),
    }
}

/// Probes the slots at these `distances` after `position`.
///
/// A store that throttles fails LIST too, and these probes would keep it throttled. So for as long as
/// it rejects many reads they are sent one by one, and a repeated LIST nearly always answers first.
async fn probe_without_list(
    bucket: &Bucket,
    position: Position,
    distances: &[u64],
) -> Result<Occupied> {
    let key_of = |seq| Log::Replica(position.log).slot(seq);
    let mut later = LaterObjects::probe(bucket, key_of, position.seq, Vec::new()).await?;
    let throttled = || async {
        while !bucket.is_overloaded_with_reads() {
            sleep(THROTTLING_POLL_INTERVAL).await;
        }
    };
    for some in distances.chunks(MAX_PROBES_AT_ONCE) {
        for &distance in some {
            tokio::select! {
                biased;
                () = throttled() => THROTTLED_PROBE_BACKOFF.wait(bucket.env()).await,
                probed = later.probe_more(some.to_vec()) => {
                    probed?;
                    break;
                }
            }
            later.probe_more(vec![distance]).await?;
        }
    }
    Ok(later.found())
}

/// The first few occupied slots after `position`.
async fn list_after(bucket: &Bucket, position: Position) -> Result<Occupied> {
    let (log, key) = (Prefix::Log(position.log), ObjectKey::Segment(position));
    let listed = bucket.list_after(log, key, MAX_LISTED).await?;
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
            examine_log_end(&bucket, at, Nonce(1), NoSegment::Damaged, Search::Thorough).await;
        assert!(matches!(examined.unwrap().found, LogEnd::Lost(_)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_log_does_not_end_below_its_own_mark_but_ignores_that_of_an_earlier_owner() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let at = |seq| Position { log: 1, seq };
        crate::store_saved_mark(&bucket, at(30), Nonce(1)).await.unwrap();
        for search in [Search::Listing(4), Search::Hasty(4), Search::Thorough] {
            for (seq, owner, is_lost) in [(30, 1, true), (31, 1, false), (30, 2, false)] {
                let examined =
                    examine_log_end(&bucket, at(seq), Nonce(owner), NoSegment::Free, search).await;
                assert_eq!(matches!(examined.unwrap().found, LogEnd::Lost(_)), is_lost);
            }
        }
    }
}
