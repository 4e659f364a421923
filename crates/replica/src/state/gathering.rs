//! For how long nobody has gathered (rule R2d in `docs/protocol.md`). Saved writes are in no tide
//! meanwhile, so a replica that has the newest tide may still lack them.

use std::time::Duration;

use tidemark_bucket::Nonce;
use tidemark_bucket::format::{Announcements, SendTiming, TideHeader};
use tidemark_bucket::timing::{HEARTBEAT_TIDE_INTERVAL, MAX_FRESH_AGE, MAX_TIDES_IN_FLIGHT};
use tidemark_crdt::TideNo;
use tidemark_log::SendClock;
use tokio::time::Instant;

/// A healthy gatherer stores a tide within this time.
const USUAL_UPLOAD_TIME: Duration = Duration::from_millis(500);

pub(super) struct Gathering {
    /// When the last tide would have come without an unusual delay. A tide counts only if its gatherer
    /// has read every log since it took over.
    last_at: Instant,
    send_clock: SendClock,
    /// The last tide, whether or not it counts.
    last_sent: Option<Sending>,
    /// A tide of the same term that no later one has acknowledged yet.
    unacknowledged: Option<Arrival>,
    /// How far the gatherer was behind some log when it cut the last tide.
    unread: Duration,
    /// When the first large tide came of a term that is still catching up.
    catching_up_since: Option<Instant>,
}

/// When a tide was sent.
#[derive(Clone, Copy)]
struct Sending {
    term: Nonce,
    /// By the gatherer's timer.
    sent: Duration,
    /// By this one. It is unknown while a term has only just begun, since its uploads may take any time.
    date: Option<Instant>,
}

/// Relates the gatherer's timer to this one.
struct Arrival {
    tide: TideNo,
    sent: Duration,
    /// When the tide came, if the replica was waiting for it. Otherwise, when it last did not exist.
    at: Instant,
}

impl Gathering {
    pub fn new(now: Instant) -> Self {
        Self {
            last_at: now,
            send_clock: SendClock::default(),
            last_sent: None,
            unacknowledged: None,
            unread: Duration::ZERO,
            catching_up_since: None,
        }
    }

    /// Notes a tide that is applied `now`, when the last pull is `pull_age` old.
    ///
    /// It counts from its sending, since it may be part of a backlog, or its upload may have been slow.
    /// Its own arrival proves nothing about that. But a tide that acknowledges an earlier one was sent
    /// after that one was stored.
    pub fn on_tide(
        &mut self,
        header: &TideHeader,
        announcements: &Announcements,
        pull_age: Duration,
        now: Instant,
    ) {
        let absence = if pull_age > MAX_FRESH_AGE { pull_age } else { Duration::ZERO };
        let mut at = now.checked_sub(absence).unwrap_or(self.last_at);
        let timing = announcements.send_timing;
        let sent = Duration::from_millis(self.send_clock.sent_ms(header, timing.at_ms));
        let later = |at: Instant, by: Duration| at + by.min(now - at);
        let date = match self.last_sent {
            Some(before) if before.term == header.term => {
                let carried = before.date.map(|at| later(at, sent - before.sent));
                match self.unacknowledged.take_if(|it| it.tide <= header.acknowledged) {
                    // The date so far may rest on the arrivals of a backlog, whose uploads were slow too.
                    Some(proof) if proof.was_slow(header, sent, timing) => Some(proof.at),
                    Some(proof) => {
                        let wait = HEARTBEAT_TIDE_INTERVAL.min(sent - proof.sent);
                        carried.max(Some(later(proof.at, wait)))
                    }
                    None => carried,
                }
            }
            before => {
                (self.unacknowledged, at) = (None, at.max(self.last_at));
                // A replica that has just started goes by the arrival of its first tide.
                before.is_none().then_some(at)
            }
        };
        self.last_sent = Some(Sending { term: header.term, sent, date });
        self.unacknowledged.get_or_insert(Arrival { tide: header.tide, sent, at });
        if let Some(at) = date.filter(|_| !is_catching_up(header)) {
            self.last_at = at;
            self.unread = Duration::from_millis(announcements.unread_ms.into());
        }
    }

    /// Makes the last tide older by `missed`, which the timer has not counted.
    pub fn move_back(&mut self, missed: Duration) {
        let move_back = |at: &mut Instant| *at = at.checked_sub(missed).unwrap_or(*at);
        move_back(&mut self.last_at);
        if let Some(Sending { date: Some(at), .. }) = &mut self.last_sent {
            move_back(at);
        }
        self.unacknowledged = None;
    }

    /// The time as of which the send window counts the tide with `header`, which is applied `now`.
    /// Large tides are late because of their bytes, so their delay is part of the backlog.
    /// A takeover's silence is not, so a term that is catching up counts only from its first large tide.
    pub fn delivered_at(&mut self, header: &TideHeader, now: Instant) -> Instant {
        if !is_catching_up(header) {
            self.catching_up_since = None;
            return if header.next_may_be_large { now } else { self.last_at };
        }
        if header.next_may_be_large {
            self.catching_up_since.get_or_insert(now);
        }
        self.last_at + self.catching_up_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// The time since the last tide with the writes of every log.
    pub fn age(&self, now: Instant) -> Duration {
        now - self.last_at + self.unread
    }

    /// The time by which the next such tide is overdue.
    pub fn overdue(&self, now: Instant) -> Duration {
        self.age(now).saturating_sub(HEARTBEAT_TIDE_INTERVAL)
    }
}

impl Arrival {
    /// Whether this tide's upload was slow. The one that acknowledges it has `header` and `timing`, and
    /// was `sent` then.
    fn was_slow(&self, header: &TideHeader, sent: Duration, timing: SendTiming) -> bool {
        let announced = Duration::from_millis(timing.gap_ms.into());
        let gap = if timing.steady { announced } else { HEARTBEAT_TIDE_INTERVAL };
        // More tides than that were not in flight, but skipped by a resync.
        let follows_closely = header.tide - self.tide <= MAX_TIDES_IN_FLIGHT as TideNo;
        follows_closely && sent - self.sent > gap + USUAL_UPLOAD_TIME
    }
}

/// Whether the gatherer has yet to read every log since it took over.
fn is_catching_up(header: &TideHeader) -> bool {
    header.lineage.last().is_some_and(|ended| header.caught_up <= ended.tide)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent(at_ms: u64) -> Announcements {
        SendTiming { at_ms, ..SendTiming::default() }.into()
    }

    #[test]
    fn neither_a_dead_gatherers_late_tide_nor_its_successors_first_ends_the_wait() {
        let (start, old) = (Instant::now(), TideHeader { tide: 9, ..TideHeader::first(Nonce(1)) });
        let (mut gathering, later) = (Gathering::new(start), start + Duration::from_secs(4));
        gathering.on_tide(&old, &sent(1000), Duration::ZERO, start);
        gathering.on_tide(&old, &sent(1100), Duration::ZERO, later);
        let new = old.succeeded_by(Nonce(2), old.gatherer.clone());
        gathering.on_tide(&new, &sent(0), Duration::ZERO, later);
        assert_eq!(gathering.overdue(later), Duration::from_millis(2900));
        gathering.on_tide(
            &TideHeader { caught_up: new.tide, acknowledged: new.tide, ..new },
            &sent(500),
            Duration::ZERO,
            later,
        );
        assert_eq!(gathering.overdue(later), Duration::ZERO);
    }

    #[test]
    fn the_time_of_slow_uploads_counts_from_the_first_tide_of_a_term() {
        let (start, old) = (Instant::now(), TideHeader { tide: 9, ..TideHeader::first(Nonce(1)) });
        let mut gathering = Gathering::new(start);
        gathering.on_tide(&old, &sent(0), Duration::ZERO, start);
        let first = old.succeeded_by(Nonce(2), old.gatherer.clone());
        // A tide is sent each second, and takes four.
        for second in 0..20 {
            let tide = first.tide + second;
            let acknowledged = tide.saturating_sub(4).max(old.tide);
            let mut header = TideHeader { tide, acknowledged, caught_up: tide, ..first.clone() };
            header.clocks.store.time_s = second;
            let now = start + Duration::from_secs(second + 4);
            gathering.on_tide(&header, &sent(1000 * second), Duration::ZERO, now);
            assert!(gathering.age(now) >= Duration::from_secs(3), "in second {second}");
        }
    }

    #[test]
    fn a_replica_that_starts_during_slow_uploads_learns_their_time() {
        let start = Instant::now();
        let mut gathering = Gathering::new(start);
        // A tide is sent each second, and takes four. The first ten are a backlog.
        for second in 0..20_u64 {
            let (tide, first) = (second + 10, TideHeader::first(Nonce(1)));
            let mut header = TideHeader { tide, acknowledged: tide - 4, ..first };
            header.clocks.store.time_s = second;
            let now = start + Duration::from_secs(second.saturating_sub(9));
            gathering.on_tide(&header, &sent(1000 * second), Duration::ZERO, now);
            assert!(
                second < 16 || gathering.age(now) >= Duration::from_secs(3),
                "in second {second}"
            );
        }
    }

    #[test]
    fn the_large_tides_of_a_new_term_age_the_backlog_and_the_silence_before_them_does_not() {
        let (start, old) = (Instant::now(), TideHeader { tide: 9, ..TideHeader::first(Nonce(1)) });
        let (mut gathering, at) = (Gathering::new(start), |s| start + Duration::from_secs(s));
        let small = old.succeeded_by(Nonce(2), old.gatherer.clone());
        let small = TideHeader { next_may_be_large: false, ..small };
        let large = TideHeader { next_may_be_large: true, ..small.clone() };
        let caught_up = TideHeader { caught_up: large.tide, ..large.clone() };
        let tides = [(&small, 3), (&large, 4), (&large, 7), (&small, 8), (&caught_up, 9)];
        let counted = tides.map(|(header, second)| gathering.delivered_at(header, at(second)));
        assert_eq!(counted, [0, 0, 3, 4, 9].map(at));
    }

    /// Applies the tide that an idle gatherer of `term` has sent in this `second`.
    fn heartbeat(gathering: &mut Gathering, term: u64, second: u64, age_s: u64, now: Instant) {
        let first = TideHeader::first(Nonce(term));
        let mut header = TideHeader { tide: second + 1, acknowledged: second, ..first };
        header.clocks.store.time_s = second;
        gathering.on_tide(&header, &sent(second * 1000), Duration::from_secs(age_s), now);
    }

    #[test]
    fn a_backlog_is_not_new_and_two_timely_tides_end_the_wait() {
        // The whole backlog, its end after a resync, and one with a takeover.
        for (first, last_term) in [(1, 1), (11, 1), (1, 2)] {
            let start = Instant::now();
            let (mut gathering, at) = (Gathering::new(start), |s| start + Duration::from_secs(s));
            heartbeat(&mut gathering, 1, 0, 0, start);
            for second in first..=12 {
                let term = if second > 6 { last_term } else { 1 };
                heartbeat(&mut gathering, term, second, 22, at(22));
            }
            assert!(gathering.overdue(at(22)) >= Duration::from_secs(9));
            (23..=24).for_each(|it| heartbeat(&mut gathering, last_term, it, 0, at(it)));
            assert_eq!(gathering.overdue(at(25)), Duration::ZERO);
        }
    }

    #[test]
    fn a_backlog_is_not_new_after_a_suspend_that_stopped_the_timer() {
        let now = Instant::now() + Duration::from_secs(60);
        let mut gathering = Gathering::new(now);
        heartbeat(&mut gathering, 1, 0, 0, now);
        gathering.move_back(Duration::from_secs(22));
        (1..=12).for_each(|second| heartbeat(&mut gathering, 1, second, 22, now));
        assert_eq!(gathering.overdue(now), Duration::from_secs(9));
    }
}
