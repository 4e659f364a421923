//! What a driver is asked to do, and what it reports. Drivers in other processes get these as JSON.

use std::time::Instant;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::data::TABLE;

/// One use of a feature, on the table [`TABLE`]. A call that has pages reads them all.
#[derive(Serialize, Deserialize)]
#[serde(tag = "call", rename_all = "snake_case")]
pub enum Call {
    /// Its answer is the row.
    Get { key: String, is_strong: bool },
    /// The rows.
    Read { keys: Vec<String>, is_strong: bool },
    /// The members of the row's set `tags`, from the pages of the row.
    Fields { key: String },
    /// The rows.
    Scan { prefix: String, reverse: bool },
    /// The rows of a group, by the index.
    Query { group: u32 },
    /// Their number.
    Count { group: u32 },
    /// The tables' names.
    Tables,
    /// The number of rows.
    Digest,
    /// Null.
    Write { ops: Vec<Op>, guard: Guard },
    /// Starts a watch, saves `ops`, and waits for as many events. Its answer is their keys.
    Watch { prefix: String, ops: Vec<Op> },
}

/// What a write asks for besides its operations.
#[derive(Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Guard {
    None,
    IfExists,
    /// An idempotency key of the application's.
    Key {
        key: String,
    },
    /// The condition that the row of the first operation is missing.
    IfMissing,
}

/// An operation, with its arguments in the order that the libraries and the shell take them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Op {
    pub op: String,
    pub key: String,
    pub args: Vec<Value>,
    /// For a `set`.
    pub rank: Option<i64>,
}

impl Op {
    pub fn new<const N: usize>(op: &str, key: &str, args: [Value; N]) -> Self {
        Self { op: op.into(), key: key.into(), args: args.into(), rank: None }
    }

    /// The operation as the HTTP API takes it.
    pub fn json(&self) -> Value {
        let names: &[_] = match &*self.op {
            "set" => &["field", "value"],
            "incr" => &["field", "by"],
            "expire" => &["after_s"],
            _ => &["field", "member"],
        };
        let mut json = json!({"op": self.op, "table": TABLE, "key": self.key});
        names.iter().zip(&self.args).for_each(|(name, value)| json[name] = value.clone());
        self.rank.inspect(|&rank| json["rank"] = rank.into());
        json
    }

    /// The condition of [`Guard::IfMissing`], as the HTTP API takes it.
    pub fn row_is_missing(&self) -> Value {
        json!({"table": TABLE, "key": self.key, "exists": false})
    }
}

#[derive(Serialize, Deserialize)]
pub struct Timed {
    pub seconds: f64,
    pub answer: Value,
}

/// Times `call`. Turning its result into a [`Value`] is not counted.
pub async fn timed<T: Serialize>(call: impl Future<Output = Result<T>>) -> Result<Timed> {
    let began = Instant::now();
    let answer = call.await?;
    Ok(Timed { seconds: began.elapsed().as_secs_f64(), answer: serde_json::to_value(answer)? })
}

/// The members of the set `tags` in these pages of a row.
pub fn tags_of(pages: &[Value]) -> Value {
    pages.iter().filter_map(|row| row["sets"]["tags"].as_array()).flatten().cloned().collect()
}
