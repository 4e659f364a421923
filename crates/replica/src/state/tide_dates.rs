//! The store's date in the recent tides. A write that has seen a tide was made after that tide's date,
//! whatever its timestamp says (rule W8b in `docs/protocol.md`). No I/O.

use std::collections::VecDeque;

use tidemark_bucket::format::{Tide, TideHeader};
use tidemark_bucket::timing::{DATE_ROUNDING_MS, MAX_WRITE_WAIT};
use tidemark_crdt::{TideNo, Timestamp};

/// Enough to go back well before the arrival of any write that still waits.
const MAX_DATES: usize = 2 * MAX_WRITE_WAIT.as_secs() as usize;

/// A time by which every write in the tides up to `header` had arrived, if that has a date. The date
/// alone may be old, as after a pause of the gatherer.
pub(crate) fn latest_write_ms(header: &TideHeader) -> Option<Timestamp> {
    let (date_s, latest_ms) = (header.clocks.store.time_s, header.clocks.latest_write.ms);
    let cut_by_ms = date_s.saturating_mul(1000).saturating_add(Tide::MAX_DATE_LAG_MS);
    (date_s > 0).then_some(cut_by_ms.max(latest_ms))
}

/// Each date, as a Unix second, with the first tide that had it, and that tide's [`latest_write_ms`].
#[derive(Default)]
pub(crate) struct TideDates(VecDeque<(TideNo, u64, Option<Timestamp>)>);

impl TideDates {
    /// Notes the next tide that is applied.
    pub(super) fn note(&mut self, header: &TideHeader) {
        // A process that starts may go back to an older local snapshot.
        while self.0.pop_back_if(|(tide, ..)| *tide >= header.tide).is_some() {}
        if self.0.back().is_none_or(|&(_, date_s, _)| date_s != header.clocks.store.time_s) {
            self.0.push_back((header.tide, header.clocks.store.time_s, latest_write_ms(header)));
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_DATES));
    }

    /// A tide up to which all writes are from before `time_ms`, or 0 if that time is too old.
    pub fn tide_before(&self, time_ms: Timestamp) -> TideNo {
        self.0.iter().rfind(|it| it.2.is_some_and(|ms| ms < time_ms)).map_or(0, |it| it.0)
    }

    /// A time before which `tide` was not cut, or 0 if that tide is too old.
    pub fn earliest_ms(&self, tide: TideNo) -> Timestamp {
        let date_s = self.0.iter().rfind(|(first, ..)| *first <= tide).map_or(0, |it| it.1);
        date_s.saturating_mul(1000).saturating_sub(DATE_ROUNDING_MS)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::Nonce;

    use super::*;

    #[test]
    fn an_old_date_does_not_hide_the_writes_of_its_tide() {
        let (mut dates, mut header) = (TideDates::default(), TideHeader::first(Nonce(1)));
        for (tide, date_s, latest_ms) in [(2, 100, 100_000), (3, 101, 109_000)] {
            (header.tide, header.clocks.store.time_s) = (tide, date_s);
            header.clocks.latest_write.ms = latest_ms;
            dates.note(&header);
        }
        assert_eq!([102_000, 108_000, 110_000].map(|ms| dates.tide_before(ms)), [0, 2, 3]);
    }
}
