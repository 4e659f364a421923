//! The tables of the version being exported.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use tidemark_bucket::format::File;
use tidemark_bucket::table::{
    Block, Index, KeyRange, Layer, Source, Stored, StoredPart, Table, TableWriter,
};
use tidemark_bucket::{Bucket, Error as BucketError, FileName};

use crate::Result;
use crate::scratch::Scratch;

/// A run, or some tides.
pub(super) struct HeldLayer {
    pub tables: Vec<Arc<Held>>,
    pub keys: KeyRange,
}

impl HeldLayer {
    /// The same layer, for a merge to read.
    pub fn readable(&self) -> Layer {
        let sources = self.tables.iter().map(|table| table.clone() as Arc<dyn Source>).collect();
        Layer { sources, keys: self.keys.clone() }
    }
}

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

    /// Keeps what `writer` has been given on the local disk, unless that is nothing.
    pub fn finish(
        name: FileName,
        writer: TableWriter,
        scratch: Arc<Scratch>,
    ) -> Result<Option<Arc<Self>>> {
        let Some((file, bytes)) = File::encode(name, writer) else { return Ok(None) };
        Ok(Some(Arc::new(Self::copy(&file, &bytes, scratch)?)))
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
        let Range { start, end } = self.table.blocks_range(index, blocks.clone());
        let bytes = scratch.read(at + start..at + end).map_err(local_failure)?;
        self.table.decode_blocks(index, blocks, &bytes).map_err(local_failure)
    }

    async fn parts(
        &self,
        range: Range<u64>,
        readahead: u64,
    ) -> Result<Vec<StoredPart>, BucketError> {
        let (scratch, at) = match &self.place {
            Place::Bucket(stored) => return stored.parts(range, readahead).await,
            Place::Copy(scratch, at) => (scratch, at.start),
        };
        let bytes = scratch.read(at + range.start..at + range.end).map_err(local_failure)?;
        self.table.check_parts(range, &bytes).map_err(local_failure)
    }
}

/// The bytes were good when they were copied, so the bucket must not get the blame.
fn local_failure(why: impl std::fmt::Display) -> BucketError {
    BucketError::Misconfigured(format!("in the local copy: {why}"))
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Place::Copy(scratch, at) = &self.place {
            scratch.release(at);
        }
    }
}
