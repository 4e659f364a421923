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
use parking_lot::Mutex;
use tidemark_bucket::format::{Manifest, TideId, may_be_seal};
use tidemark_bucket::timing::VERIFY_404_AFTER;
use tidemark_bucket::{Backoff, Bucket, Error, Priority, Result, Task};
use tidemark_places::{Kind, Places, Quorum};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::samples::Samples;
use crate::tide_source::download_anywhere;
use crate::{FreeSlot, Progress, check_reachable, restore_slot};

/// The longest time between two rechecks.
const INTERVAL: Duration = Duration::from_secs(3);
/// Writes must go on while reads are slow or fail. So they wait for the probes of a recheck only for
/// this long, besides two round trips.
const MAX_WAIT: Duration = Duration::from_millis(250);
/// They do not wait at all if the reader has had no answer for this long, since the probes would get none.
const READ_SILENCE: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_BACKOFF: Backoff = Backoff::from_millis(1000);

/// Lets the writer of a log ask a [`TideReader`](super::TideReader) for rechecks.
#[derive(Clone)]
pub struct Rechecks {
    bucket: Bucket,
    is_in_quorum: bool,
    shared: Arc<Shared>,
}

/// This has no `watch` channel, which wakes several waiters in an order that the simulator cannot replay.
struct Shared {
    samples: Mutex<Samples>,
    /// No write waits in a quorum, where a rollback of one place takes nothing.
    hold: Mutex<Option<Hold>>,
    /// Wakes the task, for a write or a batch of samples.
    wanted: Notify,
    hold_changed: Notify,
}

/// Which writes must wait.
struct Hold {
    /// Whether there is a request that the task has not seen yet.
    is_requested: bool,
    is_checking: bool,
    /// Whether a recheck has found a tide missing, and does not know why yet.
    is_examining: bool,
    /// Otherwise, no write waits that was stamped by this time.
    passed: Instant,
    /// When the reader last had an answer.
    answered_at: Instant,
}

impl Shared {
    fn change_hold(&self, change: impl FnOnce(&mut Hold)) {
        if let Some(hold) = &mut *self.hold.lock() {
            change(hold);
        }
        self.hold_changed.notify_waiters();
    }

    fn holds(&self, stamped_at: Instant) -> bool {
        let hold = self.hold.lock();
        hold.as_ref().is_some_and(|it| {
            it.is_examining || (it.is_requested || it.is_checking) && stamped_at > it.passed
        })
    }

    /// Whether a write has asked for a recheck. If so, it goes on waiting.
    fn take_request(&self) -> bool {
        let Some(hold) = &mut *self.hold.lock() else { return false };
        hold.is_checking |= hold.is_requested;
        std::mem::take(&mut hold.is_requested)
    }
}

/// Lets no write wait once the task has ended, as when the home has become a quorum.
struct Release(Arc<Shared>);

impl Drop for Release {
    fn drop(&mut self) {
        *self.0.hold.lock() = None;
        self.0.hold_changed.notify_waiters();
    }
}

impl Rechecks {
    /// Starts the task that checks the tides of the reader with `progress`, and halts the process
    /// after a rollback.
    pub(super) fn start(places: &Places, progress: watch::Receiver<Progress>) -> (Self, Task<()>) {
        let samples = Samples::new(progress.borrow().header.clone());
        let ((is_requested, is_checking, is_examining), now) = (Default::default(), Instant::now());
        let hold = Hold { is_requested, is_checking, is_examining, passed: now, answered_at: now };
        let hold = places.quorum().is_none().then_some(hold);
        let (wanted, hold_changed) = Default::default();
        let shared =
            Arc::new(Shared { samples: samples.into(), hold: hold.into(), wanted, hold_changed });
        let (env, bucket) = (places.env(), places.home().clone());
        let task = match places.quorum() {
            Some(quorum) => env.spawn(recheck_in_quorum(quorum.clone(), progress, shared.clone())),
            None => env.spawn(recheck_at_home(bucket.clone(), progress, Release(shared.clone()))),
        };
        (Self { bucket, is_in_quorum: places.quorum().is_some(), shared }, task)
    }

    /// Notes that the reader has come to another tide.
    pub(super) fn on_tide(&self, at: &Progress) {
        let is_sparse = self.is_in_quorum || self.bucket.limits(Priority::ColdRead);
        let mut samples = self.shared.samples.lock();
        (samples.is_sparse, samples.min_logs) = (is_sparse, self.bucket.imitated_replicas());
        if samples.on_tide(at) {
            self.shared.wanted.notify_one();
        }
    }

    /// Notes that a read of the next tide has been answered.
    pub(super) fn on_answer(&self) {
        self.shared.hold.lock().iter_mut().for_each(|hold| hold.answered_at = Instant::now());
    }

    /// Asks for a recheck now, because writes are being stored.
    pub fn request(&self) {
        let Some(hold) = &mut *self.shared.hold.lock() else { return };
        if hold.answered_at.elapsed() > READ_SILENCE {
            hold.passed = Instant::now();
        } else {
            hold.is_requested = true;
            self.shared.wanted.notify_one();
        }
    }

    /// Waits for the recheck, if any, of a write that was stamped at `stamped_at`. Returns `false`, or
    /// never returns, after a rollback.
    pub async fn passed_since(&self, stamped_at: Instant) -> bool {
        loop {
            let changed = self.shared.hold_changed.notified();
            if !self.shared.holds(stamped_at) {
                return self.bucket.check_not_halted().is_ok();
            }
            changed.await;
        }
    }
}

async fn recheck_at_home(bucket: Bucket, progress: watch::Receiver<Progress>, release: Release) {
    let (bucket, shared, mut began) = (&bucket, &*release.0, Instant::now());
    // The probes of the rechecks in flight, and when each began.
    let (mut probes, mut starts) = (FuturesOrdered::new(), VecDeque::<Instant>::new());
    loop {
        let wait_until = starts.front().map(|&at| at + 2 * bucket.min_rtt() + MAX_WAIT);
        let is_slow = wait_until.is_some_and(|at| at <= Instant::now());
        shared.change_hold(|hold| hold.is_checking = !starts.is_empty() && !is_slow);
        tokio::select! {
            biased;
            Some((tides, found)) = probes.next() => {
                match found {
                    Ok(missing) => {
                        shared.change_hold(|hold| hold.is_examining = !Vec::is_empty(&missing));
                        examine_missing(bucket, missing, &progress).await;
                    }
                    Err(_) => shared.samples.lock().put_back(tides),
                }
                let passed = starts.pop_front().expect("each recheck has a start");
                shared.change_hold(|hold| (hold.is_examining, hold.passed) = (false, hold.passed.max(passed)));
                continue;
            }
            () = shared.wanted.notified() => {}
            () = sleep_until(wait_until.unwrap_or(began + INTERVAL)), if !is_slow => {}
        }
        let (is_for_write, mut samples) = (shared.take_request(), shared.samples.lock());
        let interval = samples.interval();
        let is_due = match is_for_write {
            true => !is_slow && began.elapsed() >= interval,
            false => starts.is_empty(),
        };
        if is_due {
            began = Instant::now();
            let (mut tides, last) = (samples.take(), progress.borrow().header.id());
            // The reader itself checks its last tide while no other comes, but too late for a write.
            tides.retain(|&id| id != last || is_for_write && interval.is_zero());
            probes.push_back(async move {
                let found = find_missing(bucket, &tides).await;
                (tides, found)
            });
            starts.push_back(began);
        }
    }
}

/// Those of `tides` that are not in their slots. The reader itself checks the manifest, so those that
/// it covers are left out.
async fn find_missing(bucket: &Bucket, tides: &[TideId]) -> Result<Vec<TideId>> {
    let probe = async |id: TideId| -> Result<Option<TideId>> {
        let is_kept = bucket.known_manifest().is_none_or(|(it, _)| it.header.tide >= id.tide)
            || bucket.periodic().head(id.key()).await?.is_some_and(|size| !may_be_seal(size));
        Ok((!is_kept).then_some(id))
    };
    let found = try_join_all(Vec::from_iter(tides.iter().map(|&id| probe(id)))).await?;
    Ok(found.into_iter().flatten().collect())
}

/// Puts the `missing` tides back, or finds out whether a rollback took them. Retries until it knows.
/// Writes wait meanwhile, so these reads do not take turns with the periodic ones.
async fn examine_missing(
    bucket: &Bucket,
    missing: Vec<TideId>,
    progress: &watch::Receiver<Progress>,
) {
    let Some(newest) = missing.iter().map(|id| id.tide).max() else { return };
    let bucket = &bucket.persistent();
    let examine = async || {
        // After an absence they have all been swept, which one read shows.
        if missing.len() > 1 && bucket.manifest().await?.value.header.tide >= newest {
            return Ok(());
        }
        let restores = Vec::from_iter(missing.iter().map(|&id| restore_slot(bucket, id, true)));
        let slots = try_join_all(restores).await?;
        if slots.iter().all(|it| matches!(it, FreeSlot::Covered(_))) {
            return Ok(());
        }
        // Only later tides can show that one was merely lost with its copy.
        if slots.iter().any(|it| matches!(it, FreeSlot::Lost)) {
            let attested = async {
                while progress.borrow().header.acknowledged < newest {
                    sleep(POLL_INTERVAL).await;
                }
            };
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

async fn recheck_in_quorum(
    quorum: Quorum,
    progress: watch::Receiver<Progress>,
    shared: Arc<Shared>,
) {
    loop {
        timeout(INTERVAL, shared.wanted.notified()).await.ok();
        let (mut tides, last) = (shared.samples.lock().take(), progress.borrow().header.clone());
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
