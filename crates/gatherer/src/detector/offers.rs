//! When a standby accepts a gatherer's offer of its place.

use std::time::Duration;

use tidemark_bucket::Nonce;
use tidemark_bucket::format::{Role, TideId};
use tidemark_bucket::timing::HEARTBEAT_TIDE_INTERVAL;
use tidemark_crdt::LogId;
use tidemark_log::Progress;
use tokio::time::Instant;

use super::Standing;

/// A replica leaves an offer to the compactors for this long.
const OFFER_HEAD_START: Duration = Duration::from_millis(300);
/// A replica may be too slow to gather this many logs. It then leaves two offers to the compactors,
/// since a far one can accept only the second.
const LARGE_FLEET: usize = 100;
/// A standby whose check of its own requests has failed repeats it after this long.
const CHECK_TTL: Duration = Duration::from_secs(2);
/// The offers of a term belong together while they are at most this far apart. A check that has
/// passed is used for as long.
const MAX_OFFER_INTERVAL: Duration = Duration::from_secs(10);

/// The offers that a standby has seen.
#[derive(Default)]
pub(crate) struct Offers {
    series: Option<Series>,
    /// The last offer that this process has tried to accept.
    tried: Option<TideId>,
}

/// A series of offers in one term.
struct Series {
    term: Nonce,
    /// The logs that the latest offer named.
    logs: Vec<LogId>,
    /// When the series was first and last seen.
    first: Instant,
    last: Instant,
    /// Whether this process could read those logs and store tides, and when it found that out.
    check: Option<(bool, Instant)>,
}

/// What a standby should do about the offers.
pub(crate) enum Response {
    Wait,
    /// It should find out whether it can read these logs and store tides. An offer is too short for a
    /// far standby to do that and then seal, so the result is kept for the next one.
    Check(Vec<LogId>),
    Accept,
}

impl Offers {
    /// Whether the gatherer has lately offered its place.
    pub fn are_open(&self) -> bool {
        self.series.is_some()
    }

    pub fn respond(&mut self, at: &Progress, standing: Standing, now: Instant) -> Response {
        self.series.take_if(|it| it.term != at.term || now - it.last > MAX_OFFER_INTERVAL);
        if let Some(logs) = at.offer.clone() {
            let (first, check) = self.series.take().map_or((now, None), |it| {
                let is_recent = |&(is_able, checked): &(bool, Instant)| {
                    now - checked <= if is_able { MAX_OFFER_INTERVAL } else { CHECK_TTL }
                };
                (it.first, it.check.filter(is_recent))
            });
            self.series = Some(Series { term: at.term, logs, first, last: now, check });
        }
        let Some(series) = &self.series else { return Response::Wait };
        let skipped = if at.header.vector.logs.len() >= LARGE_FLEET { 2 } else { 0 };
        let head_start = OFFER_HEAD_START + skipped * HEARTBEAT_TIDE_INTERVAL;
        let is_early = standing.rank() != Role::Compactor
            && now - series.first < head_start + standing.stagger(at);
        if is_early || self.tried == Some(at.header.id()) {
            return Response::Wait;
        }
        let Some((is_able, _)) = series.check else {
            return Response::Check(series.logs.clone());
        };
        // A seal that comes too late would also keep this process from the next offer.
        let is_in_time = at.silence.is_none_or(|(free_since, _)| {
            now - free_since + 2 * standing.round_trip < HEARTBEAT_TIDE_INTERVAL
        });
        let accepts = at.offer.is_some() && is_in_time && is_able && !standing.has_read_trouble;
        self.tried = accepts.then(|| at.header.id());
        if accepts { Response::Accept } else { Response::Wait }
    }

    /// Notes the result of [`Response::Check`].
    pub fn on_check(&mut self, is_able: bool, now: Instant) {
        self.series.iter_mut().for_each(|series| series.check = Some((is_able, now)));
    }
}

#[cfg(test)]
mod tests {
    use super::super::timeouts::tests::in_quorum;
    use super::*;

    /// How many offers, a second apart, a process leaves to others before it checks itself.
    fn offers_left(role: Role, logs: LogId) -> usize {
        let (standing, at) = in_quorum(role, false, logs);
        let (at, mut offers) = (Progress { offer: Some(vec![1]), ..at }, Offers::default());
        let first = Instant::now();
        offers.respond(&at, standing, first);
        let times = (0..9).map(|number| first + HEARTBEAT_TIDE_INTERVAL * (2 * number + 1) / 2);
        times
            .take_while(|&now| matches!(offers.respond(&at, standing, now), Response::Wait))
            .count()
    }

    #[test]
    fn the_replicas_of_a_large_fleet_leave_two_offers_to_the_compactors() {
        assert_eq!([90, 110].map(|logs| offers_left(Role::Replica, logs)), [0, 2]);
        assert_eq!(offers_left(Role::Compactor, 110), 0);
    }
}
