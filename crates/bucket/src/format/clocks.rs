//! The readings of clocks in a tide's header (rules T3 and T4 in `docs/protocol.md`).
//!
//! The database has no clock of its own. A header only records what other clocks have shown.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_crdt::LogicalTime;

use super::Segment;

/// The uptime of the note with [`Clocks::latest_write`] is its era, plus this.
const FIRST_ERA_NOTE: u64 = 2;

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
#[serde(from = "StoredClocks", into = "StoredClocks")]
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
    /// The latest logical time of the writes in the tides so far, dropped proposals included.
    pub latest_write: LogicalTime,
}

/// A header is stored in several kinds of object, so the latest write is a further note among the
/// ended readings, and no extension of each.
#[derive(Serialize, Deserialize)]
struct StoredClocks(Reading, Reading, Vec<(Reading, Duration)>, u64);

impl From<Clocks> for StoredClocks {
    fn from(Clocks { store, gatherer, ended, slowest_s, latest_write }: Clocks) -> Self {
        let uptime_s = FIRST_ERA_NOTE + u64::from(latest_write.era);
        let note = (Reading { time_s: latest_write.ms, uptime_s }, Duration::ZERO);
        let note = (latest_write != LogicalTime::default()).then_some(note);
        Self(store, gatherer, ended.into_iter().chain(note).collect(), slowest_s)
    }
}

impl From<StoredClocks> for Clocks {
    fn from(StoredClocks(store, gatherer, mut ended, slowest_s): StoredClocks) -> Self {
        let note = ended.pop_if(|(it, left)| left.is_zero() && it.uptime_s >= FIRST_ERA_NOTE);
        let latest_write = note.map_or_else(LogicalTime::default, |(note, _)| LogicalTime {
            era: (note.uptime_s - FIRST_ERA_NOTE) as u32,
            ms: note.time_s,
        });
        Self { store, gatherer, ended: ended.into_iter().collect(), slowest_s, latest_write }
    }
}

impl Clocks {
    /// Clocks that all have this `reading`.
    pub fn at(reading: Reading) -> Self {
        Self { store: reading, gatherer: reading, slowest_s: reading.time_s, ..Self::default() }
    }

    /// Notes the writes of a `segment` that the tide includes.
    pub fn note_writes(&mut self, segment: &Segment) {
        let times = segment.writes.iter().map(|write| write.logical_time());
        self.latest_write = times.fold(self.latest_write, Ord::max);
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
