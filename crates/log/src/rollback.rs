//! Rollback detection: checks that the bucket still leads from its snapshot to a tide that a
//! process holds (rule X4 in `docs/protocol.md`).
//!
//! After a rollback, a process can hold tides that the bucket lacks, in memory or on its disk. A
//! process that starts from the bucket finds the end of the log where those tides were, and starts
//! another chain there. A snapshot of the old tides would replace that chain, and the sweeper would
//! then delete the writes that were saved in it. So the chain that the bucket leads to must win.
//!
//! A short rollback under a gatherer that goes on leaves only a hole in its tides. So does the loss of
//! a tide with its copy, which the next snapshot overcomes. The segments tell the two apart: a
//! rollback also takes those that the missing tides had gathered.
//!
//! If there are many slots, one listing of the copies shows which slots need no probe. If the
//! listing fails or is slow, every slot is probed, so nothing depends on LIST.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tidemark_bucket::format::{Signal, Slot, Tide, TideHeader, TideId, may_be_seal};
use tidemark_bucket::{Bucket, Error, Nonce, ObjectKey, Prefix, Priority, Result, read_confirmed};
use tidemark_crdt::{LogId, Position, TideNo, VersionVector};
use tidemark_places::{Places, read_copy, read_intact};
use tokio::time::{Instant, timeout, timeout_at};

use super::evidence::later_slots;

const LIST_TIMEOUT: Duration = Duration::from_secs(1);
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(1);
/// A store that throttles would need seconds for the probes, so it is asked to list this often.
const MAX_THROTTLED_LISTINGS: usize = 4;
/// The listing has room for this many copies of tides that lost their slots.
const MAX_OTHER_COPIES: usize = 64;
/// At a hole in the tides, this many logs are searched for missing segments, the busiest first.
const MAX_SEARCHED_LOGS: usize = 16;
/// This many slots of each are probed. The first few may be older than the backup.
const MAX_SEARCHED_SEGMENTS: usize = 24;
/// Up to this many slots are probed without a listing.
const MAX_UNLISTED_SLOTS: usize = 32;
/// A far replica may have to probe many hundreds of slots before it can start.
const PROBE_CONCURRENCY: usize = 128;
const THROTTLED_PROBE_CONCURRENCY: usize = 32;

/// Tells the readers of `term` that a rollback has taken this `tide`. The caller is about to halt, so a
/// failure is ignored: the next gatherer finds the rollback too.
pub(super) async fn leave_signal(places: &Places, term: Nonce, tide: TideNo) {
    let key = ObjectKey::RolledBack(term);
    timeout(SIGNAL_TIMEOUT, places.put_signal(key, Signal(tide as u32).encode(key))).await.ok();
}

/// Fails if the tide `known` and the last tide of the bucket's snapshot are in different chains.
pub(super) fn check_same_chain(known: &TideHeader, snapshot: &TideHeader) -> Result<()> {
    if !known.diverges_from(snapshot) {
        return Ok(());
    }
    let (known, snapshot) = (known.id().key(), snapshot.id().key());
    Err(Error::Diverged(format!("its snapshot ends at {snapshot}, in another chain than {known}")))
}

/// Fails with [`Error::Diverged`] if a reader who starts after the tide `snapshot` would come to
/// the end of the log, or to another chain, before it comes to the tide `last`. It also fails if that
/// reader would stop at a hole whose segments are gone too.
pub async fn check_reachable(
    bucket: &Bucket,
    snapshot: &TideHeader,
    last: &TideHeader,
) -> Result<()> {
    first_unreachable(bucket, snapshot, last).await?.map_or(Ok(()), |id| Err(lost_by_rollback(id)))
}

/// The error of a process that holds the tide `id`, which a rollback has taken.
pub(super) fn lost_by_rollback(id: TideId) -> Error {
    Error::Diverged(format!("its tides no longer lead to {}", id.key()))
}

/// The tide for which [`check_reachable`] fails, if any.
pub(super) async fn first_unreachable(
    bucket: &Bucket,
    snapshot: &TideHeader,
    last: &TideHeader,
) -> Result<Option<TideId>> {
    if last.tide <= snapshot.tide {
        return Ok(None);
    }
    let bucket = &bucket.persistent();
    let copies = list_copies(bucket, snapshot, last).await.unwrap_or_default();
    let check_slot = |tide| {
        let (previous, term) = (last.term_of(tide - 1)?, last.term_of(tide)?);
        let expected = TideId { term, tide };
        let needs_probe = previous != term || !copies.contains(&ObjectKey::TideCopy(tide, term));
        needs_probe.then(|| find_next(bucket, previous, expected).map_ok(move |it| (expected, it)))
    };
    let checks: Vec<_> = (snapshot.tide + 1..=last.tide).filter_map(check_slot).collect();
    let concurrency = if bucket.limits(Priority::Background) {
        THROTTLED_PROBE_CONCURRENCY
    } else {
        PROBE_CONCURRENCY
    };
    let mut checks = stream::iter(checks).buffered(concurrency);
    while let Some((expected, next)) = checks.try_next().await? {
        match next {
            Next::Expected => {}
            Next::Blocked => break,
            Next::Lost if !are_segments_gone(bucket, snapshot, expected, last).await? => break,
            // The slot may have been swept after a newer snapshot.
            Next::Other | Next::Lost
                if bucket.manifest().await?.value.header.tide >= expected.tide =>
            {
                break;
            }
            Next::Other | Next::Lost => {
                // The store may have denied every key until just before that read.
                let previous = last.term_of(expected.tide - 1).expect("the slot was probed");
                match (next, find_next(bucket, previous, expected).await?) {
                    (first, second) if first == second => {}
                    // The gatherer has gone on meanwhile, and has reached a slot that is probed.
                    (Next::Other, Next::Lost) => {
                        if !are_segments_gone(bucket, snapshot, expected, last).await? {
                            break;
                        }
                    }
                    _ => return Err(Error::Unreachable("its answers about a tide differ".into())),
                }
                if bucket.manifest().await?.value.header.tide >= expected.tide {
                    break;
                }
                return Ok(Some(expected));
            }
        }
    }
    Ok(None)
}

/// Whether the bucket lacks a segment and its carrier, of those that the tides from the `lost` one
/// up to `last` have gathered. They may have been swept, if a later manifest covers `lost`.
async fn are_segments_gone(
    bucket: &Bucket,
    snapshot: &TideHeader,
    lost: TideId,
    last: &TideHeader,
) -> Result<bool> {
    let before = match lost.tide - 1 {
        tide if tide == snapshot.tide => snapshot.vector.clone(),
        tide => {
            let id = TideId { term: last.term_of(tide).expect("the slot was probed"), tide };
            let Some(vector) = read_vector(bucket, id).await? else { return Ok(false) };
            vector
        }
    };
    let gathered =
        |(&log, &end): (&LogId, &u64)| (log, before.logs.get(&log).unwrap_or(&0) + 1, end);
    let mut logs = Vec::from_iter(last.vector.logs.iter().map(gathered));
    logs.extend(bucket.retired_logs().ends().iter().map(|end| gathered((&end.log, &end.seq))));
    logs.retain(|&(log, first, end)| first < end && !before.is_retired(log));
    logs.sort_by_key(|&(_, first, end)| Reverse(end - first));
    for (log, first, end) in logs.into_iter().take(MAX_SEARCHED_LOGS) {
        let probe = |seq| bucket.head(ObjectKey::Segment(Position { log, seq }));
        let probes = Vec::from_iter((first..=end).take(MAX_SEARCHED_SEGMENTS).map(probe));
        if try_join_all(probes).await?.windows(2).any(|pair| pair == [None, None]) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The vector of the tide `id`, if its slot or its copy is intact.
async fn read_vector(bucket: &Bucket, id: TideId) -> Result<Option<VersionVector>> {
    for key in [id.key(), id.copy_key()] {
        let held = read_intact(bucket, key, |bytes| Slot::<Tide>::decode(id.key(), bytes)).await?;
        if let Some((Slot::Filled(tide), _)) = held {
            return Ok(Some(tide.header.vector.clone()));
        }
    }
    Ok(None)
}

/// The copies of the tides after `snapshot`, up to `last`. Returns `None` if the listing fails or
/// is slow, or if there are so few slots that probing them is quicker.
async fn list_copies(
    bucket: &Bucket,
    snapshot: &TideHeader,
    last: &TideHeader,
) -> Option<BTreeSet<ObjectKey>> {
    let slots = (last.tide - snapshot.tide) as usize;
    if slots <= MAX_UNLISTED_SLOTS {
        return None;
    }
    let (before, limit) =
        (ObjectKey::TideCopy(snapshot.tide, Nonce(u64::MAX)), slots + MAX_OTHER_COPIES);
    for _ in 0..MAX_THROTTLED_LISTINGS {
        let deadline = Instant::now() + LIST_TIMEOUT;
        let listed = timeout_at(deadline, bucket.list_after(Prefix::Copies, before, limit)).await;
        let listed = listed.ok().filter(|it| !it.as_ref().is_err_and(Error::is_throttled));
        if listed.is_none() && bucket.limits(Priority::Background) {
            continue;
        }
        // If this process was paused, the listing may be from before a rollback.
        let listed = listed?.ok().filter(|_| Instant::now() <= deadline)?;
        let copies = listed.into_iter().filter(|copy| !may_be_seal(copy.size));
        return Some(copies.map(|copy| copy.key).collect());
    }
    None
}

/// What a reader finds when it checks for the next tide of a chain.
#[derive(Clone, Copy, PartialEq)]
enum Next {
    /// The expected tide.
    Expected,
    /// A damaged slot. Nobody seals it or reads past it.
    Blocked,
    /// The same for a free slot without a copy, which a later tide shows to have been filled.
    Lost,
    /// The end of the log, or another chain.
    Other,
}

/// Follows the seals from the slot of `term` that has the number of the tide `expected`.
async fn find_next(bucket: &Bucket, mut term: Nonce, expected: TideId) -> Result<Next> {
    let mut visited = BTreeSet::new();
    while term != expected.term {
        if !visited.insert(term) {
            return Ok(Next::Blocked);
        }
        let slot = TideId { term, ..expected };
        term = match read_slot(bucket, slot.key()).await {
            Ok(Some(Slot::Sealed(seal))) => seal.successor,
            Ok(Some(Slot::Filled(_))) => return Ok(Next::Other),
            // A free slot can only be filled with its copy.
            Ok(None) => match read_copy(bucket, slot).await? {
                Some((Slot::Sealed(seal), _)) => seal.successor,
                _ => return Ok(Next::Other),
            },
            Err(Error::Corrupt { .. }) => return Ok(Next::Blocked),
            Err(error) => return Err(error),
        };
    }
    match bucket.head(expected.key()).await? {
        Some(size) if !may_be_seal(size) => return Ok(Next::Expected),
        // The size alone does not tell a seal from a truncated tide.
        Some(_) => match read_slot(bucket, expected.key()).await {
            Ok(Some(Slot::Filled(_))) => return Ok(Next::Expected),
            Ok(Some(Slot::Sealed(_))) => return Ok(Next::Other),
            Ok(None) => {}
            Err(Error::Corrupt { .. }) => return Ok(Next::Blocked),
            Err(error) => return Err(error),
        },
        None => {}
    }
    if let Some((Slot::Filled(_), _)) = read_copy(bucket, expected).await? {
        return Ok(Next::Expected);
    }
    let is_known_lost = later_slots(bucket, expected).await?.show_stored().await?;
    Ok(if is_known_lost { Next::Lost } else { Next::Other })
}

/// A damaged slot lets the check pass, so damage in transit must not be taken for one.
async fn read_slot(bucket: &Bucket, key: ObjectKey) -> Result<Option<Slot<Tide>>> {
    let read = read_confirmed(bucket, key, |bytes| Slot::decode(key, bytes)).await?;
    Ok(read.map(|(slot, _)| slot))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tidemark_bucket::Env;
    use tidemark_bucket::format::Seal;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn two_damaged_answers_do_not_hide_the_seal_of_another_chain() {
        let store = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
        let bucket = Bucket::new(store.clone(), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let snapshot = bucket.manifest().await.unwrap().value.header.clone();
        let last = TideHeader { tide: 2, ..TideHeader::clone(&snapshot) };
        let (key, round_trip) = (last.id().key(), Duration::from_millis(20));
        store.config_mut(|config| config.wait_get_per_call = round_trip);
        // The probe and two reads each get other bytes, and the next read gets the seal.
        let answers = async {
            for byte in 0..7 {
                bucket.put(key, vec![byte; Seal::SIZE as usize].into()).await.unwrap();
                sleep(round_trip / 2).await;
            }
            bucket.put(key, Seal { successor: Nonce(7) }.encode(key)).await.unwrap();
        };
        let ((), checked) = futures::join!(answers, check_reachable(&bucket, &snapshot, &last));
        assert!(matches!(checked, Err(Error::Diverged(_))), "{checked:?}");
    }
}
