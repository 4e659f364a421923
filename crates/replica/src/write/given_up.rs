//! Checking that `repair` has not given up a write while its replica was paused or cut off.
//!
//! `repair` can put an empty segment in place of a lost one. The owner's carrier may still land after
//! that, and a tide includes the slot, so the write would look saved (rule W5 in `docs/protocol.md`).
//! `repair` therefore stores a report for the log first, and looks for the carrier afterwards. The
//! owner does the same in the other order, so at least one of them sees the other.
//!
//! A new write needs the same check. If the last segments of a log are lost, `repair` seals slots
//! that the owner has passed, so the owner meets no seal.

use tidemark_bucket::{Backoff, ObjectKey};
use tidemark_crdt::LogId;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::shared::Shared;
use crate::{Error, WriteError};

const PROBE_BACKOFF: Backoff = Backoff::from_millis(200);

/// The last probe for a report. After an outage, thousands of writes share one.
#[derive(Default)]
pub(crate) struct LossProbes(Mutex<Option<Probe>>);

struct Probe {
    log: LogId,
    sent_at: Instant,
    has_report: bool,
}

/// Fails if a write that has just been saved in `log` may have been given up. That takes a request only
/// if a repair had the time: since the stamp, or while the log stood still at a segment that is in no
/// tide yet. It also fails if the recheck beside its PUT finds a rollback (rule X4e).
pub(super) async fn check_not_given_up(
    shared: &Shared,
    log: LogId,
    stamped_at: Instant,
    deadline: Instant,
) -> Result<(), WriteError> {
    if let Some(rechecks) = shared.rechecks.get() {
        match timeout_at(deadline, rechecks.passed_since(stamped_at)).await {
            Ok(true) => {}
            Ok(false) => return Err(WriteError::unknown(Error::NotReady)),
            Err(_) => return Err(WriteError::unknown(shared.timeout_error())),
        }
    }
    let saved_at = Instant::now();
    if !shared.lock_after_suspend_check().may_be_repaired(log, stamped_at, saved_at) {
        return Ok(());
    }
    let has_report = async {
        let mut last = shared.loss_probes.0.lock().await;
        loop {
            if let Some(probe) = last.as_ref().filter(|it| it.log == log && it.sent_at >= saved_at)
            {
                return probe.has_report;
            }
            let sent_at = Instant::now();
            // The home may have moved meanwhile, and have lost the seals that would have stopped the write.
            let report = shared.places.get_signal(ObjectKey::last_loss_of(log));
            match futures::try_join!(report, shared.places.home().manifest()) {
                Ok((found, _)) => *last = Some(Probe { log, sent_at, has_report: found.is_some() }),
                Err(_) => PROBE_BACKOFF.wait(shared.bucket.env()).await,
            }
        }
    };
    match timeout_at(deadline, has_report).await {
        Ok(false) => Ok(()),
        Ok(true) => Err(WriteError::unknown(Error::NotReady)),
        Err(_) => Err(WriteError::unknown(shared.timeout_error())),
    }
}
