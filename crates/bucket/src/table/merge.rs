//! Reading many layers as one.

use futures::future::try_join_all;
use tidemark_crdt::{Row, RowKey, TideNo};

use super::cursor::Cursor;
use super::{Delta, Joined, KeyRange, Layer, Readahead, Value};
use crate::{Env, Error, Result};

/// A long merge lets other tasks run after this many rows.
const ROWS_PER_TURN: u64 = 512;

/// Yields each key of some layers once, in order, with what each layer has for it.
///
/// After an error it must not be used again.
pub struct Merge {
    /// Oldest layer first.
    cursors: Vec<Cursor>,
    /// The cursors that have rows left, sorted so that the last has the lowest key and layer.
    waiting: Vec<usize>,
    /// The cursors that stand on the key last yielded, oldest first.
    current: Vec<usize>,
    rows: u64,
}

impl Merge {
    /// Reads the `keys` of `layers`, which come oldest first. All are opened side by side.
    pub async fn open(
        env: &Env,
        layers: impl IntoIterator<Item = Layer>,
        keys: &KeyRange,
        readahead: Readahead,
    ) -> Result<Self> {
        let opening: Vec<_> =
            layers.into_iter().map(|layer| Cursor::open(env, layer, keys, readahead)).collect();
        let cursors: Vec<_> = try_join_all(opening).await?.into_iter().flatten().collect();
        let mut merge = Self { cursors, waiting: Vec::new(), current: Vec::new(), rows: 0 };
        (0..merge.cursors.len()).for_each(|cursor| merge.enqueue(cursor));
        Ok(merge)
    }

    /// The next key.
    pub async fn next(&mut self) -> Result<Option<Versions<'_>>> {
        while let Some(cursor) = self.current.pop() {
            if self.cursors[cursor].advance().await? {
                self.enqueue(cursor);
            }
        }
        self.rows += 1;
        if self.rows.is_multiple_of(ROWS_PER_TURN) {
            tokio::task::yield_now().await;
        }
        let Some(&lowest) = self.waiting.last() else { return Ok(None) };
        let key = self.cursors[lowest].key();
        while let Some(cursor) = self.waiting.pop_if(|cursor| self.cursors[*cursor].key() == key) {
            self.current.push(cursor);
        }
        Ok(Some(Versions(self)))
    }

    fn enqueue(&mut self, cursor: usize) {
        let rank = |cursor: usize| (self.cursors[cursor].key(), cursor);
        let at = self.waiting.partition_point(|&other| rank(other) > rank(cursor));
        self.waiting.insert(at, cursor);
    }
}

/// What the layers of a [`Merge`] have for one key.
pub struct Versions<'a>(&'a mut Merge);

impl Versions<'_> {
    fn cursors(&self) -> impl Iterator<Item = &Cursor> {
        self.0.current.iter().map(|&cursor| &self.0.cursors[cursor])
    }

    fn oldest(&self) -> &Cursor {
        &self.0.cursors[self.0.current[0]]
    }

    /// The key, as stored.
    pub fn key(&self) -> &[u8] {
        self.oldest().key()
    }

    /// The key, decoded.
    pub fn row_key(&self) -> Result<RowKey> {
        let object = self.oldest().source().table().key;
        RowKey::from_bytes(self.key()).map_err(|why| Error::corrupt(object, why))
    }

    /// The encoded row, if only one layer has the key, whole, in a table whose rows are all bare.
    /// It can then be copied without being decoded.
    pub fn only_bare(&self) -> Option<&[u8]> {
        let bare = self.0.current.len() == 1 && self.oldest().source().table().meta.unsettled == 0;
        bare.then(|| self.oldest().value()).filter(|value| !Value::is_split(value))
    }

    /// The bytes of the layers' entries, without the parts that they list.
    pub fn size(&self) -> usize {
        self.cursors().map(|cursor| cursor.value().len()).sum()
    }

    /// The layers' rows joined, as part of a layer that starts after tide `after`.
    pub fn join(&self, after: TideNo) -> Result<Joined> {
        let mut joined = Joined::new(Row::default(), after);
        for (number, cursor) in self.cursors().enumerate() {
            match cursor.delta()? {
                // Joining would only copy a bare row.
                Delta::Whole(row) if number == 0 && cursor.source().table().meta.unsettled == 0 => {
                    joined = Joined::new(row, after);
                }
                delta => joined.push(delta),
            }
        }
        Ok(joined)
    }
}
