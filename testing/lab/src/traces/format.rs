//! The lines of `rows.jsonl` and `trace.jsonl`.

use std::collections::BTreeMap;
use std::io::{self, Write};

use serde::Serialize;
use serde_json::Value;

pub fn write_line(out: &mut impl Write, line: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *out, line)?;
    out.write_all(b"\n")
}

#[derive(Serialize)]
pub struct Line {
    pub at_ms: u64,
    pub session: u64,
    pub replica: u64,
    #[serde(flatten)]
    pub action: Action,
}

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    Write(Vec<Op>),
    Read(Id),
    Scan { table: &'static str, prefix: String, limit: usize },
}

#[derive(Clone, Serialize)]
pub struct Id {
    pub table: &'static str,
    pub key: String,
}

pub type Registers = BTreeMap<&'static str, Value>;

#[derive(Serialize)]
pub struct Row {
    #[serde(flatten)]
    pub id: Id,
    pub registers: Registers,
    pub counters: BTreeMap<&'static str, u64>,
}

#[derive(Serialize)]
pub struct Op {
    #[serde(flatten)]
    change: Change,
    #[serde(flatten)]
    id: Id,
}

#[derive(Serialize)]
#[serde(tag = "op", rename_all = "lowercase")]
enum Change {
    Set { field: &'static str, value: Value },
    Incr { field: &'static str, by: i64 },
    Delete,
}

impl Id {
    pub fn row(self, registers: Registers) -> Row {
        Row { id: self, registers, counters: BTreeMap::new() }
    }

    pub fn set(self, registers: Registers) -> Vec<Op> {
        let set = |(field, value)| Op { change: Change::Set { field, value }, id: self.clone() };
        registers.into_iter().map(set).collect()
    }

    pub fn incr(self, field: &'static str, by: i64) -> Op {
        Op { change: Change::Incr { field, by }, id: self }
    }

    pub fn delete(self) -> Op {
        Op { change: Change::Delete, id: self }
    }
}
