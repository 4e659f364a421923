//! Failure detection: telling a slow gatherer from a dead one.
//!
//! The tides are the gatherer's heartbeat, and a standby takes over when they stop. But a successor
//! has the same work to do, so it would be replaced in its turn if the work alone caused the silence.
//! Two signals prevent that. A dead process sends neither, so it is always replaced at the usual time.
//!
//! - While a tide is being uploaded, its gatherer overwrites a *sign of life*. It does so only for
//!   as long as the bytes can need, so that one whose uploads never finish is replaced too.
//! - A gatherer that finds itself replaced counts a *false takeover*. Each doubles the timeouts, as
//!   in Chandra and Toueg's eventually perfect failure detector. That covers a link or a CPU that is
//!   too slow for the sign of life. So a wait grows only after a living gatherer has outlasted the
//!   shorter one. The count is kept under the header's `caught_up`, so it ends once a term has read
//!   every log to its end or to its damage, and no sooner.

use std::time::Duration;

use tidemark_bucket::format::{Signal, TideId};
use tidemark_bucket::log::Progress;
use tidemark_bucket::{Bucket, Key, Result};
use tidemark_crdt::TideNo;
use tokio::time::{Instant, sleep, sleep_until};

/// The time between two signs of life, and between a compactor's looks at them.
pub(super) const SIGN_INTERVAL: Duration = Duration::from_millis(100);
/// The bytes a second that a gatherer is expected to store, at the least.
const MIN_UPLOAD_RATE: f64 = 500_000.0;
/// False takeovers double the timeouts this many times at most.
const MAX_DOUBLINGS: u32 = 7;

/// How long tides of `size` bytes may take to store, after `doublings`.
pub(super) fn upload_timeout(size: usize, doublings: u32) -> Duration {
    Duration::from_secs_f64(size as f64 / MIN_UPLOAD_RATE) * (1 << doublings)
}

/// Shows until `deadline` that the gatherer is still storing `tide`. It stored the previous tide at
/// `silent_since`.
pub(super) async fn give_signs_of_life(
    bucket: Bucket,
    tide: TideId,
    silent_since: Instant,
    deadline: Instant,
) {
    let (key, mut next) = (Key::SignOfLife(tide.tide, tide.term), Instant::now() + SIGN_INTERVAL);
    while next < deadline {
        sleep_until(next).await;
        next = Instant::now() + SIGN_INTERVAL;
        let silent_ms = silent_since.elapsed().as_millis().try_into().unwrap_or(u32::MAX);
        bucket.put(key, Signal(silent_ms).encode(key)).await.ok();
    }
}

/// Records that a gatherer was replaced although it was alive. `caught_up` is from its last tide.
pub(super) async fn count_false_takeover(bucket: Bucket, caught_up: TideNo) -> Result<()> {
    let key = Key::FalseTakeovers(caught_up);
    let count = read(&bucket, key).await?.unwrap_or(0);
    bucket.put(key, Signal(count.saturating_add(1)).encode(key)).await
}

/// A damaged signal counts as absent.
async fn read(bucket: &Bucket, key: Key) -> Result<Option<u32>> {
    Ok(bucket.get(key).await?.and_then(|bytes| Some(Signal::decode(key, &bytes).ok()?.0)))
}

/// A standby's judgement of one silence.
pub(super) struct Detector<'a> {
    bucket: &'a Bucket,
    /// The sign of life for the free slot, and the count of false takeovers.
    keys: [Key; 2],
    /// The silence that is allowed after so many doublings.
    timeout: &'a (dyn Fn(u32) -> Duration + Sync),
    poll_interval: Duration,
    /// When the gatherer was last known to be alive.
    alive_at: Instant,
    last_sign: Option<u32>,
    doublings: u32,
}

impl<'a> Detector<'a> {
    /// For the slot after `at`, which has been free since `silent_since`.
    pub fn new(
        bucket: &'a Bucket,
        at: &Progress,
        silent_since: Instant,
        timeout: &'a (dyn Fn(u32) -> Duration + Sync),
        poll_interval: Duration,
    ) -> Self {
        let keys = [
            Key::SignOfLife(at.header.tide + 1, at.term),
            Key::FalseTakeovers(at.header.caught_up),
        ];
        let alive_at = silent_since;
        Self { bucket, keys, timeout, poll_interval, alive_at, last_sign: None, doublings: 0 }
    }

    /// When to take over, going by the signals that have been read so far.
    pub fn deadline(&self) -> Instant {
        self.alive_at + (self.timeout)(self.doublings)
    }

    /// How often the timeouts have been doubled.
    pub fn doublings(&self) -> u32 {
        self.doublings
    }

    /// Reads the signals at least once, and until another answer would come after the deadline.
    /// Returns `None` as soon as the deadline is later than `limit`.
    pub async fn watch(&mut self, limit: Option<Instant>) -> Option<()> {
        loop {
            self.poll().await;
            if limit.is_some_and(|limit| self.deadline() > limit) {
                return None;
            }
            if Instant::now() + self.poll_interval + self.bucket.round_trip() >= self.deadline() {
                return Some(());
            }
            sleep(self.poll_interval).await;
        }
    }

    /// Goes on reading the signals, and returns if they move the deadline.
    pub async fn wait_for_later_deadline(&mut self) {
        let deadline = self.deadline();
        while self.deadline() <= deadline {
            sleep(self.poll_interval).await;
            self.poll().await;
        }
    }

    async fn poll(&mut self) {
        let [sign, count] = self.keys.map(|key| read(self.bucket, key));
        let (sign, count) = futures::join!(sign, count);
        if let Ok(Some(count)) = count {
            self.doublings = count.min(MAX_DOUBLINGS);
        }
        if let Ok(Some(silent_ms)) = sign {
            let now = Instant::now();
            self.alive_at = match self.last_sign.replace(silent_ms) {
                // The first sign that is read may be the last of a gatherer that died long ago.
                None => now.min(self.alive_at + Duration::from_millis(silent_ms.into())),
                Some(last) if last != silent_ms => now,
                Some(_) => self.alive_at,
            };
        }
    }
}
