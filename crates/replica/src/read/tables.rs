//! Listing the tables, by a skip scan: find a table's first row, and go on after its last.

use tidemark_bucket::sst::{Joined, KeyRange, Readahead};
use tidemark_crdt::{RowKey, Text};

use super::walk::{READAHEAD_MEMORY, Visitor, exists, walk};
use crate::admission::memory::{MemoryEstimate, Priority, charge};
use crate::{Error, ReadResult, Replica, RequestOptions};

const READAHEAD: Readahead = Readahead { first: 1, max: 64, depth: 2 };

impl Replica {
    /// The names of the tables that have a row whose key starts with `prefix`, in order, at one version.
    pub async fn tables(
        &self,
        prefix: &str,
        options: &RequestOptions,
    ) -> Result<ReadResult<Vec<Text>>, Error> {
        RowKey::prefix("any", prefix)?;
        let (keys, priority) = (KeyRange::without_receipts(), Priority::ShortScan);
        let estimate =
            MemoryEstimate { buffers: READAHEAD_MEMORY, expected: 0, max: usize::MAX, priority };
        let empty = || Tables { prefix, names: Vec::new(), next_wanted: None };
        let answer = walk(&self.shared, &keys, READAHEAD, Some(estimate), options, empty);
        Ok(answer.await?.map(|tables| tables.names))
    }
}

struct Tables<'a> {
    prefix: &'a str,
    names: Vec<Text>,
    next_wanted: Option<Vec<u8>>,
}

impl Visitor for Tables<'_> {
    async fn visit(&mut self, key: &RowKey, row: Joined) -> tidemark_bucket::Result<bool> {
        let Some(table) = RowKey::table_prefix(key.as_bytes()) else { return Ok(true) };
        let has_prefix = key.key().starts_with(self.prefix);
        let is_listed = self.names.last().is_some_and(|last| last == key.table());
        if is_listed || has_prefix && !exists(row).await? {
            return Ok(true);
        }
        self.next_wanted = match key.key() < self.prefix {
            true => Some([table, self.prefix.as_bytes()].concat()),
            false => KeyRange::with_prefix(table).until,
        };
        self.names.extend(has_prefix.then(|| key.table().into()));
        Ok(charge(size_of::<Text>() + 2 * table.len()))
    }

    fn next_wanted(&self) -> Option<&[u8]> {
        self.next_wanted.as_deref()
    }
}
