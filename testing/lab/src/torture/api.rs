//! The HTTP API's requests and answers, as its documentation gives them.
//!
//! These are deliberately not the product's own types. A checker that shared them would share
//! their mistakes.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The name of a row.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowId {
    /// The table that holds the row.
    pub table: String,
    /// The row's key in that table.
    pub key: String,
}

impl RowId {
    /// Names a row.
    pub fn new(table: &str, key: impl Into<String>) -> Self {
        Self { table: table.to_owned(), key: key.into() }
    }

    /// Sets a register of this row.
    pub fn set(&self, field: &str, value: impl Into<Value>) -> Op {
        self.op(Change::Set { field: field.to_owned(), value: value.into() })
    }

    /// Clears a register of this row.
    pub fn unset(&self, field: &str) -> Op {
        self.op(Change::Unset { field: field.to_owned() })
    }

    /// Adds to a counter of this row.
    pub fn incr(&self, field: &str, by: i64) -> Op {
        self.op(Change::Incr { field: field.to_owned(), by })
    }

    /// Adds a member to a set of this row.
    pub fn add(&self, field: &str, member: &str) -> Op {
        self.op(Change::Add { field: field.to_owned(), member: member.to_owned() })
    }

    /// Takes a member out of a set of this row.
    pub fn remove(&self, field: &str, member: &str) -> Op {
        self.op(Change::Remove { field: field.to_owned(), member: member.to_owned() })
    }

    /// Deletes this row.
    pub fn delete(&self) -> Op {
        self.op(Change::Delete)
    }

    fn op(&self, change: Change) -> Op {
        Op { row: self.clone(), change }
    }
}

impl fmt::Display for RowId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.table, self.key)
    }
}

/// One operation of a write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Op {
    /// The row that the operation acts on.
    #[serde(flatten)]
    pub row: RowId,
    /// What the operation does to the row.
    #[serde(flatten)]
    pub change: Change,
}

/// What an operation does to its row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants and fields are the API's own words")]
pub enum Change {
    Set { field: String, value: Value },
    Unset { field: String },
    Incr { field: String, by: i64 },
    Add { field: String, member: String },
    Remove { field: String, member: String },
    Delete,
}

/// The body of `POST /v1/write`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Write {
    /// The operations, which are applied in order and become visible together.
    pub ops: Vec<Op>,
    /// Whether to refuse the write unless every row that it names exists.
    pub if_exists: bool,
}

impl<Ops: IntoIterator<Item = Op>> From<Ops> for Write {
    fn from(ops: Ops) -> Self {
        Self { ops: ops.into_iter().collect(), if_exists: false }
    }
}

/// Where a write was saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// The log of the replica that took the write.
    pub log: u64,
    /// The segment's number in that log.
    pub seq: u64,
}

/// A row as reads return it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    /// The table that holds the row.
    pub table: String,
    /// The row's key in that table.
    pub key: String,
    /// The registers by name.
    pub registers: BTreeMap<String, Value>,
    /// The counters by name.
    pub counters: BTreeMap<String, i128>,
    /// The sets by name, each sorted.
    pub sets: BTreeMap<String, Vec<String>>,
}

impl Row {
    /// This row's name.
    pub fn id(&self) -> RowId {
        RowId::new(&self.table, &self.key)
    }
}

/// The version vector that a read reports.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// The last tide applied.
    pub tide: u64,
    /// Logs from this id on have not begun.
    pub next_log: u64,
    /// How far each live log is included. A lower id that is missing here is wholly included.
    pub logs: BTreeMap<u64, u64>,
}

impl Version {
    /// Whether a write saved in `slot` is part of this version.
    pub fn includes(&self, slot: Slot) -> bool {
        slot.log < self.next_log && self.logs.get(&slot.log).is_none_or(|&seq| slot.seq <= seq)
    }
}

/// What a read asks for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Query {
    /// One row.
    Get(RowId),
    /// Several rows at one version.
    Batch(Vec<RowId>),
    /// One page of a table.
    Scan(Scan),
    /// A hash of every row.
    Digest,
}

/// Which page of which table to read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    /// The table.
    pub table: String,
    /// Only keys that start with this.
    pub prefix: String,
    /// Only keys above this.
    pub after: Option<String>,
    /// At most this many rows.
    pub limit: usize,
}

/// How fresh a read has to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pull {
    /// Pulled within a second, or else marked stale.
    Recent,
    /// Includes every write saved before the read began.
    Strong,
    /// Whatever the replica has.
    None,
}

/// A successful read, in one shape for all four queries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// The version that the answer was read at.
    pub version: Version,
    /// Whether the replica says that it could not pull.
    pub stale: bool,
    /// The rows of a get, batch or scan, with `None` for one that does not exist.
    pub rows: Vec<Option<Row>>,
    /// Where the next page of a scan starts.
    pub next: Option<String>,
    /// The answer to [`Query::Digest`].
    pub digest: Option<Digest>,
}

impl Answer {
    /// The row that a get returned.
    pub fn row(&self) -> Option<&Row> {
        self.rows.first()?.as_ref()
    }

    /// A register of the row that a get returned.
    pub fn register(&self, field: &str) -> Option<&Value> {
        self.row()?.registers.get(field)
    }
}

/// A summary of the whole database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The hash of every row.
    pub digest: String,
    /// How many rows there are.
    pub rows: u64,
}

/// A call that did not succeed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    /// The HTTP status, unless no answer came.
    pub status: Option<u16>,
    /// The problem's code, or the client's own word for what went wrong.
    pub code: String,
    /// The problem's explanation.
    pub detail: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(status) = self.status {
            write!(f, "{status} ")?;
        }
        write!(f, "{}: {}", self.code, self.detail)
    }
}

impl std::error::Error for Failure {}

/// How a write ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The write counts, exactly once.
    Saved(Slot),
    /// The write will never appear.
    Refused(Failure),
    /// The write may appear, once.
    Unknown(Failure),
}

impl Outcome {
    /// Where the write was saved, or why it is not known to be.
    pub fn saved(&self) -> Result<Slot, Failure> {
        match self {
            Self::Saved(slot) => Ok(*slot),
            Self::Refused(failure) | Self::Unknown(failure) => Err(failure.clone()),
        }
    }
}
