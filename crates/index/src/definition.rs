//! What an index covers, and the entry that it has for a row.
//!
//! ```text
//! entry    value  0  value  0  …  the row's key
//! ```

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidemark_crdt::{Invalid, Json, Row, RowKey, Text, check_name};

use crate::entries::Entries;
use crate::order;

const MAX_FIELDS: usize = tidemark_api::Query::MAX_FIELDS;

/// An index over some registers of a table's rows. As text it is `TABLE.NAME=FIELD[,FIELD…]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexDefinition {
    table: Text,
    name: Text,
    fields: Vec<Text>,
}

impl IndexDefinition {
    /// The table whose rows are indexed.
    pub fn table(&self) -> &str {
        &self.table
    }

    /// The index's name within its table.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The registers by which rows are sorted. A row that lacks one is not in the index.
    pub fn fields(&self) -> &[Text] {
        &self.fields
    }

    /// Adds the entry of the row `key` in the state `row` to `out`, if it has one.
    pub fn add_entry(&self, key: &[u8], row: &Row, weight: i32, out: &mut Entries) {
        out.push_with(weight, |entry| self.write_entry(key, |field| row.register(field), entry));
    }

    /// Appends the entry of the row `key` to `entry`, unless `register` lacks one of the fields.
    pub(crate) fn write_entry<'a>(
        &self,
        key: &[u8],
        register: impl Fn(&Text) -> Option<&'a Json>,
        entry: &mut Vec<u8>,
    ) -> Option<()> {
        for field in &self.fields {
            push_value(register(field)?, entry);
        }
        entry.extend_from_slice(key);
        Some(())
    }

    /// Adds to `out` what changes when the row `key` goes from the state `old` to `new`.
    pub fn add_change(&self, key: &RowKey, old: &Row, new: &Row, out: &mut Entries) {
        self.add_entry(key.key().as_bytes(), old, -1, out);
        self.add_entry(key.key().as_bytes(), new, 1, out);
    }

    /// The values and the row's key of one of this index's entries.
    pub(crate) fn split<'a>(&self, entry: &'a [u8]) -> (&'a [u8], &'a [u8]) {
        let last_zero = memchr::memchr_iter(0, entry).nth(self.fields.len() - 1);
        entry.split_at(last_zero.map_or(entry.len(), |at| at + 1))
    }

    /// `TABLE.NAME`
    pub fn full_name(&self) -> String {
        format!("{}.{}", self.table, self.name)
    }
}

/// Appends one value of an entry.
pub(crate) fn push_value(value: &Json, entry: &mut Vec<u8>) {
    order::encode(value.as_str(), entry);
    entry.push(0);
}

impl FromStr for IndexDefinition {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let parts =
            text.split_once('=').and_then(|(name, rest)| Some((name.split_once('.')?, rest)));
        let Some(((table, name), fields)) = parts else {
            let form =
                "expected TABLE.NAME=FIELD[,FIELD…], such as shipments.by_depot=depot,status";
            return Err(Invalid::Malformed(form.into()));
        };
        check_name("table", table)?;
        check_name("secondary index's", name)?;
        let fields: Vec<Text> = fields.split(',').map(Text::from).collect();
        if fields.len() > MAX_FIELDS {
            return Err(Invalid::Malformed(format!("an index may have {MAX_FIELDS} fields")));
        }
        for (at, field) in fields.iter().enumerate() {
            check_name("field", field)?;
            if fields[..at].contains(field) {
                return Err(Invalid::Malformed(format!("the field `{field}` is named twice")));
            }
        }
        Ok(Self { table: table.into(), name: name.into(), fields })
    }
}

impl fmt::Display for IndexDefinition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.full_name(), self.fields.join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_well_formed_definitions_are_parsed() {
        let text = "shipments.by-depot=depot,_expires";
        assert_eq!(text.parse::<IndexDefinition>().unwrap().to_string(), text);
        for bad in ["", "t", "t.i", "t=a", "t.i=", ".i=a", "t.=a", "t.i.j=a", "t.i=a,", "t.i=a,a"] {
            assert!(bad.parse::<IndexDefinition>().is_err(), "{bad}");
        }
    }
}
