//! Reads that need no waiting: cached rows as JSON, under one hold of the lock.
//!
//! Nearly all reads are of this kind. The row cache keeps the JSON of the rows that are read so,
//! until a tide changes them, and the answer is mostly copied together.

use tidemark_crdt::{RowKey, limits};

use super::answer;
use crate::{Error, ReadResult, Replica, RequestOptions};

/// No further row is added to so much JSON, which bounds the time for which the lock is held.
const MAX_JSON_SIZE: usize = 1 << 20;

impl Replica {
    /// Appends the rows `keys` to `json`, with commas between them, all at one version.
    ///
    /// It never waits, whatever `options.pull` is. A row that is large or not cached is written as
    /// `null`, and the answer lists its index. Read such a row with [`Self::read`].
    pub fn read_cached(
        &self,
        keys: &[RowKey],
        options: &RequestOptions,
        json: &mut Vec<u8>,
    ) -> Result<ReadResult<Vec<usize>>, Error> {
        if keys.len() > limits::ROWS {
            return Err(super::too_many_rows());
        }
        let shared = &*self.shared;
        shared.bucket.check_not_halted().map_err(|_| Error::NotReady)?;
        let mut state = shared.lock();
        shared.check_session_at(state.header(), options)?;
        let Some(mut answer) = answer(shared, &state, options, Vec::new()) else {
            let has_caught_up = state.age(tokio::time::Instant::now()).is_some();
            return Err(if has_caught_up { Error::BehindSession } else { Error::NotReady });
        };
        for (index, key) in keys.iter().enumerate() {
            json.extend_from_slice(if index > 0 { b"," } else { b"" });
            let start = json.len();
            if start > MAX_JSON_SIZE
                || !state.write_cached_json(key, json)
                || json.len() - start > shared.config.max_row_size
            {
                json.truncate(start);
                json.extend_from_slice(b"null");
                answer.value.push(index);
            }
        }
        Ok(answer)
    }
}
