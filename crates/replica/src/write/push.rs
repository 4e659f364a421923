//! Pushing the segments of one log: group commit, with several PUTs in flight.
//!
//! Writes are acknowledged in the order of the slots, whatever the order in which the PUTs finish
//! (rule L3 in `docs/protocol.md`).

use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt, stream};
use tidemark_bucket::ObjectKey;
use tidemark_bucket::log::{PutOutcome, put_slot};
use tidemark_bucket::timing::MAX_SEGMENTS_IN_FLIGHT;
use tidemark_crdt::{Position, TideNo};
use tokio::time::{Instant, sleep_until};

use super::log_lifecycle::{EndedLog, close_sealed_log, seal_own_log};
use super::push_schedule::{Conditions, PushSchedule};
use super::segment_repair::run_segment_repair;
use crate::shared::Shared;

/// An idle log pushes an empty segment at least this often (rule W4).
const MAX_IDLE_PUSH_INTERVAL: Duration = Duration::from_secs(10);

/// Pushes the segments of one log.
pub(super) struct Pusher<'a> {
    shared: &'a Shared,
    schedule: PushSchedule,
    /// When an idle log next pushes an empty segment, to raise its floor from `floor`.
    next_idle_push: Instant,
    /// The last tide that had been applied when a segment was cut.
    floor: TideNo,
}

impl<'a> Pusher<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        let next_idle_push = Instant::now() + Self::idle_push_interval(shared);
        Self {
            shared,
            schedule: PushSchedule::new(shared.config.push_gap),
            next_idle_push,
            floor: 0,
        }
    }

    /// Short enough that an idle log raises its floor several times before the gatherer would seal
    /// it (rule G3).
    fn idle_push_interval(shared: &Shared) -> Duration {
        MAX_IDLE_PUSH_INTERVAL.min(shared.settings.retire_after / 6)
    }

    /// Pushes until the log has ended, and then closes it.
    pub async fn run(mut self) -> Option<EndedLog<'a>> {
        let (shared, bucket) = (self.shared, &self.shared.bucket);
        let mut storing = FuturesOrdered::new();
        let mut repairing = std::pin::pin!(run_segment_repair(bucket, || {
            shared.lock().own_log()?.uncovered().next()
        }));
        loop {
            let status = {
                let state = shared.lock();
                state.own_log().map(|own| (own.has_unsent(), state.is_closing()))
            };
            let Some((has_unsent, closing)) = status else {
                return close_sealed_log(shared, storing);
            };
            if closing && !has_unsent && storing.is_empty() {
                return seal_own_log(shared).await;
            }
            let earliest = self.schedule.earliest();
            let due = if has_unsent { earliest } else { earliest.max(self.next_idle_push) };
            // While a segment is being throttled, later writes wait and then share the next one.
            let max_in_flight =
                if bucket.is_overloaded_with_writes() { 1 } else { MAX_SEGMENTS_IN_FLIGHT };
            let may_push = storing.len() < max_in_flight;
            tokio::select! {
                biased;
                // `storing` yields in the order of the slots.
                Some((position, put_outcome)) = storing.next() => {
                    if !on_put_outcome(shared, position, put_outcome) {
                        let in_flight = stream::iter([(position, put_outcome)]).chain(storing);
                        return close_sealed_log(shared, in_flight);
                    }
                }
                // A timer would round a push that is already due up to the next millisecond.
                () = async { if due > Instant::now() { sleep_until(due).await } }, if may_push => {
                    if let Some((position, bytes)) = self.cut() {
                        let store = put_slot(bucket, ObjectKey::Segment(position), bytes);
                        storing.push_back(store.map(move |put_outcome| (position, put_outcome)));
                    }
                    // Other tasks run between the segments of a burst.
                    if self.schedule.earliest() <= Instant::now() {
                        tokio::task::yield_now().await;
                    }
                }
                () = shared.push_wanted() => {}
                () = &mut repairing => {}
            }
        }
    }

    /// Cuts and encodes the next segment, unless it would have no writes and the same floor.
    fn cut(&mut self) -> Option<(Position, Bytes)> {
        let now = Instant::now();
        let mut state = self.shared.lock();
        let (applied, own) = (state.header(), state.own_log()?);
        self.next_idle_push = now + Self::idle_push_interval(self.shared);
        if !own.has_unsent() && applied.tide == self.floor {
            return None;
        }
        self.floor = applied.tide;
        let bucket = &self.shared.bucket;
        let conditions = Conditions {
            is_far: bucket.is_far(),
            jitter: bucket.segment_jitter(),
            is_short_of_cpu: self.shared.cpu.is_under_pressure(),
            is_throttled: bucket.needs_longer_gaps(),
            min_gap: own.min_push_gap(),
        };
        let send_timing = if own.has_full_segment() {
            self.schedule.push_in_burst(now)
        } else {
            self.schedule.push(now, own.has_unsent(), conditions)
        };
        let segment = state.cut_segment(send_timing, bucket.credible_wall_clock_ms(), now)?;
        // Encoding compresses up to a megabyte, which must not delay the replica's other threads.
        drop(state);
        Some(segment.encode())
    }
}

/// Handles the outcome of the PUT at `position`. Returns whether the log can continue.
fn on_put_outcome(shared: &Shared, position: Position, put_outcome: PutOutcome) -> bool {
    let mut state = shared.lock();
    if put_outcome == PutOutcome::Ours {
        state.acknowledge(position);
    }
    // The segment can be saved although the slot holds something else. If a tide has covered the
    // segment, then it was swept, and what the slot holds now is a false seal (rule L6).
    state.own_log().is_some_and(|own| own.has_saved(position))
}
