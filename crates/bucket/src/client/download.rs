//! Receiving an object's body, and racing a second request against a body that trickles in.
//!
//! A body may be slow because of its connection, or because the whole link is full. A second
//! request helps only in the first case. So none is sent for a body that has its share of a busy
//! link, and after a short race only the request that will finish first goes on.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::TryStreamExt;
use object_store::{GetResult, GetResultPayload, UpdateVersion};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::Revision;
use super::class::RequestClass;
use super::shared_body::SharedBodies;
use crate::timing::SLOW_READ;
use crate::{Bucket, Result, Versioned};

/// A body's speed is measured over this time.
const PERIOD: Duration = Duration::from_secs(1);
/// A race lasts this many periods. A body that will be complete by then is not raced.
const RACE_PERIODS: u32 = 2;
/// The pause after a race, which limits what races waste on a link that is simply slow.
const RACE_PAUSE: Duration = Duration::from_secs(3);
/// A link that carries this many bytes in a period may be full.
const BUSY_LINK: u64 = 500_000;
/// One that carries fewer is *slow*. That is judged from this many bytes of a body on, after the round
/// trips of TCP's slow start, and is remembered until compaction has stored what was downloaded.
const MIN_MEASURED_BYTES: usize = 128 << 10;
const SLOW_START_ROUND_TRIPS: u32 = 4;
const SLOW_LINK_TTL: Duration = Duration::from_secs(120);
/// On a busy link, a body is slow if it gets this many times less than the average.
const SLOWER_THAN_AVERAGE: u64 = 4;

tokio::task_local! {
    static WATCHED: DownloadWatch;
}

/// Counts the bytes that some downloads receive. Clones share the count.
#[derive(Clone, Default)]
pub struct DownloadWatch(Arc<AtomicU64>);

impl DownloadWatch {
    /// Runs `downloads`, and counts their bytes.
    pub fn watch<F: Future>(&self, downloads: F) -> impl Future<Output = F::Output> + use<F> {
        WATCHED.scope(self.clone(), downloads)
    }

    /// Counts `bytes` for the watch that the caller runs under, if any.
    pub(super) fn count(bytes: u64) {
        WATCHED.try_with(|watch| watch.0.fetch_add(bytes, Relaxed)).ok();
    }

    /// The bytes that have come since the last call.
    pub fn take_received(&self) -> u64 {
        self.0.swap(0, Relaxed)
    }
}

/// The bodies of one client together.
#[derive(Default)]
pub(super) struct Downloads {
    received: AtomicU64,
    running: AtomicUsize,
    pub shared: SharedBodies,
    speed: Arc<Mutex<LinkSpeed>>,
    /// What another client on the same link has measured.
    others_speed: OnceLock<Arc<Mutex<LinkSpeed>>>,
}

/// What the latest large download has shown, and when.
#[derive(Clone, Copy, Default)]
enum LinkSpeed {
    #[default]
    Unknown,
    Slow(Instant),
    Quick(Instant),
}

impl Downloads {
    /// The bytes of all bodies so far.
    pub fn received(&self) -> u64 {
        self.received.load(Relaxed)
    }

    pub fn is_link_slow(&self) -> bool {
        let LinkSpeed::Slow(at) = *self.speed.lock() else { return false };
        let others = self.others_speed.get().map(|it| *it.lock());
        at.elapsed() < SLOW_LINK_TTL
            && !matches!(others, Some(LinkSpeed::Quick(later)) if later > at)
    }

    /// Notes that a body has `own` bytes, with what the `meter` has measured since it began.
    fn note_speed(&self, own: usize, meter: &LinkMeter, slow_start: impl Fn() -> Duration) {
        if own < MIN_MEASURED_BYTES {
            return;
        }
        if meter.total.is_quick() {
            *self.speed.lock() = LinkSpeed::Quick(Instant::now());
        } else if meter.total.time > PERIOD + slow_start() && !meter.has_only_stalled() {
            *self.speed.lock() = LinkSpeed::Slow(Instant::now());
        }
    }
}

/// The bytes that the link has carried in some time.
#[derive(Clone, Copy, Default)]
struct Traffic {
    time: Duration,
    bytes: u64,
}

impl Traffic {
    fn is_quick(self) -> bool {
        self.bytes as f64 >= BUSY_LINK as f64 * self.time.div_duration_f64(PERIOD)
    }

    fn without(self, part: Self) -> Self {
        Self { time: self.time - part.time, bytes: self.bytes - part.bytes }
    }
}

/// Measures all bodies together while one of them comes in.
#[derive(Default)]
struct LinkMeter {
    total: Traffic,
    /// The longest wait for a piece of that body.
    longest_wait: Traffic,
}

impl LinkMeter {
    fn on_piece(&mut self, total: Traffic) {
        let wait = total.without(std::mem::replace(&mut self.total, total));
        if wait.time > self.longest_wait.time {
            self.longest_wait = wait;
        }
    }

    /// Whether the link was quick except for one wait. A slow link is slow throughout.
    fn has_only_stalled(&self) -> bool {
        self.total.without(self.longest_wait).is_quick()
    }
}

/// The progress of one body, which counts as running while this exists.
struct Progress<'a> {
    all: &'a Downloads,
    received: AtomicU64,
}

impl<'a> Progress<'a> {
    fn new(all: &'a Downloads) -> Arc<Self> {
        all.running.fetch_add(1, Relaxed);
        Arc::new(Self { all, received: 0.into() })
    }

    fn add(&self, bytes: usize) {
        self.received.fetch_add(bytes as u64, Relaxed);
        self.all.received.fetch_add(bytes as u64, Relaxed);
        DownloadWatch::count(bytes as u64);
    }

    fn received(&self) -> u64 {
        self.received.load(Relaxed)
    }

    /// How many times as long the rest of `size` bytes will take as those after the first `since`.
    fn time_left(&self, size: u64, since: u64) -> f64 {
        size.saturating_sub(self.received()) as f64 / (self.received() - since).max(1) as f64
    }
}

impl Drop for Progress<'_> {
    fn drop(&mut self) {
        self.all.running.fetch_sub(1, Relaxed);
    }
}

/// The outcome of a GET.
pub(super) enum Fetched {
    Found(Versioned<Bytes>),
    Missing,
    Unchanged,
    Rejected,
}

impl Fetched {
    pub fn found(self) -> Option<Versioned<Bytes>> {
        match self {
            Self::Found(found) => Some(found),
            Self::Missing | Self::Unchanged | Self::Rejected => None,
        }
    }
}

impl Bucket {
    /// Whether downloads have lately shown that the link carries under 500 kB a second.
    pub fn is_link_slow(&self) -> bool {
        self.shared.sender.downloads.is_link_slow()
    }

    /// Lets a quick download of `other` show that this client's link is no longer slow.
    pub fn share_link_with(&self, other: &Self) {
        let speed = other.shared.sender.downloads.speed.clone();
        self.shared.sender.downloads.others_speed.get_or_init(|| speed);
    }

    /// Receives the body of `answer`, or of the answer that `ask_again` gets if that is quicker.
    pub(super) async fn download<F: Future<Output = Result<Result<GetResult, Fetched>>>>(
        &self,
        class: RequestClass,
        answer: GetResult,
        ask_again: impl Fn() -> F,
    ) -> Result<Fetched> {
        let (sender, ask_again) = (&self.shared.sender, &ask_again);
        let (all, size) = (&sender.downloads, answer.range.end - answer.range.start);
        let start = |answer: Option<GetResult>| {
            let progress = Progress::new(all);
            let shared = progress.clone();
            let body = Box::pin(async move {
                let answer = match answer {
                    Some(answer) => Ok(answer),
                    None => Box::pin(ask_again()).await?,
                };
                match answer {
                    Ok(answer) => self.receive(answer, &shared).await,
                    Err(nothing) => Ok(nothing),
                }
            });
            (body, progress)
        };
        let (mut body, mut progress) = start(Some(answer));
        if sender.is_local() {
            return body.await;
        }
        let mut next_race = Instant::now();
        loop {
            let (began, own, total) =
                (Instant::now(), progress.received(), all.received.load(Relaxed));
            if let Ok(result) = timeout(PERIOD, &mut body).await {
                return result;
            }
            let total = all.received.load(Relaxed) - total;
            let average = total / all.running.load(Relaxed) as u64;
            let has_share_of_busy_link =
                total >= BUSY_LINK && (progress.received() - own) * SLOWER_THAN_AVERAGE >= average;
            if has_share_of_busy_link
                || progress.time_left(size, own) <= f64::from(RACE_PERIODS)
                || Instant::now() < next_race
                || !sender.take_hedge(class, began)
            {
                continue;
            }
            let (own, (mut hedge, hedge_progress)) = (progress.received(), start(None));
            tokio::select! {
                biased;
                result = &mut body => return result,
                Ok(fetched) = &mut hedge => return Ok(fetched),
                () = sleep(RACE_PERIODS * PERIOD) => {}
            }
            next_race = Instant::now() + RACE_PAUSE;
            // A hedge that has failed has dropped its reference.
            let is_running = Arc::strong_count(&hedge_progress) > 1;
            if is_running && hedge_progress.time_left(size, 0) < progress.time_left(size, own) {
                (body, progress) = (hedge, hedge_progress);
            }
        }
    }

    async fn receive(&self, answer: GetResult, progress: &Progress<'_>) -> Result<Fetched> {
        let (e_tag, version) = (answer.meta.e_tag.clone(), answer.meta.version.clone());
        let expected = (answer.range.end - answer.range.start).min(1 << 28) as usize;
        let value = if let GetResultPayload::Stream(mut chunks) = answer.payload {
            // Copied, since a slice of the connection's buffer would keep all of that buffer alive.
            let (mut body, began) = (BytesMut::with_capacity(expected), Instant::now());
            let (before, mut meter) = (progress.all.received.load(Relaxed), LinkMeter::default());
            let slow_start = || SLOW_START_ROUND_TRIPS * self.min_rtt();
            while let Some(chunk) = self.shared.sender.with_timeout(0, chunks.try_next()).await?? {
                progress.add(chunk.len());
                body.extend_from_slice(&chunk);
                let bytes = progress.all.received.load(Relaxed) - before;
                meter.on_piece(Traffic { time: began.elapsed(), bytes });
                progress.all.note_speed(body.len(), &meter, slow_start);
                if began.elapsed() > SLOW_READ / 4 {
                    self.shared.sender.monitor().long_download_at = Some(Instant::now());
                }
            }
            body.freeze()
        } else {
            // As a stream, a file would cost a change of threads for every 8 KiB.
            self.shared.sender.with_timeout(expected, answer.bytes()).await??
        };
        self.shared.sender.count_bytes(RequestClass::OtherRead, value.len());
        let revision = Revision(UpdateVersion { e_tag, version });
        Ok(Fetched::Found(Versioned { value, revision }))
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};
    use object_store::memory::InMemory;
    use object_store::{ObjectStore, ObjectStoreExt};

    use super::*;
    use crate::Env;

    /// Downloads `size` bytes. Request number `n` gets `rate(n)` bytes a second. Returns the
    /// seconds that this took, and the number of requests.
    async fn download(size: usize, rate: fn(usize) -> usize) -> (u64, usize) {
        let (store, path): (Arc<dyn ObjectStore>, _) = (Arc::new(InMemory::new()), "a".into());
        let object = Bytes::from_iter((0..size).map(|at| (at % 251) as u8));
        store.put(&path, object.clone().into()).await.unwrap();
        let requests = AtomicUsize::new(0);
        let ask = || async {
            let piece = rate(requests.fetch_add(1, Relaxed)) / 10;
            let pieces = Vec::from_iter(object.chunks(piece).map(Bytes::copy_from_slice));
            let pieces = stream::iter(pieces).then(async |piece| {
                sleep(Duration::from_millis(100)).await;
                Ok(piece)
            });
            let payload = GetResultPayload::Stream(pieces.boxed());
            Ok(Ok(GetResult { payload, ..store.get(&path).await? }))
        };
        let (bucket, began) = (Bucket::new(store.clone(), Env::system(0)), Instant::now());
        let Ok(Ok(first)) = ask().await else { unreachable!() };
        let fetched = bucket.download(RequestClass::TideRead, first, ask).await.unwrap();
        assert!(fetched.found().unwrap().value == object);
        (began.elapsed().as_secs(), requests.load(Relaxed))
    }

    /// A client that has received 20 pieces of 10 kB, and waited `wait_ms(n)` for piece `n`.
    fn after_body(wait_ms: fn(u64) -> u64) -> Downloads {
        let (downloads, mut meter) = (Downloads::default(), LinkMeter::default());
        for piece in 1..=20 {
            let time = meter.total.time + Duration::from_millis(wait_ms(piece));
            meter.on_piece(Traffic { time, bytes: 10_000 * piece });
            downloads.note_speed(meter.total.bytes as usize, &meter, || Duration::ZERO);
        }
        downloads
    }

    #[test]
    fn one_stall_does_not_make_a_link_slow() {
        assert!(!after_body(|piece| if piece == 20 { 1_500 } else { 1 }).is_link_slow());
        assert!(!after_body(|piece| if piece == 2 { 1_500 } else { 1 }).is_link_slow());
        assert!(after_body(|piece| if piece == 2 { 1_500 } else { 100 }).is_link_slow());
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_trickles_in_is_asked_for_again() {
        let first_is_slow = |number| if number == 0 { 1_000 } else { 1_000_000 };
        assert_eq!(download(60_000, first_is_slow).await, (1, 2));
        assert_eq!(download(4_500_000, first_is_slow).await, (5, 2));
        let two_are_slow = |number| if number < 2 { 1_000 } else { 1_000_000 };
        assert_eq!(download(60_000, two_are_slow).await, (6, 3));
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_link_gets_no_second_request_and_a_slow_one_keeps_its_first() {
        assert_eq!(download(8_500_000, |_| 1_000_000).await, (8, 1));
        assert_eq!(download(850_000, |_| 100_000).await, (8, 3));
    }
}
