//! How new a reader's last tide is known to be (rule R2 in `docs/protocol.md`). No I/O.
//!
//! Freshness is inferred from a 404 for the next slot, but a 404 may also mean "already swept". So a
//! 404 is *verified* by a manifest that is read after it and does not cover the slot. Not every 404
//! needs that. Once the reader has verified one, each tide that arrives on time shows that it is still
//! at the end of the log. It checks again when no tide has come for 1.3 s.
//!
//! Tides that come after a 404 carry the freshness forward by their send times (see `cut_time`). It
//! never rests on the estimate that times the probes.

use std::time::Duration;

use tidemark_bucket::format::{SendTiming, TideHeader, TideId};
use tidemark_bucket::timing::{MAX_PROBE_INTERVAL, TRUST_404_FOR, overdue_after};
use tidemark_crdt::TideNo;
use tokio::time::Instant;

use super::confirmed::Confirmed;
use super::cut_time::CutTimeBound;
use super::quorum_age::QuorumAge;
use crate::SendClock;

#[derive(Default)]
pub(super) struct Freshness {
    /// The latest time at which the reader is known to have been at the end of the log. It is
    /// `None` until a 404 has been verified.
    verified_at: Option<Instant>,
    /// The time of the last 404 that a search for a lost tide has let count.
    cleared_at: Option<Instant>,
    /// The latest time at which the last tide is known to have been the newest.
    current_at: Option<Instant>,
    /// The latest time at which the reader looked for the next tide, and found none to apply.
    pulled_at: Option<Instant>,
    /// The first and the latest of the pulls that have followed each other without a break.
    unbroken: Option<(Instant, Instant)>,
    send_clock: SendClock,
    cut_time: CutTimeBound,
    pub confirmed: Confirmed,
    /// In a quorum, this takes the place of `confirmed`.
    pub in_quorum: QuorumAge,
    /// A slot ahead of the reader, and a time at which it had never been filled. Once the reader has
    /// the tide before that slot, it is current as of then.
    free_ahead: Option<(TideId, Instant)>,
}

impl Freshness {
    pub fn current_at(&self) -> Option<Instant> {
        self.current_at
    }

    /// When the reader last pulled (rule W7).
    pub fn pulled_at(&self) -> Option<Instant> {
        self.current_at.max(self.pulled_at)
    }

    /// A time after which the last tide was cut.
    pub fn cut_after(&self) -> Option<Instant> {
        self.cut_time.cut_after()
    }

    /// Notes the latest pull, and returns [`Progress::watched_until`](super::Progress::watched_until).
    pub fn extend_watch(&mut self) -> Option<Instant> {
        let latest = self.pulled_at()?;
        let unbroken = self.unbroken.filter(|&(_, last)| latest - last <= MAX_PROBE_INTERVAL);
        let first = unbroken.map_or(latest, |(first, _)| first);
        self.unbroken = Some((first, latest));
        (self.cut_after() >= Some(first)).then_some(latest)
    }

    pub fn is_verified(&self) -> bool {
        self.verified_at.is_some()
    }

    /// Whether no 404 has been verified, not even for a slot ahead.
    pub fn needs_free_slot(&self) -> bool {
        self.verified_at.is_none() && self.free_ahead.is_none()
    }

    pub fn is_behind(&self, now: Instant) -> bool {
        self.current_at.is_none_or(|at| now - at > TRUST_404_FOR)
    }

    /// How long before `sent_at` the reader was last at the end of the log. That does not count once
    /// there has been time for the next tide to be stored, folded, and swept after its `retention`.
    pub fn unverified_for(&self, sent_at: Instant, now: Instant, retention: Duration) -> Duration {
        let may_be_swept = self.current_at.is_none_or(|at| now - at >= retention);
        self.verified_at.filter(|_| !may_be_swept).map_or(Duration::MAX, |at| sent_at - at)
    }

    /// Whether the tide after one with `timing` was not yet overdue at `sent_at`.
    pub fn is_on_time(&self, sent_at: Instant, timing: SendTiming) -> bool {
        let limit = overdue_after(timing);
        self.verified_at.max(self.cleared_at).is_some_and(|at| sent_at - at <= limit)
    }

    /// Notes the next tide. The probes' estimate is that it was the newest until `newest_until`.
    pub fn on_tide(
        &mut self,
        header: &TideHeader,
        sent_ms: u64,
        newest_until: Option<Instant>,
        now: Instant,
    ) {
        let sent_ms = self.send_clock.sent_ms(header, sent_ms);
        let certain = self.cut_time.on_tide(header, sent_ms, now);
        self.confirmed.on_tide(header, sent_ms, now);
        self.in_quorum.on_tide(header, sent_ms, now);
        // After an estimate that is far later than what is certain, none is used until a free slot
        // has been verified again.
        let unproven = newest_until.zip(certain).map(|(until, certain)| until - certain);
        if unproven > Some(TRUST_404_FOR) {
            self.verified_at = None;
        }
        self.free_ahead.take_if(|(_, free_at)| now - *free_at > TRUST_404_FOR);
        let is_reached = |slot: TideId| slot.term == header.term && slot.tide <= header.tide + 1;
        let reached = self.free_ahead.take_if(|(slot, _)| is_reached(*slot)).map(|it| it.1);
        // The estimate comes from 404s, which may also mean "already swept".
        self.verified_at =
            self.verified_at.map(|at| at.max(newest_until.unwrap_or(at))).max(reached);
        self.current_at = self.current_at.max(certain).max(reached);
    }

    /// Counts a 404 for `slot` that is trusted. The reader's next slot is `head`.
    pub fn on_trusted(&mut self, slot: TideNo, free_at: Instant, head: TideNo) {
        self.cut_time.on_free_slot(slot.max(head), free_at);
        self.current_at = self.current_at.max((slot <= head).then_some(free_at));
    }

    /// Notes a probe that found no next tide, whether or not it shows that there is none.
    pub fn on_pull(&mut self, sent_at: Instant) {
        self.pulled_at = self.pulled_at.max(Some(sent_at));
    }

    /// Counts a 404 for `slot`, now that nothing has shown that the slot was ever filled.
    pub fn on_cleared(&mut self, slot: TideId, free_at: Instant, head: TideId) {
        self.cleared_at = Some(free_at);
        self.on_trusted(slot.tide, free_at, head.tide);
        self.confirmed.on_free_slot(slot, free_at, head);
    }

    /// Counts a 404 for the next slot `head`, or for an earlier one, that a check has verified.
    pub fn on_verified(&mut self, free_at: Instant, head: TideNo) {
        self.on_trusted(head, free_at, head);
        self.verified_at = self.verified_at.max(Some(free_at));
    }

    /// Counts a verified 404 for any `slot`. Returns whether the reader has reached that slot.
    pub fn on_absent(&mut self, slot: TideId, free_at: Instant, head: TideId) -> bool {
        // A slot beyond a seal is free for ever, so those of other terms show nothing.
        if slot.term != head.term {
            return false;
        }
        self.confirmed.on_free_slot(slot, free_at, head);
        if slot.tide <= head.tide {
            self.on_verified(free_at, head.tide);
            return true;
        }
        self.on_trusted(slot.tide, free_at, head.tide);
        self.free_ahead = Some((slot, free_at));
        false
    }

    /// Forgets the free slots after `head`. If the term ends there, they are free for ever, and say
    /// nothing about the successor's tides.
    pub fn on_new_term(&mut self, head: TideNo) {
        self.cut_time.forget_after(head);
        self.confirmed.on_new_term(head);
        self.in_quorum.on_new_term(head);
    }

    /// Makes all times earlier by `missed`, which the reader's timer has not counted.
    pub fn move_back(&mut self, missed: Duration) {
        let earlier = |at: Option<Instant>| at?.checked_sub(missed);
        self.cut_time.move_back(missed);
        self.confirmed.move_back(missed);
        self.in_quorum.move_back(missed);
        (self.verified_at, self.current_at) = (earlier(self.verified_at), earlier(self.current_at));
        (self.cleared_at, self.pulled_at, self.free_ahead) = (None, None, None);
        self.unbroken = None;
    }

    /// Leaves the reader as an estimate that was far too late does, if its last 404 is `age` old.
    #[cfg(test)]
    pub fn drop_estimate(&mut self, age: Duration) {
        self.cut_time.move_back(age);
        (self.verified_at, self.current_at) = (None, Some(Instant::now() - age));
    }
}
