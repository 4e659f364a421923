//! Naming rows, and saying what to do to them.

use serde::Serialize;
use tidemark_crdt::{Json, JsonOp, OpKind};

/// Names a row, and makes the operations that change it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct RowId {
    /// 1 to 64 letters, digits, `_` or `-`.
    pub table: String,
    /// Any text of 1 to 1,024 bytes.
    pub key: String,
}

/// One change to one row. It does nothing until it is given to [`Client::write`].
///
/// [`Client::write`]: crate::Client::write
#[derive(Clone, Debug, Serialize)]
#[must_use = "an operation does nothing until it is written"]
pub struct Op(JsonOp);

impl RowId {
    /// The row `key` of `table`.
    pub fn new(table: impl Into<String>, key: impl Into<String>) -> Self {
        Self { table: table.into(), key: key.into() }
    }

    /// Gives a register a value. Of two concurrent values, the later one wins.
    pub fn set(&self, field: &str, value: impl Into<serde_json::Value>) -> Op {
        self.set_json(field, Json::of(&value.into()).expect("a JSON value can be written as JSON"))
    }

    /// As [`Self::set`], for a value from [`Json::of`], or one whose digits must stay as they are.
    pub fn set_json(&self, field: &str, value: Json) -> Op {
        Op(JsonOp { value: Some(value), ..self.op(OpKind::Set, Some(field)) })
    }

    /// Takes a register's value away.
    pub fn unset(&self, field: &str) -> Op {
        Op(self.op(OpKind::Unset, Some(field)))
    }

    /// Adds to a counter. `by` may be negative.
    pub fn incr(&self, field: &str, by: i64) -> Op {
        Op(JsonOp { by: Some(by), ..self.op(OpKind::Incr, Some(field)) })
    }

    /// Puts a member in a set. It wins over a concurrent remove.
    pub fn add(&self, field: &str, member: &str) -> Op {
        Op(JsonOp { member: Some(member.into()), ..self.op(OpKind::Add, Some(field)) })
    }

    /// Takes a member out of a set.
    pub fn remove(&self, field: &str, member: &str) -> Op {
        Op(JsonOp { member: Some(member.into()), ..self.op(OpKind::Remove, Some(field)) })
    }

    /// Deletes the row. It wins over every concurrent change.
    pub fn delete(&self) -> Op {
        Op(self.op(OpKind::Delete, None))
    }

    fn op(&self, op: OpKind, field: Option<&str>) -> JsonOp {
        let (table, key) = (self.table.as_str().into(), self.key.as_str().into());
        JsonOp { op, table, key, field: field.map(Into::into), value: None, by: None, member: None }
    }
}
