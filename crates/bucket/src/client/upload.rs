//! Racing a second attempt against a large upload whose bytes have stopped moving.
//!
//! A large upload may be slow because the link is, and then a second attempt would only slow it
//! down. So it is hedged by its progress, and not by its duration. The first attempt goes on until
//! its timeout, since its bytes may still be moving in a buffer that this process cannot see.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::class::RequestClass;
use super::hedge::Sender;
use crate::{Error, Result};

/// An attempt has stalled if nothing has moved for this long, plus the store's time for its size.
const STALL_TIME: Duration = Duration::from_secs(2);
/// A gateway may take a body at once and pass it on slowly. So the limit is twice the time for which
/// the last upload was quiet before its answer, up to this.
const MAX_STALL_TIME: Duration = Duration::from_secs(6);
const STORED_BYTES_PER_MS: usize = 20_000;
/// The bandwidth that is assumed if the store's client reports no progress.
const ASSUMED_BYTES_PER_MS: usize = 1_000;
/// After this many stalls in a row, further attempts wait longer.
const STALLS_UNTIL_LOST: u32 = 2;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

tokio::task_local! {
    /// When bytes of the attempt that is being polled last moved.
    static MOVED: Arc<Mutex<Option<Instant>>>;
    /// The same for all attempts of the requests that a caller is watching.
    static WATCHED: UploadWatch;
}

/// Shows when bytes of some uploads last moved. Clones share it.
#[derive(Clone, Default)]
pub struct UploadWatch {
    moved_at: Arc<Mutex<Option<Instant>>>,
    /// For how long the attempts have moved bytes after their first, together.
    moving_time: Arc<Mutex<Duration>>,
    is_overdue: Arc<AtomicBool>,
}

impl UploadWatch {
    /// Runs `uploads`, and records their progress.
    pub fn watch<F: Future>(&self, uploads: F) -> impl Future<Output = F::Output> + use<F> {
        WATCHED.scope(self.clone(), uploads)
    }

    /// When bytes last moved. `None` before the first, and if the HTTP client reports no progress.
    pub fn moved_at(&self) -> Option<Instant> {
        *self.moved_at.lock()
    }

    /// Whether bytes have moved bit by bit. A lost request takes them at once, or not at all.
    pub fn has_trickled(&self) -> bool {
        *self.moving_time.lock() >= STALL_TIME / 4
    }

    /// Whether an upload has outlasted its timeout, and goes on only because it moves.
    pub fn is_overdue(&self) -> bool {
        self.is_overdue.load(Ordering::Relaxed)
    }
}

/// Says that bytes of the request which is being polled have just been sent. A store's transport
/// calls this, so that a slow upload is not taken for a lost one.
pub fn note_upload_progress() {
    let now = Instant::now();
    let before = MOVED.try_with(|moved| moved.lock().replace(now)).ok().flatten();
    let note = |watch: &UploadWatch| {
        *watch.moved_at.lock() = Some(now);
        *watch.moving_time.lock() += now - before.unwrap_or(now);
    };
    WATCHED.try_with(note).ok();
}

/// See [`UploadWatch::is_overdue`].
pub(super) fn note_overdue() {
    WATCHED.try_with(|watch| watch.is_overdue.store(true, Ordering::Relaxed)).ok();
}

/// Whether bytes of the attempt that is being polled have moved recently.
pub(super) fn is_moving() -> bool {
    MOVED
        .try_with(|moved| moved.lock().is_some_and(|at| at.elapsed() < MAX_STALL_TIME))
        .unwrap_or(false)
}

struct Progress {
    began: Instant,
    moved: Arc<Mutex<Option<Instant>>>,
}

impl Progress {
    fn is_reported(&self) -> bool {
        self.moved.lock().is_some()
    }

    fn quiet_time(&self) -> Duration {
        self.moved.lock().unwrap_or(self.began).elapsed()
    }

    /// Whether an attempt of `size` bytes has been quiet for `limit`, and the time for its size.
    fn has_stalled(&self, size: usize, limit: Duration) -> bool {
        let bytes_per_ms =
            if self.is_reported() { STORED_BYTES_PER_MS } else { ASSUMED_BYTES_PER_MS };
        self.quiet_time() >= limit + Duration::from_millis((size / bytes_per_ms) as u64)
    }
}

impl Sender {
    /// Runs `attempt`, which carries `size` bytes and has a timeout, and a second one beside it
    /// while it stalls. Fails once the first has failed, and no other is moving.
    pub(super) async fn race_upload<T, F: Future<Output = Result<T>>>(
        &self,
        class: RequestClass,
        size: usize,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let start = || {
            let progress = Progress { began: Instant::now(), moved: Arc::default() };
            (Box::pin(MOVED.scope(progress.moved.clone(), attempt())).fuse(), progress)
        };
        let (mut original, first) = start();
        let (mut hedge, mut latest) = (Fuse::terminated(), None::<Progress>);
        let (mut failure, mut stalls) = (None, 0);
        loop {
            tokio::select! {
                biased;
                result = &mut original => match result {
                    Err(error @ Error::Unreachable(_)) => failure = Some(error),
                    result => {
                        self.monitor().upload_quiet_time = first.quiet_time();
                        return result;
                    }
                },
                result = &mut hedge => match result {
                    Err(Error::Unreachable(_)) => {}
                    result => return result,
                },
                () = sleep_until(Instant::now() + CHECK_INTERVAL) => {}
            }
            let least = if stalls < STALLS_UNTIL_LOST { STALL_TIME } else { 2 * STALL_TIME };
            let least = if self.downloads.is_link_slow() { MAX_STALL_TIME } else { least };
            let limit = (2 * self.monitor().upload_quiet_time).clamp(least, MAX_STALL_TIME);
            let is_hedge_stalled = latest.as_ref().is_none_or(|it| it.has_stalled(size, limit));
            if let Some(error) = failure.take_if(|_| is_hedge_stalled || hedge.is_terminated()) {
                return Err(error);
            }
            if is_hedge_stalled
                && first.has_stalled(size, limit)
                && self.take_hedge(class, first.began)
            {
                stalls += 1;
                tracing::info!(size, stalls, "an upload has stalled, and is sent again");
                self.count_requests(class, 1);
                let (attempt, progress) = start();
                (hedge, latest) = (attempt, Some(progress));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;

    use tokio::time::sleep;

    use super::*;
    use crate::Env;

    /// Uploads 4 MB. Attempt number `n` moves for `seconds(n)` and succeeds, or is lost. Returns
    /// the seconds that this took, and the number of attempts.
    async fn upload(seconds: fn(u32) -> Option<u32>) -> (u64, u32) {
        let (sender, attempts) =
            (Sender::new(Env::system(0), Some(Arc::default())), AtomicU32::new(0));
        let attempt = || async {
            note_upload_progress();
            let Some(seconds) = seconds(attempts.fetch_add(1, Ordering::Relaxed)) else {
                return std::future::pending().await;
            };
            for _ in 0..seconds {
                sleep(Duration::from_secs(1)).await;
                note_upload_progress();
            }
            Ok(())
        };
        let began = Instant::now();
        sender.send_hedged(RequestClass::SegmentWrite, 4_000_000, attempt).await.unwrap();
        (began.elapsed().as_secs(), attempts.into_inner())
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_upload_that_has_stalled_is_sent_again() {
        assert_eq!(upload(|_| Some(7)).await, (7, 1));
        assert_eq!(upload(|number| (number > 0).then_some(1)).await, (3, 2));
        assert_eq!(upload(|number| (number > 1).then_some(1)).await, (5, 3));
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_that_move_unseen_are_hedged_only_once() {
        let (sender, attempts) =
            (Sender::new(Env::system(0), Some(Arc::default())), AtomicU32::new(0));
        let attempt = || async {
            attempts.fetch_add(1, Ordering::Relaxed);
            note_upload_progress();
            sleep(Duration::from_secs(4)).await;
            Ok(())
        };
        for _ in 0..5 {
            sender.send_hedged(RequestClass::TideWrite, 4_000_000, attempt).await.unwrap();
        }
        assert_eq!(attempts.into_inner(), 6);
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_that_share_a_link_do_not_time_out_while_they_move() {
        let (sender, attempts) =
            (Sender::new(Env::system(0), Some(Arc::default())), AtomicU32::new(0));
        let attempt = || async {
            attempts.fetch_add(1, Ordering::Relaxed);
            for _ in 0..15 {
                note_upload_progress();
                sleep(Duration::from_secs(1)).await;
            }
            Ok(())
        };
        let upload = |_| sender.send_hedged(RequestClass::TideWrite, 4_000_000, attempt);
        futures::future::try_join_all((0..4).map(upload)).await.unwrap();
        assert_eq!(attempts.into_inner(), 4);
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_upload_ends_with_its_first_hedge_however_many_follow() {
        let (sender, attempts) =
            (Sender::new(Env::system(0), Some(Arc::default())), AtomicU32::new(0));
        let attempt = || async {
            if attempts.fetch_add(1, Ordering::Relaxed) != 1 {
                return std::future::pending().await;
            }
            sleep(Duration::from_secs(3)).await;
            Ok(())
        };
        sender.send_hedged(RequestClass::TideWrite, 1000, attempt).await.unwrap();
        assert!(attempts.into_inner() > 3);
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_slow_upload_none_of_its_size_is_hedged_by_time_until_one_is_quick() {
        let sender = Sender::new(Env::system(0), Some(Arc::default()));
        let is_hedged = async |size, ms| {
            let attempts = AtomicU32::new(0);
            let attempt = || {
                attempts.fetch_add(1, Ordering::Relaxed);
                sleep(Duration::from_millis(ms)).map(Ok)
            };
            sender.send_hedged(RequestClass::TideWrite, size, attempt).await.unwrap();
            attempts.into_inner() > 1
        };
        for _ in 0..100 {
            assert!(!is_hedged(1000, 50).await);
        }
        assert!(is_hedged(600_000, 900).await);
        assert!(!is_hedged(600_000, 900).await);
        assert!(is_hedged(100_000, 900).await);
        assert!(!is_hedged(600_000, 50).await);
        assert!(is_hedged(600_000, 900).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_hedge_that_moves_outlasts_the_timeout_of_its_original() {
        assert_eq!(upload(|number| (number > 0).then_some(7)).await, (9, 2));
    }
}
