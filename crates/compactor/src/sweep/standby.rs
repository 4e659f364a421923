//! A standby sweeps each place of a quorum that the epoch's compactor does not reach (rule Q31 in
//! `docs/protocol.md`).
//!
//! Replicas and the gatherer may still reach that place, and would fill it without bound. S1 holds for
//! any published manifest, so any process may delete what that covers. Only the epoch's compactor knows
//! which files are garbage (S2), but nobody else stores files there either.

use std::sync::Arc;

use futures::future::join_all;
use tidemark_bucket::Task;
use tidemark_bucket::format::Manifest;
use tidemark_lsm::LiveFiles;
use tidemark_places::Places;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::SweepTask;
use super::heal::PlaceHealer;
use super::retention::RetentionTracker;
use crate::status::StatusTracker;

/// The epoch's compactor publishes each manifest in every place that it reaches.
const MAX_MISSED_MANIFESTS: u64 = 2;

/// The sweeping of one place. Dropping it stops that.
struct Sweeping {
    tracker: watch::Sender<RetentionTracker>,
    _tasks: [Task<()>; 4],
}

/// Sweeps each place for as long as nobody else gives it the manifests. Runs for ever.
pub(crate) async fn sweep_unreached(places: Places, main_places: Places, status: StatusTracker) {
    let manifest = main_places.home().until_places(|it| it.is_quorum()).await;
    let indexes = 0..manifest.places.quorum.len();
    join_all(indexes.map(|index| watch_place(&places, &main_places, &status, index))).await;
}

async fn watch_place(places: &Places, main_places: &Places, status: &StatusTracker, index: usize) {
    let known = || main_places.home().known_manifest().expect("the manifest has been opened").0;
    let mut sweeping = None::<Sweeping>;
    loop {
        sleep(known().settings.snapshot_every).await;
        let (newest, places, main_places) = (known(), places.fixed(), main_places.fixed());
        let stands_by = !status.read().compacting
            && !newest.places.is_moving()
            && [places.version(), main_places.version()] == [newest.places.version; 2];
        let (Some(quorum), Some(main), true) = (places.quorum(), main_places.quorum(), stands_by)
        else {
            sweeping = None;
            continue;
        };
        let bucket = main.places()[index].bucket().periodic();
        let Ok(published) = bucket.published_manifest().await else {
            sweeping = None;
            continue;
        };
        let generation = published.map_or(0, |it| it.generation);
        if let Some(Sweeping { tracker, .. }) = &sweeping {
            let last: Arc<Manifest> = tracker.borrow().manifest.clone();
            if last.epoch != newest.epoch || generation > last.generation {
                sweeping = None;
            } else if newest.generation > last.generation {
                tracker.send_modify(|it| it.record(newest, Instant::now()));
            }
        } else if generation + MAX_MISSED_MANIFESTS < newest.generation {
            let healer = PlaceHealer::of_each(quorum).swap_remove(index);
            tracing::info!(place = healer.place().name(), "sweeping a place that is left behind");
            let (tracker, receiver) = watch::channel(RetentionTracker::new(newest, Instant::now()));
            let task =
                SweepTask::new(&places, &main_places, receiver, LiveFiles::default(), status);
            let _tasks = task.in_place(&healer, main).spawn_sweeps_of_covered();
            sweeping = Some(Sweeping { tracker, _tasks });
        }
    }
}
