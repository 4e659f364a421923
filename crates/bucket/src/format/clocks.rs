//! The readings of clocks in a tide's header (rules T3 and T4 in `docs/protocol.md`).
//!
//! The database has no clock of its own. A header only records what other clocks have shown.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The last that is known of one clock. Whole seconds are enough for deadlines and keys, and
/// compress well.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reading {
    /// The Unix second that it showed.
    pub time_s: u64,
    /// How much of the database's uptime it had counted by then.
    pub uptime_s: u64,
}

impl Reading {
    /// The reading that follows this one, if the clock shows `time_ms` at `uptime`.
    pub fn next(self, time_ms: u64, uptime: Duration) -> Self {
        let time_s = time_ms / 1000;
        let counted_s = self.uptime_s.saturating_add(time_s.saturating_sub(self.time_s));
        Self { time_s, uptime_s: counted_s.min(uptime.as_secs()) }
    }
}

/// A time that a gatherer leaves for its successors. It is stored among the ended readings, with its
/// number as the uptime.
#[derive(Clone, Copy, Debug)]
pub enum TimeNote {
    /// The time without a jump of the store's clock or the gatherer's, until every clock has confirmed that.
    Steady = 0,
    /// A time that every clock has once shown, until a clock that was set far back has reached it again.
    Shown = 1,
}

impl TimeNote {
    fn is(self, reading: &Reading, left: &Duration) -> bool {
        left.is_zero() && reading.uptime_s == self as u64
    }
}

/// The clocks that count. Those of the live logs are in their [owners](super::Owner).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clocks {
    /// The store's `Date`, as the gatherer has read it.
    pub store: Reading,
    /// The gatherer's wall clock.
    pub gatherer: Reading,
    /// The last readings of the logs that have ended lately, and for how much longer each counts.
    /// An entry with no time left is no log's, but a [`TimeNote`].
    pub ended: BTreeMap<Reading, Duration>,
    /// The lowest time of all clocks that count. Rows and dated keys expire by it. It may fall.
    pub slowest_s: u64,
}

impl Clocks {
    /// Clocks that all have this `reading`.
    pub fn at(reading: Reading) -> Self {
        Self {
            store: reading,
            gatherer: reading,
            ended: BTreeMap::new(),
            slowest_s: reading.time_s,
        }
    }

    /// The readings of ended logs that still count.
    pub fn of_ended_logs(&self) -> impl Iterator<Item = Reading> {
        self.ended.iter().filter(|(_, left)| !left.is_zero()).map(|(&reading, _)| reading)
    }

    /// The Unix second of `note`, if there is one.
    pub fn noted_s(&self, note: TimeNote) -> Option<u64> {
        self.ended.iter().find(|(it, left)| note.is(it, left)).map(|(it, _)| it.time_s)
    }

    /// Sets or removes `note`.
    pub fn set_note(&mut self, note: TimeNote, time_s: Option<u64>) {
        self.ended.retain(|it, left| !note.is(it, left));
        if let Some(time_s) = time_s {
            // In a new database, an ended log can have the very same reading.
            let mut keys =
                (0..=time_s).rev().map(|time_s| Reading { time_s, uptime_s: note as u64 });
            let free = keys.find(|it| !self.ended.contains_key(it));
            self.ended.extend(free.map(|it| (it, Duration::ZERO)));
        }
    }

    /// [`Self::slowest_s`] in milliseconds.
    pub fn slowest_ms(&self) -> u64 {
        self.slowest_s.saturating_mul(1000)
    }
}
