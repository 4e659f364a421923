//! Reading snapshot files in the process's own region (rule M3 in `docs/protocol.md`).
//!
//! This is a hedged request across places. The mirror is asked first. The home is asked too if the
//! mirror fails, or has not answered by the time that the home would have. The latter takes a token
//! from the home's budget for repeats, unless the mirror is silent. Only bytes that pass their
//! checksums are taken from a mirror: every error that a reader sees is the home's.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, select_ok};
use tidemark_bucket::sst::{Sst, SstStore};
use tidemark_bucket::timing::REPEAT_POLL_INTERVAL;
use tidemark_bucket::{Bucket, DownloadWatch, Error, FileName, ObjectKey, Priority, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::mirror::Mirror;
use crate::places::Places;
use crate::silence::TRIAL_INTERVAL;
use crate::spill::SpillRate;

/// A mirror's answer is late once the home's would have come, plus this margin.
const LATE_MARGIN: Duration = Duration::from_millis(50);
const MIN_PATIENCE: Duration = Duration::from_millis(150);
/// A large read is late if its bytes come more slowly than this.
const MIN_BYTES_PER_MS: u64 = 250;
/// The most files that are remembered as lacking from a mirror.
const MAX_LACKING_FILES: usize = 4096;
/// Only this many of a snapshot's new files are waited for.
const MAX_AWAITED_FILES: usize = 16;
const FILE_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What limits the reads of the place that serves them.
#[derive(Clone, Copy, Debug)]
pub struct ReadLimits {
    /// The [pace](Bucket::pace) of cold reads.
    pub fetch_interval: Option<Duration>,
    /// See [`Bucket::min_rtt`].
    pub min_rtt: Duration,
}

/// Why a read is sent to the home.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fallback {
    Missing,
    Damaged,
    Failed,
    Slow,
    Silent,
    Throttled,
}

/// Where a read is sent at first.
enum Route {
    Mirror,
    /// To both places, to find out at no cost in time whether the mirror has recovered.
    Trial(Fallback),
    Home(Fallback),
}

impl SstStore for Places {
    async fn fetch_range<T: Send>(
        &self,
        sst: &Sst,
        range: Range<u64>,
        decode: impl Fn(Bytes) -> Result<T> + Send + Sync,
    ) -> Result<T> {
        let (range, decode) = (&range, &decode);
        if let Some(quorum) = self.quorum() {
            let result = Box::pin(quorum.fetch_range(sst.key, range, decode)).await;
            // Until a move has ended, a place that leaves may have one of the only two copies.
            let leaving = result.is_err().then(|| self.leaving()).flatten();
            let Some(old) = leaving.as_ref().and_then(Self::quorum) else { return result };
            return Box::pin(old.fetch_range(sst.key, range, decode)).await.or(result);
        }
        let result = match self.local_mirror_of(sst.key) {
            Some((mirror, file)) => Box::pin(self.race(&mirror, file, sst, range, decode)).await,
            None => sst.fetch(self.home(), range.clone(), decode).await,
        };
        match (result, sst.key) {
            (Err(error @ Error::Corrupt { .. }), ObjectKey::File(file)) => {
                Box::pin(self.fetch_from_any_mirror(file, range, decode)).await.ok_or(error)
            }
            (result, _) => result,
        }
    }
}

impl Places {
    /// The limits on reads of the object `key`, or else of most snapshot files.
    ///
    /// The readers of a throttled mirror keep to its limit, and add only their share of a fixed
    /// rate at the home. If they all moved there, they could throttle every region.
    pub fn read_limits(&self, key: Option<ObjectKey>) -> ReadLimits {
        if let Some(quorum) = self.quorum() {
            return quorum.read_limits();
        }
        let of_mirror = |mirror: Arc<Mirror>| {
            let health = mirror.health.lock();
            let has_object = key.is_none_or(
                |key| matches!(key, ObjectKey::File(file) if !health.lacking.contains_key(&file)),
            );
            let is_used = has_object && !health.silence.is_silent();
            drop(health);
            let limits = ReadLimits::of(mirror.bucket().ok().filter(|_| is_used)?);
            let with_spill = |interval| self.spill_rate().shorten(interval);
            Some(ReadLimits { fetch_interval: limits.fetch_interval.map(with_spill), ..limits })
        };
        self.local_mirror().and_then(of_mirror).unwrap_or_else(|| ReadLimits::of(self.home()))
    }

    /// Waits until this region's mirror has the new files `keys`, or does not answer. The caller
    /// must limit the time. A reader that waits before it uses a snapshot need not fall back.
    pub async fn wait_for_files(&self, keys: &[ObjectKey]) {
        let Some(mirror) = self.local_mirror() else { return };
        let is_missing = async |key| {
            let (sent, ask) = (Instant::now(), async { mirror.bucket()?.head(key).await });
            let answer = timeout(self.patience(), ask).await.unwrap_or_else(|_| Err(late()));
            mirror.record_read(sent, answer.as_ref().err());
            matches!(answer, Ok(None))
        };
        let wait = async |key| {
            while is_missing(key).await {
                sleep(FILE_POLL_INTERVAL).await;
            }
        };
        let waits = Vec::from_iter(keys.iter().copied().take(MAX_AWAITED_FILES).map(wait));
        join_all(waits).await;
    }

    fn local_mirror_of(&self, key: ObjectKey) -> Option<(Arc<Mirror>, FileName)> {
        let ObjectKey::File(file) = key else { return None };
        Some((self.local_mirror()?, file))
    }

    /// How long a mirror may take to answer.
    fn patience(&self) -> Duration {
        patience_for(self.home().round_trip())
    }

    /// The reads a second that this process may move from its throttled mirror to the home.
    fn spill_rate(&self) -> SpillRate {
        let replicas = self.home().known_manifest().map_or(0, |it| it.0.header.vector.logs.len());
        match self.home().limits(Priority::Background) {
            true => SpillRate::NONE,
            false => SpillRate::among(replicas),
        }
    }

    fn route(&self, mirror: &Mirror, file: FileName) -> Route {
        let is_throttled = mirror.bucket().is_ok_and(|it| it.limits(Priority::ColdRead));
        let spill_rate = if is_throttled { self.spill_rate() } else { SpillRate::NONE };
        let (health, now) = (&mut *mirror.health.lock(), Instant::now());
        if health.silence.is_silent() {
            let is_trial = health.silence.take_trial(now);
            return (if is_trial { Route::Trial } else { Route::Home })(Fallback::Silent);
        }
        match health.lacking.get_mut(&file) {
            Some(trial_at) if now < *trial_at => Route::Home(Fallback::Missing),
            Some(trial_at) => {
                *trial_at = now + TRIAL_INTERVAL;
                Route::Trial(Fallback::Missing)
            }
            None if health.spill.take(spill_rate, now) => Route::Home(Fallback::Throttled),
            None => Route::Mirror,
        }
    }

    async fn race<T>(
        &self,
        mirror: &Mirror,
        file: FileName,
        sst: &Sst,
        range: &Range<u64>,
        decode: &impl Fn(Bytes) -> Result<T>,
    ) -> Result<T> {
        let (sent, watch) = (Instant::now(), DownloadWatch::default());
        let mut near = pin!(watch.watch(read_mirror(mirror, file, range, decode)));
        let far = |reason: Fallback| {
            reason.count(mirror);
            Box::pin(sst.fetch(self.home(), range.clone(), decode))
        };
        let reason = match self.route(mirror, file) {
            Route::Home(reason) => return far(reason).await,
            Route::Trial(reason) => reason,
            Route::Mirror => tokio::select! {
                biased;
                result = &mut near => match self.judge(mirror, file, Some(sent), result) {
                    Ok(found) => return Ok(found),
                    Err(reason) => return far(reason).await,
                },
                () = until_late(self.patience(), &watch) => {
                    mirror.record_read(sent, Some(&late()));
                    Fallback::Slow
                }
            },
        };
        let timely = (reason != Fallback::Slow).then_some(sent);
        let judge = |result| self.judge(mirror, file, timely, result);
        let has_failed = AtomicBool::new(false);
        let mut far = Box::pin(async {
            let is_free = || {
                timely.is_some()
                    || has_failed.load(Relaxed)
                    || mirror.health.lock().silence.is_silent()
            };
            while !is_free() && !self.home().try_repeat_of(Priority::ColdRead, sent) {
                sleep(REPEAT_POLL_INTERVAL).await;
            }
            far(reason).await
        });
        tokio::select! {
            biased;
            result = &mut near => match judge(result) {
                Ok(found) => Ok(found),
                Err(_) => {
                    has_failed.store(true, Relaxed);
                    far.await
                }
            },
            result = &mut far => match result {
                Err(error @ Error::Unreachable(_)) => judge(near.await).or(Err(error)),
                result => {
                    match timely {
                        Some(sent) => mirror.record_read(sent, Some(&late())),
                        None => self.home().note_repeat_won(),
                    }
                    result
                }
            },
        }
    }

    /// Learns from the `result` of a read of `file`. `sent` is `None` if it has been counted as late.
    fn judge<T>(
        &self,
        mirror: &Mirror,
        file: FileName,
        sent: Option<Instant>,
        result: Result<T>,
    ) -> Result<T, Fallback> {
        let reason = result.as_ref().err().map(Fallback::of);
        if let Some(sent) = sent {
            let failure = result.as_ref().err().filter(|_| reason == Some(Fallback::Failed));
            mirror.record_read(sent, failure);
        }
        let mut health = mirror.health.lock();
        match reason {
            None => drop(health.lacking.remove(&file)),
            Some(Fallback::Failed) => {}
            Some(_) => drop(health.lacking.insert(file, Instant::now() + TRIAL_INTERVAL)),
        }
        if health.lacking.len() > MAX_LACKING_FILES {
            health.lacking.clear();
        }
        if reason == Some(Fallback::Damaged) {
            health.damaged.insert(file);
            self.home().report_bad_file(ObjectKey::File(file));
        }
        result.map_err(|error| Fallback::of(&error))
    }

    /// Reads a file that the home has lost together with its twin.
    async fn fetch_from_any_mirror<T>(
        &self,
        file: FileName,
        range: &Range<u64>,
        decode: &impl Fn(Bytes) -> Result<T>,
    ) -> Option<T> {
        let (mirrors, mut reads) = (self.mirrors(), Vec::new());
        for mirror in mirrors.iter() {
            reads.push(Box::pin(read_mirror(mirror, file, range, decode)));
        }
        if reads.is_empty() {
            return None;
        }
        let (found, _) = select_ok(reads).await.ok()?;
        self.home().report_bad_file(ObjectKey::File(file));
        Some(found)
    }
}

/// How long a place may take to answer, if another would after `round_trip`.
pub fn patience_for(round_trip: Duration) -> Duration {
    MIN_PATIENCE.max(round_trip + LATE_MARGIN)
}

/// Returns when the read that `watch` counts is late. A large one is not while its bytes flow.
pub async fn until_late(patience: Duration, watch: &DownloadWatch) {
    let per_interval = MIN_BYTES_PER_MS * patience.as_millis() as u64;
    // The first interval includes the wait for the first byte. Bytes come in bursts, so a surplus
    // counts toward the next interval.
    let (mut needed, mut surplus) = (1, 0);
    loop {
        sleep(patience).await;
        let Some(left) = (surplus + watch.take_received()).checked_sub(needed) else { return };
        (needed, surplus) = (per_interval, left.min(per_interval));
    }
}

async fn read_mirror<T>(
    mirror: &Mirror,
    file: FileName,
    range: &Range<u64>,
    decode: &impl Fn(Bytes) -> Result<T>,
) -> Result<T> {
    decode(mirror.bucket()?.get_range(ObjectKey::File(file), range.clone()).await?)
}

fn late() -> Error {
    Error::Unreachable("it answers later than the home would".into())
}

impl ReadLimits {
    pub(crate) fn of(bucket: &Bucket) -> Self {
        Self { fetch_interval: bucket.pace(Priority::ColdRead), min_rtt: bucket.min_rtt() }
    }
}

impl Fallback {
    fn of(error: &Error) -> Self {
        match error {
            Error::Gone(_) => Self::Missing,
            Error::Corrupt { .. } | Error::Incompatible(_) => Self::Damaged,
            _ => Self::Failed,
        }
    }

    fn count(self, mirror: &Mirror) {
        let reason = match self {
            Self::Missing => "missing",
            Self::Damaged => "damaged",
            Self::Failed => "failed",
            Self::Slow => "slow",
            Self::Silent => "silent",
            Self::Throttled => "throttled",
        };
        let place = mirror.name().to_owned();
        metrics::counter!("tidemark_place_fallbacks_total", "place" => place, "reason" => reason)
            .increment(1);
    }
}
