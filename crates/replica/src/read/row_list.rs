//! The two forms in which an answer can hold its rows: as values, or as JSON.

use std::io;

use bytes::Bytes;
use tidemark_bucket::Env;
use tidemark_crdt::RowValue;

use super::{ROW_OVERHEAD, row_memory};
use crate::MAX_INLINE_ANSWER;
use crate::admission::memory::refund;

/// A chunk takes no further row once it has this many bytes. One growing buffer would be copied.
const CHUNK_SIZE: usize = 256 << 10;
/// About the memory that a field or a member takes as a value, apart from its text.
const ELEMENT_OVERHEAD: usize = 64;
const VALID: &str = "a row is made of JSON's own types";

/// Takes the rows of an answer, one at a time.
pub trait RowList: Default + Send {
    /// Appends `row`. If the future is dropped, nothing has changed.
    fn add(&mut self, row: RowValue, env: &Env) -> impl Future<Output = ()> + Send;
}

impl RowList for Vec<RowValue> {
    async fn add(&mut self, row: RowValue, _: &Env) {
        self.push(row);
    }
}

/// Rows as JSON, with commas between them. Each value is dropped as soon as it is encoded, so an
/// answer is never held twice.
#[derive(Debug, Default)]
pub struct JsonRows {
    chunks: Vec<Chunk>,
    last: Vec<u8>,
    /// The length of the text of `chunks`.
    chunks_size: usize,
}

#[derive(Debug)]
enum Chunk {
    Text(Bytes),
    /// It is encoded only when it is sent.
    Row(RowValue),
}

/// Counts the bytes that are written to it.
struct Counter(usize);

impl io::Write for Counter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl JsonRows {
    /// The text, in pieces.
    pub fn into_chunks(self) -> impl Iterator<Item = Bytes> {
        let text = |chunk| match chunk {
            Chunk::Text(text) => text,
            Chunk::Row(row) => serde_json::to_vec(&row).expect(VALID).into(),
        };
        self.chunks.into_iter().map(text).chain([self.last.into()])
    }

    /// The length of the text.
    pub fn size(&self) -> usize {
        self.chunks_size + self.last.len()
    }

    /// As [`RowList::add`], for one of many rows that are all in memory. The allocator cannot reuse
    /// their space for chunks. So in a large answer, a row that is hardly larger than its text stays.
    pub(super) async fn add_or_keep(&mut self, row: RowValue, env: &Env) {
        let members: usize = row.sets.values().map(Vec::len).sum();
        let elements = row.registers.len() + row.ranks.len() + row.counters.len() + members;
        let is_compact = 4 * (ROW_OVERHEAD + elements * ELEMENT_OVERHEAD) <= row.size();
        if self.size() < MAX_INLINE_ANSWER || !is_compact || row_memory(&row) > MAX_INLINE_ANSWER {
            return self.add(row, env).await;
        }
        let mut text = Counter(0);
        serde_json::to_writer(&mut text, &row).expect(VALID);
        self.add_chunk(Chunk::Row(row), text.0);
    }

    /// Appends a row that has a chunk to itself, with `size` bytes of text.
    fn add_chunk(&mut self, chunk: Chunk, size: usize) {
        self.separate();
        self.end_chunk();
        self.chunks.push(chunk);
        self.chunks_size += size;
    }

    /// Appends `null`, for a row that does not exist.
    pub(super) fn add_null(&mut self) {
        self.separate();
        self.last.extend_from_slice(b"null");
    }

    fn separate(&mut self) {
        if !(self.chunks.is_empty() && self.last.is_empty()) {
            self.last.push(b',');
        }
    }

    fn end_chunk(&mut self) {
        self.chunks.push(Chunk::Text(Bytes::copy_from_slice(&self.last)));
        self.chunks_size += self.last.len();
        self.last.clear();
    }
}

impl RowList for JsonRows {
    async fn add(&mut self, row: RowValue, env: &Env) {
        let size = row.size();
        if row_memory(&row) > MAX_INLINE_ANSWER {
            let encode = async move { serde_json::to_vec(&row).expect(VALID).into_boxed_slice() };
            let text = env.spawn_background(encode).await;
            let length = text.len();
            self.add_chunk(Chunk::Text(text.into()), length);
        } else {
            self.separate();
            serde_json::to_writer(&mut self.last, &row).expect(VALID);
            if self.last.len() >= CHUNK_SIZE {
                self.end_chunk();
            }
        }
        refund(size);
    }
}

#[cfg(test)]
mod tests {
    use tidemark_crdt::RowKey;

    use super::*;

    #[tokio::test]
    async fn the_chunks_are_the_json_of_the_rows() {
        let row = |members| RowValue {
            sets: [("s".into(), vec!["\"member\"".into(); members])].into(),
            ..RowValue::empty(&RowKey::new("t", "k").unwrap())
        };
        let rows = [200_000, 0, 1, 30_000, 200_000, 200_000, 1].map(|n| (n > 0).then(|| row(n)));
        let long =
            RowValue { sets: [("s".into(), vec!["\n".repeat(900).into(); 20])].into(), ..row(0) };
        let rows = [&rows[..], &[Some(long.clone()), None, Some(long)]].concat();
        let mut list = JsonRows::default();
        for row in rows.clone() {
            match row {
                Some(row) => list.add_or_keep(row, &Env::system(0)).await,
                None => list.add_null(),
            }
        }
        let whole = serde_json::to_vec(&rows).unwrap();
        assert!(matches!(list.chunks.last(), Some(Chunk::Row(_))));
        assert_eq!(list.size(), whole.len() - 2);
        assert!(Vec::from_iter(list.into_chunks()).concat() == whole[1..whole.len() - 1]);
    }
}
