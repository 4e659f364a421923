//! What reads go on showing of a log that has ended.
//!
//! A replica can meet its log's seal before it has the tides that include the log's last segments.
//! Those segments are saved and may have been shown, so they stay on top of the tides until then.

use tidemark_bucket::format::TideHeader;
use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::{LogicalTime, Position, Row, RowKey, Seq, TideNo};

use super::{OwnLog, OwnOp, Record};

/// The saved segments of an ended log that no tide covers yet.
pub(crate) struct EndedSegments {
    record: Record,
    /// The last segment that a tide includes.
    covered: Seq,
    /// The last saved segment that had any writes.
    last: Position,
    /// See [`OwnLog::latest_saved`].
    pub latest_saved: LogicalTime,
}

impl OwnLog {
    /// Takes out what reads show of this log, if anything. The log must take no more writes.
    pub fn take_shown(&mut self) -> Option<EndedSegments> {
        let (last, covered) = (self.shown()?, self.covered);
        let record = std::mem::replace(&mut self.record, Record::new(self.id));
        Some(EndedSegments { record, covered, last, latest_saved: self.latest_saved })
    }
}

impl EndedSegments {
    /// The segments that are left on top of the tide with `header`, if any.
    pub fn after(mut self, header: &TideHeader) -> Option<Self> {
        self.record.shown.forget_layers();
        self.covered = header.vector.logs.get(&self.last.log).copied().unwrap_or(self.covered);
        (!header.vector.includes(self.last)).then_some(self)
    }

    /// See [`OwnLog::shown`].
    pub fn shown(&self) -> Position {
        self.last
    }

    pub fn has_saved(&self, position: Position) -> bool {
        position.log == self.last.log && position.seq <= self.last.seq
    }

    /// See [`OwnLog::shown_layer`].
    pub fn shown_layer(&self, key: &RowKey, tide: TideNo) -> Option<Row> {
        self.record.layer(key, tide, self.covered, self.last.seq)
    }

    /// See [`OwnLog::shown_rows`].
    pub fn shown_rows(&self, keys: &KeyRange) -> Vec<(RowKey, Vec<OwnOp>)> {
        self.record.rows(keys, self.covered, self.last.seq)
    }
}
