//! What a write requires, as JSON.

use std::fmt;
use std::marker::PhantomData;

use serde::de::value::SeqAccessDeserializer;
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use tidemark_crdt::{Condition, Invalid, Json, Precondition, RowKey, Test, Text, limits};

use crate::{Since, list_of_up_to, present};

/// A condition as the HTTP API encodes it. [`parse_conditions`] checks it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JsonCondition {
    /// The row's table.
    pub table: Text,
    /// The row's key.
    pub key: Text,
    /// The register to test, with `exists`, `equals`, `at_least` or `at_most`.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub register: Option<Text>,
    /// The counter to test, with `at_least` or `at_most`.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub counter: Option<Text>,
    /// The set to test, with `member` and `exists`.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub set: Option<Text>,
    /// For a set.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub member: Option<Text>,
    /// For the row, a register or a member.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub exists: Option<bool>,
    /// For a register.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub equals: Option<Json>,
    /// For a counter or a register.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub at_least: Option<Json>,
    /// For a counter or a register.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub at_most: Option<Json>,
    /// For the row: a read after which nothing was written to it.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub unchanged_since: Option<Since>,
    /// For the row: a read after which it was not deleted.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub not_deleted_since: Option<Since>,
}

/// The precondition for a write's `if`.
pub fn parse_conditions(
    conditions: impl IntoIterator<Item = JsonCondition>,
) -> Result<Precondition, Invalid> {
    let parse = |(index, it): (usize, JsonCondition)| it.parse().map_err(|why| why.at("if", index));
    conditions
        .into_iter()
        .enumerate()
        .map(parse)
        .collect::<Result<_, _>>()
        .map(Precondition::Conditions)
}

impl JsonCondition {
    fn parse(self) -> Result<Condition, Invalid> {
        let row = RowKey::new(&self.table, &self.key)?;
        let subject = (self.register, self.counter, self.set, self.member);
        let value = (self.exists, self.equals, self.at_least, self.at_most);
        let test = match (subject, value, (self.unchanged_since, self.not_deleted_since)) {
            ((None, None, None, None), (Some(exists), None, None, None), (None, None)) => {
                Test::Row { exists }
            }
            ((Some(field), None, None, None), (Some(exists), None, None, None), (None, None)) => {
                Test::Register { field, exists }
            }
            ((Some(field), None, None, None), (None, Some(value), None, None), (None, None)) => {
                Test::Equals { field, value }
            }
            ((Some(field), None, None, None), (None, None, Some(bound), None), (None, None)) => {
                Test::RegisterAtLeast { field, bound }
            }
            ((Some(field), None, None, None), (None, None, None, Some(bound)), (None, None)) => {
                Test::RegisterAtMost { field, bound }
            }
            ((None, Some(field), None, None), (None, None, Some(bound), None), (None, None)) => {
                Test::AtLeast { field, bound: counter_bound(&bound)? }
            }
            ((None, Some(field), None, None), (None, None, None, Some(bound)), (None, None)) => {
                Test::AtMost { field, bound: counter_bound(&bound)? }
            }
            (
                (None, None, Some(field), Some(member)),
                (Some(exists), None, None, None),
                (None, None),
            ) => Test::Member { field, member, exists },
            ((None, None, None, None), (None, None, None, None), (Some(since), None)) => {
                since.test(|since| Test::Unchanged { since }, Test::UnchangedSinceVersion)
            }
            ((None, None, None, None), (None, None, None, None), (None, Some(since))) => {
                since.test(|since| Test::NotDeleted { since }, Test::NotDeletedSinceVersion)
            }
            _ => {
                let why = "a condition takes `table`, `key` and exactly one test: `exists`; \
                           `register` with `exists`, `equals`, `at_least` or `at_most`; `counter` \
                           with `at_least` or `at_most`; `set` with `member` and `exists`; \
                           `unchanged_since`; or `not_deleted_since`";
                return Err(Invalid::Malformed(why.into()));
            }
        };
        Ok(Condition { row, test })
    }
}

fn counter_bound(bound: &Json) -> Result<i128, Invalid> {
    let why = "the bound is not valid: that of a counter is an integer of up to 128 bits";
    bound.as_str().parse().map_err(|_| Invalid::Malformed(why.into()))
}

/// Names a row.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JsonRow {
    /// The row's table.
    pub table: Text,
    /// The row's key.
    pub key: Text,
}

/// A write's `if_exists`, whose rows are of the type `R`.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum IfExists<R> {
    /// Whether every row that the write changes must exist.
    All(bool),
    /// Only these rows must exist.
    Rows(Vec<R>),
}

impl<R> Default for IfExists<R> {
    fn default() -> Self {
        Self::All(false)
    }
}

impl<R> IfExists<R> {
    /// The precondition for this, given the name of each row.
    pub fn parse(self, name: impl Fn(R) -> JsonRow) -> Result<Precondition, Invalid> {
        let rows = match self {
            Self::All(false) => return Ok(Precondition::None),
            Self::All(true) => return Ok(Precondition::AllExist),
            Self::Rows(rows) => rows.into_iter().map(name).enumerate(),
        };
        let parse = |(index, JsonRow { table, key })| {
            RowKey::new(&table, &key).map_err(|why| why.at("if_exists", index))
        };
        rows.map(parse).collect::<Result<_, _>>().map(Precondition::Exist)
    }
}

// By hand, since the derived error for an untagged enum does not say what is wrong.
impl<'de, R: Deserialize<'de>> Deserialize<'de> for IfExists<R> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Either<R>(PhantomData<R>);

        impl<'de, R: Deserialize<'de>> Visitor<'de> for Either<R> {
            type Value = IfExists<R>;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("`if_exists` to be a boolean or a list of rows")
            }

            fn visit_bool<E>(self, all: bool) -> Result<Self::Value, E> {
                Ok(IfExists::All(all))
            }

            fn visit_seq<A: SeqAccess<'de>>(self, rows: A) -> Result<Self::Value, A::Error> {
                list_of_up_to::<{ limits::OPS }, _, _>(SeqAccessDeserializer::new(rows))
                    .map(IfExists::Rows)
            }
        }

        deserializer.deserialize_any(Either(PhantomData))
    }
}
