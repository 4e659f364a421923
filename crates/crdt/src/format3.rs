//! The metadata and the writes that format 3 stored, and what they mean today.
//!
//! In format 3 a write had seen every earlier ordinary write of its log, and no row named a segment.
//! So all those writes count as their log's [`SEGMENT`], and as having seen it. The join still meets
//! them in the order of their log, so it gives the same rows as it did. No log has writes of both
//! formats.

use serde::Deserialize;

use crate::causality::{CausalContext, Origin};
use crate::metadata::Metadata;
use crate::register::Stamp;
use crate::{
    Delete, GATHERER_LOG, LogId, Op, Order, Past, Position, Seq, TideNo, Timestamp, Tombstone,
    Write,
};

/// Stands for every segment of a log.
const SEGMENT: Seq = 1;
/// The tie of every write of format 3, by which a register knows one.
pub(crate) const TIE: u32 = u32::MAX;

fn whole(log: LogId) -> Position {
    Position { log, seq: if log == GATHERER_LOG { 0 } else { SEGMENT } }
}

fn past(log: LogId, seen: TideNo) -> Past {
    Past::of_tides(seen).with(whole(log))
}

impl Write {
    /// A write that a segment of format 3 holds in `log`.
    pub fn of_format_3(log: LogId, seen: TideNo, timestamp: Timestamp, ops: Vec<Op>) -> Self {
        Self {
            past: past(log, seen),
            seq: SEGMENT,
            order: Order::of_tie(TIE),
            ops,
            ..Self::new(seen, timestamp, Vec::new())
        }
    }
}

#[derive(Deserialize)]
pub struct OldContext {
    log: LogId,
    seen: TideNo,
}

impl From<OldContext> for Past {
    fn from(OldContext { log, seen }: OldContext) -> Self {
        past(log, seen)
    }
}

impl Metadata for Past {
    type Format3 = OldContext;
}

#[derive(Deserialize)]
pub struct OldOrigin {
    log: LogId,
    seen: Option<TideNo>,
    tide: TideNo,
}

impl OldOrigin {
    fn at(self, seq: Seq) -> Origin {
        let Self { log, seen, tide } = self;
        let context = CausalContext(seen.map(|seen| past(log, seen)));
        Origin { position: Position { log, seq }, context, tide }
    }
}

/// The stamp of a register's value, or of an ordinary add.
#[derive(Deserialize)]
pub(crate) struct OldStamp(OldOrigin, Timestamp);

impl From<OldStamp> for Stamp {
    fn from(OldStamp(origin, timestamp): OldStamp) -> Self {
        Self { origin: origin.at(SEGMENT), ms: timestamp, order: TIE.into() }
    }
}

impl Metadata for Stamp {
    type Format3 = OldStamp;
}

impl From<OldStamp> for Origin {
    fn from(OldStamp(origin, _): OldStamp) -> Self {
        origin.at(SEGMENT)
    }
}

impl Metadata for Origin {
    type Format3 = OldStamp;

    fn of_proposed_add(origin: OldOrigin) -> Option<Self> {
        Some(origin.at(0))
    }
}

#[derive(Deserialize)]
pub struct OldTombstone {
    /// The tide and the log of the newest delete.
    tide: TideNo,
    log: LogId,
    /// The tide of the newest delete from any other log, or 0.
    other_tide: TideNo,
    min_seen: TideNo,
    timestamp: Timestamp,
}

impl From<OldTombstone> for Tombstone {
    fn from(OldTombstone { tide, log, other_tide, min_seen, timestamp }: OldTombstone) -> Self {
        let delete = |log, tide| {
            Self::from(Delete { position: whole(log), tide, past: past(log, min_seen), timestamp })
        };
        match other_tide {
            0 => delete(log, tide),
            _ => delete(log, tide).join(delete(GATHERER_LOG, other_tide)),
        }
    }
}

impl Metadata for Tombstone {
    type Format3 = OldTombstone;
}

#[cfg(test)]
mod tests {
    use crate::Row;

    /// A row of format 3 with one register of log 7, which has seen tide 5.
    fn stored(tide: u8, timestamp: u8, value: u8) -> Row {
        Row::decode(&[0, 1, 1, b'v', 1, 1, 7, 1, 5, tide, timestamp, 1, 1, value, 0, 0]).unwrap()
    }

    #[test]
    fn the_values_of_one_log_rank_by_timestamp_and_then_by_tide() {
        for (timestamp, winner) in [(99, "1"), (100, "2"), (101, "2")] {
            let mut row = Row::default();
            row.join(stored(8, 100, b'1'), 0);
            row.join(stored(9, timestamp, b'2'), 0);
            assert_eq!(row.register(&"v".into()).unwrap().as_str(), winner);
            row.drop_stable_metadata(9, true);
            assert_eq!(row.register(&"v".into()).unwrap().as_str(), winner);
            assert!(row.is_value_only());
        }
    }
}
