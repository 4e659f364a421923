//! The steps of [`State`] by which reads use and fill the caches. None changes what a read returns.

use std::sync::Arc;

use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::{Row, RowKey};

use super::layers::TidePin;
use super::{EmptyRanges, RangeView, State};

impl State {
    /// The row `key` at the end of the last tide applied, if it is cached. This counts as a use.
    pub fn cached_row(&mut self, key: &RowKey) -> Option<Arc<Row>> {
        self.rows.get(key)
    }

    /// Appends to `json` what a read shows of the row `key`, if that is small and cached. This counts
    /// as a use.
    pub fn write_cached_json(&mut self, key: &RowKey, json: &mut Vec<u8>) -> bool {
        let own = self.shown_layer(key);
        self.rows.write_json(key, own, json).is_some()
    }

    /// Caches `row`, which must be as of the end of the last tide applied.
    pub fn cache_row(&mut self, key: RowKey, row: Arc<Row>) {
        self.rows.insert(key, row);
    }

    /// See [`Layers::pin_new_tides`](super::Layers::pin_new_tides).
    pub fn pin_new_tides(&mut self) -> Arc<TidePin> {
        self.layers.pin_new_tides()
    }

    /// See [`Layers::view_within`](super::Layers::view_within).
    pub fn view_within(&mut self, keys: &KeyRange) -> RangeView {
        self.layers.view_within(keys)
    }

    /// Records `ranges`, which must have no row at the end of the last tide applied.
    pub fn add_empty_ranges(&mut self, ranges: EmptyRanges) {
        self.empty_ranges.merge(ranges);
    }

    /// Starts a tombstone scan of `keys`, unless one is running. Returns the keys being scanned.
    pub fn request_tombstone_scan(&mut self, keys: KeyRange) -> KeyRange {
        self.wake.waiters = true;
        self.tombstone_scan.get_or_insert(keys).clone()
    }

    /// Lets the walks that waited for the tombstone scan continue.
    pub fn finish_tombstone_scan(&mut self) {
        self.tombstone_scan = None;
        self.wake.waiters = true;
    }
}
