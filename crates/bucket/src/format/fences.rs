//! The logs and terms whose writers a place of a quorum no longer counts for (rule Q33 in
//! `docs/protocol.md`). They are part of the place's mark, and only ever grow.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidemark_crdt::{LogId, VersionVector};

/// Who fills the slots of a sealed log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writer {
    /// The owner of a replica's log.
    Log(LogId),
    /// The gatherer of the term that began with this many [takeovers](super::Terms::takeovers).
    Term(u64),
}

/// A set of [`Writer`]s.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fences {
    /// In order, and with a gap between each two.
    logs: Vec<RangeInclusive<LogId>>,
    /// A term is fenced together with all before it, which have ended.
    last_term: Option<u64>,
}

impl Fences {
    /// Whether `writer` is fenced.
    pub fn contains(&self, writer: Writer) -> bool {
        match writer {
            Writer::Log(log) => self.logs.iter().any(|range| range.contains(&log)),
            Writer::Term(number) => Some(number) <= self.last_term,
        }
    }

    /// Fences `writer`.
    pub fn insert(&mut self, writer: Writer) {
        match writer {
            Writer::Log(log) => self.insert_logs([log..=log]),
            Writer::Term(number) => self.last_term = self.last_term.max(Some(number)),
        }
    }

    /// Fences the logs that `vector` has retired. Only live logs are then left between the ranges, so
    /// their number does not grow with the database's age.
    pub fn insert_retired(&mut self, vector: &VersionVector) {
        let live = || vector.logs.keys().copied();
        let starts = [0].into_iter().chain(live().map(|log| log.saturating_add(1)));
        let gaps = starts.zip(live().chain([vector.next_log])).filter(|(start, end)| start < end);
        self.insert_logs(gaps.map(|(start, end)| start..=end - 1));
    }

    /// Fences all that `other` does.
    pub fn join(&mut self, other: &Self) {
        self.insert_logs(other.logs.iter().cloned());
        self.last_term = self.last_term.max(other.last_term);
    }

    fn insert_logs(&mut self, ranges: impl IntoIterator<Item = RangeInclusive<LogId>>) {
        self.logs.extend(ranges);
        self.logs.sort_by_key(|range| *range.start());
        self.logs.dedup_by(|next, kept| {
            let touches = *next.start() <= kept.end().saturating_add(1);
            if touches {
                *kept = *kept.start()..=*kept.end().max(next.end());
            }
            touches
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retired_logs_join_the_ranges_and_live_ones_stay_unfenced() {
        let mut fences = Fences::default();
        [9, 3, 5].into_iter().for_each(|log| fences.insert(Writer::Log(log)));
        let live = [3, 4, 7].map(|log| (log, 0)).into();
        fences.insert_retired(&VersionVector { next_log: 9, logs: live });
        assert_eq!(fences.logs, [0..=3, 5..=6, 8..=9]);
        let unfenced = (1..=10).filter(|&log| !fences.contains(Writer::Log(log)));
        assert_eq!(Vec::from_iter(unfenced), [4, 7, 10]);
    }

    #[test]
    fn a_term_is_fenced_with_all_before_it() {
        let mut fences = Fences::default();
        assert!(!fences.contains(Writer::Term(0)));
        [4, 2].into_iter().for_each(|number| fences.insert(Writer::Term(number)));
        assert_eq!([0, 4, 5].map(|it| fences.contains(Writer::Term(it))), [true, true, false]);
    }
}
