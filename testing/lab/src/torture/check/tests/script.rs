//! A short way to write a history by hand.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use super::broken_promises;
use crate::torture::Promise;
use crate::torture::api::{
    Answer, Failure, Outcome, Pull, Query, Row, RowId, Slot, Version, Write,
};
use crate::torture::history::{Call, Event, Exchange, History, Micros, SECOND};

/// Calls to replica 0 that follow one another, a second apart.
#[derive(Default)]
pub struct Script {
    pub history: History,
    pub now: Micros,
}

impl Script {
    pub fn call(&mut self, session: u64, exchange: Exchange) -> &mut Self {
        let (sent, answered) = (self.now + SECOND / 10, self.now + SECOND / 2);
        self.history.calls.push(Call {
            is_keyed: false,
            session,
            replica: 0,
            sent,
            answered,
            exchange,
        });
        self.now += SECOND;
        self
    }

    pub fn write(&mut self, session: u64, write: impl Into<Write>, outcome: Outcome) -> &mut Self {
        self.call(session, Exchange::Write(write.into(), outcome))
    }

    pub fn read(&mut self, session: u64, query: Query, answer: Answer) -> &mut Self {
        self.call(session, Exchange::Read(query, Pull::Recent, Ok(answer)))
    }

    /// Reads [`the_row`], and finds these fields at this version.
    pub fn get(&mut self, session: u64, seqs: [u64; 2], fields: Value) -> &mut Self {
        self.read(session, Query::Get(the_row()), answer(seqs, [row(&the_row(), fields)]))
    }

    pub fn event(&mut self, event: Event) -> &mut Self {
        self.history.events.push(event);
        self
    }

    #[track_caller]
    pub fn breaks(&self, promise: Promise) {
        assert_eq!(broken_promises(&self.history), BTreeSet::from([promise]));
    }

    #[track_caller]
    pub fn is_fine(&mut self) -> &mut Self {
        assert_eq!(broken_promises(&self.history), BTreeSet::new());
        self
    }
}

pub fn the_row() -> RowId {
    RowId::new("cargo", "1")
}

/// A row with these `registers`, `counters` and `sets`, or no row for `null`.
pub fn row(id: &RowId, fields: Value) -> Option<Row> {
    let mut row =
        json!({ "table": id.table, "key": id.key, "registers": {}, "counters": {}, "sets": {} });
    row.as_object_mut()?.extend(fields.as_object()?.clone());
    Some(serde_json::from_value(row).unwrap())
}

/// An answer at the version that has logs 0 and 1 up to these seqs.
pub fn answer(seqs: [u64; 2], rows: impl IntoIterator<Item = Option<Row>>) -> Answer {
    let version = Version { tide: 1, next_log: 2, logs: (0..).zip(seqs).collect() };
    Answer { version, stale: false, rows: rows.into_iter().collect(), next: None, digest: None }
}

pub fn saved(log: u64, seq: u64) -> Outcome {
    Outcome::Saved(Slot { log, seq })
}

pub fn refused() -> Outcome {
    Outcome::Refused(failure(503, "bucket_unreachable"))
}

pub fn unknown() -> Outcome {
    Outcome::Unknown(failure(504, "timeout"))
}

pub fn failure(status: u16, code: &str) -> Failure {
    Failure { status: Some(status), code: code.to_owned(), detail: String::new() }
}
