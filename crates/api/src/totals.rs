//! What `POST /v1/query` answers for `sum` and `group`.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::value::RawValue;
use tidemark_crdt::Json;

/// How many rows there are, and the sums of some of their fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// The number of rows.
    pub count: u64,
    /// The exact sum of each field that was asked for, as a JSON number without an exponent.
    pub sums: BTreeMap<String, Json>,
    /// For each of those fields, the rows in which it is no number.
    pub skipped: BTreeMap<String, u64>,
}

impl Totals {
    /// The most digits of a sum, before and after its point together.
    pub const MAX_DIGITS: usize = 100;
}

/// The [`Totals`] of the rows that have one value in a field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// That value. Equal ones have one spelling, so `1.0` comes as `1`.
    #[serde(deserialize_with = "json_of_any_size")]
    pub value: Json,
    /// The number of rows, which is at least 1.
    pub count: u64,
    /// As [`Totals::sums`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sums: BTreeMap<String, Json>,
    /// As [`Totals::skipped`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub skipped: BTreeMap<String, u64>,
}

impl Group {
    /// The group with `value`.
    pub fn new(value: Json, Totals { count, sums, skipped }: Totals) -> Self {
        Self { value, count, sums, skipped }
    }
}

/// One page of groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Groups {
    /// In the order of their values, or in reverse.
    pub groups: Vec<Group>,
    /// The `after` of the next page, if there is one.
    pub next: Option<String>,
}

/// A group's spelling of a value may be longer than a register's.
fn json_of_any_size<'de, D: Deserializer<'de>>(from: D) -> Result<Json, D::Error> {
    Json::of(&Box::<RawValue>::deserialize(from)?).map_err(de::Error::custom)
}
