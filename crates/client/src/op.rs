//! Naming rows, and saying what to do to them.

use std::time::Duration;

use serde::Serialize;
use tidemark_api::{JsonOp, OpKind, to_json};
use tidemark_crdt::Json;

use crate::Error;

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
#[serde(transparent)]
pub struct Op {
    json: JsonOp,
    /// Why no write can have this operation.
    #[serde(skip)]
    invalid: Option<String>,
}

impl Op {
    fn valid(json: JsonOp) -> Self {
        Self { json, invalid: None }
    }

    /// Gives a [`set`](RowId::set) a rank. The value with the highest rank wins, in any order of
    /// arrival. A write with a rank on any other operation is invalid.
    pub fn rank(mut self, rank: i64) -> Self {
        self.json.rank = Some(rank);
        self
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        self.invalid.clone().map_or(Ok(()), |why| Err(Error::Usage(why)))
    }
}

impl RowId {
    /// The row `key` of `table`.
    pub fn new(table: impl Into<String>, key: impl Into<String>) -> Self {
        Self { table: table.into(), key: key.into() }
    }

    /// Gives a register a value. Of two concurrent values, the later one wins.
    ///
    /// The write fails with [`Error::Usage`] if the value has a NaN or an infinity, or an object that
    /// starts with the name that `serde_json` reserves.
    pub fn set(&self, field: &str, value: impl Into<serde_json::Value> + Serialize) -> Op {
        match to_json(value) {
            Ok(value) => self.set_json(field, value),
            Err(why) => Op {
                json: self.op(OpKind::Set, Some(field)),
                invalid: Some(format!("the value of {field:?} cannot be written: {why}")),
            },
        }
    }

    /// As [`Self::set`], for a value from [`Json::of`], or one whose digits must stay as they are.
    pub fn set_json(&self, field: &str, value: Json) -> Op {
        Op::valid(JsonOp { value: Some(value), ..self.op(OpKind::Set, Some(field)) })
    }

    /// Removes a register's value.
    pub fn unset(&self, field: &str) -> Op {
        Op::valid(self.op(OpKind::Unset, Some(field)))
    }

    /// Adds to a counter. `by` may be negative.
    pub fn incr(&self, field: &str, by: i64) -> Op {
        Op::valid(JsonOp { by: Some(by), ..self.op(OpKind::Incr, Some(field)) })
    }

    /// Removes a counter. Only a write with conditions can do that. A concurrent increment stays.
    pub fn unset_counter(&self, field: &str) -> Op {
        Op::valid(self.op(OpKind::UnsetCounter, Some(field)))
    }

    /// Puts a member in a set. It wins over a concurrent remove.
    pub fn add(&self, field: &str, member: &str) -> Op {
        Op::valid(JsonOp { member: Some(member.into()), ..self.op(OpKind::Add, Some(field)) })
    }

    /// Takes a member out of a set.
    pub fn remove(&self, field: &str, member: &str) -> Op {
        Op::valid(JsonOp { member: Some(member.into()), ..self.op(OpKind::Remove, Some(field)) })
    }

    /// Deletes the row. It wins over every concurrent change.
    pub fn delete(&self) -> Op {
        Op::valid(self.op(OpKind::Delete, None))
    }

    /// Has the row deleted some time after `after`, in whole seconds, has passed since this write.
    pub fn expire(&self, after: Duration) -> Op {
        let after_s = after.as_secs().saturating_add(u64::from(after.subsec_nanos() > 0));
        Op::valid(JsonOp { after_s: Some(after_s), ..self.op(OpKind::Expire, None) })
    }

    fn op(&self, op: OpKind, field: Option<&str>) -> JsonOp {
        let (table, key) = (self.table.as_str().into(), self.key.as_str().into());
        let field = field.map(Into::into);
        JsonOp {
            op,
            table,
            key,
            field,
            value: None,
            rank: None,
            by: None,
            member: None,
            after_s: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::RowId;

    #[test]
    fn a_float_that_would_become_null_is_refused() {
        let row = RowId::new("t", "k");
        assert!(row.set("v", f64::NAN).check().is_err());
        assert!(row.set("v", vec![Some(1.5), Some(f32::INFINITY)]).check().is_err());
        assert!(row.equals("v", f64::NEG_INFINITY).check().is_err());
        assert!(row.set("v", vec![Some(1.5), None]).check().is_ok());
        assert!(row.set("v", serde_json::json!({"a": [null, 1.5, "b"]})).check().is_ok());
    }
}
