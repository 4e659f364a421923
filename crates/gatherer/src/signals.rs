//! The failure detector, which distinguishes a slow gatherer from a dead one. Only progress depends
//! on it, and never safety.
//!
//! A standby takes over when the tides stop. But a successor has the same work to do, so it would
//! also be replaced if the work alone caused the silence. The rule is that a gatherer gets more time
//! only while it shows that it is working. It does so by overwriting a *heartbeat* object:
//!
//! - while the bytes of a tide are moving, for as long as the upload should need;
//! - from another thread while it is stalled in its own computation, if a predecessor was replaced
//!   during such a stall.
//!
//! A gatherer that finds itself replaced counts a *false takeover*, with its [`Cause`]. Each doubles
//! the time that later gatherers may claim for the same kind of work, as in Chandra and Toueg's
//! eventually perfect failure detector. So someone finishes in the end. The count's key contains the
//! header's `caught_up`, so the count is reset exactly when a term has read every log to its end or
//! to its damage.
//!
//! Heartbeats can be late, so false takeovers also double the standbys' wait, but only up to
//! [`MAX_DOUBLED_TIMEOUT`]. Whatever has happened before, a dead gatherer is replaced in time.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::join_all;
use tidemark_bucket::format::{Signal, TideId};
use tidemark_bucket::timing::MAX_DOUBLED_TIMEOUT;
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Result, UploadWatch};
use tidemark_crdt::TideNo;
use tidemark_log::Progress;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

/// The time between two heartbeats, and between a compactor's reads of them.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The bytes a second that a gatherer is expected to store, at the least.
const MIN_UPLOAD_RATE: f64 = 500_000.0;
/// False takeovers double the timeouts this many times at most.
const MAX_DOUBLINGS: u32 = 7;

/// An upload may show no progress for twice as long as the last large one did, within these limits.
const QUIET_TIME: RangeInclusive<Duration> = Duration::from_millis(600)..=Duration::from_secs(2);
/// The store gets further time to take in an upload, at this many bytes a second.
const STORE_RATE: f64 = 20_000_000.0;

/// Where the stored number has the counts of false takeovers during computing and uploading.
const COMPUTING_SHIFT: u32 = 16;
const UPLOADING_SHIFT: u32 = 24;

/// Why a gatherer that was alive was replaced. Several causes may hold.
#[derive(Clone, Copy)]
pub(crate) struct Cause {
    /// The standbys did not wait long enough.
    pub is_silence: bool,
    /// It had stalled in its own computation.
    pub is_computing: bool,
    /// It had stopped the heartbeats for an upload.
    pub is_uploading: bool,
}

/// The counts of false takeovers for each [`Cause`], each up to [`MAX_DOUBLINGS`].
#[derive(Clone, Copy, Default)]
pub(crate) struct FalseTakeovers {
    pub silence: u32,
    pub computing: u32,
    pub uploading: u32,
}

impl FalseTakeovers {
    fn decode(signal: u32) -> Self {
        let count = |shift: u32| (signal >> shift & 0xff).min(MAX_DOUBLINGS);
        Self {
            silence: count(0),
            computing: count(COMPUTING_SHIFT),
            uploading: count(UPLOADING_SHIFT),
        }
    }

    fn encode_with(self, cause: Cause) -> u32 {
        (self.silence + u32::from(cause.is_silence))
            | (self.computing + u32::from(cause.is_computing)) << COMPUTING_SHIFT
            | (self.uploading + u32::from(cause.is_uploading)) << UPLOADING_SHIFT
    }

    /// How long to wait for a gatherer, in place of the `usual` timeout.
    pub fn lengthen(self, usual: Duration) -> Duration {
        (usual * (1 << self.silence)).min(usual.max(MAX_DOUBLED_TIMEOUT))
    }
}

/// The time that a gatherer may claim for storing its tides.
pub(crate) struct UploadAllowance {
    pub in_all: Duration,
    /// The longest time in which no byte moves.
    quiet: Duration,
}

impl UploadAllowance {
    /// The allowance for tides of `size` bytes, after `doublings`.
    pub fn new(bucket: &Bucket, size: usize, doublings: u32) -> Self {
        let time_at = |rate| Duration::from_secs_f64(size as f64 / rate);
        let quiet = (2 * bucket.upload_quiet_time()).clamp(*QUIET_TIME.start(), *QUIET_TIME.end());
        Self {
            in_all: time_at(MIN_UPLOAD_RATE) * (1 << doublings),
            quiet: (quiet + time_at(STORE_RATE)) * (1 << doublings),
        }
    }
}

/// Stores heartbeats to show that the gatherer is still storing `tide`. Returns when the `upload`
/// has used up its `allowance`.
pub(crate) async fn send_upload_heartbeats(
    bucket: Bucket,
    tide: TideId,
    silent_since: Instant,
    upload: UploadWatch,
    allowance: UploadAllowance,
) {
    let deadline = Instant::now() + allowance.in_all;
    let mut next = Instant::now() + HEARTBEAT_INTERVAL;
    while next < deadline {
        sleep_until(next).await;
        if upload.moved_at().is_some_and(|at| at.elapsed() > allowance.quiet) {
            return;
        }
        next = Instant::now() + HEARTBEAT_INTERVAL;
        send_heartbeat(&bucket, tide, silent_since).await;
    }
}

/// What a term's loop last said about itself.
#[derive(Clone)]
pub(crate) struct LoopStatus {
    /// When the loop should run again.
    pub due: Instant,
    pub last_stored: Instant,
    /// The slots of which one is the first free one.
    pub slots: RangeInclusive<TideNo>,
}

/// Stores heartbeats whenever the loop of `term` is late, for a time that grows with the `stalls`
/// of earlier gatherers. This must run on other threads than that loop.
pub(crate) async fn send_stall_heartbeats(
    bucket: Bucket,
    term: Nonce,
    status: watch::Receiver<LoopStatus>,
    stalls: u32,
) {
    let (bucket, allowance) = (bucket.with_own_connections(), MAX_DOUBLED_TIMEOUT * (1 << stalls));
    loop {
        sleep(HEARTBEAT_INTERVAL).await;
        let LoopStatus { due, last_stored, slots } = status.borrow().clone();
        if due.elapsed() > HEARTBEAT_INTERVAL && last_stored.elapsed() < allowance {
            let send = |tide| send_heartbeat(&bucket, TideId { term, tide }, last_stored);
            join_all(slots.map(send)).await;
        }
    }
}

/// A heartbeat holds the time since `silent_since`, when the previous tide was stored.
async fn send_heartbeat(bucket: &Bucket, tide: TideId, silent_since: Instant) {
    let key = ObjectKey::Heartbeat(tide.tide, tide.term);
    let silent_ms = silent_since.elapsed().as_millis().try_into().unwrap_or(u32::MAX);
    bucket.put(key, Signal(silent_ms).encode(key)).await.ok();
}

/// Records that a gatherer was replaced although it was alive. `caught_up` is from its last tide.
pub(crate) async fn count_false_takeover(
    bucket: Bucket,
    caught_up: TideNo,
    cause: Cause,
) -> Result<()> {
    let key = ObjectKey::FalseTakeovers(caught_up);
    let counts = FalseTakeovers::decode(read(&bucket, key).await?.unwrap_or(0));
    bucket.put(key, Signal(counts.encode_with(cause)).encode(key)).await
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

    /// The counts that were last read.
    pub fn false_takeovers(&self) -> FalseTakeovers {
        self.false_takeovers
    }

    /// Reads the signals until a request from `slack` before `limit` has been answered. That takes
    /// longer if this process's own link is busy. Returns `None` as soon as the signals move the
    /// deadline beyond `limit`.
    pub async fn watch_until(&mut self, limit: Instant, slack: Duration) -> Option<()> {
        loop {
            let (now, min_rtt) = (Instant::now(), self.bucket.min_rtt());
            // A read that is still unanswered when the last one is due would delay that one.
            if now + slack + min_rtt < limit && now + 2 * min_rtt > limit {
                sleep_until(limit - min_rtt).await;
            }
            let sent = Instant::now();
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
