//! A replica that is [late to a takeover](crate::detector::Standing::is_late_to_takeover).
//!
//! The standby that has left the seal may be dead. But its promise and its last heartbeat show no time that
//! this process could use, so each is waited for from when it is first read. A latecomer reads both at once,
//! and those waits then run beside its own timeout, and not after it.

use tidemark_bucket::Task;
use tidemark_bucket::format::TideId;
use tidemark_log::Progress;
use tokio::sync::watch;
use tokio::time::Instant;

use super::Standby;
use super::wait::REPLICA_POLL_INTERVAL;
use crate::signals::follow_heartbeat;

/// What a latecomer has read about one free slot.
pub(super) struct EarlyLook {
    slot: TideId,
    heartbeat: watch::Receiver<Option<(u32, Instant)>>,
    following: Option<Task<()>>,
}

impl EarlyLook {
    /// Ends the reading. Returns the last heartbeat, and when that was first read.
    pub fn finish(&mut self) -> Option<(u32, Instant)> {
        self.following = None;
        *self.heartbeat.borrow()
    }
}

impl Standby {
    /// Begins a `look` if this process is late to a takeover after `at`, and ends one at an earlier slot.
    pub(super) fn look_early(&self, at: &Progress, look: &mut Option<EarlyLook>) {
        let slot = TideId { term: at.term, tide: at.header.tide + 1 };
        look.take_if(|it| it.slot != slot);
        if look.is_some() || !self.standing().is_late_to_takeover(at) {
            return;
        }
        let Some(quorum) = self.places.quorum().cloned() else { return };
        let (env, (seen, heartbeat)) = (self.bucket.env(), watch::channel(None));
        env.spawn_detached(async move { drop(quorum.notice_abandoned_swap().await) });
        let follow = follow_heartbeat(self.bucket.clone(), slot, REPLICA_POLL_INTERVAL, seen);
        *look = Some(EarlyLook { slot, heartbeat, following: Some(env.spawn(follow)) });
    }
}
