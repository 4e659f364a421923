//! The standby's side of the detector: how long the tides may stop before it takes over.
//!
//! The timeouts decide *when* a standby tries, and *which* one tries first: a compactor before any
//! replica, and a near replica before a far one.

use std::time::Duration;

use tidemark_bucket::Nonce;
use tidemark_bucket::format::{Role, SendTiming};
use tidemark_bucket::timing::{
    COMPACTOR_HEAD_START, COMPACTOR_TAKEOVER_TIMEOUT, HEARTBEAT_TIDE_INTERVAL, MAX_DOUBLED_TIMEOUT,
    MAX_PROBE_INTERVAL, MAX_TAKEOVER_STAGGER, MIN_REPLICA_SILENCE, MIN_TIDE_GAP,
    REPLICA_TAKEOVER_TIMEOUT,
};
use tidemark_log::Progress;
use tokio::time::Instant;

use super::FalseTakeovers;
use super::distance::is_much_nearer;

/// A standby prepares this long before it would take over, so that a compactor's first tide can
/// follow its seal at once. Reading the logs all the time would cost 5% more.
const PREPARATION_TIME: Duration = Duration::from_millis(400);
/// Preparing can take this many round trips, so a far replica begins earlier.
const PREPARATION_ROUND_TRIPS: u32 = 8;
/// The range of the random [stagger](Standing::stagger) grows by this for each live log, so that a
/// large fleet does not take over all at once, and a small one does not wait needlessly.
const STAGGER_PER_LOG: Duration = Duration::from_millis(50);
const MIN_TAKEOVER_STAGGER: Duration = Duration::from_millis(500);
/// While the store throttles, it serves the checks of only a few standbys at a time. The range then
/// grows by this for each live log, up to [`MAX_THROTTLED_STAGGER`].
const THROTTLED_STAGGER_PER_LOG: Duration = Duration::from_millis(250);
const MAX_THROTTLED_STAGGER: Duration = Duration::from_secs(6);
/// Among more than this many, the first comes early even in that range.
const FEW_STANDBYS: usize = 16;
/// The most that a replica's distance adds to its [stagger](Standing::stagger).
const MAX_DISTANCE: Duration = Duration::from_millis(500);
/// From these round trips on, a replica is across an ocean from the only home, or across the world.
const DISTANCES_OF_THIRDS: [Duration; 2] = [Duration::from_millis(90), Duration::from_millis(180)];
/// A large tide can fill any link, so that each of its heartbeats takes this much longer.
const LARGE_TIDE_DELAY: Duration = Duration::from_millis(250);
/// A process that stays out waits this much longer than the last replica.
const STAY_OUT_MARGIN: Duration = Duration::from_millis(300);
/// A compactor lets one that is better placed go first for this long.
const PLACE_HEAD_START: Duration = Duration::from_secs(1);
/// In a quorum, a term's first tide may take this many more round trips, on new connections.
const FIRST_TIDE_ROUND_TRIPS: u32 = 3;
/// While a takeover is [overdue](Standing::is_overdue), each successor gets a compactor's timeout
/// and this many round trips for its first tide.
const SUCCESSOR_ROUND_TRIPS: u32 = 5;
/// In a new database, a takeover's swap competes with two claims and the first snapshot.
const MAX_QUEUED_SWAPS: u32 = 4;
/// A quorum with more live logs than this is *very large*. See journal/thousand-replicas.md.
pub(crate) const MAX_USUAL_LOGS: usize = 400;
/// A quorum's replica seals only once it has the promise, so it asks for that this much earlier.
const PROMISE_TIME: Duration = Duration::from_millis(400);

/// What a standby has measured of itself at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub role: Role,
    pub stays_out: bool,
    /// The last term that this process has ended because it was asked to.
    pub handed_over: Option<Nonce>,
    /// Random, from 0 to 1.
    pub jitter: f64,
    /// Whether the tides have stopped for longer than a compactor waits, and no term has caught up since.
    pub is_overdue: bool,
    /// The index of the place that would be its term's home, and whether its own is silent.
    pub home: usize,
    pub is_displaced: bool,
    pub is_in_quorum: bool,
    /// The round trips to that home, and to a second place if a tide needs one.
    pub round_trip: Duration,
    pub majority_round_trip: Duration,
    /// Its [`Distance`](super::Distance), and the shortest of its recent round trips.
    pub distance: Duration,
    pub recent_distance: Duration,
    /// How long the store may delay a PUT, because its key has just been written.
    pub key_wait: Duration,
    pub are_checks_limited: bool,
    pub has_read_trouble: bool,
}

/// A time without tides that may end in a takeover.
pub(crate) struct Silence {
    /// The last tide, and the term whose next slot is free.
    pub at: Progress,
    since: Instant,
    /// It stays the same, or each change would restart the preparation.
    standing: Standing,
    /// Whether this process has asked the term's gatherer to stop.
    has_asked: bool,
}

/// The signs of life during one [`Silence`].
pub(crate) struct Liveness<'a> {
    silence: &'a Silence,
    /// When the gatherer was last known to be alive.
    alive_at: Instant,
    last_heartbeat: Option<u32>,
    /// A heartbeat that was read before these signs were, and when that first was.
    pub seen_before: Option<(u32, Instant)>,
    pub false_takeovers: FalseTakeovers,
}

impl Standing {
    /// The role by which this process waits. One that stays out waits as the last replica.
    pub fn rank(self) -> Role {
        if self.stays_out { Role::Replica } else { self.role }
    }

    /// Whether this process ranks as a compactor, and the current term is a replica's.
    pub fn wants_handover(self, at: &Progress) -> bool {
        let replica_gathers = at.header.gatherer.role == Role::Replica && at.term == at.header.term;
        self.rank() == Role::Compactor && replica_gathers
    }

    /// Whether this process ranks as a compactor, and should take the place of another because its
    /// home comes earlier in the list, or the other is displaced. The other first finishes its backlog.
    pub fn has_preferred_home(self, at: &Progress) -> bool {
        let header = &at.header;
        let is_preferred = !self.is_displaced
            && (self.home < header.placement.home || header.placement.is_displaced);
        self.rank() == Role::Compactor && !self.wants_handover(at) && is_settled(at) && is_preferred
    }

    /// Whether this process has the gatherer's rank, and is much nearer to the only home. The gatherer
    /// first finishes its backlog.
    pub fn is_much_nearer(self, at: &Progress) -> bool {
        !self.stays_out
            && !self.is_in_quorum
            && self.role == at.header.gatherer.role
            && is_settled(at)
            && is_much_nearer(self.recent_distance, at.distance)
    }

    /// Whether the first probes of all logs would delay the requests of a takeover by seconds.
    pub fn is_in_very_large_quorum(self, at: &Progress) -> bool {
        self.is_in_quorum && at.header.vector.logs.len() > MAX_USUAL_LOGS
    }

    /// The next value of [`Self::is_overdue`].
    pub fn is_overdue_at(self, at: &Progress) -> bool {
        at.silence.is_some_and(|(first, last)| last - first >= MAX_DOUBLED_TIMEOUT)
            || self.is_overdue && !is_settled(at)
    }

    /// Whether the silence after `at` is longer than any of a healthy gatherer. The stagger keeps a
    /// large fleet from acting on that all at once.
    pub fn suspects_failure(self, at: &Progress) -> bool {
        let limit = MIN_REPLICA_SILENCE + self.stagger(at) / 2;
        // A successor's first tide is due at once. A new database's first gatherer may still be starting.
        let has_no_tide = at.term != at.header.term && at.header.tide > 1;
        let limit = if has_no_tide { limit / 2 } else { limit };
        at.silence.is_some_and(|(first, last)| last - first >= limit)
    }

    /// Whether this replica has found a takeover under way in a quorum, and cannot tell since when. It has
    /// started, or been paused or cut off, since the last tide was cut.
    pub fn is_late_to_takeover(self, at: &Progress) -> bool {
        let is_unwatched = |last| at.watched_until.is_none_or(|it| last - it > MAX_PROBE_INTERVAL);
        self.is_in_quorum
            && self.role == Role::Replica
            && !self.lacks_reads(at)
            && at.is_partly_sealed
            && at.silence.is_some_and(|(_, last)| is_unwatched(last))
    }

    /// The silence after `at`, once it has lasted so long that it is time to prepare a takeover.
    ///
    /// It lasts from the first probe that found the slot free to the last. So a standby that is cut
    /// off from the bucket sees no silence.
    pub fn long_silence(self, at: &Progress, has_asked: bool) -> Option<Silence> {
        let (first, last) = at.silence?;
        let since = self.start_of_wait(at, first);
        let silence = Silence { at: at.clone(), since, standing: self, has_asked };
        let timeout = Liveness::new(&silence).timeout();
        (last - since >= self.silence_before_preparing(at, timeout)).then_some(silence)
    }

    /// Whether the store could not serve all standbys at once. Its 503s may have ended only because
    /// the tides have.
    fn lacks_reads(self, at: &Progress) -> bool {
        let was_throttled = at.send_timing.pressure & SendTiming::THROTTLED != 0;
        // A replica that keeps crashing at its start leaves many logs without a segment.
        let standbys = at.header.vector.logs.values().filter(|&&segments| segments > 0).count();
        self.are_checks_limited || was_throttled && standbys > FEW_STANDBYS
    }

    /// How long a replica lets other replicas go first. A replica near the bucket is the better
    /// gatherer, so it waits less. In a quorum each has a bucket near it, and the list's order counts.
    pub(super) fn stagger(self, at: &Progress) -> Duration {
        let (per_log, max) = match self.lacks_reads(at) {
            true => (THROTTLED_STAGGER_PER_LOG, MAX_THROTTLED_STAGGER),
            false => (STAGGER_PER_LOG, MAX_TAKEOVER_STAGGER),
        };
        let range = (per_log * at.header.vector.logs.len() as u32).clamp(MIN_TAKEOVER_STAGGER, max);
        let share = self.third(at).map_or(self.jitter, |third| (third as f64 + self.jitter) / 3.0);
        match self.stays_out {
            true => MAX_DISTANCE + range + STAY_OUT_MARGIN,
            // There is no nearer replica to wait for.
            false if !self.is_in_quorum && !is_spread(at) => range.mul_f64(share),
            false => self.round_trip.min(MAX_DISTANCE) + range.mul_f64(share),
        }
    }

    /// The third of the stagger's range that this replica draws from, if some replicas should go first.
    fn third(self, at: &Progress) -> Option<usize> {
        if self.is_in_quorum {
            return Some(self.home);
        }
        let third = DISTANCES_OF_THIRDS.partition_point(|&it| it <= self.distance);
        (is_spread(at) && !self.are_checks_limited).then_some(third)
    }

    /// When the wait for a tide began, if the slot after `at` was `first` found free then.
    ///
    /// A standby that died halfway through its seal has been silent since it stored the copy. A
    /// replica has no time for a second timeout, but it still waits for its stagger. On a
    /// throttled store that standby may only be slow.
    fn start_of_wait(self, at: &Progress, first: Instant) -> Instant {
        let counts = self.rank() == Role::Replica && !self.are_checks_limited;
        let begun_at = at.seal_begun_at.filter(|_| counts).unwrap_or(first);
        first - (first - begun_at).min(REPLICA_TAKEOVER_TIMEOUT)
    }

    /// How long a silence must last before this process prepares to take over at `timeout`.
    fn silence_before_preparing(self, at: &Progress, timeout: Duration) -> Duration {
        // On a throttled store, preparing early would undo the stagger.
        if self.rank() == Role::Compactor || self.lacks_reads(at) {
            return timeout.saturating_sub(PREPARATION_TIME);
        }
        let needed = PREPARATION_TIME.max(PREPARATION_ROUND_TRIPS * self.round_trip);
        // A far replica's preparation stores the last tides from their copies. That would begin the
        // silence anew for a near one that is not preparing yet.
        let goes_first = !self.is_in_quorum && !self.stays_out && self.third(at) == Some(0);
        let latest = if goes_first { MAX_DOUBLED_TIMEOUT - PREPARATION_TIME } else { timeout };
        timeout.saturating_sub(needed).min(latest).max(MIN_REPLICA_SILENCE.min(timeout / 2))
    }
}

impl Silence {
    /// The time from which heartbeats count. The first probe of the next slot comes a gap later.
    fn last_stored(&self) -> Instant {
        // A replica also reads those of its rivals, which count from the start of the silence.
        let received_at = self.at.received_at.filter(|_| self.standing.rank() == Role::Compactor);
        received_at.map_or(self.since, |at| at.min(self.since))
    }
}

impl<'a> Liveness<'a> {
    pub fn new(silence: &'a Silence) -> Self {
        let (alive_at, false_takeovers) = (silence.since, FalseTakeovers::default());
        Self { silence, alive_at, last_heartbeat: None, seen_before: None, false_takeovers }
    }

    /// Notes a heartbeat that was read `now`. It holds the gatherer's time since its last tide.
    pub fn on_heartbeat(&mut self, silent_ms: u32, now: Instant) {
        self.alive_at = match self.last_heartbeat.replace(silent_ms) {
            // The first heartbeat read may be the last of a gatherer that died long ago.
            None => {
                let sent_at = self.silence.last_stored() + Duration::from_millis(silent_ms.into());
                let known = self.seen_before.filter(|it| it.0 == silent_ms).map_or(now, |it| it.1);
                known.min(sent_at).max(self.alive_at)
            }
            Some(last) if last != silent_ms => now,
            Some(_) => self.alive_at,
        };
    }

    /// When to take over, according to the signs so far.
    pub fn deadline(&self) -> Instant {
        self.alive_at + self.timeout()
    }

    /// How long before the deadline to prepare. A live gatherer's next heartbeat is overdue by then.
    pub fn preparation_time(&self) -> Duration {
        PREPARATION_TIME.min(self.timeout() / 3)
    }

    /// How long the gatherer may go without a sign of life.
    fn timeout(&self) -> Duration {
        let Silence { ref at, since, standing, has_asked } = *self.silence;
        let never_gathered = at.header.tide == 1 && at.term == at.header.term;
        let SendTiming { steady, gap_ms, .. } = at.send_timing;
        // A gatherer that was asked to stop will soon do so, however long its gaps are.
        let gap =
            if steady && !has_asked { Duration::from_millis(gap_ms.into()) } else { MIN_TIDE_GAP };
        // Longer timeouts protect a live gatherer, but not one that is being asked to stop.
        let usual = COMPACTOR_TAKEOVER_TIMEOUT + 2 * gap;
        let timeout =
            if standing.wants_handover(at) { usual } else { self.false_takeovers.lengthen(usual) };
        let is_large = at.header.next_may_be_large && at.term == at.header.term;
        let delay = at.link_delay.max(LARGE_TIDE_DELAY * u32::from(is_large));
        let timeout = timeout.max(MAX_DOUBLED_TIMEOUT.min(usual + delay));
        // An idle gatherer waits between tides. One that sends heartbeats has cut its next tide.
        let may_be_idle = !steady && self.last_heartbeat.is_none() && !stops_at_once(at, has_asked);
        let idle_time = if may_be_idle { HEARTBEAT_TIDE_INTERVAL } else { Duration::ZERO };
        let is_new_term = u32::from(at.term != at.header.term);
        let timeout = timeout + is_new_term * FIRST_TIDE_ROUND_TRIPS * standing.majority_round_trip;
        // Each heartbeat overwrites the last. A takeover's swap may also wait behind others.
        let key_waits = (MAX_QUEUED_SWAPS * is_new_term).max(self.last_heartbeat.is_some().into());
        let timeout = timeout + key_waits * standing.key_wait;
        let head_start = PLACE_HEAD_START
            * u32::from(standing.is_displaced || standing.handed_over == Some(at.term));
        let waits_anew = at.silence.is_some_and(|(first, _)| first - since < MIN_REPLICA_SILENCE);
        let is_retry = standing.is_overdue
            && at.term != at.header.term
            && waits_anew
            && !standing.stays_out
            && !standing.are_checks_limited;
        match standing.rank() {
            Role::Compactor if never_gathered => PLACE_HEAD_START * standing.home as u32,
            Role::Compactor => timeout + idle_time + head_start,
            // No compactor has asked for that replica's place.
            Role::Replica if has_asked && standing.is_much_nearer(at) => timeout,
            // The compactors have had their turn. A successor that was replaced too soon says so.
            Role::Replica if is_retry && self.false_takeovers == FalseTakeovers::default() => {
                timeout + SUCCESSOR_ROUND_TRIPS * standing.round_trip + standing.stagger(at)
            }
            Role::Replica => {
                REPLICA_TAKEOVER_TIMEOUT.max(timeout + COMPACTOR_HEAD_START) + standing.stagger(at)
                    - PROMISE_TIME * u32::from(standing.is_in_quorum)
            }
        }
    }
}

/// Whether the live logs belong to more than one region.
fn is_spread(at: &Progress) -> bool {
    let mut regions = at.header.owners.values().map(|owner| &owner.join.region);
    regions.next().is_some_and(|first| regions.any(|it| it != first))
}

/// Whether the term of `at` has read the backlog that it took over, and is not sealed.
fn is_settled(at: &Progress) -> bool {
    at.term == at.header.term && at.header.takeovers_since(at.header.caught_up) == 0
}

/// Whether the gatherer of `at` has been asked to stop, and has no backlog to finish first.
pub(crate) fn stops_at_once(at: &Progress, is_asked: bool) -> bool {
    is_asked && at.header.takeovers_since(at.header.caught_up) == 0
}

#[cfg(test)]
pub(super) mod tests {
    use tidemark_bucket::format::TideHeader;
    use tidemark_crdt::LogId;

    use super::*;

    /// A process in a quorum with this many `logs`, and its last tide.
    pub fn in_quorum(role: Role, stays_out: bool, logs: LogId) -> (Standing, Progress) {
        let mut header = TideHeader { tide: 2, ..TideHeader::first(Nonce(1)) };
        header.vector.logs.extend((1..=logs).map(|log| (log, 0)));
        let standing = Standing {
            role,
            stays_out,
            handed_over: None,
            jitter: 0.0,
            is_overdue: false,
            home: 0,
            is_displaced: false,
            is_in_quorum: true,
            round_trip: Duration::ZERO,
            majority_round_trip: Duration::ZERO,
            distance: Duration::ZERO,
            recent_distance: Duration::ZERO,
            key_wait: Duration::ZERO,
            are_checks_limited: false,
            has_read_trouble: false,
        };
        let at = Progress::after(header.into(), SendTiming::default());
        (standing, at)
    }

    /// How many whole seconds of silence a process in a quorum with this many `logs` allows.
    fn timeout(role: Role, stays_out: bool, logs: LogId) -> u64 {
        let (standing, at) = in_quorum(role, stays_out, logs);
        let silence = Silence { at, since: Instant::now(), standing, has_asked: false };
        Liveness::new(&silence).timeout().as_secs()
    }

    #[test]
    fn a_late_first_probe_does_not_make_a_dead_gatherers_heartbeat_look_newer() {
        let ((standing, at), second) =
            (in_quorum(Role::Compactor, false, 3), Duration::from_secs(1));
        let received = Instant::now();
        let at = Progress { received_at: Some(received), ..at };
        let silence = Silence { at, since: received + second, standing, has_asked: false };
        let alive_for = |silent_ms| {
            let mut liveness = Liveness::new(&silence);
            liveness.on_heartbeat(silent_ms, received + 4 * second);
            (liveness.alive_at - received).as_millis()
        };
        assert_eq!([500, 2_000, 5_000].map(alive_for), [1_000, 2_000, 4_000]);
    }

    #[test]
    fn a_heartbeat_that_has_not_changed_counts_from_when_it_was_first_seen() {
        let ((standing, at), second) = (in_quorum(Role::Replica, false, 3), Duration::from_secs(1));
        let since = Instant::now();
        let silence = Silence { at, since, standing, has_asked: false };
        let alive_for = |silent_ms| {
            let mut liveness = Liveness::new(&silence);
            liveness.seen_before = Some((7_000, since + second));
            liveness.on_heartbeat(silent_ms, since + 3 * second);
            (liveness.alive_at - since).as_secs()
        };
        assert_eq!([7_000, 7_100].map(alive_for), [1, 3]);
    }

    #[test]
    fn only_a_replica_that_finds_a_seal_after_a_break_is_late_to_a_takeover() {
        let ((standing, at), now) = (in_quorum(Role::Replica, false, 3), Instant::now());
        let probed = now + Duration::from_secs(3);
        let is_late = |(is_partly_sealed, watched_until)| {
            let (silence, at) = (Some((probed, probed)), at.clone());
            standing.is_late_to_takeover(&Progress {
                silence,
                is_partly_sealed,
                watched_until,
                ..at
            })
        };
        let cases = [(true, None), (true, Some(now)), (true, Some(probed)), (false, None)];
        assert_eq!(cases.map(is_late), [true, true, false, false]);
    }

    #[test]
    fn a_term_without_a_tide_is_suspected_sooner() {
        let ((standing, at), now) = (in_quorum(Role::Replica, false, 3), Instant::now());
        let at = Progress { silence: Some((now, now + Duration::from_secs(1))), ..at };
        assert!(!standing.suspects_failure(&at));
        assert!(standing.suspects_failure(&Progress { term: Nonce(2), ..at }));
    }

    #[test]
    fn the_size_of_a_quorum_does_not_delay_its_first_replica() {
        let by_size = |role, stays_out| [3, 400, 1_000].map(|logs| timeout(role, stays_out, logs));
        assert_eq!(by_size(Role::Compactor, false), [1, 1, 1]);
        assert_eq!(by_size(Role::Compactor, true), [3, 4, 4]);
        assert_eq!(by_size(Role::Replica, false), [2, 2, 2]);
    }
}
