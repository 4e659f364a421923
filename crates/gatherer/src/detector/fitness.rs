//! Whether a process is fit to gather. Only progress depends on this, and never safety.
//!
//! Tides show that a gatherer is alive, but not that it moves any write forward. A gatherer whose
//! reads fail can go on cutting empty tides. It cannot tell whether the fault is its own or the
//! store's, and in the second case a successor would do no better. So it does not simply stop:
//!
//! 1. It *offers* its place. A tide names the logs that it cannot read, and it leaves the next slot
//!    free for a second ([`Fitness`]).
//! 2. A standby that [can read](can_read) those logs seals that slot. If there is none, the term
//!    goes on.
//! 3. A gatherer that was replaced because it could not read, or could not store a tide, *stays
//!    out* for a while, and until it can read and [write](can_write). It takes over only after every other process,
//!    and asks for no handover ([`StayOut`]).

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_bucket::format::{Seal, TideHeader};
use tidemark_bucket::timing::{HEARTBEAT_TIDE_INTERVAL, OFFER_AFTER, SLOW_READ};
use tidemark_bucket::{Bucket, Env, Nonce, ObjectKey};
use tidemark_crdt::{LogId, Position};
use tidemark_log::Trouble;
use tokio::time::{Instant, timeout};

use crate::joins::can_read_requests;

/// An offer names at most this many logs.
pub(crate) const MAX_OFFERED_LOGS: usize = 8;
/// A standby's check reads this many slots of logs, so that it rarely passes by luck.
const CHECKED_SLOTS: usize = 8;
const CHECKED_TIDES: u64 = 4;
/// It rehearses the PUTs of this many tides, and of their copies.
const CHECKED_PUTS: u64 = 8;
const REHEARSED_READS: u64 = 16;
const REHEARSED_MANIFEST_READS: usize = 8;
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
/// A stall, an offer or a report of throttling explains a takeover for this long.
const EXPLAINS_FOR: Duration = Duration::from_secs(10);
/// If the store throttles the replicas too, their segments say so within this time.
const REPORT_DELAY: Duration = Duration::from_secs(4);
/// A process stays out for this long at first, and twice as long after each further failure.
const FIRST_STAY_OUT: Duration = Duration::from_secs(15);
const MAX_STAY_OUT: Duration = Duration::from_secs(120);

/// What a gatherer knows about its own work in one term. No I/O.
pub(crate) struct Fitness {
    env: Env,
    /// When the term's loop last ran, and the process's CPU time then.
    last_run: (Instant, Duration),
    /// When the term began, or the latest stall ended.
    pub running_since: Instant,
    /// When the latest stall ended that this process spent computing.
    busy_at: Option<Instant>,
    /// When most replicas last reported that the store throttles them.
    throttled_at: Option<Instant>,
    /// Present while this process's writes are throttled.
    own_throttling: Option<OwnThrottling>,
    /// The time before this does not count against the gatherer's reads.
    excused_until: Instant,
    /// When the first and the latest of a series of refusals of tides were noted.
    refused: Option<(Instant, Instant)>,
    /// When a write was first answered during that series.
    partly_refused_since: Option<Instant>,
    /// When the first and the latest of a series of offers were cut.
    offered: Option<(Instant, Instant)>,
    /// Whether the last tide that was cut is an offer.
    is_offering: bool,
}

/// A time in which the store has kept answering some of a gatherer's writes with 503.
struct OwnThrottling {
    noted_at: Instant,
    /// For how much of that time segments have been coming in. A quiet fleet leaves gaps.
    others_served_for: Duration,
    has_held_up_tide: bool,
}

impl Fitness {
    pub fn new(env: &Env) -> Self {
        let now = Instant::now();
        Self {
            env: env.clone(),
            last_run: (now, env.cpu_time()),
            running_since: now,
            busy_at: None,
            throttled_at: None,
            own_throttling: None,
            excused_until: now,
            refused: None,
            partly_refused_since: None,
            offered: None,
            is_offering: false,
        }
    }

    /// Notes that the term's loop runs, which it should have done by `due`.
    pub fn on_run(&mut self, due: Instant) {
        let (now, cpu_time) = (Instant::now(), self.env.cpu_time());
        let (ran_at, cpu_time_then) = std::mem::replace(&mut self.last_run, (now, cpu_time));
        if now - due.max(ran_at) > STALL {
            (self.running_since, self.excused_until) = (now, now);
            if 2 * cpu_time.saturating_sub(cpu_time_then) > now - ran_at {
                self.busy_at = Some(now);
            }
        }
    }

    /// Notes that most replicas report throttling. Then every gatherer would have trouble.
    pub fn note_throttled_fleet(&mut self) {
        (self.throttled_at, self.own_throttling) = (Some(Instant::now()), None);
        self.excuse();
    }

    /// Notes whether the store throttles this process's writes, and whether segments are coming in.
    pub fn on_throttling(&mut self, is_throttled: bool, are_others_served: bool) {
        if !is_throttled {
            return self.own_throttling = None;
        }
        let now = Instant::now();
        let own = self.own_throttling.get_or_insert(OwnThrottling {
            noted_at: now,
            others_served_for: Duration::ZERO,
            has_held_up_tide: false,
        });
        let since = std::mem::replace(&mut own.noted_at, now).max(self.running_since);
        if are_others_served {
            own.others_served_for += now - since;
        }
    }

    /// Notes that a refused tide has kept the readers waiting.
    pub fn note_held_up_tide(&mut self) {
        if let Some(own) = &mut self.own_throttling {
            own.has_held_up_tide = true;
        }
    }

    /// Whether the present series of 503s has held up a tide.
    pub fn has_held_up_tide(&self) -> bool {
        self.own_throttling.as_ref().is_some_and(|own| own.has_held_up_tide)
    }

    /// Whether this process's trouble may be a shortage that the whole fleet shares. A 503 counts
    /// against it only once the replicas have had time to report the same, and have not.
    pub fn may_be_shared(&self) -> bool {
        self.is_fleet_throttled()
            || self.own_throttling.as_ref().is_some_and(|own| own.others_served_for < REPORT_DELAY)
    }

    /// Excuses the trouble so far, because it may be an outage of the whole store.
    pub fn excuse(&mut self) {
        self.excused_until = Instant::now();
    }

    /// Notes whether the oldest tide in flight is refused, and when a write was last answered.
    pub fn on_writes(&mut self, is_refused: bool, last_write: Option<Instant>) {
        let now = Instant::now();
        self.refused.take_if(|(_, latest)| now - *latest > RECOVERY_TIME);
        if is_refused {
            self.refused.get_or_insert((now, now)).1 = now;
        }
        self.partly_refused_since = self.refused.and_then(|(first, _)| {
            [self.partly_refused_since, last_write].into_iter().flatten().find(|&at| at > first)
        });
    }

    /// Since when it has been known that some writes succeed while tides are refused.
    pub fn partly_refused_since(&self) -> Option<Instant> {
        self.partly_refused_since
    }

    /// Whether this process has just stalled because it had too much to compute.
    pub fn was_busy(&self) -> bool {
        is_recent(self.busy_at)
    }

    pub fn is_fleet_throttled(&self) -> bool {
        is_recent(self.throttled_at)
    }

    /// Whether an offer explains a takeover. After a stall, the stall does.
    pub fn has_offered(&self) -> bool {
        is_recent(self.offered.map(|(_, latest)| latest).filter(|&at| at >= self.running_since))
    }

    /// Whether `trouble` has lasted so long that another process should gather, if it can.
    pub fn is_serious(&self, trouble: Trouble) -> bool {
        let age = |at: Instant| at.max(self.excused_until).elapsed();
        // A far standby needs several offers in a row, so a lucky read must not interrupt them.
        age(trouble.since) >= OFFER_AFTER
            && (age(trouble.first_seen) >= RECOVERY_TIME || self.has_offered())
            && trouble.last_seen > self.excused_until
            && trouble.last_seen.elapsed() < TROUBLE_TTL
    }

    /// Whether the next tide may be an offer.
    pub fn may_offer(&self) -> bool {
        self.offered.is_none_or(|(first, latest)| {
            latest - first < URGENT_OFFER_TIME
                || latest.elapsed() >= HEARTBEAT_TIDE_INTERVAL + OFFER_PAUSE
        })
    }

    /// Notes that a tide is cut.
    pub fn on_cut(&mut self, is_offer: bool) {
        self.is_offering = is_offer;
        if is_offer {
            let (series, now) = (self.offered.filter(|_| self.has_offered()), Instant::now());
            self.offered = Some((series.map_or(now, |(first, _)| first), now));
        }
    }

    /// Whether the last tide that was cut is an offer.
    pub fn is_offering(&self) -> bool {
        self.is_offering
    }
}

fn is_recent(at: Option<Instant>) -> bool {
    at.is_some_and(|at| at.elapsed() < EXPLAINS_FOR)
}

/// Whether this process reads promptly, and without a failure, the next slots of `logs` after the
/// tide `header`, those of the tides, and the folder of the join requests.
pub(crate) async fn can_read(bucket: &Bucket, header: &TideHeader, logs: &[LogId]) -> bool {
    if bucket.has_read_trouble() {
        return false;
    }
    let included = logs.iter().filter_map(|log| Some((*log, *header.vector.logs.get(log)?)));
    let slots = (1..=CHECKED_SLOTS as u64).flat_map(|ahead| {
        included.clone().map(move |(log, seq)| Position { log, seq: seq + ahead })
    });
    let mut keys: Vec<_> = slots.take(CHECKED_SLOTS).map(ObjectKey::Segment).collect();
    keys.push(ObjectKey::Mailbox(0));
    keys.extend((1..=CHECKED_TIDES).map(|ahead| ObjectKey::Tide(header.term, header.tide + ahead)));
    // A segment may be large, so only the first is downloaded.
    let reads = futures::future::try_join(
        bucket.get(keys[0]),
        try_join_all(keys.iter().map(|&key| bucket.head(key))),
    );
    // An offer that names no log is about a join request, which perhaps nobody can read.
    let requests = async { !logs.is_empty() || can_read_requests(bucket, header.term).await };
    let checks = timeout(SLOW_READ, futures::future::join(reads, requests));
    matches!(checks.await, Ok((Ok(_), true))) && !bucket.has_read_trouble()
}

/// Whether reads of `logs` after the tide `header`, and of the manifest, which a takeover needs, are
/// answered promptly at the first attempt. Hedges would hide from [`can_read`] that half of them
/// are lost.
pub(crate) async fn reads_reliably(bucket: &Bucket, header: &TideHeader, logs: &[LogId]) -> bool {
    let included = logs.iter().filter_map(|log| Some((*log, *header.vector.logs.get(log)?)));
    let slots = included.cycle().zip(1..=REHEARSED_READS);
    let keys =
        slots.map(|((log, seq), ahead)| ObjectKey::Segment(Position { log, seq: seq + ahead }));
    let keys = keys.chain([ObjectKey::Manifest; REHEARSED_MANIFEST_READS]);
    let reads = try_join_all(keys.map(|key| bucket.rehearse_read(key)));
    matches!(timeout(SLOW_READ, reads).await, Ok(Ok(_)))
}

/// Whether PUTs of tides, of their copies and of a takeover's manifest would be answered promptly
/// and without a failure. The manifest's revision may change.
///
/// Nothing else should be stored, but some stores ignore the condition if the key is missing. So
/// each object would be garbage at once: it is in no term, the snapshot covers its number, and it is
/// larger than a seal, which is never swept.
pub(crate) async fn can_write(bucket: &Bucket) -> bool {
    let Some((manifest, _)) = bucket.known_manifest() else { return true };
    let keys = (0..CHECKED_PUTS).flat_map(|back| {
        let (unused, tide) =
            (Nonce(bucket.env().random()), manifest.header.tide.saturating_sub(back));
        [ObjectKey::Tide(unused, tide), ObjectKey::TideCopy(tide, unused)]
    });
    let body = Bytes::from(vec![0; 2 * Seal::SIZE as usize]);
    let puts = try_join_all(keys.map(|key| bucket.rehearse_put(key, &body)));
    matches!(timeout(SLOW_READ, puts).await, Ok(Ok(_)))
        && matches!(timeout(SLOW_READ, bucket.rehearse_takeover()).await, Ok(Ok(())))
}

/// For how long a process lets all others go first, after it has failed as a gatherer. No I/O.
#[derive(Default)]
pub(crate) struct StayOut {
    is_in_force: bool,
    until: Option<Instant>,
    length: Duration,
}

impl StayOut {
    pub fn is_in_force(&self) -> bool {
        self.is_in_force
    }

    /// Whether the time is over, so that the process may come back once it can read and write.
    pub fn may_end(&self) -> bool {
        self.is_in_force && self.until <= Some(Instant::now())
    }

    pub fn end(&mut self) {
        (self.is_in_force, self.until) = (false, Some(Instant::now()));
    }

    /// Notes a failure. One that comes long after the last counts as the first.
    pub fn begin(&mut self) {
        let is_repeated =
            self.is_in_force || self.until.is_some_and(|until| until.elapsed() < MAX_STAY_OUT);
        self.length = if is_repeated { MAX_STAY_OUT.min(2 * self.length) } else { FIRST_STAY_OUT };
        (self.is_in_force, self.until) = (true, Some(Instant::now() + self.length));
        tracing::warn!(length = ?self.length, "could not gather; letting the others go first");
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_gatherers_503s_count_against_it_although_a_quiet_fleet_reports_with_gaps() {
        let mut fitness = Fitness::new(&Env::system(0));
        for second in 0..9 {
            fitness.on_throttling(true, second % 2 == 0);
            assert_eq!(fitness.may_be_shared(), second < 8, "at {second} s");
            sleep(Duration::from_secs(1)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_process_stays_out_for_longer_after_each_failure_until_it_has_been_well() {
        let mut stay_out = StayOut::default();
        for (well_for, expected) in [(0, 15), (5, 30), (5, 60), (5, 120), (5, 120), (200, 15)] {
            sleep(Duration::from_secs(well_for)).await;
            stay_out.begin();
            sleep(Duration::from_secs(expected - 1)).await;
            assert!(stay_out.is_in_force() && !stay_out.may_end());
            sleep(Duration::from_secs(1)).await;
            assert!(stay_out.may_end());
            stay_out.end();
        }
    }
}
