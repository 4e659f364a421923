//! Feeds the secondary indexes (`--index`) from the replica's rows.
//!
//! - `follow` computes what each tide changes in them, before the tide is applied.
//! - `live` adds what live queries need to know of that tide.
//! - `build` scans a table for an index that is new or was discarded.
//! - `projection` reads only the indexed registers of rows.
//!
//! [`tidemark_index`] stores the entries. A replica without indexes runs none of this.

mod build;
mod follow;
mod live;
mod projection;

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::sst::Source;
use tidemark_index::Indexes;
use tokio::time::sleep;

pub(crate) use self::follow::IndexChanges;
pub(crate) use self::projection::projected_rows;
use crate::config::INDEX_THREADS;
use crate::shared::Shared;

/// Without tides, this is how soon a build begins once it can.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Builds and maintains the indexes, until the replica begins to shut down. Its successor may then
/// already be using the disk.
pub(crate) async fn run_indexes(shared: Arc<Shared>, indexes: Arc<Indexes>) {
    let env = shared.bucket.env();
    let build = |_| env.spawn_background(build::run_builds(shared.clone(), indexes.clone()));
    let _builds: Vec<_> = (0..INDEX_THREADS).map(build).collect();
    let _upkeep = env.spawn(indexes.clone().run_upkeep());
    while !shared.lock().is_closing() {
        let snapshot = shared.lock().layers().snapshot().clone();
        let rows_size = snapshot.files().map(|file| file.sst().meta.size()).sum();
        drop(snapshot);
        indexes.set_room(shared.config.disk.saturating_sub(rows_size));
        let turn = indexes.turn().await;
        indexes.align(follow::rows_state(&shared.lock()));
        drop(turn);
        sleep(CHECK_INTERVAL).await;
    }
}
