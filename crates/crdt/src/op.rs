//! Operations, and the writes that carry them.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize};

use crate::key::check_length;
use crate::{
    Admission, DEADLINE_FIELD, Invalid, Json, RowKey, Text, TideNo, Timestamp, check_name, limits,
};

/// What an operation does to its row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are named in each variant's description")]
pub enum Change {
    /// Gives the register `field` a `value`.
    Set { field: Text, value: Json },
    /// Takes the value of the register `field` away.
    Unset { field: Text },
    /// Adds `by` to the counter `field`.
    Incr { field: Text, by: i64 },
    /// Puts `member` in the set `field`.
    Add { field: Text, member: Text },
    /// Takes `member` out of the set `field`.
    Remove { field: Text, member: Text },
    /// Deletes the row.
    Delete,
}

/// One change to one row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Op {
    /// Which row.
    pub row: RowKey,
    /// What happens to it.
    pub change: Change,
}

impl Op {
    /// Roughly the bytes it takes to store.
    pub fn size(&self) -> usize {
        self.row.as_bytes().len()
            + match &self.change {
                Change::Set { field, value } => field.len() + value.as_str().len(),
                Change::Unset { field } | Change::Incr { field, .. } => field.len(),
                Change::Add { field, member } | Change::Remove { field, member } => {
                    field.len() + member.len()
                }
                Change::Delete => 0,
            }
    }

    fn check(&self) -> Result<(), Invalid> {
        RowKey::new(self.row.table(), self.row.key())?;
        match &self.change {
            Change::Set { field, value } if field == DEADLINE_FIELD => {
                value.check().and(value.check_deadline())
            }
            Change::Set { field, value } => check_name("field", field).and(value.check()),
            Change::Unset { field } | Change::Incr { field, .. } => check_name("field", field),
            Change::Add { field, member } | Change::Remove { field, member } => {
                check_name("field", field).and(check_length("member", member))
            }
            Change::Delete => Ok(()),
        }
    }
}

/// Operations that are fit to be one write: they apply in order and become visible together.
#[derive(Clone, Debug)]
pub struct Batch(Vec<Op>);

impl Batch {
    /// Checks `ops` against every limit.
    pub fn new(ops: Vec<Op>) -> Result<Self, Invalid> {
        if !(1..=limits::OPS).contains(&ops.len()) {
            return Err(Invalid::Malformed(format!(
                "a write takes 1 to {} operations, and this one has {}",
                limits::OPS,
                ops.len()
            )));
        }
        for (index, op) in ops.iter().enumerate() {
            op.check().map_err(|why| Invalid::Malformed(format!("ops[{index}]: {why}")))?;
        }
        let is_delete = |op: &&Op| op.change == Change::Delete;
        let deleted: BTreeSet<_> = ops.iter().filter(is_delete).map(|op| &op.row).collect();
        if let Some(op) = ops.iter().find(|op| !is_delete(op) && deleted.contains(&op.row)) {
            return Err(Invalid::Malformed(format!(
                "this write both deletes and changes {:?}; delete wins, so two such writes at \
                 once would erase each other: unset the fields instead",
                op.row
            )));
        }
        let batch = Self(ops);
        if batch.size() > limits::WRITE {
            return Err(Invalid::TooLarge("a write may have 4 MiB; split it".into()));
        }
        Ok(batch)
    }

    /// The operations, in order.
    pub fn ops(&self) -> &[Op] {
        &self.0
    }

    /// Roughly the bytes it takes to store.
    pub fn size(&self) -> usize {
        self.0.iter().map(Op::size).sum()
    }

    /// The operations, in order.
    pub fn into_ops(self) -> Vec<Op> {
        self.0
    }

    /// Fixes the batch's place in history.
    pub fn stamp(self, seen: TideNo, timestamp: Timestamp) -> Write {
        Write::new(seen, timestamp, self.0)
    }
}

/// A stamped batch, as it lies in a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// The last tide that its replica had applied.
    pub seen: TideNo,
    /// Above that of every write in those tides.
    pub timestamp: Timestamp,
    /// The operations, in order.
    pub ops: Vec<Op>,
    /// A segment stores it separately, so that an ordinary write pays nothing for it.
    #[serde(skip)]
    pub admission: Admission,
}

impl Write {
    /// An ordinary write.
    pub fn new(seen: TideNo, timestamp: Timestamp, ops: Vec<Op>) -> Self {
        Self { seen, timestamp, ops, admission: Admission::default() }
    }
}

/// The `op` of a [`JsonOp`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "each is the `Change` of the same name")]
pub enum OpKind {
    Set,
    Unset,
    Incr,
    Add,
    Remove,
    Delete,
}

/// An operation as the HTTP API spells it. Becomes an [`Op`] by `try_into`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JsonOp {
    /// What to do.
    pub op: OpKind,
    /// The row's table.
    pub table: Text,
    /// The row's key.
    pub key: Text,
    /// For all but `delete`.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub field: Option<Text>,
    /// For `set`.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub value: Option<Json>,
    /// For `incr`.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub by: Option<i64>,
    /// For `add` and `remove`.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub member: Option<Text>,
}

/// Tells `"value": null`, which sets a register to null, from no value at all.
fn present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<Option<T>, D::Error> {
    T::deserialize(from).map(Some)
}

impl TryFrom<JsonOp> for Op {
    type Error = Invalid;

    fn try_from(json: JsonOp) -> Result<Self, Invalid> {
        use OpKind::*;
        let row = RowKey::new(&json.table, &json.key)?;
        let change = match (json.op, json.field, json.value, json.by, json.member) {
            (Set, Some(field), Some(value), None, None) => Change::Set { field, value },
            (Unset, Some(field), None, None, None) => Change::Unset { field },
            (Incr, Some(field), None, Some(by), None) => Change::Incr { field, by },
            (Add, Some(field), None, None, Some(member)) => Change::Add { field, member },
            (Remove, Some(field), None, None, Some(member)) => Change::Remove { field, member },
            (Delete, None, None, None, None) => Change::Delete,
            (kind, ..) => {
                let takes = match kind {
                    Set => "`set` takes `table`, `key`, `field` and `value`",
                    Unset => "`unset` takes `table`, `key` and `field`",
                    Incr => "`incr` takes `table`, `key`, `field` and `by`",
                    Add => "`add` takes `table`, `key`, `field` and `member`",
                    Remove => "`remove` takes `table`, `key`, `field` and `member`",
                    Delete => "`delete` takes `table` and `key`",
                };
                return Err(Invalid::Malformed(format!("{takes}, and nothing else")));
            }
        };
        Ok(Self { row, change })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batch(json: &str) -> Result<Batch, String> {
        let ops: Vec<JsonOp> = serde_json::from_str(json).map_err(|e| e.to_string())?;
        let ops = ops.into_iter().map(Op::try_from).collect::<Result<_, _>>();
        ops.and_then(Batch::new).map_err(|e| e.to_string())
    }

    #[test]
    fn null_is_a_value() {
        assert!(batch(r#"[{"op":"set","table":"t","key":"k","field":"f","value":null}]"#).is_ok());
    }

    #[test]
    fn bad_writes_are_told_why() {
        for (json, reason) in [
            ("[]", "1 to 1000 operations"),
            (r#"[{"op":"set","table":"t","key":"k","field":"f"}]"#, "`set` takes"),
            (r#"[{"op":"delete","table":"t","key":"k","field":"f"}]"#, "`delete` takes"),
            (r#"[{"op":"delete","table":"t","key":"k","when":1}]"#, "unknown field"),
            (r#"[{"op":"delete","table":"t t","key":"k"}]"#, "table name"),
            (r#"[{"op":"delete","table":"t","key":""}]"#, "not be empty"),
            (r#"[{"op":"unset","table":"t","key":"k","field":"é"}]"#, "ops[0]: a field name"),
            (
                r#"[{"op":"unset","table":"t","key":"k","field":"f"},
                    {"op":"delete","table":"t","key":"k"}]"#,
                "both deletes and changes",
            ),
        ] {
            let error = batch(json).unwrap_err();
            assert!(error.contains(reason), "{json}: {error}");
        }
    }
}
