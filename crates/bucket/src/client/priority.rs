//! Who gives way when the store is short of capacity: one table of priorities.
//!
//! | Priority | It is [limited](Bucket::limits) while | Which means | The [pace](Bucket::pace) of its reads |
//! |---|---|---|---|
//! | `Log` | a tenth of the writes get 503 | Fewer PUTs are in flight | A stretched gap, once a log has stopped |
//! | `Check` | the next row holds, and a read has just had a 503; or requests [meet a queue](Bucket::meets_queue) | Checks and takeovers take cheaper, slower steps | A fixed rate, for the periodic ones |
//! | `ColdRead` | [congestion control](super::throttling) has a limit | They may be refused | What the others leave of that limit |
//! | `Background` | the store [is short](Bucket::is_short) in any way | It waits, or is left out | It shares that of cold reads |
//!
//! Reads have a pace only while cold reads are limited. The first two are slower still while a tenth
//! of the reads get 503. Those two also have a pace on a store that [queues](super::queueing).
//!
//! A check, such as that of a free slot, sends up to about 80 requests. If one 503 failed it, it
//! would almost never succeed on a throttled store, and each new attempt would send them all again.
//! So a check is *persistent*: it keeps its answers, and repeats only the throttled requests.
//!
//! Every process runs *periodic* checks for as long as no tide comes. Without their limit they could
//! keep the store throttled, so that no tide ever would.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::class::Direction;
use super::throttling::Pressure;
use crate::timing::{CHECK_READ_INTERVAL, MAX_STRETCHED_GAP, OVERLOADED_CHECK_READ_INTERVAL};
use crate::{Backoff, Bucket, Result};

const THROTTLED_BACKOFF: Backoff = Backoff::from_millis(200);
/// Unless the store is overloaded, the reads of one ordinary check may go together.
const CHECK_BURST: u32 = 10;
/// A tide reader runs one check at a time, so a check must end even if a key is never served.
const MAX_RETRY_TIME: Duration = Duration::from_secs(10);

/// What a request is for, from the most important to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Segments and tides.
    Log,
    /// The reads that show where a log ends, or that nothing is lost.
    Check,
    /// The fetches of rows that a client waits for.
    ColdRead,
    /// Whatever nobody waits for, and extra requests that only save time.
    Background,
}

/// What a client does with its GETs and HEADs on a store that throttles.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Patience {
    Usual,
    Persistent,
    Periodic,
}

impl Bucket {
    /// Whether requests of this `priority` must be held back now.
    pub fn limits(&self, priority: Priority) -> bool {
        let of = |direction| *self.shared.sender.monitor().throttling(direction);
        let now = Instant::now();
        match priority {
            Priority::Log => of(Direction::Writes).is_overloaded(now),
            Priority::Check => {
                let reads = of(Direction::Reads);
                reads.has_limit(now) && reads.has_recent_503(now) || self.meets_queue()
            }
            Priority::ColdRead => of(Direction::Reads).has_limit(now),
            Priority::Background => self.is_short(),
        }
    }

    /// The average time to leave between two reads of this `priority`, if there is a limit.
    pub fn pace(&self, priority: Priority) -> Option<Duration> {
        let now = Instant::now();
        let reads = *self.shared.sender.monitor().throttling(Direction::Reads);
        let for_cold_reads = reads.fetch_interval(now);
        let is_overloaded = for_cold_reads.is_some() && reads.is_overloaded(now);
        let pace = match (priority, is_overloaded) {
            (Priority::Log, false) => MAX_STRETCHED_GAP,
            (Priority::Log, true) => 2 * MAX_STRETCHED_GAP,
            (Priority::Check, false) => CHECK_READ_INTERVAL,
            (Priority::Check, true) => OVERLOADED_CHECK_READ_INTERVAL,
            (Priority::ColdRead | Priority::Background, _) => return for_cold_reads,
        };
        (for_cold_reads.is_some() || self.meets_queue()).then_some(pace)
    }

    /// The reads a second that the store serves this process, if it has been short of them for a
    /// while.
    pub fn read_rate_in_shortage(&self) -> Option<f64> {
        let (monitor, now) = (self.shared.sender.monitor(), Instant::now());
        let reads = monitor.throttling(Direction::Reads);
        reads.is_shortage(now).then(|| reads.served_rate(now))
    }

    /// How sure this process is, from its own 503s, that the fleet needs longer gaps.
    pub fn pressure(&self) -> Pressure {
        let (monitor, now) = (self.shared.sender.monitor(), Instant::now());
        let of = |direction| monitor.throttling(direction).pressure(now);
        of(Direction::Reads).max(of(Direction::Writes))
    }

    /// Whether the store rejects more of the reads, or of the writes, than any store fails at random.
    pub fn is_severely_throttled(&self) -> bool {
        let (monitor, now) = (self.shared.sender.monitor(), Instant::now());
        let both = [Direction::Reads, Direction::Writes].map(|it| monitor.throttling(it));
        both.iter().any(|it| it.is_throttling(now) && it.is_severe(now))
    }

    /// This client, but it repeats a throttled GET or HEAD for up to ten seconds.
    pub fn persistent(&self) -> Self {
        Self { patience: self.patience.max(Patience::Persistent), ..self.clone() }
    }

    /// As [`Self::persistent`]. While checks are limited, the reads of all such clients take turns.
    pub fn periodic(&self) -> Self {
        Self { patience: Patience::Periodic, ..self.clone() }
    }

    async fn wait_for_turn(&self) {
        let (mut last_turn, now) = (self.shared.sender.check_turn.lock().await, Instant::now());
        if let Some(pace) = self.pace(Priority::Check) {
            let burst = if pace == CHECK_READ_INTERVAL { CHECK_BURST } else { 0 };
            let turn = now.checked_sub(burst * pace).unwrap_or(now).max(*last_turn) + pace;
            sleep_until(turn).await;
            *last_turn = turn;
        }
    }

    /// Runs `read` with this client's patience.
    pub(super) async fn read_patiently<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let mut first_sent = None;
        loop {
            if self.patience == Patience::Periodic && self.pace(Priority::Check).is_some() {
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
