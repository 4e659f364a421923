//! The store's date in the recent tides. A write that has seen a tide was made after that tide's date,
//! whatever its timestamp says (rule W8b in `docs/protocol.md`). No I/O.

use std::collections::VecDeque;

use tidemark_bucket::format::{Tide, TideHeader};
use tidemark_bucket::timing::{DATE_ROUNDING_MS, MAX_WRITE_WAIT};
use tidemark_crdt::{TideNo, Timestamp};

/// Enough to go back well before the arrival of any write that still waits.
const MAX_DATES: usize = 2 * MAX_WRITE_WAIT.as_secs() as usize;

/// Each date, as a Unix second, with the first tide that had it.
#[derive(Default)]
pub(crate) struct TideDates(VecDeque<(TideNo, u64)>);

impl TideDates {
    /// Notes the next tide that is applied.
    pub(super) fn note(&mut self, header: &TideHeader) {
        // A process that starts may go back to an older local snapshot.
        while self.0.pop_back_if(|(tide, _)| *tide >= header.tide).is_some() {}
        if self.0.back().is_none_or(|&(_, date_s)| date_s != header.clocks.store.time_s) {
            self.0.push_back((header.tide, header.clocks.store.time_s));
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_DATES));
    }

    /// A tide that was cut before `time_ms`, or 0 if that time is too old.
    pub fn tide_before(&self, time_ms: Timestamp) -> TideNo {
        let is_before = |date_s: u64| {
            date_s > 0
                && date_s.saturating_mul(1000) < time_ms.saturating_sub(Tide::MAX_DATE_LAG_MS)
        };
        self.0.iter().rfind(|it| is_before(it.1)).map_or(0, |it| it.0)
    }

    /// A time before which `tide` was not cut, or 0 if that tide is too old.
    pub fn earliest_ms(&self, tide: TideNo) -> Timestamp {
        let date_s = self.0.iter().rfind(|(first, _)| *first <= tide).map_or(0, |it| it.1);
        date_s.saturating_mul(1000).saturating_sub(DATE_ROUNDING_MS)
    }
}
