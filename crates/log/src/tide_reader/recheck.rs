//! Notices a rollback while tides keep coming (rules X4 and Q18 in `docs/protocol.md`).
//!
//! A gatherer that outlives a rollback goes on in its term, and its readers follow. If no manifest
//! was published since the backup, nothing that they read has changed, and they would save writes
//! that a new process cannot reach. So every reader looks again at [samples](super::samples) of the
//! tides that it has read. If one is gone, it checks the whole chain.
//!
//! A recheck begins every few seconds, and beside each PUT of writes. The latter keeps a replica from
//! reporting a write as saved after a rollback.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use tidemark_bucket::format::{Manifest, TideId, may_be_seal};
use tidemark_bucket::timing::VERIFY_404_AFTER;
use tidemark_bucket::{Backoff, Bucket, Error, Result, Task};
use tidemark_places::{Kind, Places, Quorum};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout};

use super::samples::Samples;
use crate::tide_source::download_anywhere;
use crate::{FreeSlot, Progress, check_reachable, restore_slot};

/// The longest time between two rechecks.
const INTERVAL: Duration = Duration::from_secs(3);
/// Writes must go on while reads are slow or fail. So they wait for the probes of a recheck only for
/// this long, besides two round trips.
const MAX_WAIT: Duration = Duration::from_millis(250);
const RETRY_BACKOFF: Backoff = Backoff::from_millis(1000);

/// The writes that were stamped after this time must wait, if any must.
type Hold = Option<Instant>;

/// Lets the writer of a log ask a [`TideReader`](super::TideReader) for rechecks.
#[derive(Clone)]
pub struct Rechecks {
    bucket: Bucket,
    wanted: Arc<Notify>,
    hold: watch::Receiver<Hold>,
}

impl Rechecks {
    /// Starts the task that checks the tides of the reader with `progress`, and halts the process
    /// after a rollback.
    pub(super) fn start(places: &Places, progress: watch::Receiver<Progress>) -> (Self, Task<()>) {
        let (bucket, wanted) = (places.home().clone(), Arc::<Notify>::default());
        let (sender, hold) = watch::channel(None);
        let env = places.env();
        let task = match places.quorum() {
            Some(quorum) => env.spawn(recheck_in_quorum(quorum.clone(), progress)),
            None => env.spawn(recheck_at_home(bucket.periodic(), progress, wanted.clone(), sender)),
        };
        (Self { bucket, wanted, hold }, task)
    }

    /// Asks for a recheck now, because writes are being stored.
    pub fn request(&self) {
        self.wanted.notify_one();
    }

    /// Waits for the recheck, if any, of a write that was stamped at `stamped_at`. Returns `false`, or
    /// never returns, after a rollback.
    pub async fn passed_since(&self, stamped_at: Instant) -> bool {
        self.hold.clone().wait_for(|hold| hold.is_none_or(|after| stamped_at <= after)).await.ok();
        self.bucket.check_not_halted().is_ok()
    }
}

async fn recheck_at_home(
    bucket: Bucket,
    progress: watch::Receiver<Progress>,
    wanted: Arc<Notify>,
    hold: watch::Sender<Hold>,
) {
    let (bucket, mut samples) = (&bucket, Samples::new(progress.clone()));
    // The probes of the rechecks in flight, and when each began.
    let (mut probes, mut starts) = (FuturesOrdered::new(), VecDeque::<Instant>::new());
    let (mut began, mut passed) = (Instant::now(), Instant::now());
    loop {
        let wait_until = starts.front().map(|&at| at + 2 * bucket.min_rtt() + MAX_WAIT);
        let is_slow = wait_until.is_some_and(|at| at <= Instant::now());
        hold.send_replace((!starts.is_empty() && !is_slow).then_some(passed));
        let is_for_write = tokio::select! {
            biased;
            Some((tides, found)) = probes.next() => {
                match found {
                    Ok(missing) => {
                        hold.send_replace(Some(passed));
                        examine_missing(bucket, missing, &progress).await;
                    }
                    Err(_) => samples.put_back(tides),
                }
                passed = starts.pop_front().expect("each recheck has a start");
                continue;
            }
            () = samples.fill_batch() => false,
            () = wanted.notified() => true,
            () = sleep_until(wait_until.unwrap_or(began + INTERVAL)), if !is_slow => false,
        };
        let is_due = match is_for_write {
            true => !is_slow && began.elapsed() >= samples.interval(),
            false => starts.is_empty(),
        };
        if is_due {
            let (mut tides, last) = (samples.take(), progress.borrow().header.id());
            // The reader itself checks its last tide while no other comes, but too late for a write.
            tides.retain(|&id| id != last || is_for_write && samples.interval().is_zero());
            probes.push_back(async move {
                let found = find_missing(bucket, &tides).await;
                (tides, found)
            });
            began = Instant::now();
            starts.push_back(began);
        }
    }
}

/// Those of `tides` that are not in their slots. The reader itself checks the manifest, so those that
/// it covers are left out.
async fn find_missing(bucket: &Bucket, tides: &[TideId]) -> Result<Vec<TideId>> {
    let probe = async |id: TideId| -> Result<Option<TideId>> {
        let is_kept = bucket.known_manifest().is_none_or(|(it, _)| it.header.tide >= id.tide)
            || bucket.head(id.key()).await?.is_some_and(|size| !may_be_seal(size));
        Ok((!is_kept).then_some(id))
    };
    let found = try_join_all(Vec::from_iter(tides.iter().map(|&id| probe(id)))).await?;
    Ok(found.into_iter().flatten().collect())
}

/// Puts the `missing` tides back, or finds out whether a rollback took them. Retries until it knows.
async fn examine_missing(
    bucket: &Bucket,
    missing: Vec<TideId>,
    progress: &watch::Receiver<Progress>,
) {
    let Some(newest) = missing.iter().map(|id| id.tide).max() else { return };
    let examine = async || {
        let restores = Vec::from_iter(missing.iter().map(|&id| restore_slot(bucket, id, true)));
        let slots = try_join_all(restores).await?;
        if slots.iter().all(|it| matches!(it, FreeSlot::Covered(_))) {
            return Ok(());
        }
        // Only later tides can show that one was merely lost with its copy.
        if slots.iter().any(|it| matches!(it, FreeSlot::Lost)) {
            let mut progress = progress.clone();
            let attested = progress.wait_for(|it| it.header.acknowledged >= newest);
            timeout(VERIFY_404_AFTER, attested).await.ok();
        }
        let last = progress.borrow().header.clone();
        check_reachable(bucket, &bucket.manifest().await?.value.header, &last).await
    };
    while let Err(error) = examine().await {
        bucket.halt_if_fatal(&error);
        RETRY_BACKOFF.wait(bucket.env()).await;
    }
}

/// As [`recheck_at_home`]. No write waits, since a rollback of one place takes nothing.
async fn recheck_in_quorum(quorum: Quorum, progress: watch::Receiver<Progress>) {
    let mut samples = Samples::new(progress.clone()).sparse();
    loop {
        timeout(INTERVAL, samples.fill_batch()).await.ok();
        let (mut tides, last) = (samples.take(), progress.borrow().header.clone());
        // A reader that has just come to these places has its last tides from others.
        tides.retain(|id| quorum.version() == last.placement.version_at(id.tide));
        while let Err(error) = check_kept(&quorum, &tides).await {
            quorum.own().bucket().halt_if_fatal(&error);
            RETRY_BACKOFF.wait(quorum.env()).await;
        }
    }
}

/// Fails if one of these applied `tides` is absent from `quorum`, or a takeover has cut it off. One
/// fault cannot cause either.
async fn check_kept(quorum: &Quorum, tides: &[TideId]) -> Result<()> {
    let (own, nearest) = (quorum.own().bucket(), quorum.nearest(Kind::TideRead)[0].bucket());
    let check = async |id: TideId| {
        let is_covered = |manifest: &Manifest| manifest.header.tide >= id.tide;
        let Some((known, _)) = own.known_manifest() else { return Ok(()) };
        let is_cut_off = known.terms.holding(id.tide).is_some_and(|term| term.id != id.term);
        let is_kept = !is_cut_off
            && (is_covered(&known)
                || matches!(nearest.periodic().head(id.key()).await, Ok(Some(size)) if !may_be_seal(size))
                || download_anywhere(quorum, id).await?.is_some()
                || is_covered(&own.manifest().await?.value));
        if is_kept {
            return Ok(());
        }
        Error::lost(id.key()).raise_alarm();
        Err(Error::Diverged(format!("its places no longer have the tide {}", id.key())))
    };
    try_join_all(Vec::from_iter(tides.iter().map(|&id| check(id)))).await.map(drop)
}
