//! The failure detector, which distinguishes a slow gatherer from a dead one. Only progress depends
//! on it, and never safety.
//!
//! A standby takes over when the tides stop. But a successor has the same work to do, so it would
//! also be replaced if the work alone caused the silence. Two signals prevent that. A dead process
//! sends neither, so it is always replaced at the usual time.
//!
//! - While a tide is being uploaded, its gatherer overwrites a *heartbeat* object. It does so only
//!   for as long as the upload should need, and until it has stalled twice. So a gatherer whose
//!   uploads never finish is replaced too.
//! - A gatherer that finds itself replaced counts a *false takeover*. Each doubles the timeouts, as
//!   in Chandra and Toueg's eventually perfect failure detector. That covers a link or a CPU that
//!   is too slow for heartbeats. So a timeout grows only after it has proved too short for a live
//!   gatherer. The count's key contains the header's `caught_up`, so the count is reset exactly
//!   when a term has read every log to its end or to its damage.
//!
//! A pause or a cut link also causes a false takeover, and says nothing about the next gatherer. So
//! the standbys' wait has a limit within which a dead gatherer is still replaced in time. The limit
//! rises only for a gatherer that stalled in its own computation, which a successor must repeat.

use std::time::Duration;

use tidemark_bucket::format::{Signal, TideId};
use tidemark_bucket::log::Progress;
use tidemark_bucket::timing::MAX_DOUBLED_TIMEOUT;
use tidemark_bucket::{Bucket, ObjectKey, Result};
use tidemark_crdt::TideNo;
use tokio::time::{Instant, sleep, sleep_until};

/// The time between two heartbeats, and between a compactor's reads of them.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The bytes a second that a gatherer is expected to store, at the least.
const MIN_UPLOAD_RATE: f64 = 500_000.0;
/// False takeovers double the timeouts this many times at most.
const MAX_DOUBLINGS: u32 = 7;

/// The stored count of all false takeovers is in the lower bits, and that of the busy ones above.
const BUSY_SHIFT: u32 = 16;

/// The counts of false takeovers, each up to [`MAX_DOUBLINGS`].
#[derive(Clone, Copy, Default)]
pub(crate) struct FalseTakeovers {
    pub all: u32,
    /// Those from a gatherer that had stalled in its own computation.
    busy: u32,
}

impl FalseTakeovers {
    fn decode(signal: u32) -> Self {
        let (all, busy) = (signal % (1 << BUSY_SHIFT), signal >> BUSY_SHIFT);
        Self { all: all.min(MAX_DOUBLINGS), busy: busy.min(MAX_DOUBLINGS) }
    }

    /// How long to wait for a gatherer, in place of the `usual` timeout.
    pub fn lengthen(self, usual: Duration) -> Duration {
        (usual * (1 << self.all)).min(usual.max(MAX_DOUBLED_TIMEOUT) * (1 << self.busy))
    }
}

/// How long tides of `size` bytes may take to store, after `doublings`.
pub(crate) fn upload_timeout(size: usize, doublings: u32) -> Duration {
    Duration::from_secs_f64(size as f64 / MIN_UPLOAD_RATE) * (1 << doublings)
}

/// Stores heartbeats until `deadline`, to show that the gatherer is still storing `tide`. Each
/// holds the time since `silent_since`, when the previous tide was stored.
pub(crate) async fn send_heartbeats(
    bucket: Bucket,
    tide: TideId,
    silent_since: Instant,
    deadline: Instant,
    doublings: u32,
) {
    let (key, mut next) =
        (ObjectKey::Heartbeat(tide.tide, tide.term), Instant::now() + HEARTBEAT_INTERVAL);
    let began = Instant::now();
    while next < deadline {
        sleep_until(next).await;
        // After a false takeover, the link is more likely to be slow than to lose uploads.
        if doublings == 0 && bucket.has_lost_tide_uploads_since(began) {
            return;
        }
        next = Instant::now() + HEARTBEAT_INTERVAL;
        let silent_ms = silent_since.elapsed().as_millis().try_into().unwrap_or(u32::MAX);
        bucket.put(key, Signal(silent_ms).encode(key)).await.ok();
    }
}

/// Records that a gatherer was replaced although it was alive. `caught_up` is from its last tide.
pub(crate) async fn count_false_takeover(
    bucket: Bucket,
    caught_up: TideNo,
    was_busy: bool,
) -> Result<()> {
    let key = ObjectKey::FalseTakeovers(caught_up);
    let counts = FalseTakeovers::decode(read(&bucket, key).await?.unwrap_or(0));
    let signal = counts.all + 1 + ((counts.busy + u32::from(was_busy)) << BUSY_SHIFT);
    bucket.put(key, Signal(signal).encode(key)).await
}

/// A damaged signal counts as absent.
async fn read(bucket: &Bucket, key: ObjectKey) -> Result<Option<u32>> {
    Ok(bucket.get(key).await?.and_then(|bytes| Some(Signal::decode(key, &bytes).ok()?.0)))
}

/// What a standby has read of the two signals.
#[derive(Clone, Copy, Default)]
pub(crate) struct Signals {
    pub false_takeovers: FalseTakeovers,
    /// Whether the gatherer has stored a heartbeat for the free slot.
    pub has_heartbeat: bool,
}

/// A standby's failure detector for one silence.
pub(crate) struct Detector<'a> {
    bucket: &'a Bucket,
    /// The keys of the heartbeat for the free slot, and of the count of false takeovers.
    keys: [ObjectKey; 2],
    /// The allowed silence, given the signals.
    timeout: &'a (dyn Fn(Signals) -> Duration + Sync),
    poll_interval: Duration,
    /// When the gatherer was last known to be alive.
    alive_at: Instant,
    last_heartbeat: Option<u32>,
    false_takeovers: FalseTakeovers,
}

impl<'a> Detector<'a> {
    /// A detector for the slot after `at`, which has been free since `silent_since`.
    pub fn new(
        bucket: &'a Bucket,
        at: &Progress,
        silent_since: Instant,
        timeout: &'a (dyn Fn(Signals) -> Duration + Sync),
        poll_interval: Duration,
    ) -> Self {
        let keys = [
            ObjectKey::Heartbeat(at.header.tide + 1, at.term),
            ObjectKey::FalseTakeovers(at.header.caught_up),
        ];
        let (alive_at, false_takeovers) = (silent_since, FalseTakeovers::default());
        Self {
            bucket,
            keys,
            timeout,
            poll_interval,
            alive_at,
            last_heartbeat: None,
            false_takeovers,
        }
    }

    /// When to take over, according to the signals that have been read so far.
    pub fn deadline(&self) -> Instant {
        let has_heartbeat = self.last_heartbeat.is_some();
        self.alive_at
            + (self.timeout)(Signals { false_takeovers: self.false_takeovers, has_heartbeat })
    }

    /// How often the timeouts have been doubled.
    pub fn doublings(&self) -> u32 {
        self.false_takeovers.all
    }

    /// Reads the signals until a request from `slack` before `limit` has been answered. That takes
    /// longer if this process's own link is busy. Returns `None` as soon as the signals move the
    /// deadline beyond `limit`.
    pub async fn watch_until(&mut self, limit: Instant, slack: Duration) -> Option<()> {
        loop {
            let (sent, min_rtt) = (Instant::now(), self.bucket.min_rtt());
            self.poll().await;
            if self.deadline() > limit {
                return None;
            }
            if sent + slack + min_rtt >= limit {
                return Some(());
            }
            sleep_until((Instant::now() + self.poll_interval).min(limit - min_rtt)).await;
        }
    }

    /// Reads the signals until the deadline is so near that it is time to prepare.
    pub async fn wait_to_prepare(&mut self) {
        self.poll().await;
        while Instant::now() + self.poll_interval + self.bucket.round_trip() < self.deadline() {
            sleep(self.poll_interval).await;
            self.poll().await;
        }
    }

    /// Goes on reading the signals, and returns if they move the deadline beyond `limit`.
    pub async fn wait_for_deadline_after(&mut self, limit: Instant) {
        while self.deadline() <= limit {
            sleep(self.poll_interval).await;
            self.poll().await;
        }
    }

    async fn poll(&mut self) {
        let [heartbeat, count] = self.keys.map(|key| read(self.bucket, key));
        let (heartbeat, count) = futures::join!(heartbeat, count);
        if let Ok(Some(count)) = count {
            self.false_takeovers = FalseTakeovers::decode(count);
        }
        if let Ok(Some(silent_ms)) = heartbeat {
            let now = Instant::now();
            self.alive_at = match self.last_heartbeat.replace(silent_ms) {
                // The first heartbeat read may be the last of a gatherer that died long ago.
                None => now.min(self.alive_at + Duration::from_millis(silent_ms.into())),
                Some(last) if last != silent_ms => now,
                Some(_) => self.alive_at,
            };
        }
    }
}
