//! What a conditional write requires of a row.

use serde::{Deserialize, Serialize};
use tidemark_api::{JsonCondition, Since, to_json};
use tidemark_crdt::Json;

use crate::{Error, RowId};

/// One test of one row, for [`Client::write_if`](crate::Client::write_if). [`RowId`] makes them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[must_use = "a condition does nothing until a write has it"]
#[serde(transparent)]
pub struct Condition {
    json: JsonCondition,
    /// Why no write can have this condition.
    #[serde(skip)]
    invalid: Option<String>,
}

impl Condition {
    pub(crate) fn check(&self) -> Result<(), Error> {
        self.invalid.clone().map_or(Ok(()), |why| Err(Error::Usage(why)))
    }
}

impl RowId {
    /// The row exists.
    pub fn exists(&self) -> Condition {
        self.test(JsonCondition { exists: Some(true), ..Default::default() })
    }

    /// The row does not exist.
    pub fn is_missing(&self) -> Condition {
        self.test(JsonCondition { exists: Some(false), ..Default::default() })
    }

    /// A register has a value, which may be `null`.
    pub fn is_set(&self, field: &str) -> Condition {
        self.test(JsonCondition { exists: Some(true), ..on_register(field) })
    }

    /// A register has no value.
    pub fn is_unset(&self, field: &str) -> Condition {
        self.test(JsonCondition { exists: Some(false), ..on_register(field) })
    }

    /// A register has this value.
    pub fn equals(
        &self,
        field: &str,
        value: impl Into<serde_json::Value> + Serialize,
    ) -> Condition {
        self.with_value(field, to_json(value), Self::equals_json)
    }

    /// As [`Self::equals`], for a value that was read, or one from [`Json::of`].
    pub fn equals_json(&self, field: &str, value: Json) -> Condition {
        self.test(JsonCondition { equals: Some(value), ..on_register(field) })
    }

    /// A register is a number, and is `bound` or more.
    pub fn register_at_least(
        &self,
        field: &str,
        bound: impl Into<serde_json::Value> + Serialize,
    ) -> Condition {
        self.with_value(field, to_json(bound), Self::register_at_least_json)
    }

    /// As [`Self::register_at_least`], for a number that was read, or one from [`Json::of`].
    pub fn register_at_least_json(&self, field: &str, bound: Json) -> Condition {
        self.test(JsonCondition { at_least: Some(bound), ..on_register(field) })
    }

    /// A register is a number, and is `bound` or less.
    pub fn register_at_most(
        &self,
        field: &str,
        bound: impl Into<serde_json::Value> + Serialize,
    ) -> Condition {
        self.with_value(field, to_json(bound), Self::register_at_most_json)
    }

    /// As [`Self::register_at_most`], for a number that was read, or one from [`Json::of`].
    pub fn register_at_most_json(&self, field: &str, bound: Json) -> Condition {
        self.test(JsonCondition { at_most: Some(bound), ..on_register(field) })
    }

    /// A counter is `bound` or more. An absent one is 0, but the condition is false if the row has a
    /// register of that name instead.
    pub fn at_least(&self, field: &str, bound: i128) -> Condition {
        let (counter, at_least) = (Some(field.into()), Json::of(&bound).ok());
        self.test(JsonCondition { counter, at_least, ..Default::default() })
    }

    /// A counter is `bound` or less. An absent one is treated as in [`Self::at_least`].
    pub fn at_most(&self, field: &str, bound: i128) -> Condition {
        let (counter, at_most) = (Some(field.into()), Json::of(&bound).ok());
        self.test(JsonCondition { counter, at_most, ..Default::default() })
    }

    /// A set has this member.
    pub fn contains(&self, field: &str, member: &str) -> Condition {
        self.test(on_member(field, member, true))
    }

    /// A set does not have this member.
    pub fn lacks(&self, field: &str, member: &str) -> Condition {
        self.test(on_member(field, member, false))
    }

    /// Nothing has been written to the row since the read with this [`Version`](crate::Version). A tide's
    /// number will do if that read was strong.
    pub fn unchanged_since(&self, read: impl Into<Since>) -> Condition {
        self.test(JsonCondition { unchanged_since: Some(read.into()), ..Default::default() })
    }

    /// The row has not been deleted since that read, whether or not it exists again.
    pub fn not_deleted_since(&self, read: impl Into<Since>) -> Condition {
        self.test(JsonCondition { not_deleted_since: Some(read.into()), ..Default::default() })
    }

    fn with_value(
        &self,
        field: &str,
        value: Result<Json, String>,
        test: fn(&Self, &str, Json) -> Condition,
    ) -> Condition {
        match value {
            Ok(value) => test(self, field, value),
            Err(why) => Condition {
                invalid: Some(format!("the value of {field:?} cannot be tested: {why}")),
                ..self.test(on_register(field))
            },
        }
    }

    fn test(&self, test: JsonCondition) -> Condition {
        let (table, key) = (self.table.as_str().into(), self.key.as_str().into());
        Condition { json: JsonCondition { table, key, ..test }, invalid: None }
    }
}

fn on_register(field: &str) -> JsonCondition {
    JsonCondition { register: Some(field.into()), ..Default::default() }
}

fn on_member(field: &str, member: &str, exists: bool) -> JsonCondition {
    let (set, member) = (Some(field.into()), Some(member.into()));
    JsonCondition { set, member, exists: Some(exists), ..Default::default() }
}
