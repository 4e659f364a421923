//! Probes of the copies of tides that are still to come (rule R2 in `docs/protocol.md`).
//!
//! An age is [confirmed](super::confirmed) by the 404s of two objects. While tides come often, those
//! are usually two slots. Otherwise the reader finds too few slots free, and a copy is the other.
//!
//! A far gatherer stores a copy a long round trip before its slot, so the 404 of a copy soon is too
//! old. These probes then ask for later slots instead, or as well.

use std::ops::Range;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidemark_bucket::format::{Tide, TideId};
use tidemark_bucket::timing::MAX_FRESH_AGE;
use tidemark_bucket::{Bucket, Priority};
use tokio::time::{Instant, sleep_until};

use super::confirmed::Confirmed;

/// The time between two probes while no tide comes, plus a round trip. The rest of a fresh age is
/// for the gatherer to fill the slot, and for the reader's next GET.
const INTERVAL: Duration = Duration::from_millis(480);
const MIN_INTERVAL: Duration = Duration::from_millis(160);
/// A tide causes a probe if the age would otherwise come this close to stale.
const MARGIN: Duration = Duration::from_millis(300);
/// The usual time from a tide's copy until readers can fetch the tide.
const FILL_TIME: Duration = Duration::from_millis(140);
const LONG_GAP: Duration = Duration::from_millis(250);
const MAX_IN_FLIGHT: usize = 6;

/// A HEAD of a slot, or of its copy.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    slot: TideId,
    is_of_copy: bool,
    sent_at: Instant,
}

impl Probe {
    /// Counts this probe's 404. The reader's next slot is `head`.
    pub fn count_miss(self, confirmed: &mut Confirmed, head: TideId) {
        match self.is_of_copy {
            true => confirmed.on_no_copy(self.slot, self.sent_at, head),
            false => confirmed.on_free_slot(self.slot, self.sent_at, head),
        }
    }
}

pub(super) struct CopyProbes {
    bucket: Bucket,
    /// Each gives whether the object was there, unless it has failed.
    in_flight: FuturesUnordered<BoxFuture<'static, (Probe, Option<bool>)>>,
    is_gatherer_far: bool,
    /// The gap of the last tide, if that was not steady.
    quiet_gap: Option<Duration>,
    /// The probes that the last tide has caused, by their distance from the next slot. They are sent
    /// once no further tide is ready.
    planned: Range<u64>,
    /// The last next slot that was found to have a copy.
    copied: Option<TideId>,
    /// How many probes of later slots in a row have found a copy.
    hits_ahead: u64,
    sent_at: Instant,
    /// When a probe of the next slot was last needless, as after a steady tide.
    needless_at: Instant,
}

impl CopyProbes {
    pub fn new(bucket: Bucket) -> Self {
        let now = Instant::now();
        Self {
            bucket,
            in_flight: FuturesUnordered::new(),
            is_gatherer_far: false,
            quiet_gap: None,
            planned: 0..0,
            copied: None,
            hits_ahead: 0,
            sent_at: now,
            needless_at: now,
        }
    }

    /// Notes a tide, and plans probes if the reader would soon be stale without them.
    pub fn on_tide(&mut self, tide: &Tide, confirmed: &Confirmed) {
        let timing = tide.announcements.send_timing;
        let gap = Duration::from_millis(timing.gap_ms.max(1).into());
        self.is_gatherer_far =
            Duration::from_millis(tide.announcements.distance_ms.into()) > FILL_TIME;
        let is_needed = |wait| {
            confirmed.is_near_end()
                && confirmed.needs_copy(MAX_FRESH_AGE.saturating_sub(wait + MARGIN))
        };
        // Backpressure causes a tide at every tick too.
        if !timing.steady && timing.pressure == 0 {
            self.quiet_gap = Some(gap);
            self.planned = 0..u64::from(is_needed(INTERVAL));
            return;
        }
        self.needless_at = Instant::now();
        // The first tide after a quiet spell is found up to a gap late, and the last 404s are old.
        let late_by = self.quiet_gap.take().filter(|_| self.is_gatherer_far);
        let lag = self.bucket.min_rtt() + FILL_TIME + late_by.unwrap_or_default();
        let ahead = lag.div_duration_f64(gap) as u64;
        let ahead = ahead + self.hits_ahead;
        // After a long gap it would be too late to try a later slot.
        let count = if gap >= LONG_GAP { 2 } else { 1 };
        // The send times of a far gatherer's tides do not carry an age forward in time.
        let pause = if self.is_gatherer_far { MARGIN / 3 } else { MARGIN };
        let is_due =
            (count > 1 || late_by.is_some() || self.sent_at.elapsed() >= pause) && is_needed(gap);
        self.planned = if is_due { ahead..ahead + count } else { 0..0 };
    }

    /// Waits until a probe finds nothing, and returns it. While no tide
    /// comes, it probes the reader's next slot `head`, if that `is_wanted`. Safe to cancel.
    pub async fn next_miss(&mut self, head: TideId, is_wanted: impl Fn() -> bool) -> Probe {
        for ahead in std::mem::take(&mut self.planned) {
            if !self.bucket.limits(Priority::ColdRead) {
                self.send(
                    TideId { tide: head.tide + ahead, ..head },
                    ahead == 0 || !self.is_gatherer_far,
                );
            }
        }
        loop {
            let interval = INTERVAL.saturating_sub(self.bucket.min_rtt()).max(MIN_INTERVAL);
            let is_due = tokio::select! {
                biased;
                Some((probe, is_there)) = self.in_flight.next() => match is_there {
                    Some(false) => {
                        self.hits_ahead = 0;
                        return probe;
                    }
                    // That tide is about to come. A miss of the slot after it counts from then on.
                    Some(true) if probe.slot == head => self.copied.replace(head) != Some(head),
                    Some(true) => {
                        self.hits_ahead += 1;
                        false
                    }
                    None => false,
                },
                () = sleep_until(self.sent_at.max(self.needless_at) + interval) => true,
            };
            if is_due && is_wanted() {
                let next = TideId { tide: head.tide + 1, ..head };
                self.send(if self.copied == Some(head) { next } else { head }, true);
                if self.is_gatherer_far {
                    self.send(next, false);
                }
            } else if is_due {
                self.needless_at = Instant::now();
            }
        }
    }

    fn send(&mut self, slot: TideId, is_of_copy: bool) {
        let (bucket, sent_at) = (self.bucket.clone(), Instant::now());
        self.sent_at = sent_at;
        if self.in_flight.len() < MAX_IN_FLIGHT {
            let probe = async move {
                let key = if is_of_copy { slot.copy_key() } else { slot.key() };
                (
                    Probe { slot, is_of_copy, sent_at },
                    bucket.head(key).await.ok().map(|it| it.is_some()),
                )
            };
            self.in_flight.push(probe.boxed());
        }
    }
}
