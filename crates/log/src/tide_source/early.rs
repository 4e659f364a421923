//! A reader beside a mirror gets the home's tides as *early tides* (rule M8 in
//! `docs/protocol.md`): the bytes come from the mirror, and only a HEAD crosses the ocean.
//!
//! A term has one writer, so a tide of the same size in the home's slot is the same tide. Every 404,
//! seal and error that the reader sees is the home's.
//!
//! The HEAD is sent when a GET would have been. The mirror is asked later, so that both answers come
//! at about the same time. If the mirror's is late or useless, the home is asked for the bytes. For a
//! tide that is due, that does not wait for the HEAD. So a failing mirror costs about one round trip.

use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, maybe_done, pending, select};
use tidemark_bucket::format::{Entry, Slot, Tide, may_be_seal};
use tidemark_bucket::{Bucket, DownloadWatch, ObjectKey, Result};
use tidemark_places::{Places, until_late};
use tokio::time::sleep;

use super::detour::Detour;
use super::{count_fallback, is_idle_after};
use crate::read_slot;

/// The mirror's answer is planned half a local round trip before the home's, and at least this much.
/// A mirror has a tide that much sooner, since the home stores a copy first.
const MIN_LEAD: Duration = Duration::from_millis(15);
/// A mirror may take as long as it usually does, but at most this much longer than at its fastest.
const MAX_EXTRA_TIME: Duration = Duration::from_millis(45);
/// An avoided mirror is used again once it shows a new tide within this time.
const TRIAL_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) struct EarlyTides {
    places: Places,
    detour: Detour,
    /// Whether the last tide was empty, and no other was announced. Nearly all probes then miss, and
    /// the rest find a few bytes, so asking the mirror would only add requests.
    is_idle: AtomicBool,
}

impl EarlyTides {
    pub fn new(places: Places) -> Self {
        Self { places, detour: Detour::default(), is_idle: true.into() }
    }

    fn mirror(&self) -> Option<Bucket> {
        self.places.local_mirror()?.bucket().ok().cloned()
    }

    /// Reads the home's slot `key`, which `is_expected` to be filled or not.
    pub async fn read(&self, key: ObjectKey, is_expected: bool) -> Result<Option<Slot<Tide>>> {
        let is_used = !self.is_idle.load(Relaxed) && !self.detour.is_avoided();
        match is_used.then(|| self.mirror()).flatten() {
            Some(mirror) => Box::pin(self.fetch_early(&mirror, key, is_expected)).await,
            None => read_slot(self.places.home(), key).await,
        }
    }

    /// Notes that the reader has taken `tide`.
    pub fn on_returned(&self, tide: &Tide) {
        let Some(mirror) = self.mirror() else { return };
        let is_idle = is_idle_after(tide);
        self.is_idle.store(is_idle, Relaxed);
        if self.detour.is_avoided() && !is_idle {
            self.count_fallback("missing_tide");
            self.detour.try_again(&mirror, tide.header.id().key(), TRIAL_TIMEOUT);
        }
    }

    async fn fetch_early(
        &self,
        mirror: &Bucket,
        key: ObjectKey,
        is_expected: bool,
    ) -> Result<Option<Slot<Tide>>> {
        let (home, watch) = (self.places.home(), DownloadWatch::default());
        let get = |delay| get_after(delay, mirror, key, &watch);
        let lead = MIN_LEAD.max(mirror.min_rtt() / 2);
        let delay = home.min_rtt().saturating_sub(mirror.min_rtt() + lead);
        let patience = mirror.slow_read_time(key).min(mirror.min_rtt() + MAX_EXTRA_TIME);
        let mut first = pin!(maybe_done(get(delay)));
        let mut late = pin!(maybe_done(async {
            sleep(delay).await;
            until_late(patience, &watch).await;
        }));
        let mut from_home = pin!(maybe_done(read_slot(home, key)));
        let meanwhile = async {
            select(first.as_mut(), late.as_mut()).await;
            if is_expected && !matches!(first.as_mut().output_mut(), Some(Some(_))) {
                join(first.as_mut(), from_home.as_mut()).await;
            }
            first.as_mut().await;
            pending().await
        };
        let size = tokio::select! {
            biased;
            size = home.head(key) => size?,
            never = meanwhile => never,
        };
        let Some(size) = size else { return Ok(None) };
        if may_be_seal(size) {
            return read_slot(home, key).await;
        }
        let decode = |bytes: Option<Bytes>| {
            Tide::decode(key, bytes.filter(|it| it.len() as u64 == size)?).ok()
        };
        let mut first = pin!(async {
            first.as_mut().await;
            first.as_mut().take_output().flatten()
        });
        let is_late = tokio::select! {
            biased;
            bytes = &mut first => match decode(bytes) {
                Some(tide) => return Ok(self.on_early(tide)),
                None => false,
            },
            () = late => true,
        };
        // The gatherer's PUT may only be a little late, so the mirror can still beat the home.
        let once_more = async { decode(if is_late { first.await } else { get(lead).await }) };
        self.count_fallback(if is_late { "slow_tide" } else { "missing_tide" });
        tokio::select! {
            biased;
            Some(tide) = once_more => Ok(self.on_early(tide)),
            () = from_home.as_mut() => {
                self.detour.record(false);
                from_home.take_output().expect("the home has answered")
            }
        }
    }

    fn on_early(&self, tide: Tide) -> Option<Slot<Tide>> {
        self.detour.record(true);
        Some(Slot::Filled(tide))
    }

    fn count_fallback(&self, reason: &'static str) {
        self.places.local_mirror().inspect(|mirror| count_fallback(mirror.name(), reason));
    }
}

async fn get_after(
    delay: Duration,
    mirror: &Bucket,
    key: ObjectKey,
    watch: &DownloadWatch,
) -> Option<Bytes> {
    if !delay.is_zero() {
        sleep(delay).await;
    }
    watch.watch(mirror.get(key)).await.ok().flatten()
}
