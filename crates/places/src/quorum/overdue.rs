//! What a [late](super::lateness) request shows of an [outage](super::outage) while it is in flight (rule Q2d
//! in `docs/protocol.md`).
//!
//! Only the store's own time counts. That leaves out a wait for a connection, for a turn or for a body, and
//! a pause of this process.

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use tidemark_bucket::timing::DOWN_AFTER;
use tidemark_bucket::{Bucket, Misses};
use tokio::time::{Instant, sleep};

use super::lateness::{MIN_PROGRESS_BYTES, Transfer};
use super::outage::STUCK_AFTER;

/// The wait has steps of this length, so that a pause of this process is noticed.
const WAIT_STEP: Duration = Duration::from_millis(250);

pub(super) enum Sign {
    /// Attempts have had no answer for [`DOWN_AFTER`].
    Overdue(Misses),
    /// Attempts have failed, and are being retried.
    Failed(Misses),
    /// The request has got no further for [`STUCK_AFTER`]. No sign follows.
    Stuck,
}

/// The signs that the late `transfer` of `client` gives. The time before `counted_from` does not count.
pub(super) fn signs(
    client: Bucket,
    transfer: Arc<Transfer>,
    counted_from: Option<Instant>,
) -> impl Stream<Item = Sign> {
    let (pauses, received, reported_idle) = Default::default();
    let began = Instant::now();
    let wait = Wait { client, transfer, began, counted_from, pauses, received, reported_idle };
    stream::unfold(Some(wait), async |wait| {
        let mut wait = wait?;
        let sign = wait.next_sign().await;
        let rest = (!matches!(sign, Sign::Stuck)).then_some(wait);
        Some((sign, rest))
    })
}

struct Wait {
    client: Bucket,
    transfer: Arc<Transfer>,
    began: Instant,
    counted_from: Option<Instant>,
    /// When each step that took too long ended, and by how much.
    pauses: Vec<(Instant, Duration)>,
    /// The bytes of a body that have come since `counted_from`.
    received: u64,
    /// The last value of [`Self::idle_since`] that has given a sign.
    reported_idle: Option<Instant>,
}

impl Wait {
    async fn next_sign(&mut self) -> Sign {
        loop {
            let awaited = self.transfer.attempts.awaited_since().or(self.idle_since());
            let step = awaited.map_or(WAIT_STEP, |it| self.left(it, DOWN_AFTER).min(WAIT_STEP));
            let due = Instant::now() + step;
            sleep(step).await;
            self.pauses.extend(Some((Instant::now(), due.elapsed())).filter(|it| !it.1.is_zero()));
            self.received += self.transfer.downloads.take_received();
            if self.received >= MIN_PROGRESS_BYTES {
                (self.counted_from, self.received) = (Some(Instant::now()), 0);
                self.pauses.clear();
            }
            if let Some(sign) = self.sign() {
                return sign;
            }
        }
    }

    fn sign(&mut self) -> Option<Sign> {
        let (attempts, now) = (&self.transfer.attempts, Instant::now());
        let is_too_long = |since| self.left(since, DOWN_AFTER).is_zero();
        if let Some(overdue) = attempts.take_overdue(is_too_long) {
            return Some(Sign::Overdue(overdue));
        }
        if let Some(failures) = attempts.take_failures() {
            return Some(Sign::Failed(failures));
        }
        if let Some(since) = self.idle_since().filter(|&it| is_too_long(it)) {
            self.reported_idle = Some(since);
            // The request that it waits for has its own retries.
            let (from, count) = (now - DOWN_AFTER, 2);
            return Some(Sign::Overdue(Misses {
                from,
                to: now,
                noticed: now,
                count,
                similar: None,
            }));
        }
        self.left(attempts.last_answer(), STUCK_AFTER).is_zero().then_some(Sign::Stuck)
    }

    /// A request with no attempt in flight waits for a body, for its turn, or for a read that it shares with
    /// others. The place is to blame only for the time since it has answered any read.
    fn idle_since(&self) -> Option<Instant> {
        let idle = self.transfer.attempts.idle_since().max(self.client.reads_moved_at());
        idle.filter(|_| self.transfer.attempts.idle_since().is_some() && idle != self.reported_idle)
    }

    /// How much of `limit` is left for a wait that began at `since`. The process gets two steps in which to
    /// read its sockets, since it may have paused before the request was late.
    fn left(&self, since: Instant, limit: Duration) -> Duration {
        let left = |since: Instant, limit: Duration| {
            let pauses = self.pauses.iter().filter(|it| it.0 > since).map(|it| it.1);
            limit.saturating_sub(since.elapsed().saturating_sub(pauses.sum()))
        };
        let since = self.counted_from.map_or(since, |it| it.max(since));
        left(since, limit).max(left(self.began, 2 * WAIT_STEP))
    }
}
