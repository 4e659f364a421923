//! Reading the rows of a version one by one, for a caller that does not print them.

use std::sync::Arc;

use tidemark_bucket::sst::{KeyRange, Merge, Readahead};
use tidemark_bucket::{Env, Nonce};
use tidemark_crdt::{Row, RowKey, RowValue, TideNo, VersionVector};

use super::capture::{Version, capture};
use super::captured_sst::CapturedLayer;
use super::print::Format;
use super::{Options, Selection};
use crate::Store;
use crate::{Progress, Result};

const READAHEAD: Readahead = Readahead { first: 8, max: 32, depth: 2 };

/// The selected rows of one version, in key order. Each is held whole in memory.
pub struct Rows {
    /// The database's id.
    pub database: Nonce,
    /// The last tide that the rows include.
    pub tide: TideNo,
    /// The segments whose saved writes the rows include. Some may be in no tide up to that one.
    pub vector: VersionVector,
    merge: Merge,
    layers: Vec<CapturedLayer>,
    env: Env,
    selection: Selection,
}

impl Rows {
    /// Copies the version that `options` name to the local disk.
    pub async fn open(
        store: impl Into<Store>,
        options: &Options,
        progress: Arc<dyn Progress>,
    ) -> Result<Self> {
        let store = &store.into();
        let version = capture(store, options, Format::JsonLines, &*progress).await?;
        let layers = Vec::from_iter(version.layers.iter().map(CapturedLayer::readable));
        let merge = Merge::open(store.env(), layers, &options.rows.range(), READAHEAD).await?;
        let selection = options.rows.clone();
        let Version { database, tide, vector, layers, .. } = version;
        Ok(Self { database, tide, vector, merge, layers, env: store.env().clone(), selection })
    }

    /// The selected row `key`, with its metadata.
    pub(crate) async fn stored(&self, key: &RowKey) -> Result<Row> {
        let layers = Vec::from_iter(self.layers.iter().map(CapturedLayer::readable));
        let from = key.as_bytes().to_vec();
        let keys = KeyRange { until: Some([&from[..], &[0]].concat()), from };
        let mut merge = Merge::open(&self.env, layers, &keys, READAHEAD).await?;
        let Some(versions) = merge.next().await? else { return Ok(Row::default()) };
        Ok(versions.join(0)?.read_whole().await?)
    }

    /// The next row.
    pub async fn next(&mut self) -> Result<Option<RowValue>> {
        while let Some(versions) = self.merge.next().await? {
            if self.selection.contains(versions.key()) {
                let (key, joined) = (versions.row_key()?, versions.join(0)?);
                if let Some(row) = joined.read_whole().await?.value(&key) {
                    return Ok(Some(row));
                }
            }
        }
        Ok(None)
    }
}

/// Whether `version` has stored anything of a row outside `selection`.
pub(super) async fn has_others(
    store: &Store,
    version: &Version,
    selection: &Selection,
) -> Result<bool> {
    for keys in selection.ranges_of_others() {
        let layers = Vec::from_iter(version.layers.iter().map(CapturedLayer::readable));
        let mut merge = Merge::open(store.env(), layers, &keys, READAHEAD).await?;
        while let Some(versions) = merge.next().await? {
            if !selection.contains(versions.key()) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
