//! Where retired logs ended (rule S4 in `docs/protocol.md`).
//!
//! A version vector calls all of a retired log included. So only this record tells a segment that the
//! tides have from one that lies behind its log's end.

use serde::{Deserialize, Serialize};
use tidemark_crdt::{LogId, Position, Seq, VersionVector};

/// A returning process, or an operator, may store a segment again long after its log has ended.
const MIN_REMEMBERED_LOGS: usize = 1024;

/// The ends of the logs that a snapshot has retired.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEnds {
    /// The last gathered slot of each log, in the order in which they were retired.
    ends: Vec<Position>,
    has_forgotten: bool,
}

/// How much of a retired log the tides have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gathered {
    /// The segments up to this one.
    UpTo(Seq),
    /// That is no longer on record.
    Unknown,
    /// The log was retired before the record began, by an earlier format or in the source of a
    /// restored database. All of it counts as gathered.
    All,
}

impl Gathered {
    /// Whether the tides are known to have the segment `seq`.
    pub fn includes(self, seq: Seq) -> bool {
        match self {
            Self::UpTo(last) => seq <= last,
            Self::Unknown => false,
            Self::All => true,
        }
    }
}

impl LogEnds {
    /// Notes the logs that one tide retires. That tide holds none of their segments (rule G3).
    pub fn record(&mut self, before: &VersionVector, after: &VersionVector) {
        let live = before.logs.iter().map(|(&log, &seq)| Position { log, seq });
        let admitted = (before.next_log..after.next_log).map(|log| Position { log, seq: 0 });
        self.ends.extend(live.chain(admitted).filter(|end| after.is_retired(end.log)));
    }

    /// Adds the record of the tides that follow.
    pub fn append(&mut self, later: Self) {
        self.ends.extend(later.ends);
    }

    /// How much the tides have of `log`, which must be retired.
    pub fn of(&self, log: LogId) -> Gathered {
        match self.ends.iter().rfind(|end| end.log == log) {
            Some(end) => Gathered::UpTo(end.seq),
            None if self.has_forgotten => Gathered::Unknown,
            None => Gathered::All,
        }
    }

    /// Forgets the logs that are swept, except for the latest to be retired.
    pub fn forget(&mut self, is_swept: impl Fn(LogId) -> bool) {
        let latest = self.ends.split_off(self.ends.len().saturating_sub(MIN_REMEMBERED_LOGS));
        self.has_forgotten |= self.ends.extract_if(.., |end| is_swept(end.log)).count() > 0;
        self.ends.extend(latest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_end_is_forgotten_only_once_its_log_is_swept_and_is_then_unknown() {
        let before = VersionVector { next_log: 4, logs: [(2, 10), (3, 20)].into() };
        let after = VersionVector { next_log: 2000, logs: [(1999, 0)].into() };
        let mut ends = LogEnds::default();
        ends.record(&before, &after);
        let of_first = |ends: &LogEnds| [1, 2, 3, 4].map(|log| ends.of(log));
        use Gathered::{All, Unknown, UpTo};
        assert_eq!(of_first(&ends), [All, UpTo(10), UpTo(20), UpTo(0)]);

        ends.forget(|log| log != 3);
        assert_eq!(of_first(&ends), [Unknown, Unknown, UpTo(20), Unknown]);
        assert_eq!((ends.ends.len(), ends.of(1998)), (MIN_REMEMBERED_LOGS + 1, UpTo(0)));
    }
}
