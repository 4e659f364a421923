//! The two signals of the [failure detector](crate::detector): storing them, and reading them.
//!
//! A gatherer shows that it is working by overwriting a *heartbeat* object:
//!
//! - while the bytes of a tide are moving. Once the upload has had the time that it should need,
//!   they are marked *slow*, and a standby that finds its own uploads fast ignores them;
//! - from another thread while it is stalled in its own computation, after a false takeover.
//!
//! In a quorum both go to every place, and a standby reads them in the nearest.
//!
//! The key of the count of false takeovers contains the header's `caught_up`. So the count is reset
//! exactly when a term has read every log to its end or to its damage.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Shared, join_all};
use tidemark_bucket::format::{Signal, TideId};
use tidemark_bucket::timing::MAX_DOUBLED_TIMEOUT;
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Result, Task, UploadWatch};
use tidemark_crdt::TideNo;
use tidemark_places::Places;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::detector::{FalseTakeovers, Liveness, Silence};
use crate::standby::can_upload;

/// The time between two heartbeats, and between a compactor's reads of them.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The bytes a second that a gatherer is expected to store, at the least.
const MIN_UPLOAD_RATE: f64 = 500_000.0;
/// On a slow link, a heartbeat or a small tide may wait this long behind pieces of large uploads.
pub(crate) const SLOW_LINK_DELAY_MS: u32 = 2000;
/// Set in a heartbeat if the upload is slower than that.
const SLOW_MARK: u32 = 1 << 31;
/// A standby finds out with this many bytes whether it would be as slow.
const REHEARSED_UPLOAD: usize = 1 << 20;
const SLOW_START_ROUND_TRIPS: u32 = 6;
/// A standby may claim this long for a takeover, besides its uploads. With 1,000 logs one took 5 s.
const TAKEOVER_TIME: Duration = Duration::from_secs(3);

/// An upload may show no progress for twice as long as the last large one did, within these limits.
const QUIET_TIME: RangeInclusive<Duration> = Duration::from_millis(600)..=Duration::from_secs(2);
/// A slow link may need this long for the bytes that the system has buffered.
const SLOW_QUIET_TIME: Duration = Duration::from_secs(10);
/// The store gets further time to take in an upload, at this many bytes a second.
const STORE_RATE: f64 = 20_000_000.0;

/// The time that a gatherer may claim for storing its tides.
pub(crate) struct UploadAllowance {
    pub in_all: Duration,
    /// The longest time in which no byte moves.
    quiet: Duration,
}

impl UploadAllowance {
    /// The allowance for tides of `size` bytes, after these `false_takeovers`.
    pub fn new(bucket: &Bucket, size: usize, false_takeovers: FalseTakeovers) -> Self {
        let time_at = |rate| Duration::from_secs_f64(size as f64 / rate);
        let quiet = (2 * bucket.upload_quiet_time()).clamp(*QUIET_TIME.start(), *QUIET_TIME.end());
        Self {
            in_all: false_takeovers.allow(time_at(MIN_UPLOAD_RATE)),
            quiet: false_takeovers.allow(quiet + time_at(STORE_RATE)),
        }
    }

    /// The allowance of a standby that uploads `size` bytes while it ends a quorum's term.
    pub fn for_takeover(size: usize) -> Self {
        let in_all = TAKEOVER_TIME + Duration::from_secs_f64(size as f64 / MIN_UPLOAD_RATE);
        Self { in_all, quiet: in_all }
    }
}

/// Stores heartbeats to show that the gatherer is still storing `tide`. Returns when the `upload`
/// has used up its `allowance`.
pub(crate) async fn send_upload_heartbeats(
    places: Places,
    tide: TideId,
    silent_since: Instant,
    upload: UploadWatch,
    allowance: UploadAllowance,
) {
    let deadline = Instant::now() + allowance.in_all;
    let mut next = Instant::now() + HEARTBEAT_INTERVAL;
    while next < deadline {
        sleep_until(next).await;
        if upload.is_overdue() || upload.moved_at().is_some_and(|at| at.elapsed() > allowance.quiet)
        {
            return;
        }
        next = Instant::now() + HEARTBEAT_INTERVAL;
        send_heartbeat(&places, tide, silent_since, 0).await;
    }
}

/// As [`send_upload_heartbeats`], after the allowance: stores slow heartbeats while bytes move.
pub(crate) async fn send_slow_heartbeats(
    places: Places,
    tide: TideId,
    silent_since: Instant,
    upload: UploadWatch,
) {
    loop {
        let next = Instant::now() + HEARTBEAT_INTERVAL;
        let is_slow = upload.has_trickled() || places.home().is_link_slow();
        if is_slow && upload.moved_at().is_some_and(|at| at.elapsed() < SLOW_QUIET_TIME) {
            send_heartbeat(&places, tide, silent_since, SLOW_MARK).await;
        }
        sleep_until(next).await;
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

/// Stores heartbeats whenever the loop of `term` is late, for a time that grows with the
/// `false_takeovers`. This must run on other threads than that loop.
pub(crate) async fn send_stall_heartbeats(
    places: Places,
    term: Nonce,
    status: watch::Receiver<LoopStatus>,
    false_takeovers: FalseTakeovers,
) {
    let (places, allowance) = (
        places.map_clients(Bucket::with_own_connections),
        false_takeovers.allow(MAX_DOUBLED_TIMEOUT),
    );
    loop {
        sleep(HEARTBEAT_INTERVAL).await;
        let LoopStatus { due, last_stored, slots } = status.borrow().clone();
        if due.elapsed() > HEARTBEAT_INTERVAL && last_stored.elapsed() < allowance {
            let send = |tide| send_heartbeat(&places, TideId { term, tide }, last_stored, 0);
            join_all(slots.map(send)).await;
        }
    }
}

/// A heartbeat holds the time since `silent_since`, when the previous tide was stored, and a `mark`.
async fn send_heartbeat(places: &Places, tide: TideId, silent_since: Instant, mark: u32) {
    let key = ObjectKey::Heartbeat(tide.tide, tide.term);
    let silent_ms = silent_since.elapsed().as_millis().min((!SLOW_MARK).into()) as u32;
    places.put_signal(key, Signal(silent_ms | mark).encode(key)).await.ok();
}

/// Records that a gatherer was replaced although it was alive. The count is read in `nearest`, and
/// `caught_up` is from its last tide.
pub(crate) async fn count_false_takeover(
    places: Places,
    nearest: Bucket,
    caught_up: TideNo,
    has_failed: bool,
) -> Result<()> {
    let key = ObjectKey::FalseTakeovers(caught_up);
    let count = read(&nearest, key).await?.unwrap_or(0);
    places
        .put_signal(key, Signal(FalseTakeovers::decode(count).encode_next(has_failed)).encode(key))
        .await
}

/// The heartbeats for these `slots`. They show nothing after a false takeover, whose longer timeouts must
/// be kept.
pub(crate) async fn read_signs_of_life(
    bucket: &Bucket,
    slots: [TideId; 2],
    caught_up: TideNo,
) -> Option<[Option<u32>; 2]> {
    let [one, other] = slots.map(|it| read(bucket, ObjectKey::Heartbeat(it.tide, it.term)));
    let count = read(bucket, ObjectKey::FalseTakeovers(caught_up));
    let (one, other, count) = futures::try_join!(one, other, count).ok()?;
    count.is_none().then_some([one, other])
}

/// Reads the heartbeat for `slot` at this `interval`, for ever. Keeps the latest in `seen`, with the time
/// at which it was first read.
pub(crate) async fn follow_heartbeat(
    bucket: Bucket,
    slot: TideId,
    interval: Duration,
    seen: watch::Sender<Option<(u32, Instant)>>,
) {
    loop {
        if let Ok(Some(heartbeat)) = read(&bucket, ObjectKey::Heartbeat(slot.tide, slot.term)).await
        {
            let silent_ms = heartbeat & !SLOW_MARK;
            if seen.borrow().is_none_or(|(last, _)| last != silent_ms) {
                seen.send_replace(Some((silent_ms, Instant::now())));
            }
        }
        sleep(interval).await;
    }
}

/// A damaged signal counts as absent.
async fn read(bucket: &Bucket, key: ObjectKey) -> Result<Option<u32>> {
    Ok(bucket.get(key).await?.and_then(|bytes| Some(Signal::decode(key, &bytes).ok()?.0)))
}

/// Reads the signals during one silence.
pub(crate) struct SignalReader<'a> {
    bucket: &'a Bucket,
    /// The keys of the heartbeat for the free slot, and of the count of false takeovers.
    keys: [ObjectKey; 2],
    poll_interval: Duration,
    pub liveness: Liveness<'a>,
    /// Whether this process uploads fast. It begins to find out at the first slow heartbeat.
    is_fast: Option<Shared<Task<bool>>>,
}

impl<'a> SignalReader<'a> {
    pub fn new(bucket: &'a Bucket, silence: &'a Silence, poll_interval: Duration) -> Self {
        let keys = [
            ObjectKey::Heartbeat(silence.at.header.tide + 1, silence.at.term),
            ObjectKey::FalseTakeovers(silence.at.header.caught_up),
        ];
        Self { bucket, keys, poll_interval, liveness: Liveness::new(silence), is_fast: None }
    }

    /// Reads the signals in another `bucket` from now on.
    pub fn read_in(&mut self, bucket: &'a Bucket) {
        self.bucket = bucket;
    }

    /// When to take over, according to the signals that have been read so far.
    pub fn deadline(&self) -> Instant {
        self.liveness.deadline()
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
        loop {
            let next_poll = self.poll_interval + self.bucket.round_trip();
            if Instant::now() + next_poll.max(self.liveness.preparation_time()) >= self.deadline() {
                return;
            }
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

    pub async fn poll(&mut self) {
        let [heartbeat, count] = self.keys.map(|key| read(self.bucket, key));
        let (heartbeat, count) = futures::join!(heartbeat, count);
        if let Ok(Some(count)) = count {
            self.liveness.false_takeovers = FalseTakeovers::decode(count);
        }
        if let Ok(Some(heartbeat)) = heartbeat
            && (heartbeat & SLOW_MARK == 0 || !self.is_known_to_be_fast())
        {
            self.liveness.on_heartbeat(heartbeat & !SLOW_MARK, Instant::now());
        }
    }

    fn is_known_to_be_fast(&mut self) -> bool {
        // A tide is uploaded at least twice.
        let limit = Duration::from_secs_f64(REHEARSED_UPLOAD as f64 / (2.0 * MIN_UPLOAD_RATE))
            + SLOW_START_ROUND_TRIPS * self.bucket.min_rtt();
        let start = || {
            let rehearsal = can_upload(self.bucket.clone(), REHEARSED_UPLOAD, limit);
            self.bucket.env().spawn(rehearsal).shared()
        };
        self.is_fast.get_or_insert_with(start).clone().now_or_never() == Some(true)
    }
}
