//! Stopping the processes of an earlier format, which may only be paused.
//!
//! The old gatherer's term is sealed, and after that the logs that its last tide lists. The first new
//! gatherer takes what they hold, and retires them.
//!
//! Each step is one that a takeover may make at any time. So no data depends on finishing them, and
//! they may be repeated, also while new processes run.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use tidemark_bucket::format::{
    Seal, Segment, Slot, Tide, TideHeader, TideId, VERSION, may_be_seal,
};
use tidemark_bucket::{Error as BucketError, Nonce, ObjectKey, Prefix};
use tidemark_crdt::Position;
use tidemark_log::{
    FreeSlot, LogEnd, NoSegment, Progress, SegmentReader, TideReader, confirm_loss,
    examine_free_slot, last_acknowledged_after, seal_term, store_from_copies,
};
use tidemark_places::Verdict;
use tokio::time::timeout;

use super::migrate::is_old;
use super::old_twins::{copy_old_twins, mend_from_old_twins, spread_old_segments};
use crate::Result;
use crate::store::Store;
use crate::walk::Walk;

const MAX_CONCURRENT_LOGS: usize = 32;
/// [`seal_term`] retries for as long as the bucket fails, so it is given up after this long.
const SEAL_TIMEOUT: Duration = Duration::from_secs(30);

/// What is known of the slot at which a walk has ended.
pub(super) enum End {
    /// Nothing shows that the slot was ever filled.
    Free,
    /// These slots have only their copies.
    Unconfirmed(Vec<TideId>),
    /// The slot has been put back from its copy.
    Restored,
    /// The slot has been filled since.
    Grown,
    Lost,
}

pub(super) async fn examine_end(store: &Store, walk: &Walk) -> Result<End> {
    let Some(quorum) = store.quorum() else {
        return Ok(match examine_free_slot(store.home(), &walk.head, walk.term()).await? {
            FreeSlot::End => End::Free,
            FreeSlot::Unconfirmed(slots) => End::Unconfirmed(slots),
            FreeSlot::Restored => End::Restored,
            FreeSlot::Filled | FreeSlot::Covered(_) => End::Grown,
            FreeSlot::Lost => End::Lost,
        });
    };
    let slot = TideId { term: walk.term(), tide: walk.head.tide + 1 };
    Ok(if last_acknowledged_after(quorum, slot).await? < slot.tide {
        End::Free
    } else if confirm_loss(quorum, slot).await? {
        End::Lost
    } else {
        End::Grown
    })
}

/// Once this has returned, no old process can store a tide or save a write.
pub(super) async fn fence_old_processes(store: &Store) -> Result<()> {
    copy_old_twins(store).await?;
    let walk = seal_old_term(store).await?;
    mend_from_old_twins(store, walk.decided()).await?;
    let sealed = seal_old_logs(store, &walk.head).await;
    spread_old_segments(store, walk.decided()).await?;
    sealed
}

/// Returns a walk after which no old gatherer can store a tide.
async fn seal_old_term(store: &Store) -> Result<Walk> {
    let mut walk = Walk::to_end(store, &mut ()).await?;
    // Nobody gathers in this term. Every upgrade to this format names the same, and so knows an
    // earlier run's seal.
    let successor = Nonce(walk.manifest.database.0 ^ u64::from(VERSION));
    // An old gatherer that still runs may keep ahead of this, but only until it reads the manifest.
    while is_old(walk.head.gatherer.program.understands) && !walk.terms.contains(&successor) {
        if let Some(problem) = walk.problem() {
            return Err(BucketError::from(&problem).into());
        }
        match (examine_end(store, &walk).await?, store.quorum()) {
            // A quorum's seal names no successor, since the manifest lists the terms.
            (End::Free, Some(quorum)) => {
                if let Verdict::Sealed = quorum.seal_slot::<Tide>(walk.end(), Seal::FINAL).await? {
                    break;
                }
            }
            (End::Free, None) => seal_in_home(store, &walk, successor).await?,
            (End::Unconfirmed(slots), _) => drop(store_from_copies(store.home(), &slots).await?),
            (End::Grown | End::Restored, _) => {}
            (End::Lost, _) => return Err(BucketError::lost(walk.end()).into()),
        }
        walk.resume(store, &mut ()).await?;
    }
    Ok(walk)
}

async fn seal_in_home(store: &Store, walk: &Walk, successor: Nonce) -> Result<()> {
    let at = TideReader::new(store.home().clone(), walk.head.clone()).progress();
    let sealed_term = walk.terms.iter().copied().nth_back(1);
    let sealed_term = sealed_term.filter(|_| walk.term() != walk.head.term);
    let at = Progress { term: walk.term(), sealed_term, ..at.borrow().clone() };
    let sealed = timeout(SEAL_TIMEOUT, seal_term(store.home(), &at, successor)).await;
    sealed.map(drop).map_err(|_| BucketError::Unreachable("a seal cannot be stored".into()).into())
}

/// Seals the old logs that are live at `head`. One that fails does not keep the others open.
async fn seal_old_logs(store: &Store, head: &TideHeader) -> Result<()> {
    let old = head.owners.iter().filter(|(_, owner)| is_old(owner.join.program.understands));
    let seals = old.filter_map(|(&log, owner)| {
        Some(seal_log(store, Position { log, seq: *head.vector.logs.get(&log)? }, owner.nonce))
    });
    let results: Vec<_> = stream::iter(seals).buffer_unordered(MAX_CONCURRENT_LOGS).collect().await;
    results.into_iter().collect()
}

/// Seals the log of `owner` at its end. The tides include it up to `gathered`.
async fn seal_log(store: &Store, gathered: Position, owner: Nonce) -> Result<()> {
    let (log, reader) = (gathered.log, SegmentReader::new(store.places(), owner));
    let listed = store.list(Prefix::Log(log)).await?;
    let filled: BTreeSet<_> =
        listed.iter().filter(|object| !may_be_seal(object.size)).map(|it| it.key).collect();
    // A damaged last segment must be examined, so only those that another follows are skipped.
    let is_passed =
        |at: Position| [at, at.next()].iter().all(|&it| filled.contains(&ObjectKey::Segment(it)));
    let mut slot = gathered.next();
    loop {
        while is_passed(slot) {
            slot = slot.next();
        }
        let reason = match store.read_slot::<Segment>(ObjectKey::Segment(slot)).await {
            Ok(Some(Slot::Filled(_))) => {
                slot = slot.next();
                continue;
            }
            Ok(Some(Slot::Sealed(seal))) => NoSegment::Sealed(seal),
            Ok(None) => NoSegment::Free,
            Err(BucketError::Corrupt { .. }) => NoSegment::Damaged,
            Err(error) => return Err(error.into()),
        };
        // New processes may be running, and have swept this slot.
        let snapshot = &store.manifest().await?.header.vector;
        if snapshot.includes(slot) {
            let Some(&seq) = snapshot.logs.get(&log) else { return Ok(()) };
            slot.seq = seq + 1;
            continue;
        }
        match reader.seal(slot, reason).await? {
            LogEnd::Closed => return Ok(()),
            LogEnd::Open | LogEnd::Filled => {}
            LogEnd::Carried(both) => {
                // The seals after its carrier will show that this slot was filled, so it must be.
                store.create(ObjectKey::Segment(slot), both[0].encode(slot)).await?;
                slot = slot.next();
            }
            LogEnd::Lost(error) => return Err(error.into()),
        }
    }
}
