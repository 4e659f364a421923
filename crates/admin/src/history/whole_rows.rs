//! Whole rows at a moving tide, for `changes`. A ranked value can lose to one of any age, so the
//! latest tides do not show whether it took effect.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{Row, RowKey, TideNo};
use tidemark_places::Places;

use super::At;
use crate::export::{Options, Rows};
use crate::{Error, Result, Selection};

const FETCH_CONCURRENCY: usize = 64;
/// With more than this in memory, a later version is opened instead.
const MAX_MEMORY: usize = 256 << 20;

/// A version that stays in the bucket, and what later tides have changed.
pub(super) struct WholeRows {
    base: Rows,
    /// The last tide that these rows include.
    pub tide: TideNo,
    changed: BTreeMap<RowKey, Changed>,
    memory: usize,
}

#[derive(Default)]
struct Changed {
    row: Row,
    /// Otherwise `row` is the delta of the tides after the base.
    is_whole: bool,
}

impl WholeRows {
    pub async fn open(places: &Places, rows: &Selection, tide: TideNo) -> Result<Self> {
        let (at, rows) = (Some(At::Tide(tide)), rows.clone());
        let options = Options { at, rows, direct: true, ..Options::default() };
        let base =
            Rows::open(places, &options, Arc::new(())).await.map_err(|error| match error {
                Error::NotKept(why) => Error::NotKept(format!(
                    "a write with a rank may have lost to any earlier one, and {why}"
                )),
                other => other,
            })?;
        Ok(Self { base, tide, changed: BTreeMap::new(), memory: 0 })
    }

    /// Fetches those of `keys` that are not here yet, concurrently.
    pub async fn fetch(&mut self, mut keys: Vec<RowKey>) -> Result<()> {
        keys.retain(|key| !self.changed.get(key).is_some_and(|it| it.is_whole));
        let reads = Vec::from_iter(keys.iter().map(|key| self.base.stored(key)));
        let rows: Vec<Row> = stream::iter(reads).buffered(FETCH_CONCURRENCY).try_collect().await?;
        for (key, mut row) in keys.into_iter().zip(rows) {
            self.update(key, |changed| {
                row.join(std::mem::take(&mut changed.row), 0);
                *changed = Changed { row, is_whole: true };
            });
        }
        Ok(())
    }

    pub async fn get(&mut self, key: &RowKey) -> Result<Row> {
        self.fetch(vec![key.clone()]).await?;
        Ok(self.changed[key].row.clone())
    }

    /// These rows after the next tide with rows, unless they take too much memory.
    pub fn after(mut self, header: &TideHeader, deltas: &[(RowKey, Row)]) -> Option<Self> {
        let base = self.base.tide;
        for (key, delta) in deltas {
            self.update(key.clone(), |Changed { row, is_whole }| {
                row.join(delta.clone(), if *is_whole { 0 } else { base });
                row.drop_stable_metadata(header.tidemark, *is_whole);
            });
        }
        (self.memory <= MAX_MEMORY).then_some(Self { tide: header.tide, ..self })
    }

    fn update(&mut self, key: RowKey, change: impl FnOnce(&mut Changed)) {
        let key_size = size_of::<RowKey>() + key.as_bytes().len();
        self.memory -= self.changed.get(&key).map_or(0, |it| key_size + it.row.memory());
        let changed = self.changed.entry(key).or_default();
        change(changed);
        self.memory += key_size + changed.row.memory();
    }
}
