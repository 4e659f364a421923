//! The two forms in which an answer can hold its rows: as values, or as JSON.

use bytes::Bytes;
use tidemark_bucket::Env;
use tidemark_crdt::RowValue;

use super::row_memory;
use crate::MAX_INLINE_ANSWER;
use crate::admission::memory::refund;

/// A chunk takes no further row once it has this many bytes. One growing buffer would be copied.
const CHUNK_SIZE: usize = 256 << 10;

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
    chunks: Vec<Bytes>,
    last: Vec<u8>,
}

impl JsonRows {
    /// The text, in pieces.
    pub fn into_chunks(self) -> impl Iterator<Item = Bytes> {
        self.chunks.into_iter().chain([self.last.into()])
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
        self.chunks.push(Bytes::copy_from_slice(&self.last));
        self.last.clear();
    }
}

impl RowList for JsonRows {
    async fn add(&mut self, row: RowValue, env: &Env) {
        const VALID: &str = "a row is made of JSON's own types";
        let size = row.size();
        if row_memory(&row) > MAX_INLINE_ANSWER {
            let encode = async move { serde_json::to_vec(&row).expect(VALID).into_boxed_slice() };
            let text = env.spawn_background(encode).await;
            self.separate();
            self.end_chunk();
            self.chunks.push(text.into());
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
        let mut list = JsonRows::default();
        for row in rows.clone() {
            match row {
                Some(row) => list.add(row, &Env::system(0)).await,
                None => list.add_null(),
            }
        }
        let whole = serde_json::to_vec(&rows).unwrap();
        assert!(Vec::from_iter(list.into_chunks()).concat() == whole[1..whole.len() - 1]);
    }
}
