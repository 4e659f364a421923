//! The operations of a write, as JSON.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use tidemark_crdt::{Batch, Change, CheckedOp, Invalid, Json, Rank, RowKey, Text};

/// The `op` of a [`JsonOp`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "each is the `Change` of the same name")]
pub enum OpKind {
    Set,
    Unset,
    Incr,
    #[serde(rename = "unset_counter")]
    UnsetCounter,
    Add,
    Remove,
    Delete,
    /// Sets the register `_expires` to some seconds after the write's own time.
    Expire,
}

/// An operation as the HTTP API encodes it. [`parse_batch`] checks it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JsonOp {
    /// What to do.
    pub op: OpKind,
    /// The row's table.
    pub table: Text,
    /// The row's key.
    pub key: Text,
    /// For all but `delete` and `expire`.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub field: Option<Text>,
    /// For `set`.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub value: Option<Json>,
    /// For `set`, and optional.
    #[serde(default, deserialize_with = "rank", skip_serializing_if = "Option::is_none")]
    pub rank: Option<Rank>,
    /// For `incr`.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub by: Option<i64>,
    /// For `add` and `remove`.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub member: Option<Text>,
    /// For `expire`.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub after_s: Option<u64>,
}

/// Distinguishes `"value": null`, which sets a register to null, from no value at all.
pub fn present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(from).map(Some)
}

fn rank<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Rank>, D::Error> {
    let json = Json::deserialize(from)?;
    json.as_str().parse().map(Some).map_err(|_| {
        D::Error::custom(format!(
            "`rank` takes an integer from -2^63 to 2^63 - 1, and not {:.50}",
            json.as_str()
        ))
    })
}

/// Checks `ops` against every limit, and makes them one write.
pub fn parse_batch(ops: impl IntoIterator<Item = JsonOp>) -> Result<Batch, Invalid> {
    Batch::of_checked(ops.into_iter().map(JsonOp::into_checked))
}

impl JsonOp {
    fn into_checked(self) -> Result<CheckedOp, Invalid> {
        use OpKind::*;
        let (table, key) = (&self.table, &self.key);
        if self.rank.is_some() && self.op != Set {
            return Err(Invalid::Malformed("only `set` takes a `rank`".into()));
        }
        let change = match (self.op, self.field, self.value, self.by, self.member, self.after_s) {
            (Set, Some(field), Some(value), None, None, None) => {
                Change::set(field, value, self.rank)
            }
            (Unset, Some(field), None, None, None, None) => Change::Unset { field },
            (Incr, Some(field), None, Some(by), None, None) => Change::Incr { field, by },
            (UnsetCounter, Some(field), None, None, None, None) => Change::UnsetCounter { field },
            (Add, Some(field), None, None, Some(member), None) => Change::Add { field, member },
            (Remove, Some(field), None, None, Some(member), None) => {
                Change::Remove { field, member }
            }
            (Delete, None, None, None, None, None) => Change::Delete,
            (Expire, None, None, None, None, Some(after_s)) => {
                return CheckedOp::expire(table, key, after_s);
            }
            (kind, ..) => {
                // An invalid table or key is reported first.
                RowKey::new(table, key)?;
                let takes = match kind {
                    Set => "`set` takes `table`, `key`, `field`, `value` and perhaps `rank`",
                    Unset => "`unset` takes `table`, `key` and `field`",
                    Incr => "`incr` takes `table`, `key`, `field` and `by`",
                    UnsetCounter => "`unset_counter` takes `table`, `key` and `field`",
                    Add => "`add` takes `table`, `key`, `field` and `member`",
                    Remove => "`remove` takes `table`, `key`, `field` and `member`",
                    Delete => "`delete` takes `table` and `key`",
                    Expire => "`expire` takes `table`, `key` and `after_s`",
                };
                return Err(Invalid::Malformed(format!("{takes}, and nothing else")));
            }
        };
        CheckedOp::new(table, key, change)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_crdt::DEADLINE_FIELD;

    use super::*;

    fn batch(json: &str) -> Result<Batch, String> {
        let ops: Vec<JsonOp> = serde_json::from_str(json).map_err(|e| e.to_string())?;
        parse_batch(ops).map_err(|e| e.to_string())
    }

    #[test]
    fn expire_counts_from_the_stamp_and_rounds_up() {
        let batch = batch(r#"[{"op":"expire","table":"t","key":"k","after_s":60}]"#).unwrap();
        let value = Json::of(&1_800_000_061).unwrap();
        assert_eq!(
            batch.stamp(1, 1_800_000_000_001).ops[0].change,
            Change::Set { field: DEADLINE_FIELD.into(), value }
        );
    }

    #[test]
    fn a_rank_is_a_signed_64_bit_integer() {
        let with = |rank: &str| {
            batch(&format!(
                r#"[{{"op":"set","table":"t","key":"k","field":"f","value":1,"rank":{rank}}}]"#
            ))
        };
        for rank in [i64::MIN, 0, i64::MAX] {
            let expected = Change::set("f".into(), Json::of(&1).unwrap(), Some(rank));
            assert_eq!(with(&rank.to_string()).unwrap().ops()[0].change, expected);
        }
        for bad in ["9223372036854775808", "1.0", "1e3", "\"1\"", "null", "true", "[1]"] {
            assert!(with(bad).unwrap_err().contains("`rank` takes an integer"), "{bad}");
        }
    }

    #[test]
    fn null_is_a_value() {
        assert!(batch(r#"[{"op":"set","table":"t","key":"k","field":"f","value":null}]"#).is_ok());
    }

    #[test]
    fn an_invalid_write_is_rejected_with_its_reason() {
        for (json, reason) in [
            ("[]", "1 to 1000 operations"),
            (r#"[{"op":"set","table":"t","key":"k","field":"f"}]"#, "`set` takes"),
            (r#"[{"op":"delete","table":"t","key":"k","field":"f"}]"#, "`delete` takes"),
            (r#"[{"op":"delete","table":"t","key":"k","when":1}]"#, "unknown field"),
            (r#"[{"op":"unset","table":"t","key":"k","field":"f","rank":1}]"#, "only `set`"),
            (r#"[{"op":"expire","table":"t","key":"k"}]"#, "`expire` takes"),
            (r#"[{"op":"expire","table":"t","key":"k","after_s":86400000000}]"#, "at most"),
            (r#"[{"op":"set","table":"t","key":"k","field":"_expires","value":[1]}]"#, "Unix"),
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
