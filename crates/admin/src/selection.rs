//! The rows that a command is about. No I/O.

use tidemark_bucket::sst::{KeyRange, SstMeta};
use tidemark_crdt::{Invalid, RowKey};

use crate::Error;

/// The rows of one table or of all, whose keys start with a prefix. The default is every row.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// The table and the prefix together, if there is a table.
    start: Option<RowKey>,
    prefix: String,
}

impl Selection {
    /// Checks `table` and `prefix` against the limits.
    pub fn new(table: Option<&str>, prefix: &str) -> Result<Self, Invalid> {
        let start = table.map(|table| RowKey::prefix(table, prefix)).transpose()?;
        Ok(Self { start, prefix: prefix.into() })
    }

    /// Whether this is every row.
    pub(crate) fn is_all(&self) -> bool {
        self.start.is_none() && self.prefix.is_empty()
    }

    /// A range that has all the rows, and no receipt.
    pub(crate) fn range(&self) -> KeyRange {
        let of_table = |start: &RowKey| KeyRange::with_prefix(start.as_bytes());
        self.start.as_ref().map_or_else(KeyRange::without_receipts, of_table)
    }

    /// Ranges that have all the other rows, and no receipt.
    pub(crate) fn ranges_of_others(&self) -> Vec<KeyRange> {
        let (all, KeyRange { from, until }) = (KeyRange::without_receipts(), self.range());
        match until.filter(|_| self.start.is_some()) {
            Some(until) => {
                vec![KeyRange { until: Some(from), ..all.clone() }, KeyRange { from: until, ..all }]
            }
            None => Vec::from_iter((!self.is_all()).then_some(all)),
        }
    }

    /// Fails if a file of the `found` rows would be empty because of the selection. A mistyped name must
    /// not replace a backup.
    pub fn check_found(&self, found: u64) -> Result<(), Error> {
        if found > 0 || self.is_all() {
            return Ok(());
        }
        Err(Error::Refused(
            "no row matches `--table` and `--prefix`, so no file was written".into(),
        ))
    }

    /// Whether the stored `key` is one of the rows.
    pub(crate) fn contains(&self, key: &[u8]) -> bool {
        match &self.start {
            Some(start) => key.starts_with(start.as_bytes()),
            None => {
                let table = RowKey::table_prefix(key).unwrap_or_default();
                !RowKey::is_hidden(key) && key[table.len()..].starts_with(self.prefix.as_bytes())
            }
        }
    }

    /// Whether the SST may have any of the rows.
    pub(crate) fn overlaps(&self, sst: &SstMeta) -> bool {
        let range = self.range();
        sst.last >= range.from && !range.ends_before(&sst.first)
    }
}
