//! The time by which rows and dated keys expire (rule T1 in `docs/protocol.md`). No I/O.
//!
//! The confirmed time runs with the gatherer's timer and the store's clock, and both may run fast.
//! So each poll also compares it with the wall clocks of the replicas. If at least half of them are
//! behind it, the *agreed* time is theirs. Their drift cannot make them lose that say, because they
//! are compared with the agreed time, which follows them. A minority holds nothing back.
//!
//! The agreed time may fall. That only makes rows and keys expire later. The uptime, by which plain
//! keys expire, has then run fast too. It cannot fall, so it runs slow until it has lost as much.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_bucket::is_credible;
use tidemark_crdt::{LogId, TideNo};

/// The most tides whose times are kept for one poll.
const MAX_TIDES: usize = 4096;

pub(crate) struct AgreedTime {
    time: Duration,
    /// What `time` was at each tide of the current poll, in milliseconds.
    at_tide: BTreeMap<TideNo, u64>,
    /// The most by which each log's wall clock can be ahead of `time`, in milliseconds.
    leads_ms: BTreeMap<LogId, i128>,
    /// The time that the uptime has yet to lose.
    excess_uptime: Duration,
}

impl AgreedTime {
    pub fn new(ms: u64) -> Self {
        let time = Duration::from_millis(ms);
        Self {
            time,
            at_tide: BTreeMap::new(),
            leads_ms: BTreeMap::new(),
            excess_uptime: Duration::ZERO,
        }
    }

    pub fn run(&mut self, elapsed: Duration) {
        self.time += elapsed;
    }

    /// Notes a wall clock that was read after tide `after` was cut. It is compared with the time of
    /// that tide, so a report that comes late does not look like a clock that is behind.
    pub fn report(&mut self, log: LogId, wall_ms: u64, after: TideNo) {
        if let Some(&then_ms) = self.at_tide.get(&after).filter(|ms| is_credible(wall_ms, **ms)) {
            self.leads_ms.insert(log, i128::from(wall_ms) - i128::from(then_ms));
        }
    }

    /// Moves to the median of the wall clocks. `step` is how far the poll has raised the confirmed
    /// time, which counts if no replica has reported.
    pub fn end_poll(&mut self, step: Duration) {
        let mut leads_ms = Vec::from_iter(std::mem::take(&mut self.leads_ms).into_values());
        leads_ms.sort_unstable();
        self.at_tide.clear();
        match leads_ms.get(leads_ms.len().saturating_sub(1) / 2) {
            Some(&lead_ms @ 0..) => self.time += Duration::from_millis(lead_ms as u64),
            Some(&lead_ms) => {
                let fall = Duration::from_millis(-lead_ms as u64);
                self.time = self.time.saturating_sub(fall);
                self.excess_uptime += fall;
            }
            None => self.time += step,
        }
    }

    /// How much of `elapsed` is added to the uptime. That is at least half, since waits end by it.
    pub fn uptime_in(&mut self, elapsed: Duration) -> Duration {
        let lost = self.excess_uptime.min(elapsed / 2);
        self.excess_uptime -= lost;
        elapsed - lost
    }

    /// The time for the header of `tide`, in milliseconds. It is not later than `confirmed`.
    pub fn cut(&mut self, tide: TideNo, confirmed: Duration) -> u64 {
        self.time = self.time.min(confirmed);
        let ms = self.time.as_millis() as u64;
        self.at_tide.insert(tide, ms);
        if self.at_tide.len() > MAX_TIDES {
            self.at_tide.pop_first();
        }
        ms
    }
}
