//! The tables of the version being exported.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use tidemark_bucket::format::File;
use tidemark_bucket::table::{Block, Index, Source, Stored, Table};
use tidemark_bucket::{Bucket, Error as BucketError};

use crate::Result;
use crate::scratch::Scratch;

/// A table whose index is in memory.
pub(super) struct Held {
    table: Table,
    pub index: Arc<Index>,
    place: Place,
}

enum Place {
    Copy(Arc<Scratch>, Range<u64>),
    Bucket(Stored),
}

impl Held {
    /// Keeps `bytes`, the checked contents of `file`, on the local disk until it is dropped.
    pub fn copy(file: &File, bytes: &[u8], scratch: Arc<Scratch>) -> Result<Self> {
        let table = file.table();
        let Range { start, end } = table.index_range();
        let index = Arc::new(table.decode_index(&bytes[start as usize..end as usize])?);
        let at = scratch.append(bytes)?;
        Ok(Self { table, index, place: Place::Copy(scratch, at) })
    }

    /// Leaves the rows of `file` in the bucket.
    pub async fn in_bucket(file: &File, bucket: Bucket) -> Result<Self> {
        let stored = Stored { bucket, table: file.table() };
        Ok(Self { table: file.table(), index: stored.index().await?, place: Place::Bucket(stored) })
    }
}

#[async_trait]
impl Source for Held {
    fn table(&self) -> &Table {
        &self.table
    }

    async fn index(&self) -> Result<Arc<Index>, BucketError> {
        Ok(self.index.clone())
    }

    async fn blocks(
        &self,
        index: &Index,
        blocks: Range<usize>,
    ) -> Result<Vec<Arc<Block>>, BucketError> {
        let (scratch, at) = match &self.place {
            Place::Bucket(stored) => return stored.blocks(index, blocks).await,
            Place::Copy(scratch, at) => (scratch, at.start),
        };
        // The bytes were good when they were copied, so the bucket must not get the blame.
        let blame = |why: String| BucketError::Misconfigured(format!("in the local copy: {why}"));
        let Range { start, end } = self.table.blocks_range(index, blocks.clone());
        let bytes = scratch.read(at + start..at + end).map_err(|why| blame(why.to_string()))?;
        self.table.decode_blocks(index, blocks, &bytes).map_err(|why| blame(why.to_string()))
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Place::Copy(scratch, at) = &self.place {
            scratch.release(at);
        }
    }
}
