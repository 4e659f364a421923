//! The body of `POST /v1/query`.

use std::ops::Not;

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use tidemark_crdt::{Invalid, Json, RowKey, Text, check_name, limits};

use crate::{list_of_up_to, to_json};

const DEFAULT_LIMIT: usize = 100;

/// Asks a secondary index for rows, in the order of its fields and then of their keys.
///
/// ```
/// # use tidemark_api::Query;
/// // With `--index shipments.by_depot=depot,weight`:
/// let heavy = Query::new("shipments", "by_depot").equals("SYD").from(1000).limit(20);
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[non_exhaustive]
pub struct Query {
    /// The table.
    pub table: Text,
    /// The index's name within the table.
    pub index: Text,
    /// The values of the index's leading fields.
    #[serde(default, deserialize_with = "list_of_up_to::<{ Query::MAX_FIELDS }, _, _>")]
    pub equals: Vec<Json>,
    /// The lowest value of the next field.
    pub from: Option<Json>,
    /// The next field must be below this.
    pub to: Option<Json>,
    /// Only rows whose keys start with this.
    #[serde(default)]
    pub prefix: Text,
    /// The `next` of the page before.
    pub after: Option<Text>,
    /// The most rows in a page, if not 100.
    pub limit: Option<usize>,
    /// Asks for the number of rows instead of a page. In Rust, the method that is called decides.
    #[serde(default)]
    pub count: bool,
    /// Whether the last row or group comes first.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub reverse: bool,
    /// Asks for the sums of these fields of the index instead of a page.
    #[serde(default, deserialize_with = "some_fields", skip_serializing_if = "Option::is_none")]
    pub sum: Option<Vec<Text>>,
    /// Asks for a count or sums for each value of the first field that is not fixed. In Rust, the
    /// method that is called decides.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub group: bool,
    /// Why a value that was given has no JSON form.
    #[serde(skip)]
    bad_value: Option<String>,
}

impl Query {
    /// The most fields of an index. This bounds the size of an entry, and so of a cursor.
    pub const MAX_FIELDS: usize = 16;

    /// Every row in the index `index` of `table`.
    pub fn new(table: &str, index: &str) -> Self {
        let (table, index) = (table.into(), index.into());
        let (equals, from, to, prefix, after, limit, count, bad_value) = Default::default();
        let (reverse, sum, group) = Default::default();
        Self {
            table,
            index,
            equals,
            from,
            to,
            prefix,
            after,
            limit,
            count,
            reverse,
            sum,
            group,
            bad_value,
        }
    }

    /// Fixes the next of the index's fields.
    #[must_use]
    pub fn equals(mut self, value: impl Into<Value> + Serialize) -> Self {
        let value = self.json(value);
        self.equals.extend(value);
        self
    }

    /// Sets the lowest value of the first field that is not fixed.
    #[must_use]
    pub fn from(mut self, value: impl Into<Value> + Serialize) -> Self {
        Self { from: self.json(value), ..self }
    }

    /// Sets the value that this field must be below.
    #[must_use]
    pub fn to(mut self, value: impl Into<Value> + Serialize) -> Self {
        Self { to: self.json(value), ..self }
    }

    /// Leaves out the rows whose keys do not start with `prefix`.
    #[must_use]
    pub fn prefix(self, prefix: &str) -> Self {
        Self { prefix: prefix.into(), ..self }
    }

    /// Continues after the page whose `next` was `cursor`.
    #[must_use]
    pub fn after(self, cursor: &str) -> Self {
        Self { after: Some(cursor.into()), ..self }
    }

    /// Sets the most rows in a page, from 1 to 1,000.
    #[must_use]
    pub fn limit(self, rows: usize) -> Self {
        Self { limit: Some(rows), ..self }
    }

    /// Begins with the last row or group.
    #[must_use]
    pub fn reverse(self) -> Self {
        Self { reverse: true, ..self }
    }

    /// Names a field of the index whose sum is wanted, in totals and in groups.
    #[must_use]
    pub fn sum(mut self, field: &str) -> Self {
        self.sum.get_or_insert_default().push(field.into());
        self
    }

    /// The most rows or groups in a page.
    pub fn page_size(&self) -> usize {
        self.limit.unwrap_or(DEFAULT_LIMIT)
    }

    /// Checks all that does not depend on the index's fields.
    pub fn check(&self) -> Result<(), Invalid> {
        self.check_values()?;
        RowKey::prefix(&self.table, &self.prefix)?;
        check_name("secondary index's", &self.index)?;
        if !(1..=limits::ROWS).contains(&self.page_size()) {
            return Err(Invalid::Malformed(format!("`limit` must be from 1 to {}", limits::ROWS)));
        }
        let Some(summed) = &self.sum else { return Ok(()) };
        if summed.is_empty() {
            return Err(Invalid::Malformed("`sum` must name at least one field".into()));
        }
        for (at, field) in summed.iter().enumerate() {
            check_name("field", field)?;
            if summed[..at].contains(field) {
                return Err(Invalid::Malformed(format!("`sum` names `{field}` twice")));
            }
        }
        Ok(())
    }

    /// Fails if a value was given that JSON cannot hold, such as NaN. Call it before serializing.
    pub fn check_values(&self) -> Result<(), Invalid> {
        self.bad_value.clone().map_or(Ok(()), |why| Err(Invalid::Malformed(why)))
    }

    fn json(&mut self, value: impl Into<Value> + Serialize) -> Option<Json> {
        to_json(value).map_err(|why| self.bad_value = Some(why)).ok()
    }
}

fn some_fields<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Vec<Text>>, D::Error> {
    #[derive(Deserialize)]
    struct Fields(
        #[serde(deserialize_with = "list_of_up_to::<{ Query::MAX_FIELDS }, _, _>")] Vec<Text>,
    );
    Ok(Option::deserialize(from)?.map(|Fields(fields)| fields))
}
