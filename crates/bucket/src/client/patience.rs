//! How the checks that recovery needs behave on a store that throttles.
//!
//! A check, such as that of a free slot, sends up to about 80 requests. If one 503 failed it, it
//! would almost never succeed on a throttled store, and each new attempt would send them all again.
//! So a check is *persistent*: it keeps its answers, and repeats only the throttled requests.
//!
//! Some checks are run by every process for as long as no tide comes. Together they could keep the
//! store throttled, so that no tide ever would. They run in the *background*, at a rate below that
//! of normal work.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::class::Direction;
use crate::timing::{BACKGROUND_READ_INTERVAL, OVERLOADED_BACKGROUND_READ_INTERVAL};
use crate::{Backoff, Bucket, Result};

const THROTTLED_BACKOFF: Backoff = Backoff::from_millis(200);
/// Unless the store is overloaded, the reads of one ordinary check may go together.
const BURST: u32 = 10;
/// A tide reader runs one check at a time, so a check must end even if a key is never served.
const MAX_RETRY_TIME: Duration = Duration::from_secs(10);

/// How long a client's GETs and HEADs may take on a store that throttles.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Patience {
    Usual,
    Persistent,
    Background,
}

impl Bucket {
    /// This client, but it repeats a throttled GET or HEAD for up to ten seconds.
    pub fn persistent(&self) -> Self {
        Self { patience: self.patience.max(Patience::Persistent), ..self.clone() }
    }

    /// As [`Self::persistent`]. While the process [limits its reads](Self::limits_reads), the reads
    /// of all such clients also take turns.
    pub fn in_background(&self) -> Self {
        Self { patience: Patience::Background, ..self.clone() }
    }

    /// Whether the store is rejecting a large share of this process's reads.
    pub fn is_overloaded_with_reads(&self) -> bool {
        self.shared.sender.monitor().throttling(Direction::Reads).is_overloaded(Instant::now())
    }

    async fn wait_for_turn(&self) {
        let (mut last_turn, now) =
            (self.shared.sender.background_turn.lock().await, Instant::now());
        let turn = match self.is_overloaded_with_reads() {
            true => now + OVERLOADED_BACKGROUND_READ_INTERVAL,
            false => {
                let burst_start = now.checked_sub(BURST * BACKGROUND_READ_INTERVAL).unwrap_or(now);
                burst_start.max(*last_turn) + BACKGROUND_READ_INTERVAL
            }
        };
        sleep_until(turn).await;
        *last_turn = turn;
    }

    /// Runs `read` with this client's patience.
    pub(super) async fn read_patiently<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let mut first_sent = None;
        loop {
            if self.patience == Patience::Background && self.limits_reads() {
                self.wait_for_turn().await;
            }
            let deadline = *first_sent.get_or_insert_with(Instant::now) + MAX_RETRY_TIME;
            let may_repeat = || self.patience != Patience::Usual && Instant::now() < deadline;
            match read().await {
                Err(error) if error.is_throttled() && may_repeat() => {}
                result => return result,
            }
            THROTTLED_BACKOFF.wait(self.env()).await;
        }
    }
}
