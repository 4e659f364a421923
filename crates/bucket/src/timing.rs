//! The timers and limits that depend on each other, often across crates.
//!
//! Safety uses no timer: a timeout decides when a process acts, and never whether the action is
//! safe. The one exception is a quorum's lease (rule Q30). But progress does, and so do the deadlines in `docs/promises.md`. Each test below states
//! one relation between these constants. A constant that nothing else depends on stays beside its
//! use.

use std::time::Duration;

use crate::format::SendTiming;

// PUTs in flight.

/// The segments that a replica stores at once.
pub const MAX_SEGMENTS_IN_FLIGHT: usize = 32;
/// The tides that a gatherer stores at once.
pub const MAX_TIDES_IN_FLIGHT: usize = 24;
/// The slots after a free one that are searched for evidence of a lost object. No log has more PUTs
/// in flight, so an entry this many slots later was sent after the first was acknowledged.
pub const EVIDENCE_WINDOW: u64 = 32;

// The schedule of tides.

/// The tide gap of a small fleet, unless its writes [pay](crate::budget) for a shorter one.
pub const MIN_TIDE_GAP: Duration = Duration::from_millis(50);
/// The tide gap of a large fleet. Every replica fetches every tide, so a longer gap saves GETs.
pub const MAX_TIDE_GAP: Duration = Duration::from_millis(100);
/// Backpressure stretches the gaps beyond this only in the next three cases. They go straight to this
/// while the store throttles.
pub const MAX_STRETCHED_GAP: Duration = Duration::from_millis(320);
/// They are this long while it rejects a quarter of the gatherer's requests.
pub const OVERLOADED_GAP: Duration = MAX_STRETCHED_GAP.saturating_mul(2);
/// They follow the length of a queue that is growing, up to this.
pub const MAX_QUEUE_GAP: Duration = Duration::from_millis(750);
/// The gap while much of the fleet is starting on a store that throttles.
pub const THROTTLED_START_GAP: Duration = Duration::from_millis(800);
/// The gatherer then probes a quiet log this often. Half of the logs have no owner.
pub const THROTTLED_START_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// No gap between tides may be set to more than this. Readers probe once in each gap, so they would
/// see neither a fresh tide nor a silence.
pub const MAX_FIXED_TIDE_GAP: Duration = HEARTBEAT_TIDE_INTERVAL;
/// An idle fleet probes each log this often. Nearly all of its cost is probes that find nothing.
pub const IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(330);
/// With nothing to gather, the gatherer stores an empty tide this often, to show that it is alive.
pub const HEARTBEAT_TIDE_INTERVAL: Duration = Duration::from_secs(1);

// Requests that repeat another.

/// An answer is *late* once it has taken this much longer than is usual.
pub const LATE_MARGIN: Duration = Duration::from_millis(300);
/// A place of a quorum that answers each request within this time is only slow, and every decision waits for it.
pub const DOWN_AFTER: Duration = Duration::from_millis(2500);
/// A late request that has been refused a repeat asks again this often.
pub const REPEAT_POLL_INTERVAL: Duration = Duration::from_millis(50);

// Waiting on a store that throttles. It must cost less than normal work, or it would never end.

/// A process that is throttled leaves this long between the reads of its periodic checks.
pub const CHECK_READ_INTERVAL: Duration = Duration::from_millis(80);
/// It leaves this long while the store is still rejecting a large share of its reads.
pub const OVERLOADED_CHECK_READ_INTERVAL: Duration = Duration::from_millis(400);
/// A gatherer that is throttled probes a log ever more rarely while it is quiet, up to this.
pub const MAX_QUIET_LOG_INTERVAL: Duration = Duration::from_secs(1);

// Freshness. A replica's *age* is the time since it last knew that it had the newest tide.

/// A read is marked stale if the replica's age is above this.
pub const MAX_FRESH_AGE: Duration = Duration::from_secs(1);
/// A replica takes writes only while its age, and the wait for its oldest unanswered push, are
/// within this (rule W7 in `docs/protocol.md`).
pub const MAX_AGE_FOR_WRITES: Duration = Duration::from_secs(3);
/// A replica that has not pulled for this long may have missed the end of its own log (rule L7).
pub const MAX_PULL_GAP: Duration = MAX_AGE_FOR_WRITES.saturating_mul(2);
/// A write is refused if it has not been stamped this long after its arrival, since it holds the
/// tidemark back meanwhile (rule W4).
pub const MAX_WRITE_WAIT: Duration = Duration::from_secs(30);
/// A replica counts as cut off once no read of the bucket has been answered for this long.
pub const CUT_OFF_TIMEOUT: Duration = Duration::from_millis(1500);
/// After this long without a tide, a reader checks a 404 against the manifest (rule R2).
pub const VERIFY_404_AFTER: Duration = Duration::from_millis(1300);
/// The tide after one with this `timing` is overdue once none has come for this long.
pub fn overdue_after(timing: SendTiming) -> Duration {
    let if_steady = Duration::from_millis(300 + 2 * u64::from(timing.gap_ms));
    if timing.steady { if_steady } else { VERIFY_404_AFTER }
}
/// After this long without a tide or such a check, a 404 no longer shows that a reader is current.
pub const TRUST_404_FOR: Duration = Duration::from_millis(2500);
/// Tides are kept this long even if `keep` is shorter. A distant reader that starts from a manifest
/// needs a few round trips to reach the newest tide, and would resync for ever if the tides on its
/// way were deleted sooner.
pub const MIN_TIDE_RETENTION: Duration = Duration::from_secs(2);

// Repair, after the store has lost objects.

/// `repair` gives up a segment only after its log has stood still for this long. That is longer than
/// an idle replica waits between two segments, and than a takeover by a replica. A replica checks for
/// such a repair before it calls an older write saved.
pub const REPAIR_DELAY: Duration = Duration::from_secs(12);

// Failure detection and takeover. A *silence* is a time in which probes find the next slot free.

/// A silence starts anew if two of its probes are further apart than this. The reader may have been
/// paused or cut off between them, so the gap says nothing about the gatherer. On a store that is
/// slow for both probes, the time of an answer is added.
pub const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(1500);
/// A compactor takes over when a tide is overdue by this and two tide gaps. A needless takeover
/// costs only a few hundred milliseconds.
pub const COMPACTOR_TAKEOVER_TIMEOUT: Duration = Duration::from_millis(400);
/// A replica takes over after a silence of this length and its stagger, so compactors go first.
pub const REPLICA_TAKEOVER_TIMEOUT: Duration = Duration::from_millis(3000);
/// False takeovers do not lengthen a compactor's timeout beyond this.
pub const MAX_DOUBLED_TIMEOUT: Duration = Duration::from_millis(2500);
/// When the timeouts have been doubled, a replica still waits this much longer than a compactor.
pub const COMPACTOR_HEAD_START: Duration = Duration::from_millis(1300);
/// A replica does not prepare a takeover during a shorter silence than this.
pub const MIN_REPLICA_SILENCE: Duration = Duration::from_millis(1400);
/// The most random delay that a replica adds, so that a large fleet does not take over all at once.
pub const MAX_TAKEOVER_STAGGER: Duration = Duration::from_millis(1500);
/// In a quorum, gathering moves to a better place only once that place has worked for this long.
pub const RETURN_DELAY: Duration = Duration::from_secs(10);
/// A read whose answer begins later than this is too slow for gathering.
pub const SLOW_READ: Duration = Duration::from_secs(1);
/// A gatherer offers its place once failed or slow reads have kept it from a log's end for this
/// long.
pub const OFFER_AFTER: Duration = Duration::from_millis(2500);

// Clocks.

/// A store that rounds its `Date` up seems to be this much ahead.
pub const DATE_ROUNDING_MS: u64 = 1000;
/// The share by which a sound timer may run fast or slow. A time that must not be too late runs
/// this much slower than the timer.
pub const MAX_TIMER_DRIFT: f64 = 0.01;
/// How much of the time that a timer has counted is believed if nothing else confirms it: half,
/// since the timer may run fast. A replica that takes writes has had a recent answer, so a long
/// time is a jump of the timer, and counts for nothing.
pub fn surely_elapsed(by_timer: Duration) -> Duration {
    let is_jump = by_timer >= MAX_AGE_FOR_WRITES + HEARTBEAT_TIDE_INTERVAL;
    if is_jump { Duration::ZERO } else { by_timer / 2 }
}

// Join requests.

/// The gatherer looks for join requests this often.
pub const JOIN_POLL_INTERVAL: Duration = Duration::from_millis(300);
/// A replica stores its join request again this often, until a tide admits it.
pub const JOIN_RESEND_INTERVAL: Duration = Duration::from_secs(2);
/// The sweeper deletes a join or handover request once it has known of it for this long.
pub const REQUEST_TTL: Duration = Duration::from_secs(4);

/// The time between two manifests while a command has asked for a turn. A far command needs about ten
/// round trips to store a pin and swap the manifest.
pub const TURN_INTERVAL: Duration = Duration::from_secs(5);
/// A read that holds the [lease](crate::ObjectKey::Lease) stores it again this often.
pub const LEASE_RENEWAL: Duration = Duration::from_secs(3);

#[cfg(test)]
mod tests {
    use super::*;

    /// The round trip to the bucket from the other side of the world.
    const FAR_ROUND_TRIP: Duration = Duration::from_millis(300);
    /// Promise P3: a replica that is cut off refuses writes within this time.
    const REFUSAL_DEADLINE: Duration = Duration::from_secs(5);
    /// Promise P5: replicas converge within this time, even with every compactor dead.
    const CONVERGENCE_DEADLINE: Duration = Duration::from_secs(10);

    /// The longest time between two probes of a reader that is running.
    fn longest_probe_interval() -> Duration {
        IDLE_PROBE_INTERVAL.max(MAX_STRETCHED_GAP)
    }

    /// The longest silence that a reader sees while the gatherer is healthy and idle.
    fn longest_healthy_silence() -> Duration {
        HEARTBEAT_TIDE_INTERVAL + longest_probe_interval()
    }

    #[test]
    fn the_search_for_a_lost_object_covers_every_put_that_can_be_in_flight() {
        assert!(EVIDENCE_WINDOW >= MAX_SEGMENTS_IN_FLIGHT.max(MAX_TIDES_IN_FLIGHT) as u64);
    }

    #[test]
    fn a_far_gatherer_can_store_a_tide_at_every_tick() {
        assert!(crate::budget::MIN_GAP * MAX_TIDES_IN_FLIGHT as u32 > FAR_ROUND_TRIP);
    }

    #[test]
    fn backpressure_and_idleness_only_lengthen_the_gap() {
        let gaps = [
            MIN_TIDE_GAP,
            MAX_TIDE_GAP,
            MAX_STRETCHED_GAP,
            OVERLOADED_GAP,
            MAX_QUEUE_GAP,
            THROTTLED_START_GAP,
            MAX_FIXED_TIDE_GAP,
        ];
        assert!(gaps.is_sorted());
    }

    #[test]
    fn a_healthy_far_replica_is_fresh_at_the_longest_gap() {
        assert!(longest_probe_interval() + FAR_ROUND_TRIP < MAX_FRESH_AGE);
    }

    #[test]
    fn a_healthy_far_replica_does_not_count_as_cut_off() {
        assert!(longest_probe_interval() + FAR_ROUND_TRIP < CUT_OFF_TIMEOUT);
    }

    #[test]
    fn a_replica_that_is_cut_off_marks_reads_stale_and_then_refuses_writes_in_time() {
        let steps = [MAX_FRESH_AGE, CUT_OFF_TIMEOUT, MAX_AGE_FOR_WRITES, REFUSAL_DEADLINE];
        assert!(steps.is_sorted());
    }

    #[test]
    fn heartbeat_tides_come_before_a_404_needs_a_check() {
        assert!(HEARTBEAT_TIDE_INTERVAL < VERIFY_404_AFTER);
    }

    #[test]
    fn a_far_reader_can_check_a_404_before_it_stops_trusting_it() {
        // One round trip is for the probe, and one for the check.
        assert!(VERIFY_404_AFTER + longest_probe_interval() + 2 * FAR_ROUND_TRIP < TRUST_404_FOR);
    }

    #[test]
    fn the_probes_of_a_running_reader_form_one_silence() {
        assert!(longest_probe_interval() + FAR_ROUND_TRIP < MAX_PROBE_INTERVAL);
        assert!(MAX_FIXED_TIDE_GAP + FAR_ROUND_TRIP < MAX_PROBE_INTERVAL);
    }

    #[test]
    fn the_probes_of_a_reader_on_an_overloaded_store_form_one_silence() {
        assert!(2 * MAX_STRETCHED_GAP + 2 * FAR_ROUND_TRIP < MAX_PROBE_INTERVAL);
    }

    #[test]
    fn checks_on_an_overloaded_store_cost_less_than_the_rarest_tides() {
        assert!(OVERLOADED_CHECK_READ_INTERVAL > MAX_STRETCHED_GAP);
    }

    #[test]
    fn a_replica_does_not_prepare_a_takeover_between_two_heartbeat_tides() {
        assert!(longest_healthy_silence() < MIN_REPLICA_SILENCE);
    }

    #[test]
    fn a_compactor_takes_over_before_any_replica() {
        // A compactor adds one heartbeat interval to its timeout if the gatherer was idle.
        let timeout = COMPACTOR_TAKEOVER_TIMEOUT + 2 * MAX_STRETCHED_GAP + HEARTBEAT_TIDE_INTERVAL;
        assert!(timeout < REPLICA_TAKEOVER_TIMEOUT);
        assert!(HEARTBEAT_TIDE_INTERVAL < COMPACTOR_HEAD_START);
    }

    #[test]
    fn a_far_replica_takes_over_in_time_to_converge() {
        // An allowance for sealing, reading the logs, and storing and fetching the first tide.
        let takeover = 12 * FAR_ROUND_TRIP;
        let timeout = REPLICA_TAKEOVER_TIMEOUT.max(MAX_DOUBLED_TIMEOUT + COMPACTOR_HEAD_START);
        let wait = longest_probe_interval() + timeout + MAX_TAKEOVER_STAGGER;
        assert!(wait + FAR_ROUND_TRIP + takeover < CONVERGENCE_DEADLINE);
    }

    #[test]
    fn the_gatherer_sees_a_join_request_before_it_is_sent_again_or_swept() {
        assert!(JOIN_POLL_INTERVAL + FAR_ROUND_TRIP < JOIN_RESEND_INTERVAL.min(REQUEST_TTL));
    }
}
