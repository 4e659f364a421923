//! The responses of replicas.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_crdt::Json;

use crate::Error;

/// A row. Registers, counters and sets have separate names, so types cannot conflict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// The row's table.
    pub table: String,
    /// The row's key.
    pub key: String,
    /// The row's registers. [`Row::register`] reads one as a Rust value.
    pub registers: BTreeMap<String, Json>,
    /// The row's counters.
    pub counters: BTreeMap<String, i128>,
    /// The row's sets, none of which is empty.
    pub sets: BTreeMap<String, BTreeSet<String>>,
    /// The ranks of the registers that have one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub ranks: BTreeMap<String, i64>,
}

impl Row {
    /// The register's value, if it has one. Fails if that is not a `T`.
    pub fn register<T: DeserializeOwned>(&self, field: &str) -> serde_json::Result<Option<T>> {
        self.registers.get(field).map(|value| serde_json::from_str(value.as_str())).transpose()
    }
}

/// Where in the bucket a write was saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// The log of the replica that accepted the write, or 0 if the gatherer had to accept the write
    /// first.
    pub log: u32,
    /// The segment of that log.
    pub seq: u64,
    /// Whether an earlier attempt with the same key had been saved. This call may have made that
    /// attempt itself, and lost the answer.
    #[serde(skip)]
    pub replayed: bool,
}

/// A version vector, which says exactly which writes a read reflects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The last tide that the replica had applied.
    pub tide: u64,
    /// No log from this one on is included.
    pub next_log: u32,
    /// The last included segment of each live log. An earlier log that is not listed has ended,
    /// and is included whole.
    pub logs: BTreeMap<u32, u64>,
}

impl Version {
    /// Whether a read at this version reflects that write.
    pub fn includes(&self, write: Saved) -> bool {
        write.log < self.next_log && self.logs.get(&write.log).is_none_or(|&last| write.seq <= last)
    }
}

impl From<&Version> for tidemark_api::Since {
    fn from(version: &Version) -> Self {
        Self::Version { tide: version.tide, logs: version.logs.clone() }
    }
}

/// What a read found, and how current that is.
#[derive(Clone, Debug)]
pub struct Answer<T> {
    /// What the read found.
    pub value: T,
    /// The writes that the read reflects.
    pub version: Version,
    /// Whether the replica could not reach the bucket, and answered from what it had.
    pub stale: bool,
    /// By how many milliseconds the answer may be behind.
    pub age_ms: u64,
}

impl<T> Answer<T> {
    pub(crate) fn map<U>(self, change: impl FnOnce(T) -> U) -> Answer<U> {
        let Self { value, version, stale, age_ms } = self;
        Answer { value: change(value), version, stale, age_ms }
    }
}

/// One page of a scan or a query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// Rows, in the order that was asked for.
    pub rows: Vec<Row>,
    /// The keys of the page's other rows, which have more than 64 MiB. Read those with
    /// [`Client::fields`](crate::Client::fields).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub too_large: Vec<String>,
    /// The `after` of the next page, if there may be one. For a scan in reverse it is the `before`.
    pub next: Option<String>,
}

impl Page {
    /// The rows in key order, with [`Error::RowTooLarge`] in place of each that is too large.
    pub fn into_rows(self) -> Vec<Result<Row, Error>> {
        self.into_rows_by(|row, too_large| row < too_large)
    }

    /// As [`Self::into_rows`], where `precedes` orders the key of a row and one that is too large.
    pub(crate) fn into_rows_by(
        self,
        precedes: impl Fn(&str, &str) -> bool,
    ) -> Vec<Result<Row, Error>> {
        let (mut rows, mut all) = (self.rows.into_iter().peekable(), Vec::new());
        for key in self.too_large {
            all.extend(std::iter::from_fn(|| rows.next_if(|row| precedes(&row.key, &key))).map(Ok));
            all.push(Err(Error::RowTooLarge { key }));
        }
        all.extend(rows.map(Ok));
        all
    }
}

/// One page of a row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fields {
    /// A row with only this page's registers, counters and set members, unless there are none. A
    /// set may go on in the next page.
    pub row: Option<Row>,
    /// The `after` of the next page, if there is one.
    pub next: Option<String>,
}

/// A summary of the whole database. Replicas that hold the same rows give the same one.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Digest {
    /// A hash of every row.
    pub digest: String,
    /// How many rows there are.
    pub rows: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_float_is_read_back_exactly() {
        for value in (1..1000).map(|n| f64::from(n) / 7.0 * 1.1) {
            let row = serde_json::json!({
                "table": "t", "key": "k", "registers": {"f": value}, "counters": {}, "sets": {},
            });
            let row: Row = serde_json::from_str(&row.to_string()).unwrap();
            assert_eq!(row.register::<f64>("f").unwrap(), Some(value));
        }
    }
}
