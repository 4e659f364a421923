//! Rows and operations as the checker keeps them, with register values reduced to hashes.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, bail};
use compact_str::CompactString;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A table, key, field or set member.
pub type Name = CompactString;

/// Names a row.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowId {
    pub table: Name,
    pub key: Name,
}

impl RowId {
    pub fn fingerprint(&self) -> u64 {
        xxh3_64_with_seed(self.key.as_bytes(), xxh3_64(self.table.as_bytes()))
    }
}

impl fmt::Display for RowId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.table, self.key)
    }
}

/// A row's fields. Set members stay in the order in which they came, so that the order can be
/// checked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub registers: BTreeMap<Name, u64>,
    pub counters: BTreeMap<Name, i128>,
    pub sets: BTreeMap<Name, Vec<Name>>,
}

impl Row {
    /// Parses a row of an answer or of an import.
    pub fn parse(json: &str) -> Result<(RowId, Row)> {
        #[derive(Deserialize)]
        struct Json<'a> {
            table: Name,
            key: Name,
            #[serde(default, borrow)]
            registers: BTreeMap<Name, &'a RawValue>,
            #[serde(default)]
            counters: BTreeMap<Name, i128>,
            #[serde(default)]
            sets: BTreeMap<Name, Vec<Name>>,
        }
        let Json { table, key, registers, counters, sets } = serde_json::from_str(json)?;
        let registers = registers.into_iter().map(|(name, it)| (name, hash_value(it))).collect();
        Ok((RowId { table, key }, Row { registers, counters, sets }))
    }

    /// The changes that would create this row.
    pub fn into_changes(self) -> Vec<Change> {
        let registers = self.registers.into_iter().map(|(name, it)| Change::Set(name, Some(it)));
        let counters = self.counters.into_iter().map(|(name, sum)| Change::Incr(name, sum));
        let members = self.sets.into_iter().flat_map(|(name, members)| {
            members.into_iter().map(move |member| Change::Member(name.clone(), member, true))
        });
        registers.chain(counters).chain(members).collect()
    }
}

/// Hashes a JSON value so that spacing, escapes and the order of keys make no difference.
pub fn hash_value(value: &RawValue) -> u64 {
    let text = value.get();
    let is_plain_string = text.starts_with('"') && !text.contains('\\');
    if !is_plain_string && let Ok(mut value) = serde_json::from_str::<serde_json::Value>(text) {
        value.sort_all_objects();
        return xxh3_64(value.to_string().as_bytes());
    }
    xxh3_64(text.as_bytes())
}

/// One operation on a row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Sets a register, or unsets it.
    Set(Name, Option<u64>),
    Incr(Name, i128),
    /// Adds (true) or removes (false) a member of a set.
    Member(Name, Name, bool),
    Delete,
}

impl Change {
    /// Parses a write's JSON array of operations, and groups them by row, in order.
    pub fn parse_all(ops: &str) -> Result<BTreeMap<RowId, Vec<Change>>> {
        let mut rows: BTreeMap<RowId, Vec<Change>> = BTreeMap::new();
        for op in serde_json::from_str::<Vec<Op>>(ops)? {
            let change = op.change()?;
            rows.entry(RowId { table: op.table, key: op.key }).or_default().push(change);
        }
        Ok(rows)
    }
}

#[derive(Deserialize)]
struct Op<'a> {
    op: &'a str,
    table: Name,
    key: Name,
    field: Option<Name>,
    #[serde(borrow)]
    value: Option<&'a RawValue>,
    by: Option<i64>,
    member: Option<Name>,
}

impl Op<'_> {
    fn change(&self) -> Result<Change> {
        let field = || self.field.clone().context("an operation has no field");
        let member = || self.member.clone().context("an operation has no member");
        Ok(match self.op {
            // A value of `null` parses as a missing one.
            "set" => Change::Set(field()?, Some(hash_value(self.value.unwrap_or(RawValue::NULL)))),
            "unset" => Change::Set(field()?, None),
            "incr" => Change::Incr(field()?, self.by.context("an increment has no `by`")?.into()),
            "add" => Change::Member(field()?, member()?, true),
            "remove" => Change::Member(field()?, member()?, false),
            "delete" => Change::Delete,
            other => bail!("there is no operation {other:?}"),
        })
    }
}
