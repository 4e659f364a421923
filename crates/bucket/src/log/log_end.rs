//! Tells the end of a replica's log from a *hole*: a slot whose segment the bucket has lost.
//!
//! A hole is free, or holds a seal that arrived after the loss. Either looks like the end of the
//! log. The next slot normally carries the segment (rule X8 in `docs/protocol.md`). If that is lost
//! too, only the `evidence` in later slots shows the difference (rule X2).

use std::time::Duration;

use tidemark_crdt::Position;
use tokio::time::timeout;

use super::evidence::LaterObjects;
use super::{Carried, Log, read_confirmed, read_slot};
use crate::format::{Seal, Segment, Slot};
use crate::timing::EVIDENCE_WINDOW;
use crate::{Bucket, Error, ObjectKey, Prefix, Result};

/// Nothing may depend on LIST, so after this long the probes decide.
const LIST_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for [`Search::Listing`], which a read waits for, besides two round trips.
const PROMPT_LIST_TIMEOUT: Duration = Duration::from_millis(400);
/// The same for [`Search::Hasty`], besides one round trip.
const HASTY_LIST_TIMEOUT: Duration = Duration::from_millis(100);
/// Enough to reach a segment that was sent after the slot was acknowledged.
const MAX_LISTED: usize = 2 * EVIDENCE_WINDOW as usize;
/// Before a slot is sealed, every slot that can have been in flight is probed, and those at these
/// distances, whatever a listing shows.
const FAR_DISTANCES: [u64; 2] = [64, 256];
/// Without a listing, every so many slots are probed, as far as the last of [`FAR_DISTANCES`].
const FAR_PROBE_STRIDE: usize = 4;

/// How far to look for later objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    /// Probe the next slot. That is enough if only one object is lost.
    NextSlot,
    /// List the log, which finds a hole of any length. If LIST does not work, probe at most this
    /// many slots, the nearest first.
    Listing(usize),
    /// The same, but the probes go out with the LIST, which gets little more time than they take.
    Hasty(usize),
    /// List the log and probe many slots, and more if LIST does not work. This is for the decisions
    /// that end a log.
    Thorough,
}

/// What is known about a slot at which a replica's log seemed to end.
#[derive(Debug)]
pub enum LogEnd {
    /// Neither this slot nor the next has a segment, and nothing shows that either had one. Only
    /// then may they be sealed.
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

/// Examines the slot at `position`, which was found to hold `seal`, or else to be free.
///
/// If an owner died before its last few PUTs were acknowledged, those segments leave no evidence.
pub async fn examine_log_end(
    bucket: &Bucket,
    position: Position,
    seal: Option<Seal>,
    search: Search,
) -> Result<Examined> {
    // `repair` has reported all that lies behind its seal as lost.
    if seal == Some(Seal::BY_REPAIR) {
        return Ok(Examined { found: LogEnd::Closed, has_list_failed: false });
    }
    let bucket = &bucket.persistent();
    let key_of = |seq| Log::Replica(position.log).slot(seq);
    let list = async {
        match search {
            Search::NextSlot => Some(Vec::new()),
            Search::Listing(_) => {
                list_after(bucket, position, PROMPT_LIST_TIMEOUT + 2 * bucket.min_rtt()).await
            }
            Search::Hasty(_) => {
                list_after(bucket, position, HASTY_LIST_TIMEOUT + bucket.min_rtt()).await
            }
            Search::Thorough => list_after(bucket, position, LIST_TIMEOUT).await,
        }
    };
    let distances = match (search, seal) {
        (Search::Thorough, None) => (1..=EVIDENCE_WINDOW).chain(FAR_DISTANCES).collect(),
        (Search::Hasty(most), _) => distances_without_list(most),
        _ => vec![1],
    };
    let (later, listed) =
        futures::join!(LaterObjects::probe(bucket, key_of, position.seq, distances), list);
    let mut later = later?;
    let has_list_failed = listed.is_none();
    later.add(listed.unwrap_or_default());
    match search {
        Search::Listing(most) if has_list_failed => {
            later.probe_more(distances_without_list(most)).await?;
        }
        // In two rounds, since many logs may be ending at once.
        Search::Thorough if has_list_failed => {
            later.probe_more((1..=EVIDENCE_WINDOW).collect()).await?;
            later.probe_more(distances_without_list(usize::MAX)).await?;
        }
        _ => {}
    }

    let slot = SeemingEnd { bucket, position, seal };
    Ok(Examined { found: slot.judge(later, search).await?, has_list_failed })
}

/// A slot that was found to hold `seal`, or else to be free.
struct SeemingEnd<'a> {
    bucket: &'a Bucket,
    position: Position,
    seal: Option<Seal>,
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
        if later.found().is_empty() || is_only_seal && search != Search::Thorough {
            return Ok(LogEnd::Open);
        }
        let (has_changed, by_next) = futures::try_join!(self.has_changed(), self.judge_by_next())?;
        // The usual case in a busy log, which so costs no search for evidence.
        if has_changed {
            return Ok(LogEnd::Filled);
        }
        let may_end = matches!(by_next, LogEnd::Open | LogEnd::Closed);
        if !may_end || is_only_seal || !later.show_stored().await? {
            return Ok(by_next);
        }
        // The order matters: either slot may have been filled, or swept, since the last look.
        Ok(match self.judge_by_next().await? {
            carried @ LogEnd::Carried(_) => carried,
            _ if self.is_lost().await? => LogEnd::Lost(Error::lost(self.key())),
            _ => LogEnd::Filled,
        })
    }

    /// What the next slot alone shows.
    async fn judge_by_next(&self) -> Result<LogEnd> {
        let next = self.position.next();
        let key = ObjectKey::Segment(next);
        let decode = |bytes| match Slot::<Segment>::decode(key, bytes)? {
            Slot::Filled(carrier) => Ok(carrier.previous(next)?.map(|it| [it, carrier])),
            Slot::Sealed(_) => Ok(None),
        };
        Ok(match read_confirmed(self.bucket, key, decode).await {
            Ok(Some((Some(carried), _))) => {
                // Otherwise the slot's own PUT may be on its way, or have lost to the seal.
                if carried[1].acknowledged >= self.position.seq && self.is_lost().await? {
                    Error::lost(self.key()).raise_alarm();
                }
                LogEnd::Carried(Box::new(carried))
            }
            // An empty segment from `repair` keeps the owner out of its slot as a seal does.
            Ok(Some(_)) if self.seal.is_some() => LogEnd::Closed,
            Ok(_) => LogEnd::Open,
            Err(error @ Error::Corrupt { .. }) => LogEnd::Lost(error),
            Err(error) => {
                self.bucket.halt_if_fatal(&error);
                return Err(error);
            }
        })
    }

    /// Whether the slot, which is known to have held a segment, lacks it and was not swept.
    async fn is_lost(&self) -> Result<bool> {
        Ok(!self.has_changed().await?
            && !self.bucket.manifest().await?.value.header.vector.includes(self.position))
    }

    async fn has_changed(&self) -> Result<bool> {
        Ok(match self.seal {
            None => self.bucket.head(self.key()).await?.is_some(),
            Some(seal) => {
                let held = read_slot::<Segment>(self.bucket, self.key()).await?;
                !matches!(held, Some(Slot::Sealed(held)) if held == seal)
            }
        })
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

/// The first few occupied slots after `position`, each with its size, if LIST answers in time.
async fn list_after(
    bucket: &Bucket,
    position: Position,
    limit: Duration,
) -> Option<Vec<(u64, u64)>> {
    let (log, key) = (Prefix::Log(position.log), ObjectKey::Segment(position));
    let listed = timeout(limit, bucket.list_after(log, key, MAX_LISTED)).await.ok()?.ok()?;
    let slots = listed.into_iter().filter_map(|object| match object.key {
        ObjectKey::Segment(at) if at.seq > position.seq => Some((at.seq, object.size)),
        _ => None,
    });
    Some(slots.collect())
}
