//! Applying a large tide in two phases, so that the replica goes on serving meanwhile.
//!
//! The tide is decoded and joined with copies of the cached rows in short steps, between which
//! requests are served. One hold of the lock then puts the results in place. That takes time in
//! proportion to what the replica has cached and written, however large the tide is.
//!
//! The steps run on the thread that pulls. On a machine with no idle core, another thread would
//! have to wait for one, and requests would meanwhile use the replica's share of the CPU.

use std::sync::Arc;

use tidemark_bucket::Result;
use tidemark_bucket::sst::{Block, InMemorySst, KeyHash};

use super::{BYTES_PER_STEP, blocks_of_rows, decode_new_block};
use crate::cache::{KeyOutline, KeyOutlineBuilder, KeySummary};
use crate::shared::Shared;
use crate::state::{CachedRow, TideRows};

/// Prepares the next tide, whose rows are `tide`. Its first blocks have been `decoded` already.
///
/// The caller must then apply the tide, even after an error: see
/// [`State::begin_staging`](crate::state::State::begin_staging).
pub(super) async fn stage(
    shared: &Shared,
    tide: &InMemorySst,
    decoded: Vec<Arc<Block>>,
) -> Result<(TideRows, KeySummary, KeyOutline)> {
    let (mut staged, tidemark) = {
        let mut state = shared.lock();
        (state.begin_staging(), state.header().tidemark)
    };
    let (mut memory, mut step_bytes, mut hashes) = (0, 0, Vec::new());
    let mut outline = KeyOutlineBuilder::new();
    let mut decoded = decoded.into_iter();
    for number in blocks_of_rows(tide) {
        let block = match decoded.next() {
            Some(block) => block,
            None => decode_new_block(shared, tide, number)?,
        };
        let deleted = block.deleted_entries().into_iter().map(|at| block.key(at));
        let (cached, (written, unwritten)): (Vec<_>, (Vec<_>, Vec<_>)) = {
            let state = shared.lock();
            let copy = |(at, key)| Some((at, key, state.row_cache().copy_of(key)?));
            let is_written = |key: &&[u8]| state.own_log().is_some_and(|own| own.has_written(key));
            (block.keys().enumerate().filter_map(copy).collect(), deleted.partition(is_written))
        };
        for (at, key, row) in cached {
            let fits = memory < shared.budget.rows;
            let row = fits.then(|| row.joined_with(key, &block.value(at), tidemark)).flatten();
            memory += row.as_ref().map_or(0, CachedRow::size);
            staged.rows.push((key.to_vec(), row));
        }
        staged.empty_ranges.exclude_keys_of(&block);
        hashes.extend(block.keys().map(KeyHash::of));
        block.keys().for_each(|key| outline.add(key));
        let deletes = block.tombstones(|key| written.binary_search(&key).is_ok()).into_iter();
        staged.deletes.extend(deletes.map(|(key, it)| (key.to_vec(), it)));
        staged.other_deletes.extend(unwritten.into_iter().map(|key| (key.to_vec(), number)));
        staged.recent_deletes.add_block(&block);
        step_bytes += block.memory();
        if step_bytes > BYTES_PER_STEP {
            step_bytes = 0;
            tokio::task::yield_now().await;
        }
    }
    Ok((TideRows::Staged(staged), KeySummary::of(&hashes), outline.finish()))
}
