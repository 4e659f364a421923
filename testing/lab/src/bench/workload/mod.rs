//! What the clients ask for.
//!
//! [`shipments`] is the data: each preloaded row is a pure function of the seed and its index, so
//! 400 million of them need no file and the checker can compute any one again. [`standard`] is the
//! load on top of it, in the shape that [`traffic`] gives, and [`extra`] adds to it for a while.
//! [`trace`] streams a recorded load from a file instead.

pub mod extra;
pub mod shipments;
pub mod standard;
pub mod trace;
pub mod traffic;

use serde::{Deserialize, Serialize};

use super::check::row::RowId;
use super::clock::{Micros, seconds};

/// One request, and when it is due.
#[derive(Debug)]
pub struct Request {
    pub due: Micros,
    pub replica: usize,
    pub action: Action,
    pub kind: Kind,
}

#[derive(Debug)]
pub enum Action {
    /// A JSON array of operations.
    Write(String),
    Read(RowId),
    /// The first page of the rows whose key has `start`'s key as a prefix.
    Scan {
        start: RowId,
        limit: usize,
    },
}

/// Requests whose latency is also reported on its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Ordinary,
    /// A write to a row picked evenly from all, which its replica is unlikely to hold.
    ColdRow,
    BigWrite,
    HotCounter,
    BigSet,
    /// A write that the load has given a condition.
    Conditional,
    Scan,
    /// A request of an [`extra`] load.
    Extra,
}

/// About how much traffic there will be. It decides how much of it is sampled.
#[derive(Clone, Copy, Debug, Default)]
pub struct Forecast {
    pub seconds: f64,
    pub writes: f64,
    /// A scan counts as the rows that it may return.
    pub reads: f64,
}

impl Forecast {
    /// The part of the traffic that is due before `end`.
    pub fn until(self, end: Micros) -> Forecast {
        let share = (seconds(end) / self.seconds).min(1.0);
        Forecast {
            seconds: self.seconds * share,
            writes: self.writes * share,
            reads: self.reads * share,
        }
    }
}
