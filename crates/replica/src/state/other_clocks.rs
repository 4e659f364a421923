//! What the other machines' clocks show by now (rule T2b in `docs/protocol.md`). No I/O.
//!
//! A header has only each clock's last reading. That is up to 10 s old for an idle replica, and older
//! for one that is paused. So the time that has surely passed since is added to it.

use std::collections::BTreeMap;

use tidemark_bucket::format::{Reading, TideHeader};
use tidemark_crdt::{GATHERER_LOG, LogId};
use tokio::time::Instant;

/// Two counts of the uptime can differ by this much more than the time between them.
const UPTIME_ROUNDING_S: u64 = 2;
/// The last reading of a right clock is at most this old, if its replica runs.
const MAX_IDLE_AGE_S: u64 = 12;

/// This machine's timer, and its wall clock in milliseconds. Either may jump or run fast.
type Moment = (Instant, u64);

/// A reading, and a moment by which it had been taken.
#[derive(Clone, Copy)]
struct Dated {
    reading: Reading,
    /// By this machine's clocks, which count the time in which no tides come.
    seen_at: Moment,
    /// By the uptime, which counts the time before this replica got the reading.
    uptime_s: u64,
}

impl Dated {
    /// What the clock has reached `now`, when the store's clock has counted `uptime_s`.
    fn reached_ms(self, now: Moment, uptime_s: u64) -> u64 {
        let by_uptime_s = uptime_s.saturating_sub(self.uptime_s).saturating_sub(UPTIME_ROUNDING_S);
        let by_timer_ms = (now.0 - self.seen_at.0).as_millis() as u64;
        let by_machine_ms = by_timer_ms.min(now.1.saturating_sub(self.seen_at.1));
        let age_ms = by_machine_ms.max(by_uptime_s.saturating_mul(1000));
        self.reading.time_s.saturating_mul(1000).saturating_add(age_ms)
    }
}

#[derive(Default)]
pub(super) struct OtherClocks {
    /// The last reading of each clock, and the one before, since the last may have been gathered late.
    by_log: BTreeMap<LogId, [Dated; 2]>,
    /// The last readings of ended logs.
    ended: Vec<Dated>,
    /// The store's reading in the last header that was noted.
    noted: Reading,
}

impl OtherClocks {
    /// Notes the readings of one header in each second, since decoding its owners takes time.
    pub fn note(&mut self, header: &TideHeader, now: Moment) {
        let before = std::mem::replace(&mut self.noted, header.clocks.store);
        if before == self.noted {
            return;
        }
        // A clock that was once set back has counted less uptime for good. So its own count dates a
        // reading only in the first header, and no further back than an idle replica's if a right
        // clock may have given that reading.
        let store = self.noted;
        let usual = store.time_s.saturating_sub(MAX_IDLE_AGE_S)
            ..=store.time_s.saturating_add(UPTIME_ROUNDING_S);
        let idle_since_s = store.uptime_s.saturating_sub(MAX_IDLE_AGE_S);
        let dated = |reading: Reading| {
            let is_usual = before == Reading::default() && usual.contains(&reading.time_s);
            let since_s = if is_usual { idle_since_s } else { before.uptime_s };
            Dated { reading, seen_at: now, uptime_s: reading.uptime_s.max(since_s) }
        };
        let ended = header.clocks.of_ended_logs().map(|reading| {
            let mut known = self.ended.iter().chain(self.by_log.values().flatten());
            known.find(|it| it.reading == reading).copied().unwrap_or_else(|| dated(reading))
        });
        self.ended = ended.collect();
        self.by_log.retain(|log, _| *log == GATHERER_LOG || header.vector.logs.contains_key(log));
        for (log, reading) in live_readings(header) {
            let new = dated(reading);
            let known = self.by_log.entry(log).or_insert([new; 2]);
            if known[0].reading != reading {
                let is_set_back = reading.time_s < known[0].reading.time_s;
                *known = [new, if is_set_back { new } else { known[0] }];
            }
        }
    }

    /// The latest time that some machine's clock, of those that count in `header`, has reached `now`.
    pub fn reached_ms(&self, header: &TideHeader, now: Moment) -> u64 {
        self.latest_ms(header, now, header.clocks.store.uptime_s)
    }

    /// The same, without the allowance for the uptime's rounding. So it may be too late.
    pub fn estimate_ms(&self, header: &TideHeader, now: Moment) -> u64 {
        self.latest_ms(header, now, header.clocks.store.uptime_s.saturating_add(UPTIME_ROUNDING_S))
    }

    fn latest_ms(&self, header: &TideHeader, now: Moment, uptime_s: u64) -> u64 {
        let dated = self.by_log.values().flatten().chain(&self.ended);
        let shown = live_readings(header).map(|(_, it)| it).chain(header.clocks.of_ended_logs());
        let shown = shown.map(|it| it.time_s.saturating_mul(1000));
        dated.map(|it| it.reached_ms(now, uptime_s)).chain(shown).fold(0, u64::max)
    }
}

fn live_readings(header: &TideHeader) -> impl Iterator<Item = (LogId, Reading)> {
    let of_logs = header.owners.iter().map(|(&log, owner)| (log, owner.clock));
    of_logs.chain([(GATHERER_LOG, header.clocks.gatherer)])
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidemark_bucket::Nonce;
    use tidemark_bucket::format::{Clocks, JoinRequest, Owner};

    use super::*;

    /// A header after `uptime_s`, whose only log showed `time_s` after `read_at_s` of that.
    fn header(uptime_s: u64, time_s: u64, read_at_s: u64) -> TideHeader {
        let clocks = Clocks::at(Reading { time_s: uptime_s, uptime_s });
        let mut header = TideHeader { clocks, ..TideHeader::first(Nonce(1)) };
        let clock = Reading { time_s, uptime_s: read_at_s };
        header.vector.logs.insert(1, 0);
        header.owners.insert(1, Owner { clock, ..Owner::new(1, Nonce(7), JoinRequest::default()) });
        header
    }

    /// The time that is reached after these headers, each applied at a second of the timer.
    fn reached_s(applied: &[(u64, TideHeader)]) -> u64 {
        let (mut clocks, start) = (OtherClocks::default(), Instant::now());
        let at = |second: &u64| (start + Duration::from_secs(*second), second * 1000);
        applied.iter().for_each(|(second, header)| clocks.note(header, at(second)));
        let (second, last) = applied.last().unwrap();
        clocks.reached_ms(last, at(second)) / 1000
    }

    #[test]
    fn a_reading_ages_during_an_outage_and_before_the_replica_has_it() {
        assert_eq!(reached_s(&[(0, header(10, 500, 10)), (40, header(11, 500, 10))]), 540);
        assert_eq!(reached_s(&[(0, header(50, 500, 10))]), 540 - UPTIME_ROUNDING_S);
    }

    #[test]
    fn the_first_reading_of_a_clock_that_leads_by_seconds_has_its_age() {
        // The store shows 100. This clock leads by 8 s, and was read 9 s ago.
        assert_eq!(reached_s(&[(0, header(100, 99, 91))]), 108 - UPTIME_ROUNDING_S);
        // This one was once set back, so it only seems to have been read long ago.
        assert_eq!(reached_s(&[(0, header(100, 99, 20))]), 99 + MAX_IDLE_AGE_S - UPTIME_ROUNDING_S);
    }

    #[test]
    fn a_late_reading_does_not_lower_the_time_and_a_corrected_clock_does() {
        assert_eq!(reached_s(&[(0, header(10, 500, 10)), (18, header(21, 510, 20))]), 518);
        assert_eq!(reached_s(&[(0, header(19, 500, 10)), (1, header(20, 20, 10))]), 20);
    }
}
