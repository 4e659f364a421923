//! Listing the tables, by a skip scan: find a table's first row, and go on after its last.

use tidemark_bucket::sst::{Joined, KeyRange, Readahead};
use tidemark_crdt::{RowKey, Text};

use super::walk::{READAHEAD_MEMORY, Visitor, exists, walk};
use crate::admission::memory::{MemoryEstimate, Priority, charge};
use crate::{Error, ReadResult, Replica, RequestOptions};

const READAHEAD: Readahead = Readahead { first: 1, max: 64, depth: 2 };

impl Replica {
    /// The names of the tables that have any row, in order, at one version.
    pub async fn tables(&self, options: &RequestOptions) -> Result<ReadResult<Vec<Text>>, Error> {
        let (keys, priority) = (KeyRange::without_receipts(), Priority::ShortScan);
        let estimate =
            MemoryEstimate { buffers: READAHEAD_MEMORY, expected: 0, max: usize::MAX, priority };
        let answer = walk(&self.shared, &keys, READAHEAD, Some(estimate), options, Tables::default);
        Ok(answer.await?.map(|tables| tables.names))
    }
}

#[derive(Default)]
struct Tables {
    names: Vec<Text>,
    /// Where the last of those tables ends.
    end: Option<Vec<u8>>,
}

impl Visitor for Tables {
    async fn visit(&mut self, key: &RowKey, row: Joined) -> tidemark_bucket::Result<bool> {
        if self.names.last().is_some_and(|last| last == key.table()) || !exists(row).await? {
            return Ok(true);
        }
        self.names.push(key.table().into());
        self.end =
            RowKey::table_prefix(key.as_bytes()).and_then(|it| KeyRange::with_prefix(it).until);
        Ok(charge(size_of::<Text>() + 2 * key.table().len()))
    }

    fn next_wanted(&self) -> Option<&[u8]> {
        self.end.as_deref()
    }
}
