//! Folding the tides of a restore. Unlike a compactor it folds several runs at once, since it knows
//! all the tides in advance.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::{TryStreamExt, stream};
use tidemark_bucket::format::{Clocks, RecentDeletes, RestorePlan, Run, Tide, TideHeader};
use tidemark_bucket::sst::TideInterval;
use tidemark_crdt::ElementRange;
use tidemark_lsm::{CompactionOptions, Tree};
use tidemark_places::Places;

use crate::history::Moment;
use crate::history::changes::for_each_block;
use crate::history::tides::Tides;
use crate::{Error, Result, Selection};

/// The limits on one run's input. A fold holds it all in memory, with a decoded block of each tide.
const MAX_RUN_BYTES: u64 = 128 << 20;
const MAX_RUN_TIDES: usize = 4096;
/// Each run is folded in this many key ranges.
const THREADS_PER_RUN: usize = 4;
const MAX_CONCURRENT_RUNS: usize = 8;

/// The input of one run.
struct Batch {
    before: Arc<TideHeader>,
    tides: TideInterval,
    /// Those of the tides that have rows.
    with_rows: Vec<Tide>,
    last: Arc<TideHeader>,
}

/// Adds the tides of `moment` that `plan` lacks to its runs, and stores it after each.
pub(super) async fn fold(
    source: &Places,
    moment: &Moment,
    into: &Places,
    plan: &mut RestorePlan,
    threads: usize,
    folded_tides: &AtomicU64,
) -> Result<()> {
    let (first, epoch) = (plan.manifest.header.clone(), plan.manifest.epoch);
    let batches = stream::try_unfold((moment.tides(source, first.tide), first), next_batch);
    let start = |batch| source.env().spawn(fold_run(into.clone(), epoch, batch));
    let concurrency = threads.div_ceil(THREADS_PER_RUN).clamp(1, MAX_CONCURRENT_RUNS);
    let mut runs = Box::pin(batches.map_ok(start).try_buffered(concurrency));
    while let Some((run, deletes, header)) = runs.try_next().await? {
        folded_tides.fetch_add(run.span.upto - run.span.after, Relaxed);
        plan.manifest.recent_deletes.append(&deletes, run.span.after);
        plan.manifest.recent_deletes.trim(RecentDeletes::MAX_IN_MANIFEST, &header);
        plan.manifest.runs.push(run);
        plan.manifest.header = header;
        into.home().put(RestorePlan::KEY, plan.encode()).await?;
    }
    Ok(())
}

type Position = (Tides, Arc<TideHeader>);

async fn next_batch((mut source, before): Position) -> Result<Option<(Batch, Position)>> {
    let (mut tides, mut last, mut size) = (TideInterval::after(before.tide), before.clone(), 0);
    let mut with_rows = Vec::new();
    while size < MAX_RUN_BYTES
        && tides.layers().len() < MAX_RUN_TIDES
        && let Some(tide) = source.next().await?
    {
        size += tide.rows.as_ref().map_or(0, |rows| rows.object().len() as u64);
        tides.push_after_empty(&tide);
        last = tide.header.clone();
        with_rows.extend(tide.rows.is_some().then_some(tide));
    }
    if let Some(tide) = with_rows.last().filter(|it| it.header.tide == last.tide) {
        note_writes(tide, &mut Arc::make_mut(&mut last).clocks)?;
    }
    Ok((last.tide > before.tide)
        .then(|| (Batch { before, tides, with_rows, last: last.clone() }, (source, last))))
}

/// Raises the latest write of `clocks` to that of `tide`. A named snapshot ends with a tide that no
/// gatherer has made, whose header does not count its own writes.
fn note_writes(tide: &Tide, clocks: &mut Clocks) -> Result<()> {
    for_each_block(tide, &Selection::default(), |sst, block| {
        for at in 0..block.count() {
            let row = sst.row(&block.value(at), &ElementRange::ALL)?;
            clocks.latest_write = clocks.latest_write.max(row.latest_write());
        }
        Ok(())
    })
}

async fn fold_run(
    into: Places,
    epoch: u64,
    batch: Batch,
) -> Result<(Run, RecentDeletes, Arc<TideHeader>), Error> {
    let options = CompactionOptions { jobs: THREADS_PER_RUN, ..CompactionOptions::COMPACTOR };
    // A tree without runs has nothing to merge, so its first change is the fold.
    let mut tree = Tree::new(into, epoch, batch.before, Vec::new(), options);
    tree.fold(batch.tides, batch.last.clone());
    tree.changed().await?;
    let [run] = tree.runs() else { unreachable!("a fold makes one run") };
    Ok((run.clone(), RecentDeletes::of_tides(&batch.with_rows), batch.last))
}
