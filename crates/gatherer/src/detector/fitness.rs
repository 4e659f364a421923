//! The gatherer's side of the detector: whether it should go on, offer its place, or stop.
//!
//! A gatherer whose reads fail cannot tell whether the fault is its own or the store's, and in the
//! second case a successor would do no better. So it does not simply stop. A tide names the logs
//! that it cannot read, and it leaves the next slot free for a second. A standby that can read those
//! logs, and store tides promptly, seals that slot. If there is none, the term goes on.
//!
//! A successor would also have the same backlog, so a gatherer that is gaining on its own makes no offer.
//! And while most logs are read well, the others count only if they are seconds behind.
//!
//! A gatherer whose tides keep being stored late does the same, and so does one that alone gets many 503s.

use std::time::Duration;

use tidemark_bucket::timing::{HEARTBEAT_TIDE_INTERVAL, OFFER_AFTER, SLOW_READ};
use tidemark_crdt::LogId;
use tidemark_log::Trouble;
use tokio::time::Instant;

use super::FalseTakeovers;

/// An offer names at most this many logs.
pub(crate) const MAX_OFFERED_LOGS: usize = 8;
/// A replica that gathers finishes its backlog before it hands over, because the compactor would
/// have to read it all again. The replica may be too slow ever to finish, so it has only this long.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// A gatherer offers its place if none of its reads was answered for this long.
const READ_SILENCE: Duration = Duration::from_secs(2);
/// After this long it stops, since it could not even learn that it has been replaced. That is
/// longer than the timeout of a request, so that slow answers never end a term.
const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// A tide that is not stored after this long is overdue.
const TIDE_OVERDUE_AFTER: Duration = Duration::from_secs(3);
/// A small tide is late after this long. A standby that passes its checks needs less for the two PUTs.
const TIDE_LATE_AFTER: Duration = SLOW_READ.saturating_mul(2);
/// A refused tide is held up after this long, which is time for two more rounds of attempts.
const HELD_UP_AFTER: Duration = Duration::from_millis(800);
/// One failure or slow answer gives a reader at least this long to reach the end of its log.
const RECOVERY_TIME: Duration = Duration::from_secs(1);
/// Trouble counts for this long after its latest sign, which is more than a request's timeout. A
/// reader that is behind for longer than that only has a backlog.
const TROUBLE_TTL: Duration = Duration::from_secs(5);
/// Offers delay the logs that can be read. So once no standby has accepted one for this long,
/// ordinary tides are cut for [`OFFER_PAUSE`] between two offers.
const URGENT_OFFER_TIME: Duration = Duration::from_secs(6);
const OFFER_PAUSE: Duration = Duration::from_secs(3);
/// A term's loop that is this late was paused, or busy.
const STALL: Duration = Duration::from_millis(400);
/// An offer or a report of throttling explains a takeover for this long.
const EXPLAINS_FOR: Duration = Duration::from_secs(10);
/// If the store throttles the replicas too, their segments say so within this time.
const REPORT_DELAY: Duration = Duration::from_secs(4);

/// What a gatherer has measured at one moment.
pub(crate) struct Measurements {
    /// When a tide was last stored, or else when the term began.
    pub last_stored: Instant,
    /// The oldest tide in flight.
    pub oldest_put: Option<Put>,
    /// Whether the tides in flight, or the downloads, are large enough to fill the link.
    pub is_link_full: bool,
    /// When any part of an answer to a read last came, and when a write was last answered.
    pub last_read: Option<Instant>,
    pub last_write: Option<Instant>,
    /// Whether so many places of a quorum are silent or unsound that no tide can be stored.
    pub lacks_majority: bool,
    pub are_writes_throttled: bool,
    pub are_many_writes_throttled: bool,
    pub are_reads_limited: bool,
    /// Whether segments are coming in, and whether most of them report throttling.
    pub has_reports: bool,
    pub is_fleet_throttled: bool,
    /// Each live log, with whatever keeps its reader from its end.
    pub logs: Vec<(LogId, Option<Trouble>)>,
    pub trouble_with_joins: Option<Trouble>,
    pub is_asked_to_stop: bool,
    /// Whether a stored tide shows that this term has read the backlog that it took over.
    pub has_caught_up: bool,
    pub false_takeovers: FalseTakeovers,
}

/// The PUT of a tide.
#[derive(Clone, Copy)]
pub(crate) struct Put {
    pub began: Instant,
    /// Whether too few bytes are in flight to explain any delay.
    pub is_small: bool,
    /// Whether it has failed, and is being repeated.
    pub has_failed: bool,
    /// Whether it has used up the time for which it may send heartbeats.
    pub has_given_up: bool,
}

/// What a gatherer should do at a tick.
pub(crate) enum Verdict {
    GoOn,
    /// It should cut no tide now.
    Wait,
    /// The next tide should be an offer that names these logs.
    Offer(Vec<LogId>),
    Stop(Ending),
}

/// Why a term has ended.
pub(crate) struct Ending {
    pub why: &'static str,
    /// Whether the gatherer was replaced although it was alive, and had not offered its place.
    pub is_false_takeover: bool,
    /// Whether it could not read, or could not store a tide.
    pub has_failed: bool,
    /// Whether that was because an upload had used up its allowance.
    pub has_given_up: bool,
    /// Whether it should begin the next term itself, at once.
    pub goes_on: bool,
    /// Whether it has waited for every tide in flight.
    pub is_idle: bool,
}

impl Ending {
    /// The gatherer stops with no tide in flight, and begins the next term itself.
    pub fn going_on(why: &'static str) -> Verdict {
        let (is_false_takeover, has_failed, has_given_up) = Default::default();
        let (goes_on, is_idle) = (true, true);
        Verdict::Stop(Self { why, is_false_takeover, has_failed, has_given_up, goes_on, is_idle })
    }

    /// The gatherer stops by its own decision. A standby will find the silence, and seal the term.
    fn voluntary(why: &'static str, has_failed: bool) -> Verdict {
        Verdict::Stop(Self {
            why,
            is_false_takeover: false,
            has_failed,
            has_given_up: false,
            goes_on: false,
            is_idle: false,
        })
    }
}

/// What a gatherer remembers of its own work in one term.
pub(crate) struct Fitness {
    /// When the takeover began.
    pub began: Instant,
    /// When the term's loop last ran. This is the time of all measurements.
    now: Instant,
    /// When the term began, or the latest stall ended.
    running_since: Instant,
    /// The same, or when an outage of reads or a shortage of the whole fleet ended, if that is later.
    served_since: Instant,
    /// When most replicas last reported that the store throttles them.
    throttled_at: Option<Instant>,
    /// Present while this process's writes are throttled, and for [`OFFER_AFTER`] longer.
    own_throttling: Option<OwnThrottling>,
    /// The time before this does not count against the gatherer's reads.
    excused_until: Instant,
    /// When the first and the latest of a series of refusals of tides were noted.
    refused: Option<(Instant, Instant)>,
    /// When a write was first answered during that series.
    partly_refused_since: Option<Instant>,
    /// When the first of a series of late tides was cut, and when one was last seen to be late.
    late: Option<(Instant, Instant)>,
    /// When the first of a series of offers was cut, and when the latest was cut or still in flight.
    offered: Option<(Instant, Instant)>,
    /// Whether the last tide that was cut is an offer.
    is_offering: bool,
}

/// A time in which the store has kept answering some of a gatherer's writes with 503.
struct OwnThrottling {
    noted_at: Instant,
    /// When a 503 was last recent.
    last_seen: Instant,
    /// When many writes were last throttled, and the replicas' were known not to be.
    alone_at: Option<Instant>,
    /// For how much of that time segments have been coming in. A quiet fleet leaves gaps.
    others_served_for: Duration,
    has_held_up_tide: bool,
}

impl Fitness {
    pub fn new(now: Instant) -> Self {
        Self {
            began: now,
            now,
            running_since: now,
            served_since: now,
            throttled_at: None,
            own_throttling: None,
            excused_until: now,
            refused: None,
            partly_refused_since: None,
            late: None,
            offered: None,
            is_offering: false,
        }
    }

    /// Notes that the term's loop runs `now`, which it should have done by `due`.
    pub fn on_run(&mut self, now: Instant, due: Instant) {
        if now - due.max(std::mem::replace(&mut self.now, now)) > STALL {
            (self.running_since, self.served_since, self.excused_until) = (now, now, now);
        }
    }

    /// Notes that a tide is cut.
    pub fn on_cut(&mut self, is_offer: bool) {
        self.is_offering = is_offer;
        if is_offer {
            let series = self.offered.filter(|_| self.has_offered());
            self.offered = Some((series.map_or(self.now, |(first, _)| first), self.now));
        }
    }

    pub fn judge(&mut self, seen: &Measurements) -> Verdict {
        self.note_throttling(seen);
        self.note_refusals(seen);
        self.note_late_tide(seen);
        if self.is_offering && self.is_late(seen) {
            self.on_cut(true);
        }
        // The whole store may be out of reach, or large tides may be filling the link.
        let is_outage = has_failed(seen.oldest_put) && self.read_silence(seen) > SLOW_READ;
        if is_outage || self.is_overdue(seen) || seen.is_link_full || seen.is_fleet_throttled {
            self.excused_until = self.now;
        }
        let gains = seen.logs.iter().filter_map(|(_, trouble)| trouble.as_ref()?.gained_at);
        self.excused_until = gains.fold(self.excused_until, Instant::max);
        let may_hand_over = seen.has_caught_up
            || self.now - self.began > seen.false_takeovers.allow(HANDOVER_TIMEOUT);
        let is_refused = self.is_refused(seen.oldest_put);
        let was_held_up = self.own_throttling.as_ref().is_some_and(|own| own.has_held_up_tide);
        let awaits_successor = self.is_offering
            && (seen.oldest_put.is_some() || self.now - seen.last_stored < HEARTBEAT_TIDE_INTERVAL);
        if seen.is_asked_to_stop && may_hand_over && !self.is_offering {
            Ending::voluntary("a standby asked for a handover", false)
        } else if self.read_silence(seen) > READ_TIMEOUT {
            Ending::voluntary("the bucket cannot be read", false)
        } else if is_refused && (self.is_held_up(seen) || was_held_up) && !self.may_be_shared() {
            // Each tide that got through by luck would make the standbys wait anew.
            Ending::voluntary("most PUTs of tides fail", true)
        } else if awaits_successor || is_refused || self.is_overdue(seen) && !seen.is_link_full {
            // A standby would adopt each further tide, and never reach the end.
            Verdict::Wait
        } else {
            self.offer(seen).map_or(Verdict::GoOn, Verdict::Offer)
        }
    }

    /// The ending of a gatherer that was replaced although it is alive.
    pub fn replaced(&self, seen: &Measurements, why: &'static str) -> Ending {
        // A PUT also times out, or uses up its allowance, while its process is paused.
        let put = seen.oldest_put.filter(|put| self.running_since <= put.began);
        let has_given_up = put.is_some_and(|put| put.has_given_up);
        let is_stuck =
            self.is_overdue(seen) || has_failed(put) && self.running_since <= seen.last_stored;
        let has_failed = (self.has_offered() || has_given_up || is_stuck) && !self.may_be_shared();
        Ending {
            why,
            is_false_takeover: !self.has_offered(),
            has_failed,
            has_given_up: has_given_up && has_failed,
            goes_on: false,
            is_idle: false,
        }
    }

    /// Whether the last tide that was cut is an offer.
    pub fn is_offering(&self) -> bool {
        self.is_offering
    }

    /// Whether the `oldest` tide in flight is refused, and not just slow. It then gets no heartbeats.
    pub fn is_refused(&self, oldest: Option<Put>) -> bool {
        has_failed(oldest) && !self.is_fleet_throttled()
    }

    /// Whether most replicas have lately reported throttling. Then every gatherer would have trouble.
    pub fn is_fleet_throttled(&self) -> bool {
        self.is_recent(self.throttled_at)
    }

    fn note_throttling(&mut self, seen: &Measurements) {
        if seen.is_fleet_throttled {
            (self.throttled_at, self.own_throttling) = (Some(self.now), None);
        }
        if !seen.are_writes_throttled {
            // An idle gatherer writes so rarely that one lucky tide leaves a gap between its 503s.
            self.own_throttling.take_if(|own| self.now - own.last_seen > OFFER_AFTER);
            return self.own_throttling.iter_mut().for_each(|own| own.noted_at = self.now);
        }
        let own = self.own_throttling.get_or_insert(OwnThrottling {
            noted_at: self.now,
            last_seen: self.now,
            alone_at: None,
            others_served_for: Duration::ZERO,
            has_held_up_tide: false,
        });
        let since = std::mem::replace(&mut own.noted_at, self.now).max(self.running_since);
        // A store that takes tides and serves reads would also pass segments on, if there were any.
        let is_quiet =
            self.now - seen.last_stored < HEARTBEAT_TIDE_INTERVAL && !seen.are_reads_limited;
        if seen.has_reports || is_quiet {
            own.others_served_for += self.now - since;
        }
        own.last_seen = self.now;
        if seen.are_many_writes_throttled && own.others_served_for >= REPORT_DELAY {
            own.alone_at = Some(self.now);
        }
    }

    fn note_refusals(&mut self, seen: &Measurements) {
        let now = self.now;
        self.refused.take_if(|(_, latest)| now - *latest > RECOVERY_TIME);
        if self.is_refused(seen.oldest_put) {
            self.refused.get_or_insert((now, now)).1 = now;
        }
        let answers = [self.partly_refused_since, seen.last_write];
        self.partly_refused_since = self
            .refused
            .and_then(|(first, _)| answers.into_iter().flatten().find(|&at| at > first));
        let is_held_up = self.is_held_up(seen);
        self.own_throttling.iter_mut().for_each(|own| own.has_held_up_tide |= is_held_up);
    }

    fn note_late_tide(&mut self, seen: &Measurements) {
        if self.is_fleet_throttled() || self.read_silence(seen) > SLOW_READ || seen.lacks_majority {
            self.served_since = self.now;
        }
        let began = seen.oldest_put.map_or(self.now, |put| put.began);
        // While the 503s go on, a few lucky tides do not end the series.
        self.late.take_if(|(first, latest)| {
            *first < self.served_since
                || began - *latest > OFFER_AFTER && !seen.are_writes_throttled
        });
        if self.is_late(seen) {
            self.late.get_or_insert((began, self.now)).1 = self.now;
        }
    }

    /// Whether the oldest tide in flight is refused, or slow for its size.
    fn is_late(&self, seen: &Measurements) -> bool {
        let is_slow = |put: Put| put.is_small && self.age(put) > TIDE_LATE_AFTER;
        let is_late = |put: Put| put.has_failed || is_slow(put);
        seen.oldest_put.is_some_and(|put| is_late(put) && put.began >= self.served_since)
    }

    /// For how long `put` has been in flight while this process ran.
    fn age(&self, put: Put) -> Duration {
        self.now - put.began.max(self.running_since)
    }

    /// Whether the readers have long been waiting for a refused tide, although there is no outage.
    fn is_held_up(&self, seen: &Measurements) -> bool {
        let Some((since, put)) = self.partly_refused_since.zip(seen.oldest_put) else {
            return false;
        };
        let since = since.max(seen.last_stored).max(self.running_since).max(put.began);
        self.is_refused(Some(put)) && self.now - since > HELD_UP_AFTER
    }

    /// Whether the oldest tide in flight has taken far too long, although this process runs.
    fn is_overdue(&self, seen: &Measurements) -> bool {
        seen.oldest_put.is_some_and(|put| self.age(put) > TIDE_OVERDUE_AFTER)
    }

    /// For how long this process has run without receiving any part of an answer to a read.
    fn read_silence(&self, seen: &Measurements) -> Duration {
        self.now - seen.last_read.map_or(self.running_since, |at| at.max(self.running_since))
    }

    /// Whether this process's trouble may be a shortage that the whole fleet shares. A 503 counts
    /// against it only once the replicas have had time to report the same, and have not.
    fn may_be_shared(&self) -> bool {
        self.is_fleet_throttled()
            || self.own_throttling.as_ref().is_some_and(|own| own.others_served_for < REPORT_DELAY)
    }

    /// The logs to name in an offer, if the next tide should be one.
    fn offer(&self, seen: &Measurements) -> Option<Vec<LogId>> {
        // If no tide is stored either, the whole store may be silent.
        let is_blind = self.read_silence(seen) > READ_SILENCE
            && self.now - seen.last_stored < READ_SILENCE * 3 / 4;
        // Its tides get through by luck. Once that ends it must stop, which costs more than an offer.
        // A replica needs two offers in a row, so a lucky tide must not interrupt them.
        let alone_at = self.own_throttling.as_ref().and_then(|own| own.alone_at);
        let is_throttled_alone =
            alone_at.is_some_and(|at| self.now - at < OFFER_AFTER) && !self.may_be_shared();
        let is_unfit = is_blind
            || is_throttled_alone
            || self.late.is_some_and(|(first, latest)| latest - first >= OFFER_AFTER);
        let troubled = seen.logs.iter().filter(|(_, trouble)| trouble.is_some()).count();
        let is_widespread = 2 * troubled >= seen.logs.len();
        let unread = seen.logs.iter().filter(|&&(_, trouble)| {
            is_unfit || self.is_serious(trouble) && (is_widespread || self.is_far_behind(trouble))
        });
        let logs: Vec<_> = unread.map(|&(log, _)| log).take(MAX_OFFERED_LOGS).collect();
        let has_trouble = is_unfit || !logs.is_empty() || self.is_serious(seen.trouble_with_joins);
        let may_offer = self.offered.is_none_or(|(first, latest)| {
            latest - first < URGENT_OFFER_TIME
                || self.now - latest >= HEARTBEAT_TIDE_INTERVAL + OFFER_PAUSE
        });
        (has_trouble && may_offer).then_some(logs)
    }

    /// Whether `trouble` has lasted so long that another process should gather, if it can.
    fn is_serious(&self, trouble: Option<Trouble>) -> bool {
        let Some(trouble) = trouble else { return false };
        let age = |at: Instant| self.now - at.max(self.excused_until);
        // A far standby needs several offers in a row, so a lucky read must not interrupt them.
        age(trouble.since) >= OFFER_AFTER
            && (age(trouble.first_seen) >= RECOVERY_TIME || self.has_offered())
            && trouble.last_seen > self.excused_until
            && self.now - trouble.last_seen < TROUBLE_TTL
    }

    /// Whether `trouble` delays a log's writes by more than a takeover would delay those of all logs.
    fn is_far_behind(&self, trouble: Option<Trouble>) -> bool {
        trouble.and_then(|it| it.entry_due_at).is_none_or(|at| self.now - at >= OFFER_AFTER)
    }

    /// Whether an offer explains a takeover. After a stall, the stall does.
    fn has_offered(&self) -> bool {
        let latest = self.offered.map(|(_, latest)| latest);
        self.is_recent(latest.filter(|&at| at >= self.running_since))
    }

    fn is_recent(&self, at: Option<Instant>) -> bool {
        at.is_some_and(|at| self.now - at < EXPLAINS_FOR)
    }
}

fn has_failed(put: Option<Put>) -> bool {
    put.is_some_and(|put| put.has_failed)
}

#[cfg(test)]
mod tests;
