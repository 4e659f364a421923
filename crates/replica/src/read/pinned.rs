//! Point lookups at a fixed version, for reads that first find their keys and then fetch the rows.

use std::collections::BTreeMap;

use tidemark_bucket::Result;
use tidemark_bucket::sst::{Delta, KeyRange};
use tidemark_crdt::{RowKey, TideNo};

use super::walk::Visitor;
use crate::cache::View;
use crate::state::{OwnOp, State};

/// Rows are looked up in groups of this many, so that a page of large rows stops early.
pub(super) const ROWS_PER_LOOKUP: usize = 128;

/// The rows within a range of keys at one version, ready to be read without the lock.
pub(super) struct PinnedRows {
    pub view: View,
    pub tide: TideNo,
    /// The own writes that are shown on top of the view.
    pub own: BTreeMap<RowKey, Vec<OwnOp>>,
}

impl PinnedRows {
    pub fn new(state: &State, keys: &KeyRange) -> Self {
        let own = state.shown_rows(keys).into_iter().collect();
        Self { view: state.layers().view(), tide: state.header().tide, own }
    }

    /// Shows the rows `keys` to `visitor` in that order. Returns whether it wants more.
    pub async fn visit(&self, keys: &[RowKey], visitor: &mut impl Visitor) -> Result<bool> {
        for keys in keys.chunks(ROWS_PER_LOOKUP) {
            let rows = self.view.all_joined(&Vec::from_iter(keys)).await?;
            for (key, mut row) in keys.iter().zip(rows) {
                if let Some(ops) = self.own.get(key) {
                    row.push(Delta::Whole(OwnOp::layer(ops, self.tide)));
                }
                if !visitor.visit(key, row).await? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
