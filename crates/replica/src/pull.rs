//! Pulling tides, all the time, so that a read finds the pull already done.
//!
//! A tide is not applied row by row. It goes on the stack of layers as it came, and only the rows
//! that are cached here are joined with it, so the work follows this replica's reads and not the
//! world's writes.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{Manifest, Tide};
use tidemark_bucket::log::{CatchUp, Follower, Step};
use tidemark_bucket::table::Block;
use tidemark_crdt::Row;

use crate::Hold;
use crate::layers::{Handle, Snapshot};
use crate::state::{Shared, State};

pub(crate) fn follower(shared: &Shared) -> Follower {
    // A leap costs a cache, or a whole copy of the database.
    let catch_up = match shared.config.hold {
        Hold::Hot => CatchUp { window: 32, longest_replay: Duration::from_secs(10) },
        Hold::Auto | Hold::All => CatchUp { window: 128, longest_replay: Duration::from_secs(60) },
    };
    Follower::catching_up(shared.bucket.clone(), shared.lock().header.clone(), catch_up)
}

pub(crate) async fn pull_for_ever(shared: Arc<Shared>, mut follower: Follower) {
    let progress = follower.progress();
    loop {
        match follower.next().await {
            Step::Tide(tide) => apply(&shared, tide),
            Step::Leap(manifest) => leap(&shared, &manifest),
            Step::Current => {}
        }
        let log_ended = {
            let mut state = shared.lock();
            state.health.pulled(progress.borrow().current_at);
            state.own.is_none()
        };
        shared.announce();
        if log_ended {
            shared.push_wanted.notify_one();
        }
        tokio::task::consume_budget().await;
    }
}

fn apply(shared: &Shared, tide: Tide) {
    let blocks = tide.rows.as_ref().map_or(Ok(Vec::new()), |rows| rows.decode_all());
    let handle = tide.rows.clone().map(|rows| Handle::of_tide(rows, &shared.caches));

    let mut state = shared.lock();
    if state.layers.push(tide.header.tide, handle) > shared.budget.tides {
        state.layers.shed(shared.budget.tides);
    }
    if let Some(own) = &mut state.own {
        own.hear(&tide);
    }
    match blocks {
        Ok(blocks) => blocks.iter().for_each(|block| apply_block(&mut state, block)),
        // With nothing cached, whoever needs those rows meets the error for themselves.
        Err(error) => {
            error.raise_alarm();
            state.rows.clear();
            state.barrens = Default::default();
        }
    }
    state.move_to(tide.header);
}

fn apply_block(state: &mut State, block: &Block) {
    state.barrens.exclude_keys_of(block);
    for (key, delta) in block.entries() {
        state.rows.update(key, delta, state.header.tidemark);
        if let (Some(own), Ok(Some(tombstone))) = (&mut state.own, Row::decode_tombstone(delta)) {
            state.overruled += own.report_overruled(key, tombstone);
        }
    }
}

fn leap(shared: &Shared, manifest: &Manifest) {
    let mut state = shared.lock();
    let (from, to) = (state.header.tide, manifest.header.tide);
    tracing::warn!(from, to, "too far behind the tides; starting over from the snapshot");
    metrics::counter!("tidemark_leaps_total").increment(1);
    let snapshot = Snapshot::in_bucket(manifest, &shared.caches, Some(state.layers.snapshot()));
    state.start_over(manifest.header.clone(), snapshot);
    shared.upkeep_wanted.notify_one();
}
