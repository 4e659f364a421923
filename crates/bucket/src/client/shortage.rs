//! The one signal that a store is short of capacity, and the callers' access to the
//! [budget for repeats](super::repeats).
//!
//! A store shows a shortage by [503s](super::throttling), or by [a queue or late answers](super::queueing).
//! A process with few requests may see neither, so the gatherer repeats in each tide what most replicas
//! report. That holds until the next tide, so it outlasts a jam and a change of term. Replicas report only
//! their own evidence, or the flag would keep itself alive.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

use super::class::Direction;
use crate::format::SendTiming;
use crate::timing::{MAX_QUEUE_GAP, MAX_STRETCHED_GAP};
use crate::{Bucket, Priority};

impl Bucket {
    /// Whether the store is short of capacity, by this process's requests or by the latest tide.
    pub fn is_short(&self) -> bool {
        self.is_throttled() || self.is_slow() || self.fleet_shortage() != 0
    }

    /// Whether it shows that by 503s. Only those end if enough work waits: a bad link stays slow. So work
    /// that would wait for as long as the shortage lasts asks this.
    pub fn is_throttled(&self) -> bool {
        self.limits(Priority::ColdRead) || self.fleet_shortage() & SendTiming::THROTTLED != 0
    }

    /// Whether this process's own requests for tides or segments meet a growing queue, or keep being
    /// answered late.
    pub fn is_slow(&self) -> bool {
        self.is_queueing() || self.are_answers_late()
    }

    /// Whether requests for tides or segments have lately met a growing queue.
    pub fn is_queueing(&self) -> bool {
        self.shared.sender.monitor().is_queueing()
    }

    /// Whether requests surely wait in the store. Late answers alone may come from a bad link.
    pub fn meets_queue(&self) -> bool {
        self.is_queueing()
            || self.fleet_shortage() & SendTiming::QUEUEING != 0 && self.are_answers_late()
    }

    fn are_answers_late(&self) -> bool {
        !self.is_link_slow() && self.shared.sender.monitor().are_answers_late()
    }

    /// The least time between two tides, pushes or repeated probes. It is zero unless the store
    /// queues, or reads have just become slower.
    pub fn queue_gap(&self) -> Duration {
        let meets_queue = self.meets_queue();
        let monitor = self.shared.sender.monitor();
        match meets_queue {
            true => (2 * monitor.latency_rise()).clamp(MAX_STRETCHED_GAP, MAX_QUEUE_GAP),
            false => monitor.read_latency_rise().min(MAX_STRETCHED_GAP),
        }
    }

    fn fleet_shortage(&self) -> u8 {
        self.database.fleet_shortage.load(Relaxed)
    }

    /// Notes what the `timing` of the latest tide says of the store, in a fleet of so many `replicas`.
    pub fn note_tide(&self, timing: SendTiming, replicas: usize) {
        // A queue is over once the gaps shrink again. Throttling has limits that end more slowly.
        let is_stretched = Duration::from_millis(timing.gap_ms.into()) >= MAX_STRETCHED_GAP;
        let of_store = SendTiming::THROTTLED | (SendTiming::QUEUEING * u8::from(is_stretched));
        self.database.fleet_shortage.store(timing.pressure & of_store, Relaxed);
        let is_throttled = timing.pressure & SendTiming::THROTTLED != 0;
        self.shared.sender.monitor().set_fleet_throttled(is_throttled.then_some(replicas));
    }

    /// Whether reads may be sent in advance, only to save time, as those of a burst are.
    pub fn has_room(&self) -> bool {
        self.has_room_for(Direction::Reads)
    }

    pub(super) fn has_room_for(&self, direction: Direction) -> bool {
        let is_short = self.is_short();
        let mut monitor = self.shared.sender.monitor();
        !is_short && monitor.read_latency_rise().is_zero() && monitor.repeats(direction).has_room()
    }

    /// Whether this store may get a read of this `priority` that repeats another. If so, that is charged.
    pub fn try_repeat(&self, priority: Priority) -> bool {
        self.try_repeat_of(priority, Instant::now())
    }

    /// The same for a read that another store has had since it was `sent`. A quick answer of this one since
    /// then shows that it has not stopped too.
    pub fn try_repeat_of(&self, priority: Priority, sent: Instant) -> bool {
        self.take_token(Direction::Reads, priority == Priority::Log, sent)
    }

    /// The same for a write.
    pub fn try_repeat_write(&self) -> bool {
        self.take_token(Direction::Writes, true, Instant::now())
    }

    fn take_token(&self, direction: Direction, delays_writes: bool, sent: Instant) -> bool {
        self.shared.sender.monitor().repeats(direction).take(delays_writes, sent, Instant::now())
    }

    /// Notes that a read which repeats another has been answered before that one.
    pub fn note_repeat_won(&self) {
        self.shared.sender.monitor().repeats(Direction::Reads).on_win();
    }
}
