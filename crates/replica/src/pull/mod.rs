//! Pulling tides, all the time, so that a read finds the pull already done.
//!
//! A tide is not applied row by row. It goes on the stack of layers as it came, and only the rows
//! that are cached here are joined with it, so the work follows this replica's reads and not the
//! world's writes. A small tide is applied in one step, and a large one through `staging`.

mod staging;

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::Error;
use tidemark_bucket::format::{Manifest, Tide};
use tidemark_bucket::log::{CatchUp, Follower, Step};
use tidemark_bucket::table::{Block, Resident};
use tidemark_crdt::RowKey;

use self::staging::Staged;
use crate::Hold;
use crate::layers::{Handle, Snapshot};
use crate::state::{Shared, State};
use crate::write::OwnLog;

/// A tide whose blocks take more memory than this is staged on a bulk thread. A smaller one is not
/// worth the change of threads.
const MAX_INLINE_TIDE: usize = 1 << 20;

/// A tide's rows, ready to be applied under the lock.
enum Prepared {
    Inline(Vec<Arc<Block>>),
    Staged(Staged),
}

pub(crate) fn follower(shared: &Shared) -> Follower {
    // A leap costs a cache, or a whole copy of the database.
    let catch_up = match shared.config.hold {
        Hold::Hot => CatchUp { shortcut_tides: 128, longest_replay: Duration::from_secs(10) },
        Hold::Auto | Hold::All => {
            CatchUp { shortcut_tides: 512, longest_replay: Duration::from_secs(60) }
        }
    };
    Follower::catching_up(shared.bucket.clone(), shared.lock().header.clone(), catch_up)
}

pub(crate) async fn pull_for_ever(shared: Arc<Shared>, mut follower: Follower) {
    let progress = follower.progress();
    loop {
        let step = follower.next().await;
        if let Err(error) = check_own_log(&shared, &step) {
            return shared.bucket.halt_if_fatal(&error);
        }
        match step {
            Step::Tide(tide) => apply(&shared, tide).await,
            Step::Leap(manifest) => leap(&shared, &manifest),
            Step::Current => {}
        }
        shared.caches.limiter.set_interval(progress.borrow().fetch_interval);
        let wakes_pusher = {
            let mut state = shared.lock();
            state.health.pulled(progress.borrow().current_at);
            state.own.as_ref().is_none_or(OwnLog::is_awaited)
        };
        shared.announce();
        if wakes_pusher {
            shared.push_wanted.notify_one();
        }
        tokio::task::consume_budget().await;
    }
}

/// After a rollback, a process of the lost history may still write under a log id that has been
/// given out again.
fn check_own_log(shared: &Shared, step: &Step) -> tidemark_bucket::Result<()> {
    let header = match step {
        Step::Tide(tide) => &tide.header,
        Step::Leap(manifest) => &manifest.header,
        Step::Current => return Ok(()),
    };
    match shared.lock().own.as_ref().filter(|own| own.is_contradicted_by(header)) {
        Some(own) => Err(Error::Diverged(format!("another process writes to log {}", own.id()))),
        None => Ok(()),
    }
}

async fn apply(shared: &Arc<Shared>, tide: Tide) {
    let prepared = match &tide.rows {
        Some(rows) => prepare(shared, rows).await,
        None => Ok(Prepared::Inline(Vec::new())),
    };
    let handle = tide.rows.clone().map(|rows| Handle::of_tide(rows, &shared.caches));

    let mut state = shared.lock();
    if state.layers.push(tide.header.tide, handle) > shared.budget.tides {
        state.layers.shed(shared.budget.tides);
    }
    if let Some(own) = &mut state.own {
        own.hear(&tide);
    }
    match prepared {
        Ok(Prepared::Inline(blocks)) => blocks.iter().for_each(|it| apply_block(&mut state, it)),
        Ok(Prepared::Staged(staged)) => staged.commit(&mut state),
        // With nothing cached, whoever needs those rows meets the error for themselves.
        Err(error) => {
            error.raise_alarm();
            state.rows.clear();
            state.barrens = Default::default();
        }
    }
    state.move_to(tide.header);
}

/// Only decoding tells how large a tide is, since it may be compressed a thousand times over.
async fn prepare(shared: &Arc<Shared>, rows: &Arc<Resident>) -> tidemark_bucket::Result<Prepared> {
    let (mut blocks, mut memory) = (Vec::new(), 0);
    for number in blocks_of_rows(rows) {
        let block = rows.decode(number..number + 1)?.remove(0);
        memory += block.memory();
        if memory > MAX_INLINE_TIDE {
            let staging = Staged::prepare(shared.clone(), rows.clone());
            return shared.bucket.env().spawn_bulk(staging).await.map(Prepared::Staged);
        }
        blocks.push(block);
    }
    Ok(Prepared::Inline(blocks))
}

/// The numbers of a tide's blocks, without those of its receipts, which no cache holds.
fn blocks_of_rows(tide: &Resident) -> impl Iterator<Item = usize> {
    let index = tide.resident_index();
    (0..index.blocks()).take_while(|&block| index.divider(block)[..] < RowKey::FIRST_RECEIPT[..1])
}

fn apply_block(state: &mut State, block: &Block) {
    state.barrens.exclude_keys_of(block);
    for (at, key) in block.keys().enumerate() {
        state.rows.update(key, || block.value(at), state.header.tidemark);
    }
    if let Some(own) = &mut state.own {
        for (key, tombstone) in block.tombstones(|key| own.has_written(key)) {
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
