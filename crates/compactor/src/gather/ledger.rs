//! What the next tide's header will say. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_bucket::format::{Header, Join, Owner, Segment};
use tidemark_bucket::{Nonce, RunningClock};
use tidemark_crdt::{LogId, Position, TideNo};

use super::Config;
use super::homes::AwaitedHomes;
use super::rhythm::SHORTEST_GAP;

/// A listing of joins can be older than a retirement, so a retired nonce is not admitted again for
/// this long. After that it must be: its replica may have slept through its whole log.
const RETIRED_REMEMBERED: Duration = Duration::from_secs(2);

/// A new gatherer gives every log this long, in which to read what it has pushed meanwhile.
const FRESH_START: Duration = Duration::from_secs(5);

pub(super) struct Ledger {
    /// Numbered as the tide being made.
    next: Header,
    /// How long each log's floor has stood still, counting only time in which tides were stored.
    /// The count begins when the next tide is stored, since the time before that may be older.
    still_for: BTreeMap<LogId, Option<Duration>>,
    /// The joins of the live logs.
    admitted: BTreeSet<Nonce>,
    retired: BTreeMap<Nonce, Duration>,
    drain: Option<Drain>,
    /// The logs that this term has yet to read to their end or to their damage, until a tide says
    /// that there are none.
    backlog: Option<BTreeSet<LogId>>,
    clock: RunningClock,
    /// The highest wall clock that was reported since the last tide.
    reported_ms: u64,
    pub homes: AwaitedHomes,
}

/// A round of reading every log to its end.
struct Drain {
    /// The round began after this tide was cut.
    after: TideNo,
    unread: BTreeSet<LogId>,
}

impl Ledger {
    /// Goes on from `last`, in a new term.
    ///
    /// A floor's distance from `last` shows how long it has stood still at the least. Without that,
    /// no log would be retired while gatherers change more often than `retire_after`.
    pub fn new(last: &Header, clock: RunningClock, term: Nonce, config: &Config) -> Self {
        let (gatherer, retire_after) = (config.gatherer.clone(), config.settings.retire_after);
        let shortest_gap = config.tide_gap.map_or(SHORTEST_GAP, |gap| gap.min(SHORTEST_GAP));
        let still_for = |owner: &Owner| {
            let tides = u32::try_from(last.tide.saturating_sub(owner.floor)).unwrap_or(u32::MAX);
            (shortest_gap * tides).min(retire_after.saturating_sub(FRESH_START))
        };
        Self {
            // The term's first drain shows when it has gathered the backlog. See `liveness`.
            next: Header { drain_asked: last.tide + 1, ..last.succeeded_by(term, gatherer) },
            still_for: last
                .owners
                .iter()
                .map(|(&log, owner)| (log, Some(still_for(owner))))
                .collect(),
            admitted: last.owners.values().map(|owner| owner.nonce).collect(),
            retired: BTreeMap::new(),
            drain: None,
            backlog: Some(last.owners.keys().copied().collect()),
            homes: AwaitedHomes::default(),
            clock,
            reported_ms: 0,
        }
    }

    /// Gives the replica that joined with `nonce` a log, unless it has had one.
    pub fn admit(&mut self, nonce: Nonce, join: Join, wall_clock_ms: u64) -> Option<LogId> {
        if self.retired.contains_key(&nonce) || !self.admitted.insert(nonce) {
            return None;
        }
        let log = self.next.vector.next_log;
        self.next.vector.next_log += 1;
        self.next.vector.logs.insert(log, 0);
        // It learns its id from this tide, so it will write nothing that has not seen it.
        self.next.owners.insert(log, Owner { floor: self.next.tide, nonce, join });
        self.still_for.insert(log, None);
        self.reported_ms = self.reported_ms.max(wall_clock_ms);
        Some(log)
    }

    /// Includes the next segment of `log`, and says which that is.
    pub fn include(&mut self, log: LogId, segment: &Segment) -> Position {
        *self.next.vector.logs.get_mut(&log).expect("only live logs are read") += 1;
        let owner = self.next.owners.get_mut(&log).expect("every live log has an owner");
        if segment.floor > owner.floor {
            owner.floor = segment.floor;
            self.homes.forget(log);
            self.still_for.insert(log, None);
        }
        self.reported_ms = self.reported_ms.max(segment.wall_clock_ms);
        let timestamps = segment.writes.iter().map(|write| write.timestamp);
        self.next.highest = timestamps.fold(self.next.highest, u64::max);
        if segment.wants_drain {
            self.next.drain_asked = self.next.tide;
        }
        let is_live = |home: &&LogId| self.next.owners.contains_key(home);
        segment.awaited_homes.iter().filter(is_live).for_each(|&home| self.homes.name(home));
        Position { log, seq: self.next.vector.logs[&log] }
    }

    /// Drops `log`, all of which up to its seal has been included.
    pub fn retire(&mut self, log: LogId) {
        self.next.vector.logs.remove(&log);
        self.still_for.remove(&log);
        self.homes.forget(log);
        if let Some(Owner { nonce, .. }) = self.next.owners.remove(&log) {
            self.admitted.remove(&nonce);
            self.retired.insert(nonce, Duration::ZERO);
        }
        self.read_to_end(log, TideNo::MAX);
    }

    /// Notes that the oldest tide in flight was stored, and that tides have been flowing for
    /// `elapsed` more.
    pub fn tide_stored(&mut self, elapsed: Duration) {
        self.next.acknowledged += 1;
        self.homes.tide_stored(elapsed);
        for age in self.still_for.values_mut() {
            *age = Some(age.map_or(Duration::ZERO, |age| age + elapsed));
        }
        self.retired.values_mut().for_each(|age| *age += elapsed);
        self.retired.retain(|_, age| *age < RETIRED_REMEMBERED);
    }

    /// Whether `log` has held the tidemark back for `retire_after`, or a resent write for a few
    /// seconds, and should be sealed.
    pub fn is_overdue(&self, log: LogId, retire_after: Duration) -> bool {
        self.still_for.get(&log).is_some_and(|&still_for| still_for >= Some(retire_after))
            || self.homes.is_overdue(log)
    }

    /// Begins a drain if one is wanted and none is under way. Returns the last tide cut.
    pub fn begin_drain(&mut self) -> Option<TideNo> {
        if self.drain.is_some() || self.next.drain_asked <= self.next.drained {
            return None;
        }
        let after = self.next.tide - 1;
        self.drain = Some(Drain { after, unread: self.next.owners.keys().copied().collect() });
        Some(after)
    }

    /// Notes that `log` was read to its end, by a probe sent after tide `after` was cut.
    pub fn read_to_end(&mut self, log: LogId, after: TideNo) {
        if let Some(drain) = self.drain.as_mut().filter(|drain| drain.after <= after) {
            drain.unread.remove(&log);
        }
        self.end_backlog(log);
    }

    /// Notes that this term has included all of `log` that can be read.
    pub fn end_backlog(&mut self, log: LogId) {
        if let Some(backlog) = &mut self.backlog {
            backlog.remove(&log);
        }
    }

    /// Whether a strong read or a resent write is waiting for the next tide.
    pub fn is_awaited(&self) -> bool {
        self.next.drain_asked == self.next.tide
            || self.homes.wants_tide()
            || self.drain.as_ref().is_some_and(|drain| drain.unread.is_empty())
    }

    /// The header of the tide that holds all that has been noted. Starts on the next.
    ///
    /// `wall_clock_ms` is this machine's, and the store's clock has reached `store_ms`.
    pub fn cut(&mut self, wall_clock_ms: u64, store_ms: u64, next_may_be_large: bool) -> Header {
        // The clock cannot be set back, so neither the store nor the machines may move it alone.
        let machine_ms = wall_clock_ms.max(std::mem::take(&mut self.reported_ms));
        self.clock.advance_to(machine_ms.min(store_ms));
        self.next.clock_ms = self.clock.now_ms();
        self.next.next_may_be_large = next_may_be_large;
        if let Some(drain) = self.drain.take_if(|drain| drain.unread.is_empty()) {
            self.next.drained = drain.after;
        }
        if self.backlog.take_if(|backlog| backlog.is_empty()).is_some() {
            self.next.caught_up = self.next.tide;
        }
        let floors = self.next.owners.values().map(|owner| owner.floor);
        self.next.tidemark = floors.min().unwrap_or(self.next.tide);
        let header = self.next.clone();
        self.next.tide += 1;
        header
    }
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::format::{Gatherer, Role, Settings};

    use super::*;

    #[test]
    fn a_silent_log_is_retired_although_no_gatherer_lasts_for_retire_after() {
        for tide_gap in [None, Some(Duration::from_millis(50)), Some(Duration::from_millis(20))] {
            let (gap, retire_after) = (tide_gap.unwrap_or(SHORTEST_GAP), Duration::from_secs(60));
            let config = Config {
                gatherer: Gatherer::new(Role::Compactor, "c"),
                settings: Settings { retire_after, ..Settings::default() },
                tide_gap,
            };
            let take_over =
                |last: &Header| Ledger::new(last, RunningClock::new(0), Nonce(last.tide), &config);
            let mut ledger = take_over(&Header::first(Nonce(0)));
            let log = ledger.admit(Nonce(7), Join::default(), 0).unwrap();
            let tides_in = |seconds| Duration::from_secs(seconds).div_duration_f64(gap) as u32;
            let overdue_at = (1..tides_in(100)).find(|tide| {
                let header = ledger.cut(0, 0, false);
                if tide % tides_in(10) == 0 {
                    ledger = take_over(&header);
                }
                ledger.tide_stored(gap);
                ledger.is_overdue(log, retire_after)
            });
            let in_time = tides_in(60)..tides_in(70);
            assert!(overdue_at.is_some_and(|at| in_time.contains(&at)), "{gap:?}: {overdue_at:?}");
        }
    }
}
