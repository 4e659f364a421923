//! What an operator does with the history. The oracle checks each result.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use tidemark_admin::history::restore::restore;
use tidemark_admin::history::{At, set_window, snapshots};
use tidemark_bucket::Bucket;
use tidemark_bucket::format::File;
use tidemark_bucket::sst::{KeyRange, Layer, Merge, Readahead};
use tidemark_crdt::{RowValue, TideNo};
use tidemark_places::Places;
use tokio::time::sleep;

use super::World;
use crate::oracle::{Oracle, WriteSet, ensure};
use crate::{PartialFault, Promise, Request, Violation};

impl World {
    /// Runs the real `configure --history`.
    pub async fn set_history(&self, window: Duration) -> tidemark_admin::Result<Duration> {
        tracing::info!("`history` is set to {window:?}");
        self.run_on_places(move |places| async move { set_window(&places, window).await }).await
    }

    /// Runs the real `snapshot create`. The snapshot must have every write that was saved before.
    pub async fn create_snapshot(&self, name: &str) -> tidemark_admin::Result<()> {
        tracing::info!("the snapshot {name} is created");
        let (saved, owned) = (self.context.oracle.lock().saved(), name.to_owned());
        let create = |places| async move { snapshots::create(&places, Some(&owned)).await };
        self.run_on_places(create).await?;
        self.context.oracle.check(|oracle| {
            let saved = saved.without(&oracle.hidden_by_faults());
            let missing = saved.missing_from(&writes_at(oracle, &At::Snapshot(name.into()), 0)?);
            ensure!(missing.is_none(), Saved, "the snapshot {name} lacks write {missing:?}");
            Ok(())
        });
        Ok(())
    }

    /// Runs the real `snapshot drop`.
    pub async fn drop_snapshot(&self, name: &str) -> tidemark_admin::Result<()> {
        tracing::info!("the snapshot {name} is dropped");
        let name = name.to_owned();
        self.run_on_places(|places| async move { snapshots::drop(&places, &name).await }).await
    }

    /// Runs the real `restore` into a store of its own, and returns the rows that it finds there. They
    /// must be those of the version that it reports.
    pub async fn restore_at(&self, at: At) -> tidemark_admin::Result<Vec<RowValue>> {
        tracing::info!("{at} is restored");
        // A snapshot may be dropped meanwhile.
        let named = matches!(at, At::Snapshot(_))
            .then(|| writes_at(&mut self.context.oracle.lock(), &at, 0));
        let wanted = at.clone();
        let command = |places: Places| async move {
            let target = Bucket::new(Arc::new(InMemory::new()), places.env().clone());
            let restored = restore(&places, &wanted, &target, 1, &()).await?;
            Ok::<_, tidemark_admin::Error>((restored.tide, rows_in(&target).await?))
        };
        let (tide, rows) = self.run_on_places(command).await?;
        self.context.oracle.check(|oracle| {
            let writes =
                named.and_then(Result::ok).map_or_else(|| writes_at(oracle, &at, tide), Ok)?;
            let expected = Vec::from_iter(oracle.rows(&writes));
            ensure!(rows == expected, Answer, "{at} is restored as {rows:?}, not {expected:?}");
            oracle.tally.restores += 1;
            Ok(())
        });
        Ok(rows)
    }

    /// Checks that each named snapshot, and a few tides within the history, can be restored.
    pub async fn restores_everything(&self) -> Result<(), Violation> {
        let history = self.manifest().history.clone();
        let named = history.pins.iter().filter_map(|pin| pin.name.clone()).map(At::Snapshot);
        for at in
            Vec::from_iter(named).into_iter().chain((0..3).filter_map(|_| self.any_kept_tide()))
        {
            let Err(error) = self.restore_at(at.clone()).await else { continue };
            let from = self.manifest().history.from();
            if !matches!(at, At::Tide(tide) if from > Some(tide)) {
                let detail = format!("{at} cannot be restored: {error}");
                return Err(Violation { promise: Promise::Saved, detail });
            }
        }
        Ok(())
    }

    /// Any tide within the history, if there is one.
    pub fn any_kept_tide(&self) -> Option<At> {
        let from = self.manifest().history.from()?;
        Some(At::Tide(
            from + self.rng().below((self.newest_tide().tide + 1 - from) as usize) as u64,
        ))
    }

    /// The files that the history needs and the live rows do not.
    pub fn history_files(&self) -> Vec<File> {
        let oracle = self.context.oracle.lock();
        let is_live = |file: &&File| oracle.manifest().files().any(|it| it.name == file.name);
        oracle.kept_files().filter(|file| !is_live(file)).cloned().collect()
    }

    /// Gives the command that has just begun a `fault` for `time`, from its first request that
    /// `matches` on.
    pub async fn impair_operator(
        &self,
        matches: fn(&Request) -> bool,
        fault: PartialFault,
        time: Duration,
    ) {
        let (process, link) = self.context.operator.lock().clone().expect("a command has begun");
        link.set_pause_trigger(false, matches).await.ok();
        link.own.impair(fault);
        process.resume();
        sleep(time).await;
        link.own.reconnect();
    }

    /// Runs `command` in a process of its own, in US-East.
    pub(super) async fn run_on_places<T: Send + 'static, F>(
        &self,
        command: impl FnOnce(Places) -> F,
    ) -> tidemark_admin::Result<T>
    where
        F: Future<Output = tidemark_admin::Result<T>> + Send + 'static,
    {
        let (process, link, bucket) = self.start_operator();
        *self.context.operator.lock() = Some((process.clone(), link.clone()));
        let mut places = self.context.places(bucket, &process, &link);
        if self.is_quorum() {
            places = places.in_quorum(&self.manifest(), 0)?;
        }
        process.env().spawn(command(places)).await
    }
}

/// The writes of the version `at`, which is said to end with `tide`.
fn writes_at(oracle: &mut Oracle, at: &At, tide: TideNo) -> Result<WriteSet, Violation> {
    let unknown = || Violation { promise: Promise::Tides, detail: format!("there is no {at}") };
    match at {
        At::Snapshot(name) => {
            let pin = oracle.manifest().history.named(name).cloned().ok_or_else(unknown)?;
            oracle.writes_in_snapshot(&pin)
        }
        At::Tide(tide) => oracle.writes_up_to(*tide).ok_or_else(unknown),
        At::Time(_) => oracle.writes_up_to(tide).ok_or_else(unknown),
    }
}

async fn rows_in(bucket: &Bucket) -> tidemark_bucket::Result<Vec<RowValue>> {
    let manifest = bucket.manifest().await?.value;
    let layers = Vec::from_iter(manifest.runs.iter().map(|run| Layer::of_run(bucket, run)));
    let (keys, readahead) =
        (KeyRange::without_receipts(), Readahead { first: 8, max: 8, depth: 1 });
    let (mut merge, mut rows) =
        (Merge::open(bucket.env(), layers, &keys, readahead).await?, vec![]);
    while let Some(versions) = merge.next().await? {
        let (key, joined) = (versions.row_key()?, versions.join(0)?);
        rows.extend(joined.read_whole().await?.value(&key));
    }
    Ok(rows)
}
